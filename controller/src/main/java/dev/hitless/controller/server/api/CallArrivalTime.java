package dev.hitless.controller.server.api;

import java.time.Duration;

/**
 * When the call that this thread serves had arrived whole, or may have if the {@link StallClock}
 * shows a stall. Its time-out counts from then.
 */
public final class CallArrivalTime {
  private record Arrival(long nanos, boolean isDatedBack) {}

  private static final ScopedValue<Arrival> ARRIVAL = ScopedValue.newInstance();

  private CallArrivalTime() {}

  /**
   * The work, for a call that was read then and may have lain unread before, to be run on any
   * thread.
   */
  static Runnable at(long readNanos, Duration heldUp, Runnable work) {
    var arrival = new Arrival(readNanos - heldUp.toNanos(), heldUp.isPositive());
    return () -> ScopedValue.where(ARRIVAL, arrival).run(work);
  }

  /** Outside a call, it is the present. */
  public static long nanos() {
    return ARRIVAL.isBound() ? ARRIVAL.get().nanos() : System.nanoTime();
  }

  /** Whether it may well have arrived later than that. */
  public static boolean isDatedBack() {
    return ARRIVAL.isBound() && ARRIVAL.get().isDatedBack();
  }

  public static Duration leftOf(Duration timeout) {
    return Duration.ofNanos(Math.max(0, timeout.toNanos() - (System.nanoTime() - nanos())));
  }
}
