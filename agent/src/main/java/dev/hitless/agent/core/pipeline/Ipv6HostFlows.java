package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.frame.Dhcpv6Message;
import dev.hitless.openflow.frame.NeighbourDiscovery;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What {@link HostFlows} is to IPv4. No message of neighbour discovery goes further than the edge,
 * so no host can pose as another's router.
 */
record Ipv6HostFlows(TenantNumber tenant, Attachment at) {
  private static final int SOURCE = 2;
  private static final int SERVICE = 3;
  private static final int LOCAL = 4;
  private static final int REMOTE = 5;
  private static final int PROBE = 6;

  List<Flow> all() {
    Addressing addressing = at.addressing();
    var flows = new ArrayList<Flow>();
    addressing.addresses(IpVersion.V6).forEach(source -> flows.add(admitting(source)));
    addressing
        .askers(IpVersion.V6)
        .forEach(source -> flows.add(answering(SERVICE, Field.IPV6_SRC, source)));
    addressing
        .local(IpVersion.V6)
        .forEach(target -> flows.add(dropping(LOCAL, solicitations(Field.ND_TARGET, target))));
    addressing
        .remote(IpVersion.V6)
        .forEach(target -> flows.add(answering(REMOTE, Field.ND_TARGET, target)));
    flows.add(dropping(PROBE, solicitations(Field.IPV6_SRC, IpVersion.V6.any().first())));
    IntStream.of(
            NeighbourDiscovery.ROUTER_ADVERTISEMENT,
            Field.NEIGHBOUR_ADVERTISEMENT,
            NeighbourDiscovery.REDIRECT)
        .forEach(type -> flows.add(dropping(SERVICE, icmp(type))));
    if (addressing.hearsDhcp(IpVersion.V6)) {
      flows.addAll(toAgent());
    } else {
      flows.add(dropping(SERVICE, icmp(NeighbourDiscovery.ROUTER_SOLICITATION)));
    }
    flows.addAll(ArpLimit.ofIpv6(tenant, at, HostFlows.meter(at)));
    return flows;
  }

  /** Whether that place has the entry, with some addresses or with none. */
  boolean mayHave(Flow flow) {
    Prefix source = RuleFlows.prefix(flow.match(), Field.IPV6_SRC);
    Prefix target = RuleFlows.prefix(flow.match(), Field.ND_TARGET);
    var addressed = new Attachment(at.port(), at.vlan(), at.mac(), Addressing.of(source, target));
    return flow.equals(admittingAll())
        || flow.equals(answering(REMOTE, Field.ND_TARGET, target))
        || toAgent().contains(flow)
        || new Ipv6HostFlows(tenant, addressed).all().contains(flow);
  }

  /** For an attachment without addresses, on a switch where its tenant has rules for IPv6. */
  Flow admittingAll() {
    return Ipv6Matches.twinOf(AttachmentFlows.ingress(tenant, at, true));
  }

  private Flow admitting(Prefix source) {
    Flow all = admittingAll();
    return HostFlows.entry(
        tenant, SOURCE, RuleFlows.narrow(all.match(), Field.IPV6_SRC, source), all.actions());
  }

  /** The last table makes the answer, as well as its switch can. */
  private Flow answering(int priority, Field field, Prefix addresses) {
    return HostFlows.entry(
        tenant,
        priority,
        solicitations(field, addresses),
        List.of(
            new FlowAction.SetField(Field.REG2, Ipv6Fixtures.TO_ANSWER),
            new FlowAction.WriteMetadata(
                PipelineLayout.portMetadata(at.port()), PipelineLayout.PORT_MASK),
            new FlowAction.GotoTable(PipelineLayout.EGRESS)));
  }

  /** A host that has lost its last address of IPv6 keeps this one, by which its lease is ended. */
  Flow dhcp() {
    return toAgent(
        AttachmentFlows.entering(at, Field.ETH_TYPE_IPV6)
            .with(Field.IP_PROTO, Field.IP_PROTO_UDP)
            .with(Field.SRC_PORT, Dhcpv6Message.CLIENT_PORT)
            .with(Field.DST_PORT, Dhcpv6Message.SERVER_PORT));
  }

  private List<Flow> toAgent() {
    return List.of(dhcp(), toAgent(icmp(NeighbourDiscovery.ROUTER_SOLICITATION)));
  }

  private Flow toAgent(FlowMatch match) {
    return HostFlows.entry(tenant, SERVICE, match, HostFlows.toAgent(at));
  }

  private Flow dropping(int priority, FlowMatch match) {
    return HostFlows.entry(tenant, priority, match, List.of());
  }

  private FlowMatch solicitations(Field field, Prefix addresses) {
    return RuleFlows.narrow(icmp(Field.NEIGHBOUR_SOLICITATION), field, addresses);
  }

  private FlowMatch icmp(int type) {
    return AttachmentFlows.entering(at, Field.ETH_TYPE_IPV6)
        .with(Field.IP_PROTO, Field.IP_PROTO_ICMPV6)
        .with(Field.ICMP_TYPE, type);
  }
}
