package dev.hitless.controller.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
    try (var notes = Files.newDirectoryStream(Path.of("/dev/shm"), "hitless-members-*")) {
      notes.forEach(note -> assertThat(contentOf(note)).doesNotContain(scratch.toString()));
    }
  }

  /** Other processes come and go there. */
  private static String contentOf(Path note) {
    try {
      return Files.readString(note, StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }

  @Test
  void itEndsBeforeItsFirstCommitIfTheControllerIsNeeded(@TempDir Path folder) {
    Path scratch = folder.resolve("rehearsal");

    assertThat(Rehearsal.runWhile(scratch, _ -> false)).isZero();
    assertThat(scratch).doesNotExist();
  }
}
