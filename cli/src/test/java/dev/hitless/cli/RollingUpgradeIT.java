package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hitless.lab.process.Supervisor;
import dev.hitless.protocol.Release;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two real builds side by side, on each other's disks and tables, under commits and probes. */
class RollingUpgradeIT {
  /** The release before this one, which knows only the format level before. */
  private static final String EARLIER = "9aeba45";

  private static final int BUILD_MINUTES = 20;
  private static final File ROOT = new File(System.getProperty("hitless.root"));

  /** Agents are replaced sooner than controllers, so each build's agents meet the other's. */
  private static final String THERE_AND_BACK =
      """
      {"atMs": 1000, "do": "upgradeControllers"}
      {"atMs": 1000, "do": "upgradeAgents", "batch": 5}
      {"atMs": 25000, "do": "upgradeControllers"}
      {"atMs": 25000, "do": "upgradeAgents", "batch": 5}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @Test
  void controllersAndAgentsRollToThisBuildAndBack() throws IOException {
    assumeTrue(
        inRepository("git", "cat-file", "-e", EARLIER).code() == 0,
        "this copy of the sources has no history from which to build " + EARLIER);
    String earlier = inRepository("scripts/build-commit", EARLIER).succeeded().strip();
    Files.createSymbolicLink(scratch.resolve("earlier"), Path.of(earlier, "cli/target/lib"));
    Files.createSymbolicLink(scratch.resolve("current"), TestLab.JARS);
    assertThat(scratch.resolve("earlier/hitless-protocol-" + Release.NAME + ".jar"))
        .as("the two releases have one version")
        .doesNotExist();

    try (var lab = new TestLab(scratch, "lab")) {
      lab.lab("generate steady --scale 0.001 --seed 1 --seconds 50 --rate 20 --out w").succeeded();
      Files.writeString(scratch.resolve("w/faults.jsonl"), THERE_AND_BACK);

      lab.lab(
              "run --dir DIR --workload w --report report.json --switches-per-process 5"
                  + " --class-path earlier/* --upgrade-to current/* --upgrade-to earlier/*"
                  + (" --controller-option=" + SteppedLab.NO_WARM_UP)
                  + " --warm-up-s 0 --probe-rate 1000"
                  + " --min-commits 1000 --min-probes 10000 --min-faults 4")
          .succeeded();

      assertThat(lab.report().at("/repair/rulesRewritten").asLong(-1)).isZero();
      assertThat(lab.report().at("/repair/flowsMendedByAgents").asLong(-1)).isZero();
      assertThat(classPathOf("agents-3")).isNotEqualTo(classPathOf("agents-1"));
      assertThat(classPathOf("c1")).isEqualTo(classPathOf("agents-1"));
    }
  }

  private Finished inRepository(String... command) {
    return Finished.run(new ProcessBuilder(command).directory(ROOT), scratch, BUILD_MINUTES);
  }

  private String classPathOf(String process) {
    var supervisor = new Supervisor(scratch.resolve("lab"), Supervisor.Lifetime.DETACHED);
    List<String> words = supervisor.commandOf(process);
    return words.get(words.indexOf("-cp") + 1);
  }
}
