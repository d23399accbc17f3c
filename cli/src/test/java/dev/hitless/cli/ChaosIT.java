package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of fault, overlapping, under commits and probes, with a process for each switch. */
class ChaosIT {
  private static final int KINDS_OF_FAULT = 15;

  /** A run that fails leaves its history here, for {@code hitless lab check}. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @Test
  void everyPromiseIsKept() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      lab.lab("generate chaos --scale 0.001 --seed 1 --seconds 120 --out w").succeeded();
      lab.allowForASlowMachine("w");

      lab.lab(
              "run --dir DIR --workload w --report report.json --switches-per-process 1"
                  + " --warm-up-s 3 --min-commits 2000 --min-probes 100000 --min-faults 25")
          .succeeded();

      assertThat(Set.copyOf(lab.report().get("faults").findValuesAsText("name")))
          .hasSize(KINDS_OF_FAULT);
      assertThat(lab.report().at("/repair/rulesRewritten").asLong()).isPositive();
      assertThat(lab.report().at("/setting/witnessedSwitches").asInt()).isEqualTo(10);
      assertThat(lab.processes()).isEmpty();
    }
  }
}
