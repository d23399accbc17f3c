package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.Load;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchLabels;
import java.util.List;
import java.util.OptionalInt;

/**
 * What a frame's addresses say while the underlay carries it. Its tenant and stamp are untouched.
 *
 * <pre>
 * destination 31-39, 42-47   the target's label
 * source's local bit; destination's group bit
 *     1; 0   not carried      0; 0   layer 0      0; 1   layer 1      1; 1   layer 2
 * </pre>
 */
final class UnderlayTag {
  /** In place of an output port: the frame's label is to be looked up. */
  static final int LOOK_UP = 65_530;

  private static final int LABEL_AT = 31;
  private static final int GROUP_AT = 40;
  private static final int LOCAL_AT = 41;
  private static final int HIGH_LABEL_AT = 42;
  private static final int LOW_LABEL_BITS = GROUP_AT - LABEL_AT;
  private static final int LOW_LABEL_MASK = (1 << LOW_LABEL_BITS) - 1;
  private static final long GROUP = 1L << GROUP_AT;
  private static final long LOCAL = 1L << LOCAL_AT;

  private UnderlayTag() {}

  /** Puts the frame into layer 0. */
  static List<FlowAction> writing(int label) {
    return List.of(labelling(label), new Load(Field.ETH_SRC, LOCAL_AT, 1, 0));
  }

  static List<FlowAction> removing() {
    return List.of(labelling(0), new Load(Field.ETH_SRC, LOCAL_AT, 1, 1));
  }

  private static Load labelling(int label) {
    return new Load(
        Field.ETH_DST, LABEL_AT, SwitchLabels.BITS + 2, (spread(label) | LOCAL) >>> LABEL_AT);
  }

  /** For a frame of the layer before that one. */
  static Load entering(int layer) {
    return layer == 1
        ? new Load(Field.ETH_DST, GROUP_AT, 1, 1)
        : new Load(Field.ETH_SRC, LOCAL_AT, 1, 1);
  }

  static OptionalInt labelWrittenBy(Flow flow) {
    for (FlowAction action : flow.actions()) {
      if (action instanceof Load load && load.field() == Field.ETH_DST) {
        return OptionalInt.of(labelIn(load.applyTo(0)));
      }
    }
    return OptionalInt.empty();
  }

  /** Together they match the frames of all layers. */
  static List<FlowMatch> carried() {
    return List.of(
        FlowMatch.ANY.with(Field.ETH_SRC, 0, LOCAL).with(Field.ETH_DST, LOCAL, LOCAL),
        FlowMatch.ANY.with(Field.ETH_SRC, LOCAL, LOCAL).with(Field.ETH_DST, -1L, LOCAL | GROUP));
  }

  static FlowMatch ofLabel(int label) {
    return FlowMatch.ANY.with(Field.ETH_DST, spread(label), spread(-1));
  }

  static FlowMatch of(int layer, int label, int labelMask) {
    return FlowMatch.ANY
        .with(Field.ETH_SRC, layer == 2 ? LOCAL : 0, LOCAL)
        .with(Field.ETH_DST, spread(label) | (layer == 0 ? 0 : GROUP), spread(labelMask) | GROUP);
  }

  static int layerMatchedBy(FlowMatch match) {
    return (match.value(Field.ETH_DST) & GROUP) == 0
        ? 0
        : (match.value(Field.ETH_SRC) & LOCAL) == 0 ? 1 : 2;
  }

  static int labelIn(long destination) {
    return (int)
        (destination >>> LABEL_AT & LOW_LABEL_MASK
            | destination >>> HIGH_LABEL_AT << LOW_LABEL_BITS);
  }

  private static long spread(int label) {
    long bits = label & (RouteTable.KEYS_PER_LAYER - 1);
    return (bits & LOW_LABEL_MASK) << LABEL_AT | bits >>> LOW_LABEL_BITS << HIGH_LABEL_AT;
  }
}
