package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controllers start on disks from before the format level was raised. */
class ReleasedLevelTest extends ThreeSwitches {
  @Override
  int level() {
    return FormatLevel.LOWEST;
  }

  @Test
  void noSwitchIsReleasedUntilTheLevelIsRaisedAgain() {
    loseTheRaiseAndACommit();
    List.of(WEST, CORE, EAST).forEach(bench::connect);
    bench.run(5_000);
    assertThat(bench.ledger().quarantines().current()).containsKey(CORE);

    assertThat(release().getRefused().getMessage())
        .contains("raise-level --to " + FormatLevel.SUPPORTED);

    raiseLevel();
    assertThat(release().hasDone()).isTrue();
  }

  @Test
  void oneSwitchThatHasSeenALostCommitHoldsTheCluster() {
    loseTheRaiseAndACommit();
    bench.recordUnprovenStart();
    bench.connect(CORE);
    bench.run(5_000);
    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(CORE);

    assertThat(bench.ledger().quarantines().isHeld()).isTrue();
  }

  @Test
  void aSilentSwitchThatMayHaveSeenOneHoldsItToo() {
    loseTheRaiseAndACommit();
    bench.recordUnprovenStart();
    bench.run(5_000);

    boolean isHeld = bench.ledger().quarantines().isHeld();

    KnownBug.shows("4-L2", "held", () -> assertThat(isHeld).as("held").isTrue());
  }

  private void loseTheRaiseAndACommit() {
    MemoryStore old = bench.copyLedger();
    raiseLevel();
    Change change = new Change.Builder().put(CORE, rule(1)).build(false);
    bench.await(submit(Bench.commitOf(new TenantId("bank"), "lost", change, Stage.IN_FORCE)));
    bench.level = level();
    bench.startFrom(old);
  }

  private void raiseLevel() {
    bench.raiseLevel();
    bench.restartAll(0);
    bench.runUntil(() -> bench.ledger().ownership().level() == FormatLevel.SUPPORTED);
    bench.run(5_000);
  }

  private Answer release() {
    var release = ReleaseSwitches.newBuilder().addSwitches(CORE.value()).setOverwrite(true);
    return bench.await(bench.administer(AdminRecord.newBuilder().setRelease(release)));
  }
}
