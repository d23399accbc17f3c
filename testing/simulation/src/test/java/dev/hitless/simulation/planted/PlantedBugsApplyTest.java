package dev.hitless.simulation.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Finds a bug whose line has moved in seconds, without running it. */
class PlantedBugsApplyTest {
  private static final Path ROOT = Path.of("../..");

  @ParameterizedTest
  @ValueSource(strings = {"testing/simulation/planted", "testing/rig/src/test/planted"})
  void eachBugStillFindsItsLines(String folder) throws IOException {
    try (Stream<Path> files = Files.list(ROOT.resolve(folder))) {
      List<Path> bugs = files.sorted().toList();

      assertThat(bugs).isNotEmpty();
      assertSoftly(
          each ->
              bugs.forEach(
                  bug ->
                      each.assertThatCode(() -> Patch.read(bug).applyIn(ROOT))
                          .doesNotThrowAnyException()));
    }
  }
}
