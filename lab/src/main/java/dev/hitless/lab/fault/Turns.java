package dev.hitless.lab.fault;

import dev.hitless.lab.workload.Fault;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Keeps apart the faults of controllers that commits must ride out. A fault has its turn until all
 * that it hit vote again. Thread-safe.
 */
final class Turns {
  /** Faults that follow one another without a break would leave no time to commit in. */
  private static final Duration BREAK = Duration.ofSeconds(3);

  private final Set<Fault> holding = Collections.newSetFromMap(new IdentityHashMap<>());
  private final LongSupplier nanos;
  private long freeFromNanos;

  Turns(LongSupplier nanos) {
    this.nanos = nanos;
    freeFromNanos = nanos.getAsLong();
  }

  synchronized boolean tryTake(Fault fault) {
    return holding.isEmpty() && nanos.getAsLong() - freeFromNanos >= 0 && holding.add(fault);
  }

  /** For a fault that waits for no other. */
  synchronized void barge(Fault fault) {
    holding.add(fault);
  }

  synchronized void end(Fault fault) {
    if (holding.remove(fault)) {
      freeFromNanos = nanos.getAsLong() + BREAK.toNanos();
    }
  }
}
