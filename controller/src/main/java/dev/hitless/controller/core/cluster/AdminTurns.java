package dev.hitless.controller.core.cluster;

import dev.hitless.wire.ledger.AdminRecord.KindCase;
import dev.hitless.wire.ledger.LedgerRecord;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An administrative record applies only if no other has come first, so a steady stream from near
 * the leader would starve all others. Every controller sees in the log who keeps losing, and lets
 * those go first. Nothing is fenced on it. See journal/bugs/administration-starved.md.
 */
final class AdminTurns {
  /** Fewer are an ordinary race, whose loser often has nothing left to record. */
  private static final int LOSSES_TO_GO_FIRST = 3;

  /** One that has not tried again by then has given up. */
  private static final long PATIENCE_MS = 1_000;

  private record Proposer(String controller, KindCase kind) {}

  private record Losses(int count, long lastMs) {}

  /** In the order of their first losses. */
  private final Map<Proposer, Losses> losers = new LinkedHashMap<>();

  void onApplied(LedgerRecord record, boolean isStale, long nowMs) {
    forgetQuiet(nowMs);
    var proposer = new Proposer(record.getAuthor(), record.getAdmin().getKindCase());
    if (isStale) {
      losers.merge(proposer, new Losses(1, nowMs), (was, _) -> new Losses(was.count() + 1, nowMs));
    } else if (proposer.kind() == KindCase.SWITCHES_READY) {
      // These don't yield to each other, so a loser among them might hold all others up for ever.
      losers.keySet().removeIf(each -> each.kind() == KindCase.SWITCHES_READY);
    } else {
      losers.remove(proposer);
    }
  }

  /** Whether a record of that kind should wait, so that one which has lost for longer applies. */
  boolean mustYield(String controller, KindCase kind, long nowMs) {
    forgetQuiet(nowMs);
    var own = new Proposer(controller, kind);
    return losers.entrySet().stream()
        .takeWhile(each -> !each.getKey().equals(own))
        .filter(each -> each.getValue().count() >= LOSSES_TO_GO_FIRST)
        // Every controller hears the switches, so one's word that they are ready does for all.
        .anyMatch(each -> kind != KindCase.SWITCHES_READY || each.getKey().kind() != kind);
  }

  private void forgetQuiet(long nowMs) {
    losers.values().removeIf(each -> nowMs - each.lastMs() > PATIENCE_MS);
  }
}
