package dev.hitless.controller.core.cluster;

import dev.hitless.wire.peer.ClockReading;
import java.util.OptionalLong;

/**
 * How far this controller's stopwatch is ahead of another's, at most. A reading can only arrive
 * late, so the quickest one bounds that, and a pause or a cut doesn't loosen the bound. If every
 * reading so far was held up, the time of ours that they echo shows it.
 */
final class PeerClockOffset {
  /** Stopwatches drift apart by less than a millisecond in this long. */
  private static final long DRIFT_PERIOD_MS = 1_000;

  /** A bound that may be looser than this dates nothing. */
  static final long SLOWEST_ECHO_MS = 1_000;

  private long incarnation;
  private OptionalLong mostLeadMs = OptionalLong.empty();
  private OptionalLong leastLeadMs = OptionalLong.empty();
  private long measuredMs;

  void onReading(ClockReading reading, long ownIncarnation, long nowMs) {
    if (reading.getEcho().getIncarnation() != ownIncarnation) {
      return;
    }
    long sentMs = reading.getSent().getMs();
    long echoedLeadMs = reading.getEcho().getMs() - sentMs;
    if (reading.getSent().getIncarnation() != incarnation) {
      incarnation = reading.getSent().getIncarnation();
      mostLeadMs = OptionalLong.empty();
      leastLeadMs = OptionalLong.empty();
    }
    // If it has heard a later time of ours than the bound allows, it must have been suspended.
    if (mostLeadMs.isEmpty()
        || echoedLeadMs > mostLeadAt(nowMs)
        || nowMs - sentMs < mostLeadAt(nowMs)) {
      mostLeadMs = OptionalLong.of(nowMs - sentMs);
      measuredMs = nowMs;
    }
    leastLeadMs = OptionalLong.of(Math.max(echoedLeadMs, leastLeadMs.orElse(echoedLeadMs)));
  }

  /**
   * That time on this controller's stopwatch, rounded up. Empty until that start has echoed
   * promptly.
   */
  OptionalLong latestOwnMs(long ofIncarnation, long peerMs, long nowMs) {
    return leastLeadMs.isEmpty()
            || ofIncarnation != incarnation
            || mostLeadMs.getAsLong() - leastLeadMs.getAsLong() > SLOWEST_ECHO_MS
        ? OptionalLong.empty()
        : OptionalLong.of(peerMs + mostLeadAt(nowMs));
  }

  private long mostLeadAt(long nowMs) {
    return mostLeadMs.getAsLong() + 1 + (nowMs - measuredMs) / DRIFT_PERIOD_MS;
  }
}
