package dev.hitless.controller.api;

import java.time.Duration;

/** When the call that this thread serves had arrived whole. Its time-out counts from then. */
public final class Arrival {
  private static final ScopedValue<Long> NANOS = ScopedValue.newInstance();

  private Arrival() {}

  /** The work, for a call that arrives now, to be run on any thread. */
  static Runnable now(Runnable work) {
    long nanos = System.nanoTime();
    return () -> ScopedValue.where(NANOS, nanos).run(work);
  }

  /** Outside a call, it is the present. */
  public static long nanos() {
    return NANOS.orElse(System.nanoTime());
  }

  static Duration leftOf(Duration timeout) {
    return Duration.ofNanos(Math.max(0, timeout.toNanos() - (System.nanoTime() - nanos())));
  }
}
