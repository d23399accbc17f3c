package dev.hitless.controller.server.api;

import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.raft.ClockSample;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Checks a token against the ledger, or for a commit against a copy that was current {@link
 * Tokens#MAX_AGE} ago at most. While commits keep coming the copy is confirmed in the background,
 * so none waits for the ledger.
 */
final class TokenCheck {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(50);

  private final Tokens tokens;
  private final SingleFlight<Boolean> catchingUp;
  private final Supplier<ClockSample> clock;
  private volatile ClockSample currentAt;
  private volatile ClockSample askedAt;

  /** {@code catchUp} blocks until the tokens are up to date, or throws a ProblemException. */
  TokenCheck(Tokens tokens, Runnable catchUp, Supplier<ClockSample> clock) {
    this.clock = clock;
    ClockSample now = clock.get();
    currentAt = new ClockSample(now.stopwatchNanos() - Tokens.MAX_AGE.toNanos(), now.wallMs());
    askedAt = currentAt;
    this.tokens = tokens;
    catchingUp =
        new SingleFlight<>(
            () -> {
              ClockSample began = clock.get();
              catchUp.run();
              currentAt = began;
              return true;
            });
  }

  /** As far as this controller knows, however old that is. */
  Optional<Principal> find(String secretHash) {
    return tokens.find(secretHash);
  }

  /** Blocks. False if the ledger can't be asked from here now. */
  boolean tryCatchUp() {
    return tryCatchUp(() -> false);
  }

  /** The same, and false as soon as the caller's time is up. */
  boolean tryCatchUp(BooleanSupplier isOutOfTime) {
    long lastNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    CompletableFuture<Boolean> caughtUp = catchUp();
    try {
      while (!CoreQueries.isDoneWithin(caughtUp, POLL)) {
        if (isOutOfTime.getAsBoolean() || System.nanoTime() - lastNanos > 0) {
          return false;
        }
      }
      return CoreQueries.await(caughtUp, Duration.ZERO);
    } catch (ProblemException _) {
      return false;
    }
  }

  private CompletableFuture<Boolean> catchUp() {
    askedAt = clock.get();
    return catchingUp.next();
  }

  /** Blocks for a read of the ledger, and so rests on no clock. */
  void requireCurrent(CallExecutor.Caller caller, Duration patience) {
    if (!isCurrent(caller, patience)) {
      throw ProblemException.revoked();
    }
  }

  boolean isCurrent(CallExecutor.Caller caller, Duration patience) {
    if (caller.principal().isInLedger()) {
      CoreQueries.await(catchUp(), patience);
      requireWitnessed();
    }
    return find(caller.secretHash()).isPresent();
  }

  /**
   * May block. It is enough for a commit even if both clocks have stood still, since the ledger
   * ignores one whose token it lacks.
   */
  void requireRecent(CallExecutor.Caller caller, Duration patience) {
    if (caller.principal().isInLedger()) {
      if (isOlder(currentAt, Tokens.MAX_AGE) || tokens.isUnwitnessed()) {
        CoreQueries.await(catchUp(), patience);
        requireWitnessed();
      } else if (isOlder(askedAt, Tokens.MAX_AGE.dividedBy(4))) {
        catchUp();
      }
    }
    requireNotRevoked(caller);
  }

  private void requireWitnessed() {
    if (tokens.isUnwitnessed()) {
      throw ProblemException.askElsewhere(
          "too few agents have been heard since all controllers started, and only agents can show"
              + " that their disks have lost a revocation. Only the first admin token works until"
              + " half of those that kept their disks are heard");
    }
  }

  void requireNotRevoked(CallExecutor.Caller caller) {
    if (find(caller.secretHash()).isEmpty()) {
      throw ProblemException.revoked();
    }
  }

  private boolean isOlder(ClockSample moment, Duration age) {
    return clock.get().since(moment).compareTo(age) >= 0;
  }
}
