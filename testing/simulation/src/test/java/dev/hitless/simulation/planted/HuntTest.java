package dev.hitless.simulation.planted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HuntTest {
  @Test
  void aBugThatNoAllowedSeedShowsIsNotCaught() {
    var tried = new ArrayList<Long>();
    var hunt =
        new Hunt(
            seed -> {
              tried.add(seed);
              return Optional.of("X").filter(_ -> seed > 3);
            },
            3,
            false);

    hunt.join();

    assertThat(tried).containsExactly(1L, 2L, 3L);
    assertThat(hunt.isOver()).isTrue();
    assertThat(hunt.isCaught()).isFalse();
  }

  @Test
  void theLowestSeedIsNamedThoughAHelperEndsFirst() {
    var firstBegan = new CompletableFuture<Boolean>();
    var firstMayEnd = new CompletableFuture<Boolean>();
    var hunt =
        new Hunt(
            seed -> {
              if (seed == 1) {
                firstBegan.complete(true);
                firstMayEnd.join();
              }
              return Optional.of("X");
            },
            100,
            false);
    CompletableFuture<?> first = CompletableFuture.runAsync(hunt::join);
    firstBegan.join();

    hunt.join();
    boolean wasOver = hunt.isOver();
    firstMayEnd.complete(true);
    first.join();

    assertThat(wasOver).isFalse();
    assertThat(hunt.verdict()).isEqualTo("Seed 1 broke X");
  }

  @Test
  void aMeasurementCountsEverySeed() {
    var hunt = new Hunt(seed -> Optional.of("X").filter(_ -> seed % 2 == 0), 10, true);

    hunt.join();

    assertThat(hunt.verdict()).isEqualTo("Seed 2 broke X; of 10 seeds, {X=5}");
  }
}
