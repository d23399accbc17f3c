package dev.hitless.controller.core.reconcile;

import static dev.hitless.controller.core.switches.SwitchState.Consequence.CONFIRMS_NOTHING;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.Map;

/**
 * Says when a blank switch's refill may begin. What an unplaced switch is sent must be sent again
 * once a link has answered it. Its own hosts need their rules all the same, so it is refilled while
 * no placed switch is.
 */
final class RefillGate {
  /** Placed switches that have had no turn for this long are full, or slow to answer. */
  private static final long IDLE_MS = 200;

  /** Some placed switch may need a refill again and again. */
  private static final long LONGEST_WAIT_MS = 30_000;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final Map<SwitchId, Long> waitingSinceMs = new HashMap<>();
  private long busyUntilMs = Long.MIN_VALUE;

  RefillGate(LedgerReplica replica, AgentSessions sessions, Outbox out) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
  }

  boolean admits(SwitchId id) {
    if (replica.ledger().isolations().isUnwritten(id)) {
      return false;
    } else if (!isUnplaced(id)) {
      busyUntilMs = out.nowMs() + IDLE_MS;
      return true;
    }
    return out.nowMs() >= busyUntilMs
        || out.nowMs() - waitingSinceMs.computeIfAbsent(id, _ -> out.nowMs()) >= LONGEST_WAIT_MS;
  }

  /** Whether nothing but the refill itself is left to wait for. */
  boolean isClear(SwitchId id) {
    return !replica.ledger().isolations().isUnwritten(id) && !isUnplaced(id);
  }

  void forgetPlaced() {
    waitingSinceMs.keySet().removeIf(id -> !isUnplaced(id));
  }

  private boolean isUnplaced(SwitchId id) {
    return sessions.stateOf(id).has(CONFIRMS_NOTHING);
  }
}
