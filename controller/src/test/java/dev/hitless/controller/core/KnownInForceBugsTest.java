package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs in what is said of a version's stage. */
class KnownInForceBugsTest extends ThreeSwitches {
  @Test
  void aRevocationIsNotInForceWhileTheLinkToItsRemovedSwitchIsOpen() {
    var rest = new Fabric.Builder().add(CORE, 100, false).add(EAST, 100, false).build();
    administer(
        putting(
            new Fabric.Builder()
                .add(WEST, 100, false)
                .add(CORE, 100, false)
                .add(EAST, 100, false)
                .link(new Port(WEST, 49), new Port(CORE, 49), false)
                .build()));
    bench.runUntil(() -> bench.agent(CORE).openLinks.contains(49));
    List.of(WEST, CORE).forEach(bench::disconnect);
    Call.Builder revocation = call(new Change.Builder().delete(WEST, HOST), Stage.COMMITTED);
    assertThat(bench.await(submit(revocation)).hasCommitted()).isTrue();
    assertThat(administer(AdminRecord.newBuilder().setEvict(WEST.value())).hasDone()).isTrue();
    // The old version is kept for the silent core at first, and west can't be removed until it
    // goes.
    bench.run(62_000);

    // Refusing the removal would be right too.
    administer(putting(rest));
    bench.run(6_000);
    Answer again = bench.await(submit(revocation));

    assertThat(bench.agent(WEST).slices).isNotEmpty();
    assertThat(bench.agent(CORE).openLinks).contains(49);
    KnownBug.shows(
        "K9",
        "but was: COLLECTED",
        () -> assertThat(again.getCommitted().getStage()).isEqualTo(Stage.COMMITTED));
  }

  private Answer administer(AdminRecord.Builder change) {
    return bench.await(bench.administer(change));
  }

  private static AdminRecord.Builder putting(Fabric fabric) {
    return AdminRecord.newBuilder()
        .setPutFabric(PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric)));
  }
}
