package dev.hitless.controller.reach;

import dev.hitless.controller.event.Outbox;
import dev.hitless.controller.event.Tuning;
import dev.hitless.controller.work.Workers;
import dev.hitless.ledger.state.Ledger;

/** What the core's parts share. */
public record Surroundings(
    Replica replica, Switchboard switches, Post post, Workers workers, Outbox out, Tuning tuning) {
  public Ledger ledger() {
    return replica.ledger();
  }

  public long nowMs() {
    return out.nowMs();
  }
}
