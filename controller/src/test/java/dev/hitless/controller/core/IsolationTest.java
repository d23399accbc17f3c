package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.isolation.StatedEvictions;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IsolationTest extends IsolatingEast {
  private static final SwitchId SPARE = new SwitchId("spare");

  @Test
  void aSwitchWithoutCarriersIsIsolatedAtOnceAndNoCommitNeedsIt() {
    darkenEast();
    bench.run(1_500);

    assertThat(isolated()).containsExactly(EAST);
    assertThat(bench.agent(CORE).openLinks).containsExactly(1);
    assertCommitted(commit(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED));
    bench.runUntil(() -> acme().live().size() == 1);
  }

  @Test
  void itsLinksOpenOnlyOnceItHasTheCommitsThatItMissed() {
    isolateEast();
    assertCommitted(commit(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED));
    bench.agent(EAST).declinesWrites = true;
    lightEast();
    bench.run(5_000);
    assertThat(bench.agent(CORE).openLinks).containsExactly(1);

    bench.agent(EAST).declinesWrites = false;
    bench.runUntil(() -> bench.agent(CORE).openLinks.contains(2));
    assertThat(bench.agent(EAST).slices.values())
        .extracting(LiveSlice::stamp)
        .containsExactly(acme().stamp());
    assertSettles();
    assertThat(bench.ledger().isolations().all()).isEmpty();
  }

  @Test
  void itReturnsEvenIfCommitsNeverStopChangingIt() {
    isolateEast();
    bench.slowDown(EAST, 150);
    lightEast();

    for (int number = 0; !isolated().isEmpty(); number++) {
      assertThat(number).as("commits meanwhile").isLessThan(60);
      submit(call(new Change.Builder().put(EAST, rule(2 + number)), Stage.COMMITTED));
      bench.run(80);
    }
  }

  @Test
  void itReturnsThoughACommitThatChangesItWaitsForAnotherSwitch() {
    isolateEast();
    assertCommitted(commit(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED));
    CallId waiting =
        submit(
            call(needing(WEST, rule(3)).put(EAST, rule(3)), Stage.COMMITTED).setTimeoutMs(80_000));
    bench.runUntil(() -> acme().open().isPresent());
    bench.disconnect(WEST);
    bench.run(2_000);

    lightEast();
    bench.run(5_000);

    assertThat(isolated()).isEmpty();
    bench.connect(WEST);
    assertCommitted(bench.await(waiting));
  }

  @Test
  void anOperatorsEvictionCountsOnlyUntilItHasReturned() {
    isolateEast();
    assertThat(StatedEvictions.in(bench.ledger())).isEmpty();
    bench.await(bench.administer(StatedEvictions.noteOf(EAST)));
    assertThat(StatedEvictions.in(bench.ledger())).containsExactly(EAST);

    lightEast();
    bench.runUntil(() -> isolated().isEmpty());
    bench.run(13_000);
    isolateEast();

    assertThat(StatedEvictions.in(bench.ledger())).isEmpty();
  }

  @Test
  void itsLastAnswerBeforeAPlannedRebootDoesNotTakeItBack() {
    administer(EAST, Isolation.Stage.LEAVING);
    bench.run(1_000);
    ControllerId first = bench.ledger().ownership().owners().getFirst();
    var unread = new ArrayDeque<Runnable>();
    bench.meter =
        (at, piece, work) -> {
          boolean isLate =
              piece instanceof Event.AgentLost
                  || (piece instanceof Event.AgentSaid said
                      && bench.streamsOf(EAST).contains(said.stream()));
          if (isLate && !at.equals(first)) {
            unread.add(work);
          } else {
            work.run();
          }
        };
    bench.run(500);
    bench.disconnect(EAST);
    bench.runUntil(() -> bench.ledger().isolations().stageOf(EAST) == Isolation.Stage.OUT);

    while (!unread.isEmpty()) {
      unread.remove().run();
      bench.run(5);
    }

    assertThat(isolated()).containsExactly(EAST);
  }

  @Test
  void silentLinksCountOnlyAfterAQuestionThatAPausedSwitchWouldHaveAnswered() {
    bench.disconnect(EAST);
    bench.run(9_600);
    say(CORE, silent(2));
    say(SPINE, silent(2));
    bench.run(2_500);
    assertThat(isolated()).isEmpty();

    bench.run(500);
    assertThat(isolated()).containsExactly(EAST);
  }

  /** No question reached it while it was awake, so its links have been silent all along. */
  @Test
  void aSwitchThatWokeBrieflyMayPauseForTenSecondsAgain() {
    bench.disconnect(EAST);
    bench.run(7_000);
    bench.connect(EAST);
    bench.run(1_000);
    bench.disconnect(EAST);
    say(CORE, silent(2));
    say(SPINE, silent(2));
    bench.run(10_000);
    assertThat(isolated()).isEmpty();

    bench.run(3_000);
    assertThat(isolated()).containsExactly(EAST);
  }

  /** Its agent kept its stream through the first pause, and so said no hello in between. */
  @Test
  void aSwitchThatPausedBrieflyMayPauseForTenSecondsJustAfterwards() {
    bench.disconnect(EAST);
    bench.run(4_500);
    say(CORE, silent(2));
    say(SPINE, silent(2));
    bench.run(5_500);
    assertThat(isolated()).isEmpty();

    bench.run(500);
    assertThat(isolated()).containsExactly(EAST);
  }

  @Test
  void bfdAloneIsolatesNothing() {
    bench.disconnect(EAST);
    say(CORE, Cabling.newBuilder().addBfdDown(2));
    say(SPINE, Cabling.newBuilder().addBfdDown(2));
    bench.run(20_000);

    assertThat(isolated()).isEmpty();
  }

  @Test
  void aMuteSwitchWithOneLinkThatAnswersIsNotIsolated() {
    bench.disconnect(EAST);
    say(CORE, Cabling.newBuilder().addNoCarrier(2));
    bench.run(20_000);

    assertThat(isolated()).isEmpty();
    assertThat(commit(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED).getRefused())
        .extracting(Refusal::getReason)
        .isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
  }

  @Test
  void norIsOneWhoseOtherLinkLeadsToAMuteSpine() {
    bench.disconnect(EAST);
    bench.disconnect(SPINE);
    say(CORE, Cabling.newBuilder().addNoCarrier(2));
    bench.run(20_000);

    assertThat(isolated()).isEmpty();
  }

  @Test
  void norOneWhoseAgentIsHeard() {
    say(CORE, Cabling.newBuilder().addNoCarrier(2));
    say(SPINE, Cabling.newBuilder().addNoCarrier(2));
    bench.run(20_000);

    assertThat(bench.records).noneMatch(record -> record.getAdmin().hasIsolate());
  }

  @Test
  void norOneWhoseOpenVswitchHasAnnouncedARestart() {
    say(EAST, Cabling.newBuilder().setRestart(Cabling.Restart.UNDER_RULES));
    bench.disconnect(EAST);
    say(CORE, silent(2));
    say(SPINE, silent(2));
    bench.run(20_000);

    assertThat(isolated()).isEmpty();
  }

  @Test
  void aDarkLeafUnderADarkSpineIsIsolatedWithIt() {
    bench.disconnect(EAST);
    bench.disconnect(SPINE);
    say(CORE, Cabling.newBuilder().addNoCarrier(2));
    say(WEST, Cabling.newBuilder().addNoCarrier(TO_SPINE));
    bench.run(1_500);

    assertThat(isolated()).containsExactly(EAST, SPINE);
    assertCommitted(
        commit(new Change.Builder().put(EAST, rule(2)).put(SPINE, rule(2)), Stage.COMMITTED));
  }

  @Test
  void aSwitchThatNeverHadAnAgentIsNotIsolatedAndShieldsNoNeighbour() {
    putFabric(linked().add(SPARE, 100, false).link(new Port(SPARE, 1), new Port(EAST, 51), false));
    say(EAST, Cabling.newBuilder().addUnproven(51));
    bench.run(15_000);
    assertThat(isolated()).isEmpty();

    isolateEast();
    assertCommitted(commit(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED));
  }

  @Test
  void aDarkSwitchIsFoundAmongManyThatComplainOfTheirLinks() {
    List<SwitchId> many = IntStream.range(0, 120).mapToObj(n -> new SwitchId("new" + n)).toList();
    Fabric.Builder fabric = linked();
    for (int n = 0; n < many.size(); n++) {
      fabric.add(many.get(n), 100, false);
      fabric.link(new Port(many.get(n), 1), new Port(SPINE, 100 + n), false);
    }
    putFabric(fabric);
    many.forEach(bench::connect);
    bench.runUntil(() -> bench.ledger().unready().isEmpty());
    many.forEach(id -> say(id, Cabling.newBuilder().addNoCarrier(1)));

    darkenEast();
    bench.run(1_500);

    assertThat(isolated()).containsExactly(EAST);
  }

  @Test
  void beyondTheLimitAPersonIsCalled() {
    bench.disconnect(EAST);
    bench.disconnect(SPINE);
    bench.disconnect(WEST);
    say(CORE, Cabling.newBuilder().addNoCarrier(1).addNoCarrier(2));
    bench.run(1_500);
    assertThat(isolated()).isEmpty();

    putFabric(linked().link(new Port(SPINE, 9), new Port(CORE, 9), false));
    say(CORE, Cabling.newBuilder().addNoCarrier(1).addNoCarrier(2).addNoCarrier(9));
    bench.run(1_500);

    assertThat(isolated()).containsExactly(EAST, SPINE);
    assertThat(bench.controllers.values())
        .allSatisfy(each -> assertThat(each.darkBeyondLimit()).containsExactly(WEST));
  }

  @Test
  void aSwitchThatFlapsIsHeldOutForLongerEachTime() {
    for (long holdMs : new long[] {0, 1_000, 2_000, 4_000}) {
      isolateEast();
      long backMs = bench.nowMs();
      lightEast();
      bench.runUntil(() -> isolated().isEmpty());
      assertThat(bench.nowMs() - backMs).isBetween(holdMs, holdMs + 500);
    }
  }

  @Test
  void theNextOwnerOfShardZeroCarriesOn() {
    darkenEast();
    ControllerId first = bench.ledger().ownership().owners().getFirst();
    bench.kill(first);

    bench.runUntil(() -> isolated().contains(EAST));
  }

  @Test
  void aPlannedSwitchLosesItsRoutesFirstAndStaysOutUntilItHasBeenAway() {
    assertThat(administer(SPINE, Isolation.Stage.LEAVING).hasDone()).isTrue();
    int east = bench.ledger().fabric().labels().of(EAST);
    assertThat(bench.agent(WEST).routes.portsOf(east)).contains(TO_SPINE);
    bench.runUntil(() -> !bench.agent(WEST).openLinks.contains(TO_SPINE));
    assertThat(bench.agent(WEST).routes.portsOf(east)).containsExactly(TO_CORE);
    bench.run(10_000);
    assertThat(isolated()).containsExactly(SPINE);

    // Its power goes, and nobody is told.
    bench.pause(SPINE, 1_000);
    CallId beside = submit(call(new Change.Builder().put(SPINE, rule(2)), Stage.COMMITTED));
    bench.run(300);
    assertThat(bench.isAnswered(beside)).isTrue();
    bench.disconnect(SPINE);
    bench.run(1_000);
    bench.connect(SPINE);

    bench.runUntil(() -> bench.agent(WEST).routes.portsOf(east).contains(TO_SPINE));
  }

  @Test
  void aPlannedSwitchCanBeTakenBack() {
    administer(EAST, Isolation.Stage.LEAVING);
    bench.runUntil(() -> isolated().contains(EAST));

    administer(EAST, Isolation.Stage.IN);

    bench.runUntil(() -> isolated().isEmpty());
    assertSettles();
  }

  @Test
  void aPrepareAwaitsNoRouteToAnIsolatedSwitch() {
    isolateEast();
    Change change = new Change.Builder().put(WEST, towards(EAST)).build(false);

    assertCommitted(
        bench.await(submit(Bench.commitOf(new TenantId("bank"), "new", change, Stage.COMMITTED))));

    assertThat(bench.agent(WEST).writes.getLast().getCutLabelsList())
        .containsExactly(bench.ledger().fabric().labels().of(EAST));
  }

  @Test
  void nothingIsInForceAtAnIsolatedEdgeAndARollbackGoesOnWithoutIt() {
    var unconfirmed = call(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    assertCommitted(bench.await(submit(unconfirmed.setConfirmWithinMs(5_000))));
    var before = acme().version();
    isolateEast();

    bench.runUntil(() -> before.isBefore(acme().version()));
    bench.run(15_000);

    assertThat(acme().committed().sliceOn(EAST).ruleCount()).isZero();
    assertThat(acme().announced()).isEqualTo(before);
  }

  @Test
  void aRestoreLeavesItsLinksClosed() {
    isolateEast();
    assertCommitted(commit(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED));
    startByForce();
    assertThat(administer(WEST, Isolation.Stage.LEAVING).getRefused().getMessage())
        .contains("is held");

    assertThat(accept(EAST).hasDone()).isTrue();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    bench.run(1_000);
    assertThat(bench.agent(CORE).openLinks).containsExactly(1);

    lightEast();
    bench.runUntil(() -> bench.agent(CORE).openLinks.contains(2));
    assertSettles();
  }

  @Test
  void aDarkSwitchDoesNotKeepTheHoldOfAnUnprovenStartButAMuteOneDoes() {
    bench.disconnect(EAST);
    bench.recordUnprovenStart();
    bench.restartAll(100);
    bench.run(20_000);
    assertThat(bench.ledger().quarantines().isHeld()).isTrue();

    darkenEast();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    bench.run(100);

    assertThat(bench.agent(CORE).openLinks).containsExactly(1);
  }

  /** As after a loss of power at the whole site. A blank agent learns its links from a survey. */
  @Test
  void norDoesOneWhoseNeighboursCameBackBlank() {
    bench.disconnect(EAST);
    FakeAgent core = bench.agent(CORE);
    core.slices.clear();
    core.openLinks = List.of();
    core.saysItIsEmpty = true;
    long epoch = core.epoch;
    bench.recordUnprovenStart();
    bench.restartAll(100);
    int surveys = core.surveys;
    int surveysOfSpine = bench.agent(SPINE).surveys;
    bench.run(20_000);

    assertThat(core.surveys).isGreaterThan(surveys);
    assertThat(core.epoch).isEqualTo(epoch);
    assertThat(core.openLinks).isEmpty();
    assertThat(core.slices).isEmpty();
    assertThat(bench.agent(SPINE).surveys).as("it has its tables").isEqualTo(surveysOfSpine);

    darkenEast();
    bench.runUntil(() -> !core.slices.isEmpty());
  }

  @Test
  void aCallerCanHaveAMuteEdgeIsolatedSoThatItsDenyHolds() {
    bench.disconnect(WEST);
    var deny = call(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    assertThat(bench.await(submit(deny)).getCommitted().getPendingSwitchesList()).contains("west");
    assertThat(isolated()).isEmpty();

    Answer answer = bench.await(submit(deny.setIsolateSilent(true)));

    assertThat(answer.getCommitted().getIsolatedSwitchesList()).containsExactly("west");
    assertThat(bench.agent(CORE).openLinks).containsExactly(2);
    assertThat(bench.agent(SPINE).openLinks).containsExactly(2);
    bench.connect(WEST);
    bench.runUntil(() -> isolated().isEmpty());
  }

  @Test
  void andOneThatItsCommitNeedsButNoOther() {
    bench.disconnect(EAST);
    putFabric(linked().add(SPARE, 100, false));
    var change = call(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED);

    assertCommitted(bench.await(submit(change.setIsolateSilent(true))));

    assertThat(isolated()).containsExactly(EAST);
  }

  @Test
  void aMuteSpineThatStillTakesTheEdgesPacketsKeepsThatFromBeingSaid() {
    bench.disconnect(WEST);
    bench.disconnect(SPINE);
    var deny = call(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);

    Answer answer = bench.await(submit(deny.setIsolateSilent(true)));

    assertThat(answer.getCommitted().getPendingSwitchesList()).contains("west");
    assertThat(answer.getCommitted().getIsolatedSwitchesList()).isEmpty();
  }

  @Test
  void anAttachmentOnAnIsolatedSwitchPassesToAnotherTenantAndItsAgentIsToldSo() {
    isolateEast();
    assertCommitted(commit(new Change.Builder().delete(EAST, HOST), Stage.COMMITTED));
    var bank = new TenantId("bank");
    Change taking = new Change.Builder().put(EAST, HOST).build(false);
    assertCommitted(bench.await(submit(Bench.commitOf(bank, "take", taking, Stage.COMMITTED))));

    lightEast();
    bench.runUntil(() -> isolated().isEmpty());

    int number = bench.ledger().tenantOrUnborn(bank).number().value();
    assertThat(bench.agent(EAST).slices).containsOnlyKeys(number);
    assertThat(bench.agent(EAST).writes)
        .filteredOn(write -> write.getTenant() == number)
        .allSatisfy(write -> assertThat(write.getLateFreePortsList()).containsExactly(HOST.port()));
  }

  @Test
  void aRollbackSaysThatItsSwitchHasMissedTheAttachmentWhichItBringsBack() {
    var guest = new Attachment(HOST.port(), HOST.vlan() + 1, Attachment.NO_MAC);
    isolateEast();
    assertCommitted(commit(new Change.Builder().put(EAST, guest), Stage.COMMITTED));
    int added = acme().version().value();
    assertCommitted(commit(new Change.Builder().delete(EAST, guest), Stage.COMMITTED));
    lightEast();
    bench.runUntil(() -> isolated().isEmpty());
    bench.agent(EAST).writes.clear();

    var rollback = call(new Change.Builder(), Stage.IN_FORCE).setRollbackTo(added);
    rollback.getProvenanceBuilder().setRollbackTo(added);
    assertCommitted(bench.await(submit(rollback)));

    assertThat(bench.agent(EAST).writes)
        .filteredOn(write -> write.getKnownPorts().getRolledBackCount() > 0)
        .isNotEmpty()
        .allMatch(write -> write.getMissedTenures(0).getPlace() == guest.place());
  }

  @Test
  void oneThatARollbackBringsBackIsNotNew() {
    int before = acme().version().value();
    assertCommitted(commit(new Change.Builder().delete(EAST, HOST), Stage.COLLECTED));
    isolateEast();
    var rollback = call(new Change.Builder(), Stage.COMMITTED).setRollbackTo(before);
    rollback.getProvenanceBuilder().setRollbackTo(before);
    assertCommitted(bench.await(submit(rollback)));

    lightEast();
    bench.runUntil(() -> isolated().isEmpty());

    assertThat(acme().committed().edges()).contains(EAST);
    assertThat(bench.agent(EAST).writes).allMatch(write -> write.getLatePortsCount() == 0);
  }

  @Test
  void aSecondSpineIsNotTakenOutBeforeTheFirstIsBack() {
    administer(SPINE, Isolation.Stage.LEAVING);

    assertThat(administer(CORE, Isolation.Stage.LEAVING).getRefused().getMessage())
        .contains("last way that works");
    assertThat(administer(EAST, Isolation.Stage.LEAVING).hasDone()).isTrue();
  }

  @Test
  void norIfItIsMuteUnlessAllItsLinksAreDownToo() {
    administer(SPINE, Isolation.Stage.LEAVING);
    bench.disconnect(CORE);

    assertThat(administer(CORE, Isolation.Stage.LEAVING).getRefused().getMessage())
        .contains("last way that works");

    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE));
    say(EAST, Cabling.newBuilder().addBfdDown(TO_CORE));
    assertThat(administer(CORE, Isolation.Stage.LEAVING).hasDone()).isTrue();
  }

  @Test
  void norDoesACommitHaveBothMuteSpinesIsolated() {
    bench.disconnect(CORE);
    bench.disconnect(SPINE);
    var change = new Change.Builder().put(CORE, rule(2)).put(SPINE, rule(2));

    submit(call(change, Stage.COMMITTED).setIsolateSilent(true));
    bench.run(5_000);

    assertThat(isolated()).hasSize(1);
  }

  @Test
  void norWhileOneOfItsOwnLinksIsDownForAMoment() {
    administer(SPINE, Isolation.Stage.LEAVING);
    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE));

    assertThat(administer(CORE, Isolation.Stage.LEAVING).hasRefused()).isTrue();
  }

  @Test
  void norWhileTheFirstIsDownButTheOnlySpineOfAFabricIs() {
    say(WEST, Cabling.newBuilder().addBfdDown(TO_SPINE));
    assertThat(administer(CORE, Isolation.Stage.LEAVING).hasRefused()).isTrue();

    putFabric(linked().unlink(new Port(WEST, TO_SPINE)));
    bench.run(500);
    assertThat(administer(CORE, Isolation.Stage.LEAVING).hasDone()).isTrue();
  }

  @Test
  void filesAreCompiledAroundAnIsolatedSwitchWhoseLinksAnswer() {
    administer(SPINE, Isolation.Stage.LEAVING);

    assertThat(bench.controllers.lastEntry().getValue().links().unusable().avoided()).hasSize(2);
  }

  @Test
  void aCallerIsolatesNoMoreThanTheLimit() {
    List.of(WEST, EAST, CORE).forEach(bench::disconnect);
    var change = new Change.Builder().put(EAST, rule(2)).put(CORE, rule(2));

    bench.await(submit(call(change, Stage.IN_FORCE).setIsolateSilent(true)));

    assertThat(isolated()).hasSize(2);
  }

  @Test
  void aDarkSwitchThatAloneHasALostCommitIsQuarantinedBeforeItsLinksOpen() {
    bench.disconnect(EAST);
    bench.agent(EAST).mark = bench.markOfALostRecord();
    bench.recordUnprovenStart();
    bench.restartAll(100);
    darkenEast();
    bench.runUntil(() -> isolated().contains(EAST) && !bench.ledger().quarantines().isHeld());

    lightEast();
    bench.run(5_000);

    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(EAST);
    assertThat(bench.agent(CORE).openLinks).containsExactly(1);
  }

  private static Cabling.Builder silent(int port) {
    return Cabling.newBuilder()
        .addLinks(LinkFinding.newBuilder().setPort(port).setState(LinkFinding.State.SILENT));
  }
}
