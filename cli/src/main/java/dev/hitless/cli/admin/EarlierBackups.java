package dev.hitless.cli.admin;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.hitless.ledger.raft.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParsePosition;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The backups that a folder had before a new one was begun, newest first. Only these are sure to be
 * older than it, whatever the clocks say and whatever else runs.
 */
record EarlierBackups(Path folder, List<Saved> backups) {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'");

  /** Before the usual name, so that it sorts first. */
  private static final String HELD = "held-";

  private static final Pattern NAME =
      Pattern.compile(
          "(?:" + HELD + ")?hitless-(\\d{8}T\\d{6}\\.\\d{3}Z)(?:-([0-9a-f]{16}-\\d+))?\\.zip");

  private static final Pattern DRAFT =
      Pattern.compile("\\.(\\d{8}T\\d{6}\\.\\d{3}Z\\.fetching|verifying\\d+)");

  /** No run that is still under way has left its draft alone for so long. */
  private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

  /** Releases before 0.4 put no history in the name. */
  record Saved(Path file, String time, Optional<String> history) {
    boolean isOfAHeldLedger() {
      return String.valueOf(file.getFileName()).startsWith(HELD);
    }
  }

  static EarlierBackups in(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return new EarlierBackups(
          folder,
          files.sorted(Comparator.reverseOrder()).flatMap(file -> parse(file).stream()).toList());
    }
  }

  private static Optional<Saved> parse(Path file) {
    return Optional.of(NAME.matcher(String.valueOf(file.getFileName())))
        .filter(
            name ->
                name.matches()
                    && TIME.toFormat().parseObject(name.group(1), new ParsePosition(0)) != null)
        .map(name -> new Saved(file, name.group(1), Optional.ofNullable(name.group(2))));
  }

  /** Its name sorts last even if a clock is or was wrong. */
  Path placeForNext(String time, String history) {
    String latest = backups.isEmpty() ? "" : backups.getFirst().time();
    String later =
        time.compareTo(latest) > 0
            ? time
            : TIME.format(LocalDateTime.parse(latest, TIME).plus(Duration.ofMillis(1)));
    return folder.resolve("hitless-" + later + "-" + history + ".zip");
  }

  /** For a ledger that may lack what the others hold. It must not pass for the newest. */
  Path placeForHeld(String time, String history) {
    return folder.resolve(HELD + placeForNext(time, history).getFileName());
  }

  /**
   * A new backup stands in only for those of its own history. Any other may be the last copy of
   * what it holds.
   *
   * @return how many stay for that reason
   */
  int deleteReplacedBy(Path newest, int kept) throws IOException {
    Optional<String> history = parse(newest).orElseThrow().history();
    int newer = 1;
    int spared = 0;
    for (Saved old : backups) {
      if (old.isOfAHeldLedger() || (old.history().isPresent() && !old.history().equals(history))) {
        spared++;
      } else if (newer < kept) {
        newer++;
      } else if (old.history().or(() -> historyInside(old.file())).equals(history)) {
        Files.deleteIfExists(old.file());
      } else {
        spared++;
      }
    }
    return spared;
  }

  /** What runs that were killed have left, each part as large as a backup. */
  void deleteAbandonedDrafts() throws IOException {
    long longAgoMs = System.currentTimeMillis() - ABANDONED_AFTER.toMillis();
    try (Stream<Path> files = Files.list(folder)) {
      files
          .filter(file -> DRAFT.matcher(String.valueOf(file.getFileName())).matches())
          .filter(file -> file.toFile().lastModified() < longAgoMs)
          .forEach(EarlierBackups::deleteIfPossible);
    }
  }

  private static void deleteIfPossible(Path draft) {
    try {
      MoreFiles.deleteRecursively(draft, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException _) {
      // Another run is deleting it, or it is another user's. Neither must stop this backup.
    }
  }

  private Optional<String> historyInside(Path file) {
    try {
      return Optional.of(BackupFile.verify(file, folder));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
