package dev.hitless.lab.report;

import static dev.hitless.lab.report.CommitTiming.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.history.Event.Expectation;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitTimingTest {
  @Test
  void latencyRunsFromTheScheduleAndARefusalIsInfinitelyLate() {
    var inForce =
        new CommitTiming(
            "r-1", "", Expectation.COMMIT, 100, 101, 130, 130, 130, 640, true, "acme", List.of());
    var refused =
        new CommitTiming(
            "r-2",
            "",
            Expectation.COMMIT,
            100,
            101,
            105,
            NEVER,
            NEVER,
            NEVER,
            false,
            "acme",
            List.of());

    assertThat(inForce.latencyMs()).isEqualTo(30);
    assertThat(inForce.collectionMs()).isEqualTo(510);
    assertThat(refused.latencyMs()).isEqualTo(1e9);
  }
}
