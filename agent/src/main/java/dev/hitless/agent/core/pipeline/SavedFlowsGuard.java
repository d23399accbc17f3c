package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fixture that keeps saved flows from forwarding, whether or not an agent runs.
 *
 * <p>Open vSwitch's flows are saved as text, which leaves out an ERSPAN index unless the entry also
 * names ERSPAN's version. So this entry drops nothing as the agent writes it, and all of IPv4 once
 * it has been saved and put back. IPv6 has a twin of it. See journal/bugs/saved-flows.md.
 */
public final class SavedFlowsGuard {
  /** Above all entries of its table that let a packet in. */
  private static final int PRIORITY = 6;

  private static final FlowMatch IPV4 = FlowMatch.ANY.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4);

  public static final Flow OPEN = dropping(IPV4.with(Field.LAST_ERSPAN_INDEX, 1));
  public static final Flow CLOSED = dropping(IPV4);

  private SavedFlowsGuard() {}

  /** Those fixtures, with the latch open if they have one. */
  public static List<Flow> opened(List<Flow> fixtures) {
    return fixtures.contains(CLOSED) ? with(OPEN, fixtures) : fixtures;
  }

  public static List<Flow> closed(List<Flow> fixtures) {
    return with(CLOSED, fixtures);
  }

  private static List<Flow> with(Flow latch, List<Flow> fixtures) {
    List<Flow> twins = List.of(Ipv6Matches.twinOf(OPEN), Ipv6Matches.twinOf(CLOSED));
    Stream<Flow> others =
        fixtures.stream()
            .filter(flow -> !flow.equals(OPEN) && !flow.equals(CLOSED))
            .map(flow -> twins.contains(flow) ? Ipv6Matches.twinOf(latch) : flow)
            .distinct();
    return Stream.concat(others, Stream.of(latch)).toList();
  }

  private static Flow dropping(FlowMatch match) {
    return new Flow(PipelineLayout.PORTS, PRIORITY, 0, match, List.of());
  }
}
