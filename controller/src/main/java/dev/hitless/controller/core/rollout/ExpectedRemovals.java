package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.PackedEdit;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.RemovalState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The holder's side of {@link RemovalInquiries}. It also remembers the commits that have just been
 * turned away, since their callers have been told to send them again.
 */
final class ExpectedRemovals {
  private static final long REMEMBER_MS = 3L * CallAnswers.MAX_RETRY_AFTER_MS;
  private static final long MAX_REMEMBERED_BYTES = 8 << 20;

  private record TurnedAway(Call call, long untilMs) {}

  private final Outbox out;
  private final Deque<TurnedAway> turnedAway = new ArrayDeque<>();
  private final Map<Integer, Long> unknownUntilMs = new HashMap<>();
  private long bytes;

  ExpectedRemovals(Outbox out) {
    this.out = out;
  }

  void onTurnedAway(Call call) {
    turnedAway.add(new TurnedAway(call, out.nowMs() + REMEMBER_MS));
    bytes += call.getSerializedSize();
    forgetOld();
  }

  void onShardGained(int shard) {
    unknownUntilMs.put(shard, out.nowMs() + REMEMBER_MS);
  }

  void forgetOld() {
    while (!turnedAway.isEmpty()
        && (bytes > MAX_REMEMBERED_BYTES || turnedAway.getFirst().untilMs() < out.nowMs())) {
      bytes -= turnedAway.removeFirst().call().getSerializedSize();
    }
  }

  RemovalState stateOf(HeldAttachment held, int shard, Stream<PendingCommit> waiting) {
    if (include(held, waiting)) {
      return RemovalState.REMOVAL_EXPECTED;
    }
    return out.nowMs() < unknownUntilMs.getOrDefault(shard, 0L)
        ? RemovalState.REMOVAL_UNKNOWN
        : RemovalState.NO_REMOVAL;
  }

  /**
   * Whether one of the holder's commits may give that up: one of these, or one that will return.
   */
  private boolean include(HeldAttachment held, Stream<PendingCommit> waiting) {
    return waiting.filter(PendingCommit::mayBeWaitedFor).anyMatch(each -> mayGiveUp(each, held))
        || turnedAway.stream()
            .map(TurnedAway::call)
            .anyMatch(
                call -> call.getTenant().equals(held.holder().value()) && givesUp(call, held));
  }

  /** What a network file or a rollback gives up is not known until it has been drafted. */
  private static boolean mayGiveUp(PendingCommit pendingCommit, HeldAttachment held) {
    Call call = pendingCommit.call();
    return pendingCommit
        .edits()
        .map(edits -> held.isIn(edits.basis().policy()) && !held.isIn(edits.result()))
        .orElseGet(() -> call.hasCompile() || call.hasRollbackTo() || givesUp(call, held));
  }

  private static boolean givesUp(Call call, HeldAttachment held) {
    Optional<PackedEdit> edit =
        call.getChange().getEditsList().stream()
            .filter(each -> each.getSwitch().equals(held.switchId().value()))
            .findFirst();
    if (edit.filter(each -> held.isIn(PackedChanges.unpack(each.getPut()))).isPresent()) {
      return false;
    }
    return call.getChange().getReplace()
        || edit.filter(each -> held.isIn(PackedChanges.unpack(each.getDelete()))).isPresent();
  }
}
