package dev.hitless.openflow.frame;

import java.time.Instant;

/** The clock of traces and table changes, which separate processes and hosts can compare. */
public final class WallClock {
  private WallClock() {}

  /** Nanoseconds since 1970. */
  public static long nanos() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000_000L + now.getNano();
  }
}
