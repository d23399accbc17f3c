package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.frame.DhcpMessage;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries by which an attachment with addresses lets in only those, and serves its hosts. They
 * take the place of its one plain entry, and change with the stamp.
 *
 * <p>The fabric routes, so every ARP request gets the gateway's address. That answer is the same in
 * all versions, and tells a host nothing about who exists.
 */
public final class HostFlows {
  private static final int SOURCE = 2;
  private static final int EXCEPTION = 3;
  private static final int REMOTE = 4;
  private static final int PROBE = 5;

  private HostFlows() {}

  /** In the table of attachments, as many as {@link Addressing#flowCount} says. */
  static List<Flow> of(TenantNumber tenant, Attachment at) {
    Addressing addressing = at.addressing();
    var flows = new ArrayList<Flow>();
    if (addressing.isNone()) {
      flows.add(AttachmentFlows.ingress(tenant, at, true));
    }
    for (Prefix source : addressing.addresses(IpVersion.V4)) {
      flows.add(admitting(tenant, at, source));
      flows.add(
          answering(tenant, at, SOURCE, RuleFlows.narrow(arpRequests(at), Field.ARP_SPA, source)));
    }
    addressing.local(IpVersion.V4).forEach(target -> flows.add(ignoring(tenant, at, target)));
    addressing.remote(IpVersion.V4).forEach(target -> flows.add(answeringFor(tenant, at, target)));
    if (addressing.includesProbes()) {
      flows.add(ignoringProbes(tenant, at));
    }
    if (addressing.hearsDhcp(IpVersion.V4)) {
      flows.add(dhcp(tenant, at));
    }
    flows.addAll(ArpLimit.of(tenant, at, meter(at)));
    if (addressing.hasIpv6()) {
      flows.addAll(new Ipv6HostFlows(tenant, at).all());
    } else if (addressing.hearsDhcp(IpVersion.V6)) {
      flows.add(new Ipv6HostFlows(tenant, at).dhcp());
    }
    return flows;
  }

  /** Whether {@link #of} yields that entry for some addresses at that place. */
  static boolean isOneOf(TenantNumber tenant, Attachment at, Flow flow) {
    if (Ipv6Matches.isIpv6(flow)) {
      return new Ipv6HostFlows(tenant, at).mayHave(flow);
    }
    Prefix source = RuleFlows.prefix(flow.match(), Field.IPV4_SRC);
    Prefix target = RuleFlows.prefix(flow.match(), Field.ARP_TPA);
    var addressed = new Attachment(at.port(), at.vlan(), at.mac(), Addressing.of(source, target));
    return of(tenant, addressed).contains(flow)
        || flow.equals(answeringFor(tenant, at, target))
        || flow.equals(ignoringProbes(tenant, at))
        || flow.equals(dhcp(tenant, at))
        || isEarlierForm(tenant, at, flow);
  }

  /** Earlier builds named the meter in each answering entry. It serves until it is rewritten. */
  private static boolean isEarlierForm(TenantNumber tenant, Attachment at, Flow flow) {
    if (flow.actions().indexOf(new FlowAction.Meter(meter(at))) != 0) {
      return false;
    }
    Flow unmetered = flow.withActions(flow.actions().stream().skip(1).toList());
    var toAgent = new FlowAction.Output(FlowAction.Output.CONTROLLER);
    return isOneOf(tenant, at, unmetered)
        || unmetered.equals(dhcp(tenant, at).withActions(List.of(toAgent)));
  }

  private static Flow admitting(TenantNumber tenant, Attachment at, Prefix source) {
    Flow plain = AttachmentFlows.ingress(tenant, at, true);
    return entry(
        tenant, SOURCE, RuleFlows.narrow(plain.match(), Field.IPV4_SRC, source), plain.actions());
  }

  private static Flow ignoring(TenantNumber tenant, Attachment at, Prefix target) {
    return entry(
        tenant, EXCEPTION, RuleFlows.narrow(arpRequests(at), Field.ARP_TPA, target), List.of());
  }

  private static Flow answeringFor(TenantNumber tenant, Attachment at, Prefix target) {
    return answering(tenant, at, REMOTE, RuleFlows.narrow(arpRequests(at), Field.ARP_TPA, target));
  }

  private static Flow ignoringProbes(TenantNumber tenant, Attachment at) {
    return entry(tenant, PROBE, arpRequests(at).with(Field.ARP_SPA, 0), List.of());
  }

  /** The last table knows which interface serves the port. */
  private static Flow answering(TenantNumber tenant, Attachment at, int priority, FlowMatch match) {
    return entry(
        tenant,
        priority,
        match,
        List.of(
            new FlowAction.ReplyToArp(PipelineLayout.GATEWAY_ADDRESS),
            new FlowAction.WriteMetadata(
                PipelineLayout.portMetadata(at.port()), PipelineLayout.PORT_MASK),
            new FlowAction.GotoTable(PipelineLayout.EGRESS)));
  }

  private static Flow dhcp(TenantNumber tenant, Attachment at) {
    FlowMatch match =
        AttachmentFlows.entering(at, Field.ETH_TYPE_IPV4)
            .with(Field.IP_PROTO, Field.IP_PROTO_UDP)
            .with(Field.SRC_PORT, DhcpMessage.CLIENT_PORT)
            .with(Field.DST_PORT, DhcpMessage.SERVER_PORT);
    return entry(tenant, EXCEPTION, match, toAgent(at));
  }

  static List<FlowAction> toAgent(Attachment at) {
    return HostMeter.SERVICES.toAgent(at);
  }

  static int meter(Attachment at) {
    return HostMeter.SERVICES.of(at);
  }

  private static FlowMatch arpRequests(Attachment at) {
    return AttachmentFlows.entering(at, Field.ETH_TYPE_ARP).with(Field.ARP_OP, Field.ARP_REQUEST);
  }

  static Flow entry(TenantNumber tenant, int priority, FlowMatch match, List<FlowAction> actions) {
    return new Flow(
        PipelineLayout.ATTACHMENTS, priority, PipelineLayout.cookie(tenant), match, actions);
  }
}
