package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    List.of(WEST, EAST).forEach(id -> bench.agent(id).epoch = 0);
    List.of(WEST, EAST).forEach(id -> bench.agent(id).mark = Mark.getDefaultInstance());
    List.of(WEST, EAST).forEach(bench::connect);
    bench.run(5_000);

    assertThat(cause()).contains(Hold.Cause.UNPROVEN_START);
    Call.Builder call = call(new Change.Builder().put(WEST, rule(2)), Stage.COMMITTED);
    assertThat(bench.await(submit(call)).hasUndecided()).isTrue();
    assertThat(bench.await(submit(call.setKind(Call.Kind.STATUS).clearChange())).hasUndecided())
        .isTrue();

    bench.connect(CORE);
    bench.run(5_000);

    assertThat(cause()).contains(Hold.Cause.SWITCHES_AHEAD);
    assertThat(bench.ledger().distrusts(CORE)).isFalse();
  }

  @Test
  void aFindingThatAnEarlierReleaseRecordedHoldsItUntilAnOperatorHasChosen() {
    loseTheRaiseAndACommit();
    MemoryStore old = bench.copyLedger();
    var earlier = new Ledger(old);
    var finding = AdminRecord.newBuilder().setReadRevision(earlier.adminRevision());
    finding
        .getQuarantineBuilder()
        .setAgreeing(2)
        .addSwitchesBuilder()
        .setSwitch(CORE.value())
        .setReason(Quarantine.Reason.UNKNOWN_MARK)
        .setMark(bench.agent(CORE).mark)
        .setUnsealed(true);
    earlier.apply(LedgerRecord.newBuilder().setAdmin(finding).build());

    bench.startFrom(old);
    bench.run(5_000);

    assertThat(cause()).contains(Hold.Cause.SWITCHES_AHEAD);
    bench.await(bench.administer(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance())));
    bench.run(5_000);
    assertThat(cause()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnprovenStartGivesUpNoSwitchAndEndsOnceTheLastIsHeardOrEvicted(boolean evicts) {
    for (SwitchId id : List.of(WEST, EAST)) {
      bench.agent(id).slices.clear();
      bench.agent(id).mark = Mark.getDefaultInstance();
    }
    bench.startFrom(bench.copyLedger());
    bench.recordUnprovenStart();
    List.of(WEST, EAST).forEach(bench::connect);
    bench.run(30_000);
    assertThat(cause()).contains(Hold.Cause.UNPROVEN_START);

    if (evicts) {
      bench.await(bench.administer(AdminRecord.newBuilder().setEvict(CORE.value())));
    } else {
      bench.connect(CORE);
    }

    bench.runUntil(() -> cause().isEmpty());
    assertThat(bench.ledger().distrusts(CORE)).isEqualTo(evicts);
    Answer next = commit(new Change.Builder().put(WEST, rule(2)), Stage.COMMITTED);
    assertThat(next.getCommitted().getVersion()).isEqualTo(2);
  }

  private Optional<Hold.Cause> cause() {
    return bench.ledger().quarantines().hold().map(Hold::getCause);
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
