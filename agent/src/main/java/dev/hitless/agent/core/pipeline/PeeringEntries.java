package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Peering;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;

/**
 * The fixtures that join the two halves of each {@link Peering}. What one tenant delivers there
 * enters again as if a host of the other had sent it, and so gets that one's stamp.
 */
public final class PeeringEntries {
  /** Above what closes the port to every interface, and what turns a packet back. */
  private static final int JOINING = 10;

  /** All that a packet brings along beside its bytes and its metadata. */
  private static final List<Field> REGISTERS =
      List.of(
          Field.REG2,
          Field.REG3,
          Field.REG4,
          Field.REG5,
          Field.REG6,
          Field.REG7,
          Field.REG8,
          Field.REG9,
          Field.REG10,
          Field.REG11,
          Field.REG12);

  private PeeringEntries() {}

  /**
   * Given the ids by port, the port of each peering whose other half is there too, and that's.
   *
   * @param admits whether packets enter by a port. A half that was added again may have two
   */
  public static SortedMap<Integer, Integer> joinedAmong(
      Map<Integer, String> ids, IntPredicate admits) {
    BinaryOperator<Integer> entrance =
        BinaryOperator.minBy(
            Comparator.comparing((Integer port) -> !admits.test(port)).thenComparing(port -> port));
    var ports = new HashMap<Peering, Integer>();
    ids.forEach(
        (port, id) -> Peering.withId(id).ifPresent(half -> ports.merge(half, port, entrance)));
    var joined = new TreeMap<Integer, Integer>();
    ids.forEach(
        (port, id) ->
            Peering.withId(id)
                .map(half -> ports.get(half.otherHalf()))
                .ifPresent(far -> joined.put(port, far)));
    return joined;
  }

  public static List<Flow> of(Map<Integer, String> ids, IntPredicate admits) {
    var flows = new ArrayList<Flow>();
    joinedAmong(ids, admits).forEach((port, far) -> flows.add(joining(port, far)));
    return flows;
  }

  /** Whether the entry is in a place that only these take. */
  public static boolean isAt(Flow flow) {
    return flow.table() == PipelineLayout.EGRESS && flow.priority() == JOINING;
  }

  private static Flow joining(int port, int far) {
    var actions = new ArrayList<FlowAction>();
    actions.add(new FlowAction.ClearState());
    REGISTERS.forEach(each -> actions.add(new FlowAction.SetField(each, 0)));
    actions.add(new FlowAction.Load(Field.METADATA, 0, Integer.SIZE, 0));
    actions.add(new FlowAction.Load(Field.METADATA, Integer.SIZE, Integer.SIZE, 0));
    actions.add(new FlowAction.SetField(Field.ETH_DST, 0));
    actions.add(new FlowAction.SetInPort(far));
    actions.add(new FlowAction.Resubmit(PipelineLayout.ATTACHMENTS));
    FlowMatch delivered =
        FlowMatch.ANY.with(
            Field.METADATA, PipelineLayout.portMetadata(port), PipelineLayout.PORT_MASK);
    return new Flow(PipelineLayout.EGRESS, JOINING, 0, delivered, List.copyOf(actions));
  }
}
