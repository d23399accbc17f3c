package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParallelTest {
  private static final List<Integer> NUMBERS = IntStream.range(0, 1_001).boxed().toList();

  @Test
  void resultsKeepTheirOrder() {
    assertThat(Parallel.map(NUMBERS, 10, number -> number)).isEqualTo(NUMBERS);
  }

  @Test
  void theFirstFailureIsThrownAsItIs() {
    assertThatThrownBy(
            () ->
                Parallel.map(
                    NUMBERS,
                    10,
                    number -> {
                      InvalidPolicyException.requireRange("it", number, 0, 299);
                      return number;
                    }))
        .isInstanceOf(InvalidPolicyException.class)
        .hasMessageStartingWith("it is 300,");
  }
}
