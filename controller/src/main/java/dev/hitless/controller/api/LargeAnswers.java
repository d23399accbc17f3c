package dev.hitless.controller.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets only a few large answers be built at a time, and fewer for one token. An answer's size is
 * known only once it is built, and a thousand at once would take all the memory and every thread.
 */
public final class LargeAnswers {
  private static final int MAX_AT_ONCE = 4;
  private static final int MAX_AT_ONCE_PER_TOKEN = 2;

  private static final ScopedValue<Turn> CURRENT = ScopedValue.newInstance();

  private final Semaphore all = new Semaphore(MAX_AT_ONCE, true);
  private final Map<String, Queue> byToken = new ConcurrentHashMap<>();

  private record Queue(Semaphore turns, int calls) {}

  /** A handler calls this before it builds an answer that may be large, or unpacks much. */
  public static void awaitTurn() {
    if (CURRENT.isBound()) {
      CURRENT.get().take();
    }
  }

  /** A turn that the work takes lasts until the work returns. */
  void within(String token, Runnable work) {
    resultWithin(
        token,
        () -> {
          work.run();
          return true;
        });
  }

  <T> T resultWithin(String token, Supplier<T> work) {
    var turn = new Turn(token);
    try {
      return ScopedValue.where(CURRENT, turn).call(work::get);
    } finally {
      turn.releases.reversed().forEach(Runnable::run);
    }
  }

  private final class Turn {
    private final String token;
    private boolean taken;
    private final List<Runnable> releases = new ArrayList<>();

    Turn(String token) {
      this.token = token;
    }

    void take() {
      if (taken) {
        return;
      }
      Semaphore own =
          byToken.merge(
                  token,
                  new Queue(new Semaphore(MAX_AT_ONCE_PER_TOKEN, true), 1),
                  (old, _) -> new Queue(old.turns, old.calls + 1))
              .turns;
      releases.add(
          () ->
              byToken.computeIfPresent(
                  token, (_, old) -> old.calls == 1 ? null : new Queue(old.turns, old.calls - 1)));
      acquire(own);
      acquire(all);
      taken = true;
    }

    private void acquire(Semaphore turns) {
      try {
        if (!turns.tryAcquire(OpenCall.TRANSFER_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
          throw ProblemException.askLater("too many large answers are being built");
        }
      } catch (InterruptedException _) {
        throw ProblemException.askLater("the call was ended");
      }
      releases.add(turns::release);
    }
  }
}
