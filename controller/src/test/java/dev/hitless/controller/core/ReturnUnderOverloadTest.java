package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** A switch's hosts are cut off until its return, so that must not wait for a quiet moment. */
class ReturnUnderOverloadTest extends IsolatingEast {
  private static final int TENANTS = 10;

  private int commits;

  @Test
  void itReturnsThoughSomeWaveThatChangesItIsAlwaysOpen() {
    isolateEast();
    bench.controllers.keySet().forEach(id -> bench.lag(id, 300));
    keepChangingEastFor(3_000);

    lightEast();
    keepChangingEastFor(5_000);

    assertThat(bench.agent(CORE).openLinks).contains(2);
    assertThat(bench.records)
        .flatMap(record -> record.getAdmin().getIsolate().getStepsList())
        .as("commits were never held back for it")
        .noneMatch(step -> step.getStage() == Isolation.Stage.RETURNING);
  }

  @Test
  void oneThatHasRebootedBeforeItsLinksWereClosedKeepsThem() {
    administer(EAST, Isolation.Stage.LEAVING);
    bench.agent(EAST).claim.setInstance(bench.agent(EAST).claim.getInstance() + 1);
    bench.disconnect(EAST);
    bench.connect(EAST);

    bench.runUntil(() -> bench.ledger().isolations().all().isEmpty());

    assertThat(bench.records)
        .flatMap(record -> record.getAdmin().getIsolate().getStepsList())
        .extracting(Isolation::getStage)
        .containsExactly(Isolation.Stage.LEAVING, Isolation.Stage.IN);
  }

  private void keepChangingEastFor(long ms) {
    for (long untilMs = bench.nowMs() + ms; bench.nowMs() < untilMs; commits++) {
      Change change =
          new Change.Builder()
              .put(EAST, rule(1 + commits / TENANTS))
              .put(CORE, rule(1 + commits / TENANTS))
              .build(false);
      var tenant = new TenantId("t" + commits % TENANTS);
      bench.call(
          bench.controllers.firstKey(),
          Bench.commitOf(tenant, "r" + commits, change, Stage.COMMITTED));
      bench.run(170);
    }
  }
}
