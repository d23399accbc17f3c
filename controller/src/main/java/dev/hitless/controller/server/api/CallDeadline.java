package dev.hitless.controller.server.api;

import com.linecorp.armeria.common.RequestHeaders;
import dev.hitless.protocol.DeadlineHeader;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps the call that this thread serves from beginning a change after its caller has given up,
 * when it could undo what the caller did next. Such a call may as well be a fresh one that is
 * misjudged, or have a repeat under way. So its answer is always that the outcome is unknown, and
 * is not recorded.
 */
public final class CallDeadline {
  private static final ScopedValue<CallDeadline> CURRENT = ScopedValue.newInstance();

  /** A commit that has lost a larger part of its time could be refused for that alone. */
  private static final int TIMEOUT_PER_STALL = 4;

  private final RequestHeaders headers;
  private final Supplier<Duration> stalled;
  private final AgreedTime agreedTime;

  private CallDeadline(RequestHeaders headers, Supplier<Duration> stalled, AgreedTime agreedTime) {
    this.agreedTime = agreedTime;
    this.headers = headers;
    this.stalled = stalled;
  }

  /** The work, for that call, to be run on any thread. */
  static Runnable of(
      RequestHeaders headers, Supplier<Duration> stalled, AgreedTime agreedTime, Runnable work) {
    return () ->
        ScopedValue.where(CURRENT, new CallDeadline(headers, stalled, agreedTime)).run(work);
  }

  /** As the other form, for a call that has no time-out of its own. */
  public static void requireInTime() {
    requireInTime(CallExecutor.DEFAULT_PATIENCE);
  }

  /** Throws the answer for a call that is too late. Outside a call it does nothing. */
  static void requireInTime(Duration timeout) {
    if (!CURRENT.isBound()) {
      return;
    }
    Duration stalled = CURRENT.get().stalled.get();
    if (stalled.compareTo(timeout.dividedBy(TIMEOUT_PER_STALL)) > 0) {
      throw ProblemException.askElsewhere(
          "this controller stood still for %,d ms, and does not begin a change that may have waited so long"
              .formatted(stalled.toMillis()));
    }
    if (CURRENT.get().agreedTime.isInDoubt() && stated().isPresent()) {
      throw ProblemException.askElsewhere(
          "this controller's clock has just jumped, so it can't judge the " + DeadlineHeader.NAME);
    }
    Instant now = CURRENT.get().agreedTime.now();
    if (stated().filter(now::isAfter).isPresent()) {
      throw ProblemException.askElsewhere(
          "the %s has passed: it is %s by the controllers' clocks"
              .formatted(DeadlineHeader.NAME, now));
    }
  }

  /** That time from a reading of {@link System#nanoTime}, or less if the deadline comes first. */
  public static Duration shorten(Duration time, long fromNanos) {
    if (!CURRENT.isBound()) {
      return time;
    }
    Instant from = CURRENT.get().agreedTime.earliest().minusNanos(System.nanoTime() - fromNanos);
    return stated()
        .filter(deadline -> deadline.isBefore(from.plus(time)))
        .map(deadline -> deadline.isAfter(from) ? Duration.between(from, deadline) : Duration.ZERO)
        .orElse(time);
  }

  private static Optional<Instant> stated() {
    String text = CURRENT.isBound() ? CURRENT.get().headers.get(DeadlineHeader.NAME) : null;
    try {
      return Optional.ofNullable(text).map(OffsetDateTime::parse).map(OffsetDateTime::toInstant);
    } catch (DateTimeParseException _) {
      throw ProblemException.invalid(
          DeadlineHeader.NAME + " must be a time with its zone, such as 2027-01-08T12:00:05.250Z");
    }
  }
}
