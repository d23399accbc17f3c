package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.knownbug.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of fault, overlapping, under commits and probes, with a process for each switch. */
class ChaosIT {
  private static final int KINDS_OF_FAULT = 15;
  private static final List<String> NEVER_FROM_SLOWNESS =
      List.of(
          "mixed", "refusedTookEffect", "staleWriteAccepted", "lostCommit", "committedRuleRemoved");

  /** A run that fails leaves its history here, for {@code hitless lab check}. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @Test
  void everyPromiseIsKept() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      generate(lab);

      runAndJudge(lab);
    }
  }

  /** {@code ./check} gives the other test the whole machine, and this one only its share. */
  @Test
  void everyPromiseIsKeptBesideOtherLabs() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      generate(lab);

      KnownBug.mayShow(
          "U7",
          "on shared cores",
          () ->
              assertThatCode(() -> runAndJudge(lab))
                  .as("on shared cores")
                  .doesNotThrowAnyException());
      if (Files.exists(scratch.resolve("report.json"))) {
        JsonNode violations = lab.report().get("violations");
        assertThat(NEVER_FROM_SLOWNESS)
            .allSatisfy(kind -> assertThat(violations.get(kind).asLong()).as(kind).isZero());
        assertThat(lab.report().get("commits").get("wronglyAccepted").asLong()).isZero();
      }
    }
  }

  private static void generate(TestLab lab) throws IOException {
    lab.lab("generate chaos --scale 0.001 --seed 1 --seconds 120 --out w").succeeded();
    lab.allowForASlowMachine("w");
  }

  private static void runAndJudge(TestLab lab) {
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
