package dev.hitless.controller.server.service;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Waits for the answers to a question that went to many switches at once. They queue behind each
 * other, so one that is late is not given up while the others are still coming.
 */
final class AnswerWait {
  private final CompletableFuture<Void> all;
  private final LongSupplier nanoClock;
  private final AtomicLong lastAnswerNanos;

  AnswerWait(Collection<? extends CompletableFuture<?>> answers, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastAnswerNanos = new AtomicLong(nanoClock.getAsLong());
    all =
        CompletableFuture.allOf(
            answers.stream()
                .map(answer -> answer.thenRun(() -> lastAnswerNanos.set(nanoClock.getAsLong())))
                .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns when all have come, or none has for that long. */
  void untilQuietFor(Duration quiet) {
    for (long nanos; (nanos = nanosLeft(quiet)) > 0; ) {
      all.copy().completeOnTimeout(null, nanos, TimeUnit.NANOSECONDS).join();
    }
  }

  long nanosLeft(Duration quiet) {
    return all.isDone() ? 0 : lastAnswerNanos.get() + quiet.toNanos() - nanoClock.getAsLong();
  }
}
