package dev.hitless.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlierBackupsTest {
  private static final String OURS = "00000000000000aa-0";

  @TempDir Path folder;

  @Test
  void runsThatOverlapDoNotDeleteEachOthersBackups() throws IOException {
    backUp(1, OURS, 1);
    EarlierBackups earlier = EarlierBackups.in(folder);
    Path one = Files.createFile(earlier.placeForNext(day(2), OURS));
    Path other = Files.createFile(earlier.placeForNext(day(3), OURS));

    earlier.deleteReplacedBy(one, 1);
    earlier.deleteReplacedBy(other, 1);

    assertThat(newestFirst()).containsExactly(other, one);
  }

  @ParameterizedTest
  @ValueSource(strings = {"00000000000000bb-0", "00000000000000aa-1"})
  void anotherHistoryReplacesNoBackup(String history) throws IOException {
    Path unnamed = Files.createFile(folder.resolve("hitless-" + day(1) + ".zip"));
    Path ours = backUp(2, OURS, 2);
    backUp(3, history, 1);

    Path last = backUp(4, history, 1);

    assertThat(newestFirst()).containsExactly(last, ours, unnamed);
  }

  @Test
  void onlyTheDraftsOfRunsThatWereKilledLongAgoAreDeleted() throws IOException {
    Path unpacked = Files.createDirectory(folder.resolve(".verifying123"));
    Files.createFile(unpacked.resolve("CURRENT"));
    Path draft = Files.createFile(folder.resolve("." + day(1) + ".fetching"));
    Path notes = Files.createFile(folder.resolve(".notes"));
    Path whole = backUp(2, OURS, 1);
    for (Path each : List.of(unpacked, draft, notes, whole)) {
      Files.setLastModifiedTime(each, FileTime.fromMillis(0));
    }
    Path underWay = Files.createFile(folder.resolve("." + day(3) + ".fetching"));

    EarlierBackups.in(folder).deleteAbandonedDrafts();

    assertThat(folder.toFile().listFiles())
        .containsExactlyInAnyOrder(notes.toFile(), whole.toFile(), underWay.toFile());
  }

  @Test
  void theLastOnesStayThoughTheClockHasGoneBack() throws IOException {
    backUp(8, OURS, 2);
    backUp(9, OURS, 2);
    Path third = backUp(1, OURS, 2);

    Path fourth = backUp(2, OURS, 2);

    assertThat(newestFirst()).containsExactly(fourth, third);
  }

  private Path backUp(int day, String history, int kept) throws IOException {
    EarlierBackups earlier = EarlierBackups.in(folder);
    Path file = Files.createFile(earlier.placeForNext(day(day), history));
    earlier.deleteReplacedBy(file, kept);
    return file;
  }

  private List<Path> newestFirst() throws IOException {
    return EarlierBackups.in(folder).backups().stream().map(EarlierBackups.Saved::file).toList();
  }

  private static String day(int day) {
    return "2027010" + day + "T000000.000Z";
  }
}
