package dev.hitless.controller.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AnswerWaitTest {
  private static final Duration QUIET = Duration.ofNanos(10);

  private final AtomicLong nanos = new AtomicLong();
  private final List<CompletableFuture<String>> answers =
      Stream.generate(CompletableFuture<String>::new).limit(3).toList();
  private final AnswerWait wait = new AnswerWait(answers, nanos::get);

  @Test
  void aLateAnswerIsAwaitedWhileOthersComeAndNoLonger() {
    nanos.set(8);
    answers.get(0).complete("");
    nanos.set(16);
    answers.get(1).complete("");
    nanos.set(25);
    assertThat(wait.nanosLeft(QUIET)).isEqualTo(1);

    nanos.set(26);
    assertThat(wait.nanosLeft(QUIET)).isZero();
  }

  @Test
  void itEndsWithTheLastAnswer() {
    answers.forEach(answer -> answer.complete(""));

    assertThat(wait.nanosLeft(QUIET)).isZero();
  }
}
