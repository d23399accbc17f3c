package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

class RemovedSwitchTest extends ThreeSwitches {
  @Test
  void noSwitchHasTheOldVersionOnceACommitIsInForce() {
    bench.disconnect(EAST);
    Change withoutEast = new Change.Builder().put(WEST, HOST).build(true);
    var leave = Bench.commitOf(ACME, "leave", withoutEast, Stage.COMMITTED);
    assertThat(bench.await(submit(leave)).hasCommitted()).isTrue();
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(EAST.value())));
    bench.run(5_000);
    Fabric rest = new Fabric.Builder().add(WEST, 100, false).add(CORE, 100, false).build();
    var removal = PutFabric.newBuilder().setFabric(FabricSpecs.write(rest));
    assertThat(
            bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(removal))).hasDone())
        .isTrue();

    assertThat(
            bench.await(submit(leave.setWait(Stage.IN_FORCE))).getCommitted().getInForceVersion())
        .isEqualTo(2);

    KnownBug.shows(
        "K33",
        "east's slices",
        () -> assertThat(bench.agent(EAST).slices).as("east's slices").isEmpty());
  }
}
