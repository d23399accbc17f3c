package dev.hitless.controller.ownership;

import dev.hitless.controller.event.Outbox;
import dev.hitless.controller.reach.Replica;
import dev.hitless.ledger.state.Age;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Tick;

/** Times each tick of the ledger's {@link Age} on this controller's stopwatch. */
public final class Ticker {
  private final Replica replica;
  private final Outbox out;
  private long seenAgeMs = -1;
  private long dueMs;
  private boolean proposing;

  public Ticker(Replica replica, Outbox out) {
    this.replica = replica;
    this.out = out;
  }

  public void flush() {
    if (seenAgeMs != replica.ledger().ageMs()) {
      seenAgeMs = replica.ledger().ageMs();
      dueMs = out.nowMs() + Age.TICK_MS + 1;
    } else if (out.nowMs() >= dueMs && !proposing && replica.hasJoined()) {
      dueMs = out.nowMs() + Age.TICK_MS;
      proposing = true;
      replica.propose(
          LedgerRecord.newBuilder().setTick(Tick.newBuilder().setReadAgeMs(seenAgeMs)),
          _ -> proposing = false);
    }
  }
}
