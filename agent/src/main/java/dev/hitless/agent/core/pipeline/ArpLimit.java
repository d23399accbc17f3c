package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.TenantNumber;
import java.util.List;

/**
 * The entries that pass an attachment's ARP replies through its meter, on their way out, and
 * likewise the neighbour solicitations that are to be answered.
 *
 * <p>Open vSwitch saves no meters, and restores no flow of a bridge if one of them needs a meter.
 * So the metered entry has an unmetered twin, which matches no packet but is saved with the same
 * match, as {@link SavedFlowsGuard} is. Of two such lines the later is restored. Entries are listed
 * by the highest priority among those that match the same fields, so a third entry, which no packet
 * reaches, puts the metered one first. See journal/bugs/meters-and-saved-flows.md.
 */
public final class ArpLimit {
  /** Above all that send a frame to an edge port. */
  private static final int PRIORITY = 1_000;

  private static final FlowAction.Load PASSED = new FlowAction.Load(Field.METADATA, 0, 1, 1);
  private static final FlowAction AGAIN = new FlowAction.Resubmit(PipelineLayout.EGRESS);

  private ArpLimit() {}

  /** Whether only these entries can have that match. */
  public static boolean isAt(int table, FlowMatch match) {
    return table == PipelineLayout.EGRESS
        && (match.value(Field.ETH_TYPE) == Field.ETH_TYPE_ARP
            || (match.guarantees(Field.IPV6_SRC) && match.has(Field.IN_PORT)));
  }

  static List<Flow> of(TenantNumber tenant, Attachment at, int meter) {
    return of(
        tenant,
        AttachmentFlows.entering(at, Field.ETH_TYPE_ARP),
        Field.ARP_OP,
        Field.ARP_REPLY,
        Field.ARP_REQUEST,
        meter);
  }

  static List<Flow> ofIpv6(TenantNumber tenant, Attachment at, int meter) {
    return of(
        tenant,
        AttachmentFlows.entering(at, Field.ETH_TYPE_IPV6),
        Field.REG2,
        Ipv6Fixtures.TO_ANSWER,
        Ipv6Fixtures.TO_ANSWER + 1,
        meter);
  }

  /** The field has one value in what is metered. No packet here has the other. */
  private static List<Flow> of(
      TenantNumber tenant, FlowMatch place, Field field, int metered, int unused, int meter) {
    FlowMatch unpassed = place.with(Field.METADATA, 0, PASSED.applyTo(0));
    FlowMatch replies = unpassed.with(field, metered);
    return List.of(
        entry(tenant, PRIORITY + 1, unpassed.with(field, unused)),
        entry(tenant, PRIORITY, replies.with(Field.LAST_ERSPAN_INDEX, 1), PASSED, AGAIN),
        entry(tenant, PRIORITY, replies, new FlowAction.Meter(meter), PASSED, AGAIN));
  }

  private static Flow entry(
      TenantNumber tenant, int priority, FlowMatch match, FlowAction... actions) {
    return new Flow(
        PipelineLayout.EGRESS, priority, PipelineLayout.cookie(tenant), match, List.of(actions));
  }
}
