package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.wire.agent.BridgeFlaw;
import dev.hitless.wire.agent.Drifted;
import dev.hitless.wire.agent.Report;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Treats an unsafe setting of the bridge as drift: nothing is confirmed until it is undone. */
final class BridgeSafety {
  /**
   * It matches no entry. Open vSwitch 3.1 goes on mirroring cached flows after the mirror is gone,
   * until some write to the tables makes it check them.
   */
  private static final FlowMod EMPTY_WRITE =
      FlowMod.deleteStrict(PipelineLayout.EGRESS, 0xffff, FlowMatch.ANY);

  private final Outbox outbox;
  private final Streams streams;
  private final DirtyPartitions dirtyPartitions;
  private final Set<BridgeFlaw> untold = EnumSet.noneOf(BridgeFlaw.class);
  private boolean unsafe;
  private boolean mayBeCached;

  BridgeSafety(Outbox outbox, Streams streams, DirtyPartitions dirtyPartitions) {
    this.outbox = outbox;
    this.streams = streams;
    this.dirtyPartitions = dirtyPartitions;
  }

  void judge(List<BridgeFlaw> flaws) {
    unsafe = !flaws.isEmpty();
    mayBeCached |= unsafe;
    dirtyPartitions.setBridgeUnsafe(mayBeCached);
    untold.addAll(flaws);
  }

  /** Returns whether it has started a request. */
  boolean takeTurn() {
    if (!untold.isEmpty()
        && streams.tell(
            Report.newBuilder().setDrifted(Drifted.newBuilder().addAllFlaws(untold)).build())) {
      untold.clear();
    }
    if (unsafe || !mayBeCached) {
      return false;
    }
    mayBeCached = false;
    outbox.apply(
        new Effect.Apply(List.of(EMPTY_WRITE), List.of()),
        () -> dirtyPartitions.setBridgeUnsafe(mayBeCached),
        _ -> mayBeCached = true);
    return true;
  }
}
