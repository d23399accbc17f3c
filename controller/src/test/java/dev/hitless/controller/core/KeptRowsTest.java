package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three tenants have left core unconfirmed, which has five rows, and acme has one of them. */
class KeptRowsTest extends ThreeSwitches {
  private static final List<String> LEAVERS = List.of("a", "b", "c");

  @Test
  void aNewcomersEmptyRowKeepsNoRollbackWaiting() {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 5, false)
            .add(EAST, 100, false)
            .link(new Port(WEST, 49), new Port(CORE, 1), false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
    var toCore = new Rule(1, Match.ALL, new Action.Output(49, 0, Action.Output.KEEP_DSCP));
    bench.await(submit(change("newcomer", "first", new Change.Builder().put(WEST, toCore))));
    LEAVERS.forEach(each -> bench.await(submit(change(each, "first", putting(CORE)))));
    for (String each : LEAVERS) {
      var leaving = new Change.Builder().delete(CORE, rule(1));
      bench.await(submit(change(each, "leave", leaving).setConfirmWithinMs(60_000)));
    }
    bench.run(58_000);
    bench.pause(EAST, 20_000);
    submit(change("newcomer", "come", putting(CORE).put(EAST, rule(1))).setTimeoutMs(30_000));
    bench.runUntil(
        () -> bench.ledger().tenantOrUnborn(new TenantId("newcomer")).open().isPresent());

    bench.run(4_000);

    assertThat(bench.ledger().use(CORE).tenants()).as("tenants").isEqualTo(1 + LEAVERS.size());
  }

  private static Change.Builder putting(SwitchId on) {
    return new Change.Builder().put(on, rule(1));
  }

  private static Call.Builder change(String tenant, String id, Change.Builder change) {
    return Bench.commitOf(new TenantId(tenant), id, change.build(false), Stage.IN_FORCE);
  }
}
