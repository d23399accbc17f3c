package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Witnessed;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A ledger goes back in time with no unproven start on record, and too few switches show it for a
 * hold. {@link UnprovenStartTest} has the starts that are recorded.
 */
class OldDisksTest extends ThreeSwitches {
  private static final TenantId BANK = new TenantId("bank");

  private int requests;

  @Override
  int level() {
    return FormatLevel.LOWEST;
  }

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
  void aWaveThatIsOpenWhenTheLossShowsIsBegunAgainPastTheLostVersions() {
    commitTo(BANK, WEST);
    commitTo(BANK, CORE);
    MemoryStore old = bench.copyLedger();
    int lost = commitTo(BANK, CORE).getCommitted().getVersion();
    startFrom(old, WEST, EAST);
    bench.agent(WEST).declinesWrites = true;
    CallId open = submit(callOf(BANK, WEST, Stage.COMMITTED));
    bench.runUntil(() -> bench.ledger().tenantOrUnborn(BANK).open().isPresent());

    bench.connect(CORE);
    bench.runUntil(() -> bench.ledger().quarantines().current().containsKey(CORE));
    bench.agent(WEST).declinesWrites = false;

    assertThat(bench.await(open).getCommitted().getVersion()).isGreaterThan(lost);
  }

  @Test
  void theFirstVersionAfterARestoreIsNotUsedAgainThoughTheWitnessShowsOnlyAMark() {
    administer(AdminRecord.newBuilder().setHold(Hold.Cause.RESTORED));
    administer(AdminRecord.newBuilder().setAcceptLedger(AcceptLedger.getDefaultInstance()));
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    bench.run(1_000);
    MemoryStore old = bench.copyLedger();
    int lost = commitTo(BANK, CORE).getCommitted().getVersion();
    startFrom(old, WEST, CORE, EAST);
    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(CORE);

    Answer next = bench.await(submit(callOf(BANK, WEST, Stage.COMMITTED)));

    assertThat(next.getCommitted().getVersion()).isGreaterThan(lost);
  }

  /** Nothing that the controllers can see tells this start from one on current disks. */
  @Test
  void aBaseTagIsRefusedIfItsVersionWasMadeAgainBesideAWitnessThatMissedIt() {
    MemoryStore old = bench.copyLedger();
    bench.disconnect(EAST);
    Standing lost = bench.await(submit(callOf(ACME, WEST, Stage.COMMITTED))).getCommitted();
    startFrom(old, EAST);
    Standing again = bench.await(submit(callOf(ACME, EAST, Stage.COMMITTED))).getCommitted();
    assertThat(again.getVersion()).isEqualTo(lost.getVersion());

    assertThat(commitBasedOn(lost).getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
    assertThat(commitBasedOn(again).hasCommitted()).isTrue();
  }

  @Test
  void anAgentWhoseSwitchALostCommitLeftAloneShowsItIfAnEdgeMissedIt() {
    MemoryStore old = bench.copyLedger();
    Standing lost = commitWithoutEastAndTellCore();

    startFrom(old, CORE, EAST);
    Standing next = bench.await(submit(callOf(ACME, EAST, Stage.COMMITTED))).getCommitted();

    assertThat(next.getVersion()).isGreaterThan(lost.getVersion());
    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(CORE);
    assertThat(bench.ledger().distrusts(CORE)).as("its sound tables are distrusted").isFalse();
  }

  @Test
  void whatItWasToldIsNothingAgainstCurrentDisksAndWhatItMadeUpNothingAgainstAny() {
    commitWithoutEastAndTellCore();
    var madeUp = Mark.newBuilder().setEpoch(1).setPosition(1 << 30).setSeal(1);
    bench.agent(WEST).disk = hello -> hello.setWitnessed(Witnessed.newBuilder().setLatest(madeUp));

    startFrom(bench.copyLedger(), WEST, CORE, EAST);

    assertThat(bench.ledger().quarantines().current()).isEmpty();
  }

  private Standing commitWithoutEastAndTellCore() {
    bench.disconnect(EAST);
    Standing made = bench.await(submit(callOf(ACME, WEST, Stage.COMMITTED))).getCommitted();
    var told = Witnessed.newBuilder().setLatest(marksForAgents().getFirst());
    bench.agent(CORE).disk = hello -> hello.setWitnessed(told);
    return made;
  }

  private List<Mark> marksForAgents() {
    return bench.controllers.values().stream()
        .map(Controller::markForAgents)
        .filter(mark -> mark.getPosition() != 0)
        .toList();
  }

  @Test
  void aTagOutlastsAStartFromCurrentDisks() {
    Standing made = commitTo(ACME, WEST).getCommitted();
    startFrom(bench.copyLedger(), WEST, CORE, EAST);

    assertThat(made.getVersionTag()).isNotEmpty();
    assertThat(commitBasedOn(made).hasCommitted()).isTrue();
  }

  private Answer commitBasedOn(Standing base) {
    Call.Builder call = callOf(ACME, EAST, Stage.COMMITTED);
    return bench.await(
        submit(call.setBaseVersion(base.getVersion()).setBaseTag(base.getVersionTag())));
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

  @Test
  void aSecondStartFromTheSameDisksSkipsToOtherRevisionsOfTheFabric() {
    MemoryStore old = bench.copyLedger();
    commitTo(BANK, CORE);
    startFrom(old, WEST, CORE, EAST);
    long first = bench.ledger().fabricRevision();

    startFrom(old, WEST, CORE, EAST);

    assertThat(bench.ledger().quarantines().current()).containsKey(CORE);
    assertThat(Math.abs(bench.ledger().fabricRevision() - first)).isGreaterThan(100);
  }

  @Test
  void soDoesASecondRestoreThatHearsNoWitnessOfTheFirst() {
    administer(AdminRecord.newBuilder().setHold(Hold.Cause.RESTORED));
    MemoryStore backup = bench.copyLedger();
    restoreWith(backup, CORE, WEST, EAST);
    long first = bench.ledger().fabricRevision();

    restoreWith(backup, WEST, CORE, EAST);

    assertThat(Math.abs(bench.ledger().fabricRevision() - first)).isGreaterThan(100);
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
