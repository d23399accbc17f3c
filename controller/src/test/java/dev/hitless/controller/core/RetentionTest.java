package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.Tuning;
import dev.hitless.ledger.state.Archive;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final TenantId ACME = new TenantId("acme");

  private final Bench bench = new Bench(Bench.oneSwitch(), keepingForMs(5_000));

  @Test
  void theLedgerForgetsARequestIdWhenTheControllersSettingSaysSo() {
    Archive archive = bench.ledger().archive();
    commit("first");
    bench.run(14_000);
    commit("second");
    assertThat(archive.outcome(ACME, "first")).isPresent();

    bench.run(4_000);
    commit("third");

    assertThat(archive.outcome(ACME, "first")).isEmpty();
    assertThat(archive.outcome(ACME, "second")).isPresent();
  }

  private void commit(String requestId) {
    var call = Bench.commitOf(ACME, requestId, Change.NOTHING, Stage.COMMITTED);
    bench.await(bench.call(bench.controllers.firstKey(), call));
  }

  private static Tuning keepingForMs(long ms) {
    Tuning usual = Tuning.DEFAULT;
    return new Tuning(
        usual.shardCount(),
        usual.silenceMs(),
        usual.graceMs(),
        usual.repairEntriesPerSecond(),
        usual.refillEntriesPerSecond(),
        usual.mostCalls(),
        usual.mostCallsPerTenant(),
        usual.fewEdges(),
        usual.writeWindow(),
        Retention.newBuilder().setMs(ms).setVersions(1).build());
  }
}
