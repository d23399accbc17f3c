package dev.hitless.controller.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
  @Test
  void noCommitOfItIsRefusedAndItLeavesNothingBehind(@TempDir Path folder) throws IOException {
    Path scratch = folder.resolve("rehearsal");
    Files.createDirectories(scratch.resolve("certificates"));
    Files.writeString(scratch.resolve("certificates/ca.pem"), "from a start that was killed");

    assertThat(Rehearsal.runWhile(scratch, commits -> commits < 200)).isGreaterThanOrEqualTo(200);
    assertThat(scratch).doesNotExist();
  }

  @Test
  void itEndsBeforeItsFirstCommitIfTheControllerIsNeeded(@TempDir Path folder) {
    Path scratch = folder.resolve("rehearsal");

    assertThat(Rehearsal.runWhile(scratch, _ -> false)).isZero();
    assertThat(scratch).doesNotExist();
  }
}
