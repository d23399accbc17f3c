package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The ledger goes back in time, and too few switches show it for a hold. */
class OldDisksTest extends ThreeSwitches {
  private static final TenantId BANK = new TenantId("bank");

  private int requests;

  @Test
  void noNewTenantGetsTheNumberThatASilentSwitchStillUses() {
    MemoryStore old = bench.copyLedger();
    int lost = commitTo(BANK, CORE).getCommitted().getTenantNumber();
    startFrom(old, WEST, EAST);

    for (int shop = 0; shop < 200; shop++) {
      Change nothing = new Change.Builder().build(false);
      Answer first =
          bench.await(
              submit(Bench.commitOf(new TenantId("shop-" + shop), "r", nothing, Stage.COMMITTED)));
      assertThat(first.getCommitted().getTenantNumber()).isPositive().isNotEqualTo(lost);
    }
    assertThat(bench.agent(CORE).slices).containsKey(lost);
  }

  @Test
  void noVersionIsUsedAgainOnceOneSwitchHasShownTheLoss() {
    commitTo(BANK, CORE);
    MemoryStore old = bench.copyLedger();
    int lost = commitTo(BANK, CORE).getCommitted().getVersion();
    startFrom(old, WEST, CORE, EAST);
    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(CORE);
    assertThat(bench.ledger().quarantines().isHeld()).isFalse();

    Answer around = bench.await(submit(callOf(BANK, WEST, Stage.COMMITTED)));
    var release = ReleaseSwitches.newBuilder().addSwitches(CORE.value()).setOverwrite(true);
    administer(AdminRecord.newBuilder().setRelease(release));
    Answer based = bench.await(submit(callOf(BANK, WEST, Stage.COMMITTED).setBaseVersion(lost)));

    assertThat(around.getCommitted().getVersion()).isGreaterThan(lost);
    assertThat(based.getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
  }

  @Test
  void noVersionIsUsedAgainWhileAllThatSawItAreSilent() {
    commitTo(BANK, CORE);
    MemoryStore old = bench.copyLedger();
    int lost = commitTo(BANK, CORE).getCommitted().getVersion();
    startFrom(old, WEST, EAST);

    Answer next = bench.await(submit(callOf(BANK, WEST, Stage.COMMITTED)));

    KnownBug.shows(
        "K2",
        "not to be equal to",
        () -> assertThat(next.getCommitted().getVersion()).isNotEqualTo(lost));
  }

  @Test
  void aSecondRestoreThatHearsNoWitnessOfTheFirstUsesNoNumberOrVersionAgain() {
    administer(AdminRecord.newBuilder().setHold(Hold.Cause.RESTORED));
    MemoryStore backup = bench.copyLedger();
    restoreWith(backup, CORE, WEST, EAST);
    Answer lost = commitTo(BANK, CORE);

    restoreWith(backup, WEST, CORE, EAST);
    Answer next = bench.await(submit(callOf(BANK, WEST, Stage.COMMITTED)));

    assertThat(next.getCommitted().getTenantNumber())
        .isPositive()
        .isNotEqualTo(lost.getCommitted().getTenantNumber());
    assertThat(next.getCommitted().getVersion())
        .isPositive()
        .isNotEqualTo(lost.getCommitted().getVersion());
  }

  private void restoreWith(MemoryStore backup, SwitchId heard, SwitchId... silent) {
    startFrom(backup, heard);
    var accept = AcceptLedger.newBuilder();
    Stream.of(silent).forEach(id -> accept.addWithout(id.value()));
    administer(AdminRecord.newBuilder().setAcceptLedger(accept));
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    bench.run(1_000);
  }

  private Call.Builder callOf(TenantId tenant, SwitchId on, Stage wait) {
    requests++;
    Change change = new Change.Builder().put(on, rule(requests)).build(false);
    return Bench.commitOf(tenant, "q" + requests, change, wait);
  }

  private Answer commitTo(TenantId tenant, SwitchId on) {
    Answer answer = bench.await(submit(callOf(tenant, on, Stage.COLLECTED)));
    assertThat(answer.hasCommitted()).isTrue();
    return answer;
  }

  private void administer(AdminRecord.Builder change) {
    assertThat(bench.await(bench.administer(change)).hasDone()).isTrue();
  }

  private void startFrom(MemoryStore ledger, SwitchId... heard) {
    bench.startFrom(ledger);
    List.of(heard).forEach(bench::connect);
    bench.run(5_000);
  }
}
