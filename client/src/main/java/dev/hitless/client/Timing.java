package dev.hitless.client;

import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import java.time.Duration;
import java.util.Optional;

/**
 * How long a call and its attempts may take.
 *
 * @param hedgeAfter when an unanswered attempt counts as late; empty for a call that should not be
 *     running on two controllers at once
 */
record Timing(Duration patience, Duration attemptLimit, Optional<Duration> hedgeAfter) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(5);
  private static final Duration USUAL_WAY = Duration.ofSeconds(1);
  private static final Duration LATE = Duration.ofMillis(200);
  private static final Duration COLLECTION = Duration.ofSeconds(1);
  private static final Duration PER_BYTE = Duration.ofNanos(500);
  private static final Duration PER_BYTE_AT_MOST = Duration.ofSeconds(1).dividedBy(128 << 10);

  /** As good as for ever, and short enough to count in nanoseconds. */
  private static final Duration MAX_WAIT = Duration.ofDays(36_500);

  Timing {
    patience = clamped(patience);
    attemptLimit = clamped(attemptLimit);
  }

  private static Duration clamped(Duration time) {
    return time.isNegative() ? Duration.ZERO : time.compareTo(MAX_WAIT) > 0 ? MAX_WAIT : time;
  }

  static Timing unhedged(Duration patience) {
    return new Timing(patience, patience, Optional.empty());
  }

  static Timing of(CommitRequest request, Duration patience) {
    Duration bulk = PER_BYTE.multipliedBy(request.getSerializedSize());
    Duration collection = request.getWait() == CommitState.COLLECTED ? COLLECTION : Duration.ZERO;
    return new Timing(
        patience,
        timeoutOf(request).plus(TIME_TO_ANSWER).plus(bulk),
        Optional.of(LATE.plus(bulk).plus(collection)));
  }

  /**
   * For how long an attempt that is sent so late in the call may begin a change. Every attempt at a
   * commit has the whole time-out, and the usual way on top.
   */
  Duration lifetimeOfAttemptAfter(Duration elapsed) {
    return hedgeAfter.isPresent()
        ? attemptLimit.minus(TIME_TO_ANSWER).plus(USUAL_WAY)
        : patience.minus(elapsed);
  }

  /** For a commit of that size whose way may be as slow as a controller allows. */
  Timing overSlowLink(int bytes) {
    Duration more = PER_BYTE_AT_MOST.minus(PER_BYTE).multipliedBy(bytes);
    return hedgeAfter.isEmpty() ? this : new Timing(patience, attemptLimit.plus(more), hedgeAfter);
  }

  static Duration timeoutOf(CommitRequest request) {
    return request.getTimeoutMs() != 0
        ? Duration.ofMillis(Integer.toUnsignedLong(request.getTimeoutMs()))
        : DEFAULT_TIMEOUT;
  }
}
