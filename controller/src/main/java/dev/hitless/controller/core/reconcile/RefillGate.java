package dev.hitless.controller.core.reconcile;

import static dev.hitless.controller.core.switches.SwitchState.Consequence.CONFIRMS_NOTHING;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Says when a blank switch's refill may begin. What an unplaced switch is sent must be sent again
 * once a link has answered it. That is worth it for a few, whose rules are then there when their
 * links open, but would double the work after a whole site's loss of power.
 */
final class RefillGate {
  private static final int MAX_UNPLACED = 16;

  /** No link of it may ever answer, and its own hosts should still reach each other. */
  private static final long LONGEST_WAIT_MS = 30_000;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final Set<SwitchId> unplacedAndBegun = new HashSet<>();
  private final Map<SwitchId, Long> waitingSinceMs = new HashMap<>();

  RefillGate(LedgerReplica replica, AgentSessions sessions, Outbox out) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
  }

  boolean admits(SwitchId id) {
    if (replica.ledger().isolations().isUnwritten(id)) {
      return false;
    } else if (!isUnplaced(id) || unplacedAndBegun.contains(id)) {
      return true;
    } else if (unplacedAndBegun.size() < MAX_UNPLACED) {
      return unplacedAndBegun.add(id);
    }
    return out.nowMs() - waitingSinceMs.computeIfAbsent(id, _ -> out.nowMs()) >= LONGEST_WAIT_MS;
  }

  /** Whether nothing but the refill itself is left to wait for. */
  boolean isClear(SwitchId id) {
    return !replica.ledger().isolations().isUnwritten(id) && !isUnplaced(id);
  }

  void forgetPlaced() {
    unplacedAndBegun.removeIf(id -> !isUnplaced(id));
    waitingSinceMs.keySet().removeIf(id -> !isUnplaced(id));
  }

  private boolean isUnplaced(SwitchId id) {
    return sessions.stateOf(id).has(CONFIRMS_NOTHING);
  }
}
