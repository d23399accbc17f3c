package dev.hitless.controller.core.isolation;

import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Isolation;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a switch out after its agent is back, for twice as long each time that it has lately been
 * dark. One that is dark for the first time returns at once. Every controller keeps count.
 */
final class ReturnDamper {
  private static final long FIRST_HOLD_MS = 1_000;
  private static final int MAX_DOUBLINGS = 6;
  private static final long FORGOTTEN_AFTER_MS = 300_000;

  private static final class History {
    int failures;
    boolean isOut;
    long returnedMs;
  }

  private final Map<SwitchId, History> switches = new HashMap<>();

  void follow(Map<SwitchId, Isolation> isolations, long nowMs) {
    switches.values().removeIf(each -> !each.isOut && nowMs - each.returnedMs > FORGOTTEN_AFTER_MS);
    isolations.keySet().stream()
        .filter(id -> isDark(id, isolations))
        .forEach(id -> switches.computeIfAbsent(id, _ -> new History()));
    switches.forEach(
        (id, history) -> {
          if (history.isOut != isDark(id, isolations)) {
            history.isOut = !history.isOut;
            history.failures += history.isOut ? 1 : 0;
            history.returnedMs = nowMs;
          }
        });
  }

  private static boolean isDark(SwitchId id, Map<SwitchId, Isolation> isolations) {
    return isolations.get(id) instanceof Isolation isolation
        && isolation.getCause() == Isolation.Cause.DARK
        && isolation.getStage() != Isolation.Stage.REFILLING;
  }

  /** For how long its agent must have been heard without a break. */
  long holdMs(SwitchId id) {
    return switches.get(id) instanceof History history && history.isOut && history.failures > 1
        ? FIRST_HOLD_MS << Math.min(history.failures - 2, MAX_DOUBLINGS)
        : 0;
  }
}
