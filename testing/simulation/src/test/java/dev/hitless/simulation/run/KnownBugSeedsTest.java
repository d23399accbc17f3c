package dev.hitless.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A change to any core can make a seed another run, so its passing doesn't show a fix. */
class KnownBugSeedsTest {
  @ParameterizedTest
  @CsvSource({"10-S1, 1017650, NO_COMMITTED_FLOW_REMOVED", "10-S2, 2001719, CUT_IS_WORKED_AROUND"})
  void theSeedPassesEveryCheck(String bug, String seed, String check) {
    var out = new StringWriter();

    int exitCode =
        new CommandLine(new SimulateCommand())
            .setOut(new PrintWriter(out))
            .execute("--seeds", "1", "--first-seed", seed);

    KnownBug.mayShow(
        bug, check, () -> assertThat(exitCode).withFailMessage(out::toString).isZero());
  }
}
