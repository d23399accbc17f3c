package dev.hitless.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReleaseTest {
  static IntStream earlierLevels() {
    return IntStream.range(FormatLevel.FIRST_RELEASE, FormatLevel.SUPPORTED);
  }

  @ParameterizedTest
  @MethodSource("earlierLevels")
  void everyEarlierReleaseIsKnownToStopAtItsOwnLevel(int level) {
    String name = "0.%d.0".formatted(level - FormatLevel.FIRST_RELEASE + 1);

    assertThat(Release.isTooOldFor(name, level)).isFalse();
    assertThat(Release.isTooOldFor(name, level + 1)).isTrue();
  }
}
