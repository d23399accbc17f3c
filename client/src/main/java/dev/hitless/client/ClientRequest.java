package dev.hitless.client;

import dev.hitless.client.ControllerChannel.Reply;
import dev.hitless.client.ControllerHealth.State;
import dev.hitless.client.HedgeBudget.Grounds;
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
final class ClientRequest<R> {
  private static final Set<Reason> DENIALS =
      EnumSet.of(Reason.UNAUTHENTICATED, Reason.FORBIDDEN, Reason.NOT_FOUND);
  private static final Set<Status.Code> HOPELESS =
      EnumSet.of(Status.Code.UNIMPLEMENTED, Status.Code.RESOURCE_EXHAUSTED);
  private static final long FIRST_BACKOFF_NANOS = Duration.ofMillis(10).toNanos();
  private static final long LONGEST_BACKOFF_NANOS = Duration.ofMillis(200).toNanos();
  private static final long CHANGE_WANTED_NANOS = Duration.ofMillis(200).toNanos();
  private static final int HEDGE_SPACING = 3;
  private static final int TRIES_IN_A_ROW = 3;

  /** A controller that has finished none of so many calls would do no better with a hedge. */
  private static final int CALLS_OF_A_BACKLOG = 32;

  private final Payload<R> payload;
  private final Timing timing;
  private final Predicate<Problem> isAnswer;
  private final Dispatcher dispatcher;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final long startedNanos = System.nanoTime();
  private final List<ControllerChannel> waitingOn = new ArrayList<>(2);
  private final Attempts attempts = new Attempts(startedNanos);
  private long lastSentNanos;
  private long notBeforeNanos = startedNanos;
  private long changeWantedUntilNanos = startedNanos;
  private int failures;
  private boolean toldToWait;
  private boolean moved;

  /** An attempt has outlasted its lifetime, perhaps on its way. */
  private boolean mayBeSlow;

  /** An attempt that no request id guards may have taken effect, or may yet. */
  private boolean unrepeatable;

  /** The attempts that may have been let in. */
  private int begun;

  private @Nullable ControllerChannel lastFailedAt;
  private @Nullable Problem lastProblem;

  /**
   * Takes a request that nobody has seen yet.
   *
   * @param isAnswer which unknown outcomes to hand to the caller instead of trying again
   */
  ClientRequest(
      Payload<R> payload, Timing timing, Predicate<Problem> isAnswer, Dispatcher dispatcher) {
    this.payload = payload;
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
    } else if (!unrepeatable
        && nowNanos - notBeforeNanos >= 0
        && !(isPaced(nowNanos) && dispatcher.retries().isSpent())) {
      Optional<ControllerChannel> next =
          dispatcher.best(waitingOn, lastFailedAt, payload.whole().tenant());
      if (next.isPresent() && attempts.count() == 0) {
        send(next.get(), payload.whole(), nowNanos);
      } else if (next.isPresent()) {
        groundsFor(next.get(), nowNanos).ifPresent(why -> repeat(next.get(), why, nowNanos));
      }
    }
  }

  /** A controller has become ready, so there is no point in backing off. */
  void hurry(long nowNanos) {
    if (!toldToWait) {
      notBeforeNanos = nowNanos;
    }
  }

  private void repeat(ControllerChannel next, Grounds grounds, long nowNanos) {
    Optional<EncodedRequest<R>> form =
        isChangeWanted(nowNanos)
            ? Optional.of(payload.whole())
            : payload.shortest(dispatcher.worker());
    form.filter(request -> dispatcher.budget().spend(grounds, request.size()))
        .ifPresent(
            request -> {
              moved |= grounds == Grounds.CONFIRMED;
              if (isPaced(nowNanos)) {
                dispatcher.retries().spend(payload.whole().size());
              }
              send(next, request, nowNanos);
            });
  }

  /** A repeat by id pays for the change too, which the cluster may then ask for. */
  private boolean isPaced(long nowNanos) {
    return attempts.count() >= RetryBudget.FREE_ATTEMPTS && !isChangeWanted(nowNanos);
  }

  /** The word soon goes stale, since an earlier attempt may be about to bring the change. */
  private boolean isChangeWanted(long nowNanos) {
    return nowNanos - changeWantedUntilNanos < 0;
  }

  /** Why to send it to that controller too, or again, if at all. */
  private Optional<Grounds> groundsFor(ControllerChannel next, long nowNanos) {
    ControllerHealth offered = next.health();
    boolean healthier = holdsForAll(health -> offered.state().compareTo(health.state()) > 0);
    if (healthier && holdsForAll(ControllerHealth::isLost)) {
      return Optional.of(Grounds.LOST);
    } else if (timing.hedgeAfter().isEmpty()) {
      return Optional.empty();
    } else if (healthier) {
      return Optional.of(
          (mayMoveTo(offered) || (!moved && isOwner(next))) && holdsForAll(ControllerHealth::isDown)
              ? Grounds.CONFIRMED
              : Grounds.SUSPECTED);
    } else if (offered.state() != State.READY || toldToWait) {
      return Optional.empty();
    }
    long lateNanos = timing.hedgeAfter().get().toNanos();
    long waitedNanos = nowNanos - lastSentNanos;
    if (isChangeWanted(nowNanos) || waitedNanos >= lateNanos) {
      if (mayMoveTo(offered) && holdsForAll(health -> health.isOutrunBy(offered))) {
        return Optional.of(Grounds.CONFIRMED);
      }
      boolean spaced = attempts.count() == 1 || waitedNanos >= lateNanos * HEDGE_SPACING;
      boolean onlyBusy =
          holdsForAll(health -> health.isOnlyBusy(waitedNanos / 1_000_000))
              || (!isOwner(next) && isAtWorkingOwner())
              || (offered.isStalled() && next.unanswered() >= CALLS_OF_A_BACKLOG);
      return Optional.of(Grounds.LATE)
          .filter(_ -> (spaced && !onlyBusy) || isChangeWanted(nowNanos));
    }
    return Optional.empty();
  }

  private boolean isOwner(ControllerChannel controllerChannel) {
    return payload.whole().tenant().filter(controllerChannel::owns).isPresent();
  }

  /** Then any other controller would only pass a hedge on to where the call is already. */
  private boolean isAtWorkingOwner() {
    return waitingOn.stream().anyMatch(each -> isOwner(each) && !each.health().isStalled());
  }

  /** A call moves outside the budget only once. */
  private boolean mayMoveTo(ControllerHealth offered) {
    return !moved && offered.isSteady();
  }

  /** True, too, if no attempt is unanswered. */
  private boolean holdsForAll(Predicate<ControllerHealth> condition) {
    for (ControllerChannel controllerChannel : waitingOn) {
      if (!condition.test(controllerChannel.health())) {
        return false;
      }
    }
    return true;
  }

  private void send(ControllerChannel controllerChannel, EncodedRequest<R> request, long nowNanos) {
    dispatcher.count(
        attempts.count() == 0
            ? Counters.FIRST_ATTEMPT
            : waitingOn.isEmpty() ? Counters.RETRY : Counters.HEDGE);
    int number = attempts.onSent(controllerChannel.address(), !waitingOn.isEmpty(), nowNanos);
    lastSentNanos = nowNanos;
    changeWantedUntilNanos = nowNanos;
    waitingOn.add(controllerChannel);
    begun++;
    unrepeatable = !isGuarded();
    boolean byId = request != payload.whole();
    Timing allowed = mayBeSlow ? timing.overSlowLink(request.size()) : timing;
    Duration lifetime = allowed.lifetimeOfAttemptAfter(Duration.ofNanos(nowNanos - startedNanos));
    controllerChannel.send(
        request,
        allowed.attemptLimit(),
        lifetime,
        reply -> {
          mayBeSlow |= System.nanoTime() - nowNanos >= lifetime.toNanos();
          onReply(controllerChannel, number, byId, reply);
        });
  }

  /** Whether an attempt that is sent now can do no harm by coming after another. */
  private boolean isGuarded() {
    return switch (payload.whole().effect()) {
      case NONE, REPEATABLE, BY_STATE -> true;
      case BY_REQUEST_ID -> dispatcher.areRequestIdsKept();
      case UNREPEATABLE -> false;
    };
  }

  private void onReply(
      ControllerChannel controllerChannel, int number, boolean byId, Reply<R> reply) {
    waitingOn.remove(controllerChannel);
    if (!dispatcher.isOpen(this)) {
      return;
    }
    if (reply.answer().isPresent()) {
      attempts.onEnded(number, Optional.empty(), System.nanoTime());
      dispatcher.retries().onAnswer();
      dispatcher.finish(this, () -> result.complete(reply.answer().get()));
      return;
    }
    Problem problem = CallFailure.problemOf(reply.status(), reply.trailers());
    attempts.onEnded(
        number,
        Optional.of(problem.getMessage()).filter(_ -> problem.getReason() == Reason.UNKNOWN),
        System.nanoTime());
    if (problem.getSendChange() || (byId && wasUnreadable(problem))) {
      changeWantedUntilNanos = System.nanoTime() + CHANGE_WANTED_NANOS;
      advance(System.nanoTime());
    } else if (problem.getReason() != Reason.UNKNOWN) {
      fail(leavesDoubt(problem) ? afterDoubt(problem) : problem);
    } else if (isAnswer.test(problem) || HOPELESS.contains(reply.status().getCode())) {
      fail(problem);
    } else if (CallFailure.wasNotBegun(reply.status(), problem)) {
      begun--;
      unrepeatable &= !waitingOn.isEmpty();
      retryLater(controllerChannel, problem);
    } else if (unrepeatable || problem.getUnfinished()) {
      fail(problem);
    } else {
      retryLater(controllerChannel, problem);
    }
  }

  /** An older release may lack one of its fields. A refusal that was recorded names the id. */
  private static boolean wasUnreadable(Problem problem) {
    return problem.getReason() == Reason.INVALID && problem.getRequestId().isEmpty();
  }

  /**
   * A denial says nothing about the other attempts, which may have been let in. Of a change that is
   * not a commit, nor does any refusal that the ledger doesn't keep under its request id.
   */
  private boolean leavesDoubt(Problem problem) {
    if (timing.hedgeAfter().isPresent()) {
      return (DENIALS.contains(problem.getReason()) || wasUnreadable(problem))
          && attempts.count() > 1;
    }
    return payload.whole().effect() != RetrySafety.NONE
        && payload.whole().effect() != RetrySafety.BY_STATE
        && begun > 1
        && problem.getRequestId().isEmpty();
  }

  private static Problem afterDoubt(Problem denial) {
    return CallFailure.unknown(
        "one attempt went unanswered, and another was denied: " + denial.getMessage());
  }

  private void retryLater(ControllerChannel controllerChannel, Problem problem) {
    failures++;
    lastProblem = problem;
    toldToWait = problem.getRetryAfterMs() > 0;
    // Another controller would only pass it on to that owner. The fault may be in its API, though.
    boolean staysWithOwner =
        toldToWait && isOwner(controllerChannel) && failures % TRIES_IN_A_ROW != 0;
    lastFailedAt = staysWithOwner ? null : controllerChannel;
    long waitNanos;
    if (toldToWait) {
      dispatcher.count(Counters.OVERLOAD);
      waitNanos = Duration.ofMillis(problem.getRetryAfterMs()).toNanos();
    } else {
      long doubled = FIRST_BACKOFF_NANOS << Math.clamp(failures - 2, 0, 10);
      waitNanos = failures == 1 ? 0 : Math.min(doubled, LONGEST_BACKOFF_NANOS);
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
