package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import java.util.Optional;

/** Why a switch dropped a packet, other than that a tenant's rule says so. */
public enum DropCause {
  /** It came by an edge port, and no attachment lets it in. */
  NOT_ADMITTED,
  /** Its IP header has protocol 0, or it is a first fragment without ports. */
  MALFORMED,
  /** Its tenant has nothing on this switch under the packet's version. */
  UNKNOWN_VERSION,
  NO_RULE,
  /** A guard of the provider's denies it. */
  GUARD,
  LINK_CLOSED,
  /** Its output is no link of this switch, or its target has no route. */
  NO_ROUTE;

  /** For a packet that matched nothing in that table. */
  public static Optional<DropCause> ofMissIn(int table) {
    return Optional.ofNullable(
        switch (table) {
          case PipelineLayout.ATTACHMENTS, PipelineLayout.STAMPS -> NOT_ADMITTED;
          case PipelineLayout.VERSIONS -> UNKNOWN_VERSION;
          case PipelineLayout.RULES -> NO_RULE;
          case PipelineLayout.EGRESS -> NO_ROUTE;
          default -> null;
        });
  }

  /** For a packet that hit that fixture. */
  public static Optional<DropCause> of(Flow fixture) {
    if (GuardEntries.isAt(fixture)) {
      return Optional.of(GUARD);
    } else if (TrackerFixtures.isAt(fixture)
        || FragmentFlows.isAt(fixture)
        || (PortEntries.isAt(fixture) && fixture.table() == PipelineLayout.EGRESS)
        || fixture.equals(MacLearningFlows.ENDING_COPIES)
        || !fixture.actions().stream().allMatch(FlowAction.WriteMetadata.class::isInstance)) {
      return Optional.empty();
    } else if (LinkEntries.isAt(fixture)) {
      return Optional.of(LINK_CLOSED);
    }
    return Optional.ofNullable(
        switch (fixture.table()) {
          case PipelineLayout.PORTS ->
              fixture.match().has(Field.IP_PROTO) ? MALFORMED : NOT_ADMITTED;
          case PipelineLayout.STAMPS -> NOT_ADMITTED;
          case PipelineLayout.FLOOR -> UNKNOWN_VERSION;
          case PipelineLayout.EGRESS -> NO_ROUTE;
          default -> null;
        });
  }
}
