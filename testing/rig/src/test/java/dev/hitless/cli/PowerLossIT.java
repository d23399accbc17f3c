package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real controllers lose all that they have not synced, under commits and probes. */
class PowerLossIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @Test
  void noCommitIsLost() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      lab.lab("generate steady --scale 0.0002 --seed 1 --seconds 30 --rate 40 --out w").succeeded();
      lab.allowForASlowMachine("w");
      Files.writeString(
          scratch.resolve("w/faults.jsonl"),
          """
          {"atMs": 2000, "do": "powerLoss", "target": "leader", "forMs": 500}
          {"atMs": 14000, "do": "powerLoss", "target": "follower", "forMs": 500}
          {"atMs": 20000, "do": "powerLoss", "target": "all", "forMs": 500}
          """);

      lab.lab(
              "run --dir DIR --workload w --report report.json --switches-per-process 5"
                  + " --warm-up-s 0 --min-commits 1200 --min-faults 3")
          .succeeded();

      assertThat(lab.report().get("faults").findValuesAsText("name")).containsOnly("powerLoss");
    }
  }
}
