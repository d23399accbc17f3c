package dev.hitless.lab.report;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.client.Attempt;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.PhaseTime;
import dev.hitless.wire.api.TimeSpent;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BreakdownTest {
  @Test
  void thePhasesAddUpToTheLatencyAndNameTheSwitchTheAttemptsAndTheFaults() {
    TimeSpent spent =
        TimeSpent.newBuilder()
            .addPhases(PhaseTime.newBuilder().setPhase(CommitPhase.AWAITING_OWNER).setMs(300))
            .addPhases(PhaseTime.newBuilder().setPhase(CommitPhase.PREPARING).setMs(90))
            .setLastPrepared("leaf-1")
            .build();
    var attempts =
        List.of(
            attempt("c1", 0, 20, Optional.of("connection reset")),
            attempt("c2", 100, 500, Optional.empty()));
    var call = new CommitTiming.ClientCall(1_005, 1_505, attempts, spent);
    var commit =
        new CommitTiming(
            "r-1",
            "",
            Expectation.COMMIT,
            1_000,
            1_005,
            1_505,
            1_505,
            1_505,
            2_000,
            true,
            "acme",
            List.of(call));

    Report.Slow slow =
        new Breakdown(commit, List.of(kill("c1", 1_010), kill("c3", 1_600)), URI::getHost)
            .describe();

    assertThat(slow.spentMs())
        .containsExactly(
            entry("lateStart", 5.0),
            entry("client", 100.0),
            entry("network", 10.0),
            entry("awaitingOwner", 300.0),
            entry("preparing", 90.0));
    assertThat(slow.summary())
        .isEqualTo("300 awaiting owner, 100 client, 90 preparing (last: leaf-1), 10 network");
    assertThat(slow.attempts().getFirst())
        .isEqualTo(new Report.Sending("c1", false, 5, 25.0, "connection reset"));
    assertThat(slow.faults()).containsExactly("killController c1");
  }

  private static Attempt attempt(String to, int sentMs, int endedMs, Optional<String> failure) {
    var end = new Attempt.End(ofMillis(endedMs), failure);
    return new Attempt(URI.create("https://" + to), ofMillis(sentMs), false, Optional.of(end));
  }

  private static Report.FaultCost kill(String name, double atMs) {
    var none = new Report.Repair(0, 0, 0, 0L, 0, 0);
    var nobody = new Spread(0, 0, 0, 0);
    return new Report.FaultCost(
        "killController", name, atMs, atMs + 100, true, 0, nobody, nobody, Map.of(), none);
  }
}
