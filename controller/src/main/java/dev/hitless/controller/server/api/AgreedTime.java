package dev.hitless.controller.server.api;

import java.time.Instant;
import java.util.OptionalLong;

/**
 * This controller's wall clock, corrected by what the majority last said of it. The deciding thread
 * keeps it up, and any thread reads it.
 */
public final class AgreedTime {
  private static final long TOLERANCE_MS = 1_000;

  /** After a suspend the others' clocks seem slow, until they have been read again. */
  private static final long SETTLING_MS = 3_000;

  private volatile long correctionMs;
  private volatile boolean inDoubt;
  private volatile long disputedMs;
  private long doubtedSinceMs;

  /** {@code majorityLeadMs} is empty while no majority agrees, and the last correction stands. */
  public void follow(OptionalLong majorityLeadMs, long stopwatchMs) {
    long leadMs = majorityLeadMs.orElse(correctionMs);
    if (Math.abs(leadMs - correctionMs) <= TOLERANCE_MS
        || (inDoubt && stopwatchMs - doubtedSinceMs >= SETTLING_MS)) {
      correctionMs = leadMs;
      inDoubt = false;
    } else if (!inDoubt) {
      doubtedSinceMs = stopwatchMs;
      inDoubt = true;
    }
  }

  /** Takes how far the others' clocks are from this one while no majority says which is right. */
  public void setDisputedMs(long skewMs) {
    disputedMs = skewMs;
  }

  /** It is no earlier than this, even if it is this controller's clock that is wrong. */
  public Instant earliest() {
    return Instant.now()
        .plusMillis(disputedMs > 0 ? Math.min(correctionMs, -disputedMs) : correctionMs);
  }

  public Instant now() {
    return Instant.now().plusMillis(correctionMs);
  }

  /** A clock has just jumped, and nothing may be decided by {@link #now}. */
  public boolean isInDoubt() {
    return inDoubt;
  }
}
