package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.switches.QuarantineMessages;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.state.Quarantines;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Witnessed;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Most controllers start without a proof that their disks are current. */
class UnprovenStartTest extends ThreeSwitches {
  private int priority = 1;

  @Test
  void theHoldEndsByItselfOnceTheLastSwitchHasBeenHeard() {
    startFrom(bench.copyLedger(), WEST, EAST);
    assertThat(cause()).isEqualTo(Hold.Cause.UNPROVEN_START);
    assertThat(awaited()).containsExactly(CORE);
    assertThat(commitOn(WEST).getUndecided().getMessage()).contains("ends by itself");

    connect(CORE);

    assertThat(quarantines().isHeld()).isFalse();
    assertThat(commitOn(WEST).getCommitted().getVersion()).isEqualTo(2);
    assertSettles();
  }

  /** Only a restore needs that, and this hold may end by itself. */
  @Test
  void aLinkThatATenantUsesCannotBeRemovedMeanwhile() {
    Fabric apart = bench.ledger().fabric();
    editTo(apart.toBuilder().link(new Port(WEST, 49), new Port(CORE, 1), false).build());
    bench.run(1_000);
    var overTheLink = new Rule(5, Match.ALL, new Action.Output(49, 0, Action.Output.KEEP_DSCP));
    assertThat(commit(new Change.Builder().put(WEST, overTheLink), Stage.COLLECTED).hasCommitted())
        .isTrue();
    startFrom(bench.copyLedger(), WEST, CORE);

    assertThat(editTo(apart).getRefused().getMessage()).contains("used by tenants acme");
  }

  @Test
  void noVersionIsUsedAgainBesideAnEdgeThatMissedIt() {
    MemoryStore old = bench.copyLedger();
    bench.disconnect(EAST);
    int lost = commitOn(WEST).getCommitted().getVersion();
    assertThat(lost).isEqualTo(2);

    startFrom(old, EAST, CORE);
    assertThat(commitOn(EAST).hasUndecided()).isTrue();
    connect(WEST);

    assertThat(cause()).isEqualTo(Hold.Cause.SWITCHES_AHEAD);
    assertThat(commitOn(EAST).hasUndecided()).isTrue();
    assertThat(accept().hasDone()).isTrue();
    bench.runUntil(() -> !quarantines().isHeld());
    assertThat(commitOn(EAST).getCommitted().getVersion()).isGreaterThan(lost);
  }

  /** The API turns such a call away too, but it may have let it in before it knew of the hold. */
  @ParameterizedTest
  @EnumSource(names = {"LOOKUP", "STATUS"})
  void aReadIsNotAnsweredFromDisksThatMayBeOld(Call.Kind kind) {
    MemoryStore old = bench.copyLedger();
    Call.Builder lost = call(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);
    assertThat(bench.await(submit(lost)).getCommitted().getVersion()).isEqualTo(2);

    startFrom(old, EAST);

    assertThat(bench.await(submit(lost.setKind(kind).clearChange())).getUndecided().getMessage())
        .contains("the cluster is held");
  }

  @Test
  void oneAgentsSealedMarkKeepsItOnThoughEverySwitchAgrees() {
    MemoryStore old = bench.copyLedger();
    administer(AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey("lost")));
    var receipt = Witnessed.newBuilder().setLatest(bench.ledger().markForSwitches());
    bench.agent(EAST).disk = hello -> hello.setWitnessed(receipt);

    startFrom(old, WEST, CORE, EAST);

    assertThat(cause()).isEqualTo(Hold.Cause.SWITCHES_AHEAD);
    startFrom(bench.copyLedger(), WEST, CORE, EAST);
    assertThat(cause()).as("after another such start").isEqualTo(Hold.Cause.SWITCHES_AHEAD);
  }

  @Test
  void anyAgentShowsALostCommitWhoseOwnSwitchIsSilent() {
    MemoryStore old = bench.copyLedger();
    Mark tables = bench.agent(EAST).mark;
    commitOn(CORE);
    var told = Witnessed.newBuilder().setLatest(anyController().markForAgents());
    bench.agent(EAST).disk = hello -> hello.setWitnessed(told);
    bench.agent(EAST).mark = tables;

    startFrom(old, EAST);

    assertThat(cause()).isEqualTo(Hold.Cause.SWITCHES_AHEAD);
    assertThat(anyController().markForAgents().getPosition())
        .as("the mark that a held ledger would replace it with")
        .isZero();
  }

  @Test
  void anEndWithoutASwitchOrAWitnessSkipsItsVersionsAndHasAnAlarmUntilItIsBack() {
    MemoryStore old = bench.copyLedger();
    int lost = commitOn(CORE).getCommitted().getVersion();
    reboot(WEST, CORE, EAST);
    startFrom(old, WEST, EAST);
    evict(CORE);
    bench.runUntil(() -> !quarantines().isHeld());

    assertThat(commitOn(WEST).getCommitted().getVersion()).isGreaterThan(lost);
    assertThat(QuarantineMessages.alarms(quarantines())).singleElement(STRING).contains("[core]");
    connect(CORE);
    assertThat(QuarantineMessages.alarms(quarantines())).isEmpty();
  }

  /** To the controllers and the agents that are heard, this is just like the next test's start. */
  @Test
  void aVersionThatOnlyASilentSwitchHasHeardOfIsNotGivenOutAgain() {
    var told = Witnessed.newBuilder().setLatest(anyController().markForAgents());
    bench.agent(EAST).disk = hello -> hello.setWitnessed(told);
    MemoryStore old = bench.copyLedger();
    int lost = commitOn(CORE).getCommitted().getVersion();
    reboot(WEST, CORE, EAST);
    startFrom(old, WEST, EAST);
    evict(CORE);
    bench.runUntil(() -> !quarantines().isHeld());

    int next = commitOn(WEST).getCommitted().getVersion();

    assertThat(next).isPositive();
    KnownBug.shows("11-N1", "to be greater than", () -> assertThat(next).isGreaterThan(lost));
  }

  @Test
  void besideAWitnessTheVersionsStayGapless() {
    var told = Witnessed.newBuilder().setLatest(anyController().markForAgents());
    bench.agent(EAST).disk = hello -> hello.setWitnessed(told);
    startFrom(bench.copyLedger(), WEST, EAST);
    evict(CORE);
    bench.runUntil(() -> !quarantines().isHeld());

    assertThat(commitOn(WEST).getCommitted().getVersion()).isEqualTo(2);
    assertThat(quarantines().unheard()).containsExactly(CORE);
  }

  @Test
  void oneMuteSwitchDoesNotKeepTheBlankOnesEmpty() {
    reboot(WEST, EAST);
    startFrom(bench.copyLedger(), WEST, EAST);

    bench.run(25_000);

    assertThat(bench.agent(WEST).slices).isNotEmpty();
    assertThat(bench.ledger().distrusts(CORE)).isTrue();
    assertThat(quarantines().unheard()).containsExactly(CORE);
    connect(CORE);
    assertThat(bench.ledger().distrusts(CORE)).isFalse();
    assertSettles();
  }

  @Test
  void butNoLinkThatWorksIsClosedForFewerBlankSwitches() {
    Fabric apart = bench.ledger().fabric();
    editTo(apart.toBuilder().link(new Port(WEST, 49), new Port(CORE, 1), false).build());
    bench.run(1_000);
    reboot(EAST);
    startFrom(bench.copyLedger(), WEST, EAST);

    bench.run(60_000);

    assertThat(awaited()).containsExactly(CORE);
  }

  @Test
  void norDoesAMinorityOfTheSwitchesVouchForTheLedger() {
    reboot(WEST);
    startFrom(bench.copyLedger(), WEST);

    bench.run(60_000);

    assertThat(awaited()).containsExactly(CORE, EAST);
  }

  private void reboot(SwitchId... switches) {
    for (SwitchId id : switches) {
      FakeAgent agent = bench.agent(id);
      agent.slices.clear();
      agent.mark = Mark.getDefaultInstance();
      agent.openLinks = List.of();
      agent.saysItIsEmpty = true;
    }
  }

  private Controller anyController() {
    return bench.controllers.lastEntry().getValue();
  }

  @Test
  void aMarkThatAnAgentHasMadeUpDoesNot() {
    bench.agent(EAST).mark = Mark.newBuilder().setEpoch(1).setPosition(1 << 30).setSeal(1).build();

    startFrom(bench.copyLedger(), WEST, CORE, EAST);

    assertThat(quarantines().isHeld()).isFalse();
    assertThat(bench.ledger().distrusts(EAST)).isTrue();
  }

  @Test
  void anEvictionEndsItAndClosesTheLinksOfThatSwitchUntilItIsBack() {
    startFrom(bench.copyLedger(), WEST, EAST);
    assertThat(evict(WEST).hasRefused()).as("the eviction of one that was heard").isTrue();

    assertThat(evict(CORE).hasDone()).isTrue();

    bench.runUntil(() -> !quarantines().isHeld());
    assertThat(bench.ledger().distrusts(CORE)).isTrue();
    assertThat(commitOn(WEST).hasCommitted()).isTrue();
    connect(CORE);
    assertThat(bench.ledger().distrusts(CORE)).isFalse();
  }

  @Test
  void anEvictedSwitchThatReturnsWithALostCommitIsQuarantined() {
    MemoryStore old = bench.copyLedger();
    commitOn(CORE);
    List.of(WEST, EAST).forEach(id -> bench.agent(id).mark = Mark.getDefaultInstance());
    startFrom(old, WEST, EAST);
    evict(CORE);
    bench.runUntil(() -> !quarantines().isHeld());

    connect(CORE);

    assertThat(quarantines().current()).containsOnlyKeys(CORE);
    assertThat(bench.ledger().distrusts(CORE)).isTrue();
  }

  @Test
  void aSwitchThatWasEvictedBeforeIsNotAwaitedAndItsReturnIsNewsForAllSwitches() {
    bench.disconnect(CORE);
    evict(CORE);
    startFrom(bench.copyLedger(), WEST, EAST);
    assertThat(quarantines().isHeld()).isFalse();
    assertThat(bench.ledger().skippedToVersion().value()).isZero();
    long revision = bench.ledger().surveyRevision();

    connect(CORE);

    assertThat(bench.ledger().evicted()).isEmpty();
    assertThat(bench.ledger().surveyRevision()).isGreaterThan(revision);
  }

  @Test
  void anOperatorCannotResumePastASilentSwitch() {
    startFrom(bench.copyLedger(), WEST, EAST);

    assertThat(resume().getRefused().getMessage()).contains("ends by itself");
    assertThat(quarantines().isHeld()).isTrue();
  }

  @Test
  void aResumeAfterALossWasShownStillWaitsForTheOtherSwitches() {
    MemoryStore old = bench.copyLedger();
    commitOn(WEST);
    startFrom(old, WEST);

    assertThat(resume().hasDone()).isTrue();

    assertThat(cause()).isEqualTo(Hold.Cause.UNPROVEN_START);
    assertThat(awaited()).containsExactly(CORE, EAST);
  }

  @Test
  void anOperatorsHoldOutlastsIt() {
    administer(AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR));

    startFrom(bench.copyLedger(), WEST, CORE, EAST);

    assertThat(quarantines().isUnproven()).isFalse();
    assertThat(cause()).isEqualTo(Hold.Cause.OPERATOR);
  }

  @Test
  void itOutlastsARestartThatHasItsProofs() {
    startFrom(bench.copyLedger(), WEST, EAST);

    bench.startFrom(bench.copyLedger());
    connect(WEST, EAST);

    assertThat(awaited()).containsExactly(CORE);
  }

  @Test
  void aRestartThatHasItsProofsWaitsForNoSilentEdge() {
    bench.startFrom(bench.copyLedger());
    connect(CORE);

    assertThat(commitOn(CORE).hasCommitted()).isTrue();
    assertThat(bench.controllers.values()).noneMatch(Controller::awaitsWitnessesOfRevocations);
  }

  @Test
  void controllersThatRanAllAlongCountNoEarlierHello() {
    bench.recordUnprovenStart();
    bench.run(5_000);
    assertThat(awaited()).containsExactly(CORE, EAST, WEST);

    connect(WEST, CORE, EAST);

    assertThat(quarantines().isHeld()).isFalse();
  }

  @Test
  void aLedgerThatAwaitsARestoreStaysAsItIs() {
    administer(AdminRecord.newBuilder().setHold(Hold.Cause.RESTORED));

    startFrom(bench.copyLedger(), WEST);

    assertThat(cause()).isEqualTo(Hold.Cause.RESTORED);
  }

  /** A replica of release 0.6.0 knows of no such start. */
  @Test
  void itLeavesNoMarkAtLevel9() {
    var older =
        new Bench(FormatLevel.SIXTH_RELEASE, Bench.oneSwitch(), CoreSettings.DEFAULT, 0, 0, 0);
    Mark before = older.ledger().marks().newest();

    older.recordUnprovenStart();

    assertThat(older.ledger().marks().newest()).isEqualTo(before);
  }

  private void startFrom(MemoryStore ledger, SwitchId... heard) {
    bench.startFrom(ledger);
    bench.recordUnprovenStart();
    connect(heard);
  }

  private void connect(SwitchId... switches) {
    List.of(switches).forEach(bench::connect);
    bench.run(5_000);
  }

  private Answer commitOn(SwitchId id) {
    return commit(new Change.Builder().put(id, rule(++priority)), Stage.COMMITTED);
  }

  private Answer editTo(Fabric wanted) {
    var put =
        PutFabric.newBuilder()
            .setBaseRevision(bench.ledger().fabricRevision())
            .setPatch(FabricPatches.between(bench.ledger().fabric(), wanted));
    return administer(AdminRecord.newBuilder().setPutFabric(put));
  }

  private Answer evict(SwitchId id) {
    return administer(AdminRecord.newBuilder().setEvict(id.value()));
  }

  private Answer resume() {
    return administer(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance()));
  }

  private Answer administer(AdminRecord.Builder change) {
    return bench.await(bench.administer(change));
  }

  private List<SwitchId> awaited() {
    return anyController().switchesAwaitedByHold();
  }

  private Hold.Cause cause() {
    return quarantines().hold().orElseThrow().getCause();
  }

  private Quarantines quarantines() {
    return bench.ledger().quarantines();
  }
}
