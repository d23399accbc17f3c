package dev.hitless.client;

import dev.hitless.client.Health.State;
import dev.hitless.client.Link.Reply;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Problem.Reason;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One request, and when to send it where. The first definite answer ends it; other attempts are
 * left to run out, since the cluster joins them by request id. Confined to the dispatcher's thread.
 */
final class Call<R> {
  private static final Set<Reason> DENIALS =
      EnumSet.of(Reason.UNAUTHENTICATED, Reason.FORBIDDEN, Reason.NOT_FOUND);
  private static final Set<Status.Code> HOPELESS =
      EnumSet.of(Status.Code.UNIMPLEMENTED, Status.Code.RESOURCE_EXHAUSTED);
  private static final long FIRST_BACKOFF_NANOS = Duration.ofMillis(10).toNanos();
  private static final long LONGEST_BACKOFF_NANOS = Duration.ofMillis(200).toNanos();
  private static final int HEDGE_SPACING = 3;

  private final Encoded<R> request;
  private final Timing timing;
  private final Predicate<Problem> isAnswer;
  private final Dispatcher dispatcher;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final long startedNanos = System.nanoTime();
  private final List<Link> waitingOn = new ArrayList<>(2);
  private final Attempts attempts = new Attempts(startedNanos);
  private long lastSentNanos;
  private long notBeforeNanos = startedNanos;
  private boolean toldToWait;
  private @Nullable Link lastFailedAt;
  private @Nullable Problem lastProblem;

  /**
   * Takes a request that nobody has seen yet.
   *
   * @param isAnswer which unknown outcomes to hand to the caller instead of trying again
   */
  Call(Encoded<R> request, Timing timing, Predicate<Problem> isAnswer, Dispatcher dispatcher) {
    this.request = request;
    this.timing = timing;
    this.isAnswer = isAnswer;
    this.dispatcher = dispatcher;
  }

  CompletableFuture<R> result() {
    return result;
  }

  /** Only once the result is there. */
  List<Attempt> attempts() {
    return attempts.list();
  }

  void advance(long nowNanos) {
    if (nowNanos - startedNanos > timing.patience().toNanos()) {
      giveUp();
    } else if (nowNanos - notBeforeNanos >= 0) {
      Optional<Link> next = dispatcher.best(waitingOn, lastFailedAt);
      if (next.isPresent() && (waitingOn.isEmpty() || shouldHedge(next.get(), nowNanos))) {
        send(next.get(), nowNanos);
      }
    }
  }

  /** A controller has become ready, so there is no point in backing off. */
  void hurry(long nowNanos) {
    if (!toldToWait) {
      notBeforeNanos = nowNanos;
    }
  }

  private boolean shouldHedge(Link next, long nowNanos) {
    State offered = next.health().state();
    boolean healthier = true;
    boolean allLost = true;
    for (Link link : waitingOn) {
      healthier &= offered.compareTo(link.health().state()) > 0;
      allLost &= link.health().isLost();
    }
    if (healthier && allLost) {
      return true;
    }
    if (timing.hedgeAfter().isEmpty()) {
      return false;
    }
    if (healthier) {
      return dispatcher.budget().spendOnEvidence(request.size());
    }
    long lateNanos =
        timing.hedgeAfter().get().toNanos() * (attempts.count() > 1 ? HEDGE_SPACING : 1);
    return offered == State.READY
        && !toldToWait
        && nowNanos - lastSentNanos >= lateNanos
        && dispatcher.budget().spendOnGuess(request.size());
  }

  private void send(Link link, long nowNanos) {
    dispatcher.count(
        attempts.count() == 0
            ? Counters.FIRST_ATTEMPT
            : waitingOn.isEmpty() ? Counters.RETRY : Counters.HEDGE);
    int number = attempts.onSent(link.address(), !waitingOn.isEmpty(), nowNanos);
    lastSentNanos = nowNanos;
    waitingOn.add(link);
    link.send(request, timing.attemptLimit(), reply -> onReply(link, number, reply));
  }

  private void onReply(Link link, int number, Reply<R> reply) {
    waitingOn.remove(link);
    if (!dispatcher.isOpen(this)) {
      return;
    }
    if (reply.answer().isPresent()) {
      attempts.onEnded(number, Optional.empty(), System.nanoTime());
      dispatcher.finish(this, () -> result.complete(reply.answer().get()));
      return;
    }
    Problem problem = CallFailure.problemOf(reply.status(), reply.trailers());
    attempts.onEnded(
        number,
        Optional.of(problem.getMessage()).filter(_ -> problem.getReason() == Reason.UNKNOWN),
        System.nanoTime());
    if (problem.getReason() != Reason.UNKNOWN) {
      fail(leavesDoubt(problem) ? afterDoubt(problem) : problem);
    } else if (isAnswer.test(problem) || HOPELESS.contains(reply.status().getCode())) {
      fail(problem);
    } else {
      retryLater(link, problem);
    }
  }

  /** A denial says nothing about the other attempts at a commit, which may have been let in. */
  private boolean leavesDoubt(Problem problem) {
    return DENIALS.contains(problem.getReason())
        && attempts.count() > 1
        && timing.hedgeAfter().isPresent();
  }

  private static Problem afterDoubt(Problem denial) {
    return CallFailure.unknown(
        "one attempt went unanswered, and another was denied: " + denial.getMessage());
  }

  private void retryLater(Link link, Problem problem) {
    lastFailedAt = link;
    lastProblem = problem;
    toldToWait = problem.getRetryAfterMs() > 0;
    long waitNanos;
    if (toldToWait) {
      dispatcher.count(Counters.OVERLOAD);
      waitNanos = Duration.ofMillis(problem.getRetryAfterMs()).toNanos();
    } else {
      long doubled = FIRST_BACKOFF_NANOS << Math.clamp(attempts.count() - 2, 0, 10);
      waitNanos = attempts.count() == 1 ? 0 : Math.min(doubled, LONGEST_BACKOFF_NANOS);
    }
    long nowNanos = System.nanoTime();
    // The jitter keeps calls that were turned away together from coming back together.
    notBeforeNanos = nowNanos + waitNanos + ThreadLocalRandom.current().nextLong(waitNanos / 4 + 1);
    advance(nowNanos);
  }

  private void giveUp() {
    fail(
        lastProblem != null
            ? lastProblem
            : CallFailure.unknown("no controller answered in time" + dispatcher.describeLinks()));
  }

  void fail(Problem problem) {
    dispatcher.finish(this, () -> result.completeExceptionally(new CallFailure(problem)));
  }
}
