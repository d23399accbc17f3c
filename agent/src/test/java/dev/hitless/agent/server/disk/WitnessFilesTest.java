package dev.hitless.agent.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.agent.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessFilesTest {
  @TempDir private Path folder;

  private static Mark mark(long epoch, long position) {
    return Mark.newBuilder().setEpoch(epoch).setPosition(position).build();
  }

  @Test
  void theNextAgentReadsTheLatestMarkWhetherThatIsLongerOrShorterThanTheLast() {
    var files = new WitnessFiles(folder);
    for (Mark mark : new Mark[] {mark(1, 5), mark(1, 6), mark(1, 100_000), mark(2, 7)}) {
      files.raise(mark, Runnable::run);
      assertThat(new WitnessFiles(folder).get().getLatest()).isEqualTo(mark);
    }
  }

  @Test
  void aMarkOfTheSameLengthNeedsNoNewFile() throws IOException {
    var files = new WitnessFiles(folder);
    files.raise(mark(1, 5), Runnable::run);
    Path first = Files.createLink(folder.resolve("first"), folder.resolve("witnessed-latest"));

    files.raise(mark(1, 6), Runnable::run);

    assertThat(Mark.parseFrom(Files.readAllBytes(first))).isEqualTo(mark(1, 6));
  }
}
