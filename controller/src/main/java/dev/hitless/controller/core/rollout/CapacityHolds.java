package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.policy.Edit;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.RoomWanted;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The switches on which a commit is starved of room, as all owners have lately said. Other commits
 * put nothing there for a moment, so that what collection frees goes to that one. It may be waiting
 * in vain, as for a slow link, so each hold is short and is paid for with a rest.
 */
final class CapacityHolds {
  /** Time to collect what is live and for the commit to begin, with as much to spare. */
  private static final int MAX_GRACE_PERIODS = 4;

  private static final long MIN_LENGTH_MS = 2_000;

  /** A commit that confirms a window must have begun before the rollback does. */
  static final long WINDOW_MARGIN_MS = 2_000;

  /** In the long run a switch is held for one part of the time in so many. */
  private static final int PARTS = 5;

  /** A hold that ends early may be followed by another at once. */
  private static final int MAX_LENGTHS_OWED = 3;

  private static final class Hold {
    long beganMs;
    long untilMs;
    long paidMs;

    Hold(long nowMs) {
      untilMs = nowMs;
      paidMs = nowMs;
    }
  }

  private final Outbox out;
  private final long lengthMs;

  /** The one that was extended last comes last. */
  private final LinkedHashMap<String, Hold> bySwitch = new LinkedHashMap<>();

  CapacityHolds(Outbox out, CoreSettings coreSettings) {
    this.out = out;
    lengthMs = Math.max(MIN_LENGTH_MS, MAX_GRACE_PERIODS * coreSettings.graceMs());
  }

  long lengthMs() {
    return lengthMs;
  }

  void onWanted(RoomWanted wanted) {
    forgetOld();
    wanted.getStarvedOnList().forEach(this::extend);
  }

  private void extend(String switchName) {
    long nowMs = out.nowMs();
    Hold hold = bySwitch.getOrDefault(switchName, new Hold(nowMs));
    if (nowMs >= hold.untilMs) {
      if (hold.paidMs - nowMs > MAX_LENGTHS_OWED * lengthMs) {
        return;
      }
      hold.beganMs = nowMs;
      hold.untilMs = nowMs;
      hold.paidMs = Math.max(hold.paidMs, nowMs);
    }
    long untilMs = Math.min(nowMs + CapacityDemand.LASTS_MS, hold.beganMs + lengthMs);
    hold.paidMs += PARTS * (untilMs - hold.untilMs);
    hold.untilMs = untilMs;
    bySwitch.putLast(switchName, hold);
  }

  /**
   * The wait of a commit that would put something where room is held, by its latest draft. None
   * waits for longer than one hold. A rollback's room was kept for it.
   */
  Optional<Wait.Held> holdOn(PendingCommit pendingCommit, WakeUpTimer timer) {
    forgetOld();
    if (bySwitch.isEmpty() || pendingCommit.isAutomatic() || pendingCommit.edits().isEmpty()) {
      return Optional.empty();
    }
    long sinceMs =
        pendingCommit.waitsFor() instanceof Wait.Held held ? held.sinceMs() : out.nowMs();
    for (Map.Entry<SwitchId, Edit> each :
        pendingCommit.edits().get().difference().edits().entrySet()) {
      if (bySwitch.get(each.getKey().value()) instanceof Hold hold
          && !each.getValue().put().isEmpty()
          && !timer.reached(Math.min(hold.untilMs, sinceMs + lengthMs))) {
        String why = "an earlier commit is waiting for room on " + each.getKey();
        return Optional.of(
            new Wait.Held(sinceMs, Blocker.passing(Refusal.Reason.TIMED_OUT, why).refusal()));
      }
    }
    return Optional.empty();
  }

  private void forgetOld() {
    Iterator<Hold> each = bySwitch.values().iterator();
    while (each.hasNext() && each.next().paidMs < out.nowMs()) {
      each.remove();
    }
  }
}
