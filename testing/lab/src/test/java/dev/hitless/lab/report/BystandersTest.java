package dev.hitless.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.lab.workload.RequestLine;
import java.util.List;
import org.junit.jupiter.api.Test;

class BystandersTest {
  private final Bystanders.Period fault = new Bystanders.Period(30_000, 50_000);
  private final Bystanders bystanders =
      new Bystanders(
          List.of(
              commit("small", 1_000, 10),
              commit("costly-acl", 10_000, 4_000),
              commit("small", 12_000, 20),
              commit("small", 20_500, 30),
              commit("small", 29_900, 2_000),
              commit("small", 36_000, 40),
              commit("affected", 37_000, 13_000),
              commit("small", 52_000, 50)),
          List.of(new RequestTiming("", RequestLine.Kind.FABRIC_EDIT, 20_000, 20_100, null)),
          List.of(fault));

  @Test
  void theUsualLatencyIsOfCommitsThatMetNothing() {
    assertThat(bystanders.byCompany())
        .containsEntry("usual", new Spread(1, 10, 10, 10))
        .containsEntry("besideCostlyRequest", new Spread(1, 20, 20, 20))
        .containsEntry("besideFabricEdit", new Spread(1, 30, 30, 30))
        .containsEntry("noFault", new Spread(3, 20, 30, 30))
        .containsEntry("all", new Spread(6, 30, 2_000, 2_000));
  }

  @Test
  void aFaultIsChargedWithACommitThatItCaughtAndNotWithOneThatNeedsItsSwitch() {
    assertThat(bystanders.during(fault)).isEqualTo(new Spread(2, 40, 2_000, 2_000));
    assertThat(bystanders.onceSettled(fault)).isEqualTo(new Spread(1, 40, 40, 40));
  }

  private static CommitTiming commit(String label, double atMs, double tookMs) {
    double doneMs = atMs + tookMs;
    return new CommitTiming(
        "r",
        label,
        Expectation.COMMIT,
        atMs,
        atMs,
        doneMs,
        doneMs,
        doneMs,
        doneMs,
        true,
        "acme",
        List.of());
  }
}
