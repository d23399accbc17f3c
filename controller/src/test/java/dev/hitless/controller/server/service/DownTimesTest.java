package dev.hitless.controller.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DownTimesTest {
  private Duration sinceAnswer = Duration.ZERO;
  private final DownTimes times = new DownTimes(_ -> Optional.of(sinceAnswer));

  @Test
  void aVoterWithoutHeartbeatsIsDownOnlySinceItsLastAnswer() {
    times.count(Set.of("c3"), Duration.ofMinutes(20));

    sinceAnswer = Duration.ofSeconds(3);
    times.count(Set.of("c3"), Duration.ofSeconds(3));

    assertThat(times.inMs()).containsEntry("c3", 3_000L);
  }

  @Test
  void aLongSilenceCountsOnlyForTheTimeThatWasWatched() {
    sinceAnswer = Duration.ofHours(1);

    times.count(Set.of("c3"), Duration.ofSeconds(1));

    assertThat(times.inMs()).containsEntry("c3", 1_000L);
  }
}
