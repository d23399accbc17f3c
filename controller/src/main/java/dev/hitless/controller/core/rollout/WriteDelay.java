package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.WaitingWrites;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Policy;
import java.util.List;

/** Decides which of a tenant's writes join the {@link WaitingWrites}, and until when. */
final class WriteDelay {
  /** A write may wait this long. A backlog doubles it. */
  static final long MAX_MS = 2_000;

  /** An owner is busy from one round of writes a second for so much of its window. */
  private static final int WINDOW_PER_ROUND = 20;

  private final LedgerReplica replica;
  private final WaitingWrites waiting;
  private final Outbox out;
  private final WakeUpTimer timer;
  private final int busyRounds;
  private boolean allowed;
  private long untilMs;
  private boolean isProlonged;
  private long collectByMs;

  WriteDelay(
      LedgerReplica replica,
      WaitingWrites waiting,
      Outbox out,
      CoreSettings coreSettings,
      WakeUpTimer timer) {
    this.replica = replica;
    this.waiting = waiting;
    this.out = out;
    this.timer = timer;
    busyRounds = coreSettings.window() / WINDOW_PER_ROUND;
  }

  /** Before each look at the tenant's switches. */
  void begin(boolean hurried) {
    if (untilMs != 0 && out.nowMs() >= untilMs && !isProlonged && waiting.isBacklogged()) {
      isProlonged = true;
      untilMs += MAX_MS;
    }
    boolean ending = hurried || (untilMs != 0 && !isUnderWay());
    untilMs = ending ? 0 : untilMs;
    isProlonged &= !ending;
    allowed = !ending && waiting.roundsPerSecond(out.nowMs()) >= busyRounds;
  }

  /** Versions are about to be collected, whose rules may stay until then at the latest. */
  void onCollecting(long latestMs) {
    collectByMs = out.nowMs() < collectByMs ? Math.min(collectByMs, latestMs) : latestMs;
  }

  /** For a write that no version's coming into force depends on. Returns whether it is to wait. */
  boolean delay(SliceProgress sliceProgress, Tenant tenant) {
    if (!allowed
        || !sliceProgress.isRoutine()
        || (collects(sliceProgress, tenant) && timer.reached(collectByMs))
        || tenant.leftovers().contains(sliceProgress.id)
        || tenant.pins().containsKey(sliceProgress.id)
        || (sliceProgress.isEdge() && isFarBehind(sliceProgress, tenant))
        || WaitingWrites.isNearlyFull(
            replica.ledger(), sliceProgress.id, sliceProgress.freedEntries())) {
      return false;
    }
    untilMs = untilMs == 0 ? out.nowMs() + MAX_MS : untilMs;
    return isUnderWay();
  }

  /** If so, the rollout is woken at its end. */
  boolean isUnderWay() {
    return !timer.reached(untilMs);
  }

  private static boolean collects(SliceProgress sliceProgress, Tenant tenant) {
    return sliceProgress.freedEntries() > 0
        || sliceProgress.proven().oldest().isBefore(tenant.live().getFirst().version());
  }

  /** It would soon be pinned. */
  private static boolean isFarBehind(SliceProgress edge, Tenant tenant) {
    List<Policy> live = tenant.live();
    return live.size() < 2
        || edge.proven()
            .stamp()
            .max(tenant.inForce())
            .isBefore(live.get(live.size() - 2).version());
  }
}
