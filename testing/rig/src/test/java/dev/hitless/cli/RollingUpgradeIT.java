package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.process.Supervisor;
import dev.hitless.protocol.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two real builds side by side, on each other's disks and tables, under commits and probes. */
class RollingUpgradeIT {
  private static final int RUN_MINUTES = 15;

  /** Agents are replaced sooner than controllers, so each build's agents meet the other's. */
  private static final String THERE_BACK_AND_FOR_GOOD =
      """
      {"atMs": 1000, "do": "upgradeControllers"}
      {"atMs": 1000, "do": "upgradeAgents", "batch": 5}
      {"atMs": 25000, "do": "upgradeControllers", "afterEarlier": true}
      {"atMs": 25000, "do": "upgradeAgents", "batch": 5}
      {"atMs": 50000, "do": "upgradeControllers", "afterEarlier": true}
      {"atMs": 50000, "do": "upgradeAgents", "batch": 5, "afterEarlier": true}
      {"atMs": 75000, "do": "raiseLevel", "afterEarlier": true, "holdsCommitsFromMs": 240000}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @Test
  void controllersAndAgentsRollToThisBuildBackAndAgainAndTheLevelIsRaised() throws IOException {
    Files.createSymbolicLink(scratch.resolve("earlier"), EarlierRelease.NINTH.jars(scratch));
    Files.createSymbolicLink(scratch.resolve("current"), TestLab.JARS);
    assertThat(scratch.resolve("earlier/hitless-protocol-" + Release.NAME + ".jar"))
        .as("the two releases have one version")
        .doesNotExist();

    try (var lab = new TestLab(scratch, "lab")) {
      lab.lab("generate steady --scale 0.001 --seed 1 --seconds 245 --rate 20 --out w").succeeded();
      Files.writeString(scratch.resolve("w/faults.jsonl"), THERE_BACK_AND_FOR_GOOD);

      Finished run =
          Finished.run(
              lab.command(
                  "run --dir DIR --workload w --report report.json --switches-per-process 5"
                      + " --class-path earlier/* --upgrade-to current/* --upgrade-to earlier/*"
                      + " --upgrade-to current/*"
                      + (" --controller-option=" + SteppedLab.NO_WARM_UP)
                      + " --warm-up-s 0 --probe-rate 1000"
                      + " --min-commits 4900 --min-probes 10000 --min-faults 7"),
              scratch,
              RUN_MINUTES);
      System.out.println(run.succeeded());

      assertThat(lab.report().at("/repair/rulesRewritten").asLong(-1)).isZero();
      assertThat(lab.report().at("/repair/flowsMendedByAgents").asLong(-1)).isZero();
      assertThat(lab.report().at("/faults/6/name").asText()).isEqualTo("raiseLevel");
      assertThat(lab.report().at("/faults/6/slowestCommitMs").asDouble())
          .as("no commit met the raise")
          .isPositive();
      assertThat(classPathOf("agents-3")).isNotEqualTo(classPathOf("agents-1"));
      assertThat(classPathOf("agents-5")).isEqualTo(classPathOf("agents-1"));
      assertThat(classPathOf("agents-7")).isEqualTo(classPathOf("agents-3"));
      assertThat(classPathOf("c1")).isEqualTo(classPathOf("agents-3"));
    }
  }

  private String classPathOf(String process) {
    var supervisor = new Supervisor(scratch.resolve("lab"), Supervisor.Lifetime.DETACHED);
    List<String> words = supervisor.commandOf(process);
    return words.get(words.indexOf("-cp") + 1);
  }
}
