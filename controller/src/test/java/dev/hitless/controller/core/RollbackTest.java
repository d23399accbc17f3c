package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.peer.Call;
import org.junit.jupiter.api.Test;

class RollbackTest {
  private static final SwitchId LEAF = new SwitchId("leaf");
  private static final TenantId ACME = new TenantId("acme");

  private final Bench bench = new Bench(new Fabric.Builder().add(LEAF, 100, false).build());

  @Test
  void aRollbackIsOnTimeEvenJustAfterAnother() {
    commit(1, 0);
    commit(2, 100);
    bench.runUntil(() -> version().equals(new Version(3)));

    commit(3, 100);
    bench.run(1_000);

    assertThat(version()).isEqualTo(new Version(5));
  }

  private Version version() {
    return bench.ledger().tenantOrUnborn(ACME).version();
  }

  private void commit(int priority, int confirmWithinMs) {
    var change = new Change.Builder().put(LEAF, new Rule(priority, Match.ALL, Action.DROP));
    var call =
        Call.newBuilder()
            .setTenant(ACME.value())
            .setRequestId("r" + priority)
            .setChange(PackedChanges.pack(change.build(true)))
            .setTimeoutMs(5_000)
            .setConfirmWithinMs(confirmWithinMs);
    bench.await(bench.call(bench.controllers.firstKey(), call));
  }
}
