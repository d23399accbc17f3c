package dev.hitless.controller.core.ownership;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.LedgerClock;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Tick;

/** Times each tick of the ledger's {@link LedgerClock} on this controller's stopwatch. */
public final class LedgerClockTicker {
  private final LedgerReplica replica;
  private final Outbox out;
  private long seenAgeMs = -1;
  private long dueMs;
  private boolean proposing;
  private boolean isOnlyVoter;

  public LedgerClockTicker(LedgerReplica replica, Outbox out) {
    this.replica = replica;
    this.out = out;
  }

  public void setOnlyVoter(boolean onlyVoter) {
    isOnlyVoter = onlyVoter;
  }

  public void flush() {
    if (seenAgeMs != replica.ledger().ageMs()) {
      seenAgeMs = replica.ledger().ageMs();
      dueMs = out.nowMs() + LedgerClock.TICK_MS + 1;
    } else if (out.nowMs() >= dueMs && !proposing && replica.hasJoined()) {
      dueMs = out.nowMs() + LedgerClock.TICK_MS;
      proposing = true;
      replica.propose(
          LedgerRecord.newBuilder()
              .setTick(Tick.newBuilder().setReadAgeMs(seenAgeMs).setOnlyVoter(isOnlyVoter)),
          _ -> proposing = false);
    }
  }
}
