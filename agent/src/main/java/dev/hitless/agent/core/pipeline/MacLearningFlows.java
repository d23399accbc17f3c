package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The entries of an attachment that learns its hosts' Ethernet addresses. The tenant's own show the
 * agent a copy of ARP, and of what opens a TCP connection, in either direction. They leave the
 * output to the last table, where fixtures put what was learnt in the place of the broadcast
 * address. See journal/decisions/learning-macs.md.
 */
public final class MacLearningFlows {
  /** Marks the agent's copy. No stage has this number. */
  private static final int COPY = 0x100;

  private static final FlowAction SEND_COPY =
      new FlowAction.ResubmitCopy(COPY, PipelineLayout.ATTACHMENTS);

  /** The table of attachments follows the stamp, and a delivered packet may be of any version. */
  private static final FlowAction SEND_DELIVERED_COPY =
      new FlowAction.ResubmitCopy(COPY, PipelineLayout.EGRESS);

  // Above all else in the table of attachments.
  private static final int ARP_REPLY = 29;
  private static final int UNWANTED_COPY = 30;
  private static final int WANTED_COPY = 31;

  // Above all that output in the last table.
  private static final int DELIVERED_COPY = 26;
  private static final int ANY_ADDRESS = 30;
  private static final int ONE_ADDRESS = 31;

  /** The fixture that ends the copies which no tenant's entry wants. */
  public static final Flow ENDING_COPIES =
      new Flow(
          PipelineLayout.EGRESS,
          DELIVERED_COPY,
          0,
          FlowMatch.ANY.with(Field.REG2, COPY),
          List.of());

  /** One address behind an attachment, or {@link Prefix#ANY} for all that have no entry. */
  public record Neighbour(int port, int vlan, Prefix address) {}

  private MacLearningFlows() {}

  /** Those entries of the table of attachments, as they are if that attachment learns. */
  static List<Flow> addTo(List<Flow> plain, TenantNumber tenant, Attachment at) {
    return Stream.concat(
            plain.stream().map(MacLearningFlows::copying), ownEntries(tenant, at).stream())
        .toList();
  }

  private static Flow copying(Flow flow) {
    if (flow.table() != PipelineLayout.ATTACHMENTS) {
      return flow;
    }
    var actions = new ArrayList<>(flow.actions());
    actions.addFirst(SEND_COPY);
    return flow.withActions(actions);
  }

  /** The entry as it would be if its attachment didn't learn. */
  static Flow withoutCopy(Flow flow) {
    var actions = new ArrayList<>(flow.actions());
    return actions.remove(SEND_COPY) ? flow.withActions(actions) : flow;
  }

  private static List<Flow> ownEntries(TenantNumber tenant, Attachment at) {
    FlowMatch arp = AttachmentFlows.entering(at, Field.ETH_TYPE_ARP).with(Field.REG2, COPY);
    FlowMatch reply =
        AttachmentFlows.entering(at, Field.ETH_TYPE_ARP).with(Field.ARP_OP, Field.ARP_REPLY);
    FlowMatch ip = arp.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4);
    FlowMatch opening = ip.with(Field.IP_PROTO, Field.IP_PROTO_TCP).with(Field.TCP_OPENING, 1);
    long cookie = PipelineLayout.cookie(tenant);
    return List.of(
        new Flow(PipelineLayout.ATTACHMENTS, ARP_REPLY, cookie, reply, HostFlows.toAgent(at)),
        new Flow(PipelineLayout.ATTACHMENTS, UNWANTED_COPY, cookie, ip, List.of()),
        new Flow(PipelineLayout.ATTACHMENTS, WANTED_COPY, cookie, arp, HostFlows.toAgent(at)),
        new Flow(PipelineLayout.ATTACHMENTS, WANTED_COPY, cookie, opening, HostFlows.toAgent(at)));
  }

  /**
   * For each place where some generation learns. They show the agent what opens a connection, and
   * any segment for a host that it doesn't know.
   */
  static List<Flow> takingDelivered(TenantNumber tenant, Attachment at) {
    FlowMatch tcp =
        AttachmentFlows.entering(at, Field.ETH_TYPE_IPV4)
            .with(Field.REG2, COPY)
            .with(Field.IP_PROTO, Field.IP_PROTO_TCP);
    long cookie = PipelineLayout.cookie(tenant);
    return List.of(
        new Flow(
            PipelineLayout.EGRESS,
            DELIVERED_COPY + 2,
            cookie,
            tcp.with(Field.TCP_OPENING, 1),
            HostMeter.OPENINGS.toAgent(at)),
        new Flow(
            PipelineLayout.EGRESS,
            DELIVERED_COPY + 1,
            cookie,
            tcp.with(Field.ETH_DST, PipelineLayout.BROADCAST_ADDRESS),
            HostMeter.SEGMENTS.toAgent(at)));
  }

  /** Whether only those entries can have that match. */
  static boolean takesDelivered(int table, FlowMatch match) {
    return table == PipelineLayout.EGRESS
        && match.value(Field.REG2) == COPY
        && match.has(Field.IN_PORT);
  }

  /** Any entry of {@link EntryForm#EARLIER}, as the later forms have it. */
  static Flow inCurrentForm(Flow flow) {
    if (flow.table() == PipelineLayout.DELIVERY && flow.actions().contains(SEND_COPY)) {
      var actions = new ArrayList<>(flow.actions());
      actions.set(actions.indexOf(SEND_COPY), SEND_DELIVERED_COPY);
      return flow.withActions(actions);
    } else if (flow.table() == PipelineLayout.ATTACHMENTS && flow.match().has(Field.TCP_OPENING)) {
      // A tracked packet is admitted twice, and one copy will do.
      return flow.withMatch(flow.match().with(TrackerFlags.FIELD, 0))
          .withActions(HostMeter.OPENINGS.toAgent(AttachmentFlows.readIngress(flow)));
    }
    return flow;
  }

  static boolean deliversInCurrentForm(Flow flow) {
    return flow.table() == PipelineLayout.DELIVERY && flow.actions().contains(SEND_DELIVERED_COPY);
  }

  /** Whether it is one that only a learning attachment has, in any form. */
  static boolean isOwnEntry(TenantNumber tenant, Flow flow) {
    Attachment at = AttachmentFlows.readIngress(flow);
    return takingDelivered(tenant, at).contains(flow)
        || ownEntries(tenant, at).stream()
            .anyMatch(own -> flow.equals(own) || flow.equals(inCurrentForm(own)));
  }

  /** In place of an output. The last table sends back what seems to have come by that port. */
  static List<FlowAction> delivering(Attachment at) {
    return List.of(new FlowAction.SetInPort(at.port()), SEND_COPY);
  }

  /** Only TCP needs it, so a wrong address harms nothing that a broadcast would bring. */
  public static Flow fixture(Neighbour to, long mac) {
    FlowMatch match =
        AttachmentFlows.entering(
                new Attachment(to.port(), to.vlan(), Attachment.NO_MAC), Field.ETH_TYPE_IPV4)
            .with(Field.METADATA, PipelineLayout.portMetadata(to.port()), PipelineLayout.PORT_MASK)
            .with(Field.ETH_DST, PipelineLayout.BROADCAST_ADDRESS)
            .with(Field.IP_PROTO, Field.IP_PROTO_TCP);
    return new Flow(
        PipelineLayout.EGRESS,
        to.address().isSingle() ? ONE_ADDRESS : ANY_ADDRESS,
        0,
        RuleFlows.narrow(match, Field.IPV4_DST, to.address()),
        List.of(
            new FlowAction.SetField(Field.ETH_DST, mac),
            new FlowAction.Resubmit(PipelineLayout.EGRESS)));
  }

  /** Any fixture, as it is beside {@link #takingDelivered}: a guess hides no segment from that. */
  public static Flow sparingCopies(Flow fixture) {
    return fixture.table() == PipelineLayout.EGRESS && fixture.priority() == ANY_ADDRESS
        ? fixture.withMatch(fixture.match().with(Field.REG2, 0, COPY))
        : fixture;
  }

  /** Whether the entry is in a place that only {@link #fixture} takes. */
  public static boolean isFixture(Flow flow) {
    return flow.table() == PipelineLayout.EGRESS
        && (flow.priority() == ANY_ADDRESS || flow.priority() == ONE_ADDRESS);
  }

  /** Empty unless the entry is exactly a {@link #fixture}. */
  public static Optional<Map.Entry<Neighbour, Long>> read(Flow flow) {
    try {
      Attachment at = AttachmentFlows.readIngress(flow);
      var to = new Neighbour(at.port(), at.vlan(), RuleFlows.prefix(flow.match(), Field.IPV4_DST));
      long mac = ActionValues.field(flow, Field.ETH_DST, 0);
      Flow plain = fixture(to, mac);
      return flow.equals(plain) || flow.equals(sparingCopies(plain))
          ? Optional.of(Map.entry(to, mac))
          : Optional.empty();
    } catch (InvalidPolicyException unreadable) {
      return Optional.empty();
    }
  }
}
