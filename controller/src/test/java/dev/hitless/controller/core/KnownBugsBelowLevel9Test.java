package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.Match;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownBugsBelowLevel9Test extends ThreeSwitches {
  @Override
  int level() {
    return FormatLevel.FIFTH_RELEASE;
  }

  @Test
  void aSwitchThatWasLeftOutIsToldThatItsRefillOverwritesALostHistory() {
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
    startByForce();
    List.of(WEST, CORE).forEach(bench::connect);
    bench.run(1_000);
    assertThat(accept(EAST).hasDone()).isTrue();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    bench.agent(EAST).slices.put(acme().number().value(), RestoredUnderlayTest.LOST_SLICE);

    bench.connect(EAST);
    bench.runUntil(() -> !bench.ledger().distrusts(EAST));

    boolean told = bench.agent(EAST).writes.getLast().getOverwritesHistory();
    KnownBug.shows("3-T23", "told", () -> assertThat(told).as("told").isTrue());
  }

  @Test
  void aGuardThatIsRemovedDuringAQuarantineIsNotLost() {
    var add = AdminRecord.newBuilder();
    add.getAddGuardBuilder().setName("smb").addDenyBuilder().setIpProto(Match.TCP);
    assertThat(bench.await(bench.administer(add)).hasDone()).isTrue();
    bench.run(100);
    MemoryStore old = bench.copyLedger();
    Change change = new Change.Builder().put(CORE, rule(1)).build(false);
    bench.await(submit(Bench.commitOf(new TenantId("bank"), "lost", change, Stage.IN_FORCE)));
    bench.startFrom(old);
    List.of(WEST, CORE, EAST).forEach(bench::connect);
    bench.run(60_000);
    var remove = AdminRecord.newBuilder().setRemoveGuard("smb");
    assertThat(bench.await(bench.administer(remove)).hasDone()).isTrue();

    var release = ReleaseSwitches.newBuilder().addSwitches(CORE.value()).setOverwrite(true);
    String refusal =
        bench
            .await(bench.administer(AdminRecord.newBuilder().setRelease(release)))
            .getRefused()
            .getMessage();

    KnownBug.shows("3-T65", "would lift the guard smb", () -> assertThat(refusal).isEmpty());
  }
}
