package dev.hitless.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hitless.protocol.FormatLevel;
import java.io.File;
import java.nio.file.Path;

/** The releases before this one, which are built from the repository's history. */
enum EarlierRelease {
  FIRST("9aeba45", FormatLevel.FIRST_RELEASE),
  SECOND("5b814263", FormatLevel.SECOND_RELEASE),
  THIRD("9af0c8e3", FormatLevel.THIRD_RELEASE),
  FOURTH("6a131e5b", FormatLevel.FOURTH_RELEASE),
  FIFTH("a963ec6e", FormatLevel.FIFTH_RELEASE),
  SIXTH("6bacc579", FormatLevel.SIXTH_RELEASE),
  SEVENTH("a9b126d8", FormatLevel.SEVENTH_RELEASE),
  EIGHTH("6ddb2363", FormatLevel.EIGHTH_RELEASE),
  NINTH("9596a51bd", FormatLevel.NINTH_RELEASE),
  TENTH("fb4715535", FormatLevel.TENTH_RELEASE);

  private static final int BUILD_MINUTES = 20;

  private final String commit;
  final int level;

  EarlierRelease(String commit, int level) {
    this.commit = commit;
    this.level = level;
  }

  /** The folder of its jars. Outside CI, it skips the test in a copy that has no history. */
  Path jars(Path scratch) {
    requireHistory(scratch);
    String built = inRepository(scratch, "scripts/build-commit", commit).succeeded().strip();
    return Path.of(built, "cli/target/lib");
  }

  private void requireHistory(Path scratch) {
    assumeTrue(
        "true".equals(System.getenv("CI"))
            || inRepository(scratch, "git", "cat-file", "-e", commit).code() == 0,
        "this copy of the sources has no history from which to build " + commit);
  }

  private static Finished inRepository(Path scratch, String... command) {
    var root = new File(System.getProperty("hitless.root"));
    return Finished.run(new ProcessBuilder(command).directory(root), scratch, BUILD_MINUTES);
  }
}
