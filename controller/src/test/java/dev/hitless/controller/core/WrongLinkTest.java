package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.agent.LinkFinding.State;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Port 49 of west and of east go to ports 1 and 2 of the core. */
class WrongLinkTest extends ThreeSwitches {
  private static final Port TO_WEST = new Port(CORE, 1);
  private static final Port TO_EAST = new Port(CORE, 2);
  private static final Rule UP =
      new Rule(5, Match.ALL, new Action.Output(49, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP));

  private int denies = 10;

  @BeforeEach
  void cable() {
    putFabric(TO_WEST, TO_EAST);
    List.of(WEST, CORE, EAST).forEach(id -> say(id, answered()));
  }

  @Test
  void aTenantDoesNotCommitWhileASwitchThatItCrossesIsBeingRestarted() {
    say(CORE, answered().setRestart(Cabling.Restart.UNDER_RULES));
    bench.disconnect(CORE);

    Answer refused = commit(new Change.Builder().put(EAST, rule(9)), Stage.COMMITTED);
    var waiting = submit(call(new Change.Builder().put(EAST, rule(9)), Stage.IN_FORCE));
    bench.run(1_000);

    assertThat(refused.getRefused().getMessage()).contains("being restarted on core");
    assertThat(acme().committed().version().value()).isEqualTo(1);
    bench.connect(CORE);
    assertThat(bench.await(waiting).hasCommitted()).isTrue();
  }

  @Test
  void theOwnerLetsARestartBeginOnlyAfterTheLastFlip() {
    bench.slowDownWrites(WEST, 2_500);
    commit(new Change.Builder().put(EAST, rule(9)), Stage.COMMITTED);

    say(CORE, answered().setRestart(Cabling.Restart.UNDER_RULES).setRestartId(7));
    bench.run(2_000);
    assertThat(holdingCommits()).hasSize(2).doesNotContain(owner().value());

    bench.runUntil(() -> holdingCommits().contains(owner().value()));
    assertThat(acme().inForce()).isEqualTo(acme().version());
  }

  @Test
  void norWhileACommitRecordIsOnItsWay() {
    bench.slowDownWrites(EAST, 100);
    submit(call(new Change.Builder().put(EAST, rule(9)), Stage.IN_FORCE));
    bench.runUntil(() -> acme().open().isPresent());
    bench.recordsHeldUntilMs = bench.nowMs() + 500;
    bench.run(200);

    say(CORE, answered().setRestart(Cabling.Restart.UNDER_RULES).setRestartId(7));
    assertThat(holdingCommits()).doesNotContain(owner().value());

    bench.runUntil(() -> holdingCommits().contains(owner().value()));
    assertThat(acme().version().value()).isEqualTo(2);
  }

  @Test
  void controllersThatStartDuringARestartHoldCommitsToo() {
    beginRestartOfTheCore();

    bench.restartAll(1_000);
    bench.run(20_000);
    Answer refused = untilDecided(call(new Change.Builder().put(EAST, rule(9)), Stage.COMMITTED));

    assertThat(refused.getRefused().getMessage()).contains("being restarted on core");
    bench.connect(CORE);
    assertThat(commit(new Change.Builder().put(EAST, rule(9)), Stage.IN_FORCE).hasCommitted())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEdgeThatReturnsDuringARestartKeepsItsStampUntilTheEnd(boolean controllersStart) {
    bench.disconnect(WEST);
    commit(new Change.Builder().put(EAST, rule(9)), Stage.COMMITTED);
    beginRestartOfTheCore();
    if (controllersStart) {
      bench.restartAll(1_000);
    }

    bench.connect(WEST);
    bench.run(30_000);
    assertThat(stampAt(WEST)).isEqualTo(1);

    bench.connect(CORE);
    assertSettles();
    assertThat(stampAt(WEST)).isEqualTo(2);
  }

  @Test
  void butOneThatHasLostItsTablesIsRefilled() {
    bench.disconnect(WEST);
    commit(new Change.Builder().put(EAST, rule(9)), Stage.COMMITTED);
    beginRestartOfTheCore();

    bench.agent(WEST).slices.clear();
    bench.connect(WEST);
    bench.run(5_000);

    assertThat(stampAt(WEST)).isEqualTo(2);
  }

  private void beginRestartOfTheCore() {
    say(CORE, answered().setRestart(Cabling.Restart.UNDER_RULES).setRestartId(7));
    bench.runUntil(() -> holdingCommits().size() == 3);
    bench.disconnect(CORE);
  }

  private int stampAt(SwitchId edge) {
    return bench
        .agent(edge)
        .slices
        .getOrDefault(acme().number().value(), LiveSlice.ABSENT)
        .stamp()
        .version()
        .value();
  }

  private List<String> holdingCommits() {
    return bench.agent(CORE).verdicts.stream()
        .filter(order -> order.getCommitsHeld().getRestartId() == 7)
        .map(order -> order.getCommitsHeld().getController())
        .toList();
  }

  @Test
  void oneThatLeavesThatSwitchCommitsAndSoDoAllOnceTheRestartHasTakenTooLong() {
    say(CORE, answered().setRestart(Cabling.Restart.ON_ROUTES));
    bench.run(120_000);
    assertThat(commit(new Change.Builder().put(EAST, rule(9)), Stage.IN_FORCE).hasCommitted())
        .isTrue();

    say(WEST, answered().setRestart(Cabling.Restart.UNDER_RULES));
    assertThat(commit(new Change.Builder().delete(WEST, HOST), Stage.IN_FORCE).hasCommitted())
        .isTrue();
  }

  @Test
  void nothingIsInForceOverAWrongLinkUntilItIsMended() {
    commit(new Change.Builder().put(WEST, UP), Stage.COLLECTED);
    say(CORE, answered().addLinks(wrong(1, new Port(EAST, 49))));

    Standing held = deny(EAST).getCommitted();

    assertThat(held.getStage()).isEqualTo(Stage.COMMITTED);
    assertThat(held.getPendingSwitchesList()).containsExactly("west");
    assertThat(alarms()).singleElement().asString().contains("core:1", "east:49", "west:49");

    say(CORE, answered());
    assertSettles();
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aTenantCanCommitOnAndOnOverAWrongLinkAndIsInForceOnceItHasLeftIt() {
    commit(new Change.Builder().put(WEST, UP), Stage.COLLECTED);
    say(CORE, answered().addLinks(wrong(1, new Port(EAST, 49))));
    for (int i = 0; i < 40; i++) {
      assertThat(
              commit(new Change.Builder().put(EAST, rule(++denies)), Stage.COMMITTED)
                  .hasCommitted())
          .isTrue();
    }

    Answer moved = commit(new Change.Builder().put(WEST, rule(5)), Stage.IN_FORCE);

    assertThat(moved.getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void aSwitchThatNoLinkPlacesIsNotWrittenToUntilTheFabricIsCorrected() {
    say(WEST, Cabling.newBuilder().addLinks(wrong(49, TO_EAST)));

    assertRefused(deny(WEST));
    assertThat(bench.agent(WEST).writes).isEmpty();

    putFabric(TO_EAST, TO_WEST);
    assertThat(deny(WEST).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void aCorrectedFabricEndsTheAlarmBeforeTheAgentSpeaksAgain() {
    say(WEST, Cabling.newBuilder().addLinks(wrong(49, TO_EAST)));
    assertThat(alarms()).hasSize(1);

    putFabric(TO_EAST, TO_WEST);

    assertThat(alarms()).isEmpty();
  }

  @Test
  void aSilentLinkHoldsNothingUpAndIsAnAlarmOnceBothEndsTellOfIt() {
    say(WEST, Cabling.newBuilder().addLinks(silent(49)));
    assertThat(alarms()).isEmpty();
    say(CORE, answered().addLinks(silent(1)));

    Answer answer = commit(new Change.Builder().put(WEST, UP), Stage.COLLECTED);

    assertThat(answer.getCommitted().getStage()).isEqualTo(Stage.COLLECTED);
    assertThat(alarms()).singleElement().asString().contains("west:49", "core:1");
  }

  @Test
  void aBlankCloneConfirmsNothingBeforeItsNeighbourHasFoundItOutNorAfterwards() {
    comeBlank(WEST);
    assertThat(bench.agent(CORE).neighbours).extracting(Cable::getInstance).containsOnly(2L);
    CallId waiting = submit(call(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE));
    bench.run(1_000);

    say(CORE, answered().addLinks(otherInstance(1, 2)));
    say(WEST, Cabling.newBuilder().setWasBlank(true));

    assertRefused(bench.await(waiting));
    assertThat(deny(EAST).getCommitted().getPendingSwitchesList()).containsExactly("west");
    assertThat(alarms()).singleElement().asString().contains("core:1", "west:49", "clone");
  }

  @Test
  void aBlankSwitchIsPendingForCommitsThatLeaveItAloneUntilItIsProvenOrSilent() {
    comeBlank(CORE);
    bench.run(500);
    assertThat(deny(WEST).getCommitted().getPendingSwitchesList()).containsExactly("core");

    bench.disconnect(CORE);

    assertThat(deny(WEST).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void aSwitchWhoseOwnCablesAreSwappedIsStillWrittenTo() {
    say(
        CORE,
        Cabling.newBuilder()
            .addLinks(wrong(1, new Port(EAST, 49)))
            .addLinks(wrong(2, new Port(WEST, 49))));

    assertThat(deny(CORE).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void theWitnessOfACloneMayRestart() {
    comeBlank(WEST);
    say(CORE, answered().addLinks(otherInstance(1, 2)));
    say(WEST, Cabling.newBuilder().setWasBlank(true));

    bench.disconnect(CORE);
    Report.Builder hello = bench.agent(CORE).hello().toBuilder();
    hello.getHelloBuilder().getCablingBuilder().setEarly(true);
    bench.connect(CORE, hello.build());

    assertRefused(deny(WEST));
  }

  /** Else they would pile up without bound, and each report would cost more than the last. */
  @Test
  void anEarlyReportKeepsNoFindingOfAPortThatIsNoLink() {
    say(CORE, answered().addLinks(otherInstance(7, 1)));
    say(CORE, answered().setEarly(true));

    putFabric(new Port(CORE, 7), TO_EAST);

    assertThat(alarms()).isEmpty();
  }

  @Test
  void aRebootedSwitchIsRefilledAtOnceAndCountsAsSoonAsALinkAnswers() {
    comeBlank(WEST);
    bench.runUntil(() -> !bench.agent(WEST).slices.isEmpty());
    say(CORE, answered().addLinks(otherInstance(1, 1)));

    say(WEST, answered().setWasBlank(true).setEarly(true));

    assertThat(deny(WEST).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void whatARebootedSwitchSaysOfItsLinksWhileItsHelloWaitsIsNotLost() {
    bench.disconnect(WEST);
    bench.agent(WEST).slices.clear();
    bench.agent(WEST).claim.setInstance(2);
    Report.Builder hello = bench.agent(WEST).hello().toBuilder();
    hello.getHelloBuilder().getCablingBuilder().setWasBlank(true).setEarly(true);
    bench.connect(WEST, hello.build());

    say(WEST, answered().setWasBlank(true));

    assertThat(deny(WEST).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void oneAgentCannotPutANeighbourOutOfReachThatAnotherLinkPlaces() {
    say(WEST, answered().addLinks(otherInstance(49, 1)));

    assertThat(deny(CORE).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void oneAgentCannotPutANeighbourOutOfReachThatCannotAsk() {
    say(CORE, Cabling.newBuilder());
    say(EAST, answered().putProven(49, 1));
    say(WEST, answered().addLinks(otherInstance(49, 1)));

    assertThat(deny(CORE).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);

    say(EAST, Cabling.newBuilder().setEarly(true));
    assertThat(deny(CORE).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void aCloneThatCannotAskIsNotPlacedByWhatItsOriginalHasAnswered() {
    say(EAST, answered().putProven(49, 1));
    comeBlank(CORE);
    say(CORE, Cabling.newBuilder());
    say(WEST, answered().addLinks(otherInstance(49, 2)));

    assertRefused(deny(CORE));
  }

  /** That answer may be from before the cable was moved, or from the original of a copy. */
  @Test
  void aSwitchThatFindsItselfElsewhereIsNotPlacedByANeighboursAnswer() {
    say(CORE, answered().putProven(1, 1));
    say(WEST, Cabling.newBuilder().addLinks(wrong(49, new Port(EAST, 49))));

    assertRefused(deny(WEST));
  }

  @Test
  void aBlankCloneConfirmsNothingWhileAllItsNeighboursAgentsAreDown() {
    bench.disconnect(CORE);
    comeUnplaced(WEST);
    say(WEST, unplaced().addLinks(silent(49)));

    Refusal refusal = deny(WEST).getRefused();

    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(refusal.getMessage()).contains("west came blank");
    assertThat(alarms()).singleElement().asString().contains("west came blank");
  }

  @Test
  void aFlipThatOnlyACloneHasConfirmedDoesNotCountOnceItsAgentHasGone() {
    comeUnplaced(WEST);
    CallId waiting = submit(call(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE));
    bench.run(200);
    assertThat(bench.agent(WEST).slices).as("it is refilled").isNotEmpty();

    bench.disconnect(WEST);

    assertThat(bench.await(waiting).getCommitted().getPendingSwitchesList())
        .containsExactly("west");
  }

  @Test
  void aCommitThatWaitsForABlankSwitchGoesOnOnceALinkAnswers() {
    comeUnplaced(WEST);
    CallId waiting = submit(call(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE));
    bench.run(3_000);

    say(WEST, answered());

    assertThat(bench.await(waiting).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
    assertSettles();
  }

  @Test
  void aCloneDoesNotEndItsOriginalsEviction() {
    bench.disconnect(WEST);
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(WEST.value())));
    comeUnplaced(WEST);
    bench.run(2_000);
    assertThat(bench.ledger().evicted()).containsExactly(WEST);

    say(WEST, answered());

    bench.runUntil(() -> bench.ledger().evicted().isEmpty());
  }

  @Test
  void noCommitBeginsToUseAnUnprovenLinkAndOthersAreNotHeldUpByIt() {
    say(WEST, answered().addUnproven(49));

    Refusal refusal = commit(new Change.Builder().put(WEST, UP), Stage.IN_FORCE).getRefused();
    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(refusal.getMessage()).contains("[49] of west");
    assertThat(deny(WEST).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);

    CallId waiting = submit(call(new Change.Builder().put(WEST, UP), Stage.IN_FORCE));
    bench.run(1_000);
    say(WEST, answered());
    assertThat(bench.await(waiting).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);

    say(WEST, answered().addUnproven(49));
    assertThat(deny(WEST).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  private void comeUnplaced(SwitchId id) {
    bench.disconnect(id);
    bench.agent(id).slices.clear();
    bench.agent(id).claim.setInstance(2);
    Report.Builder hello = bench.agent(id).hello().toBuilder();
    hello.getHelloBuilder().setCabling(unplaced());
    bench.connect(id, hello.build());
    bench.runUntil(() -> bench.controllers.values().stream().allMatch(each -> each.reaches(id)));
  }

  private static Cabling.Builder unplaced() {
    return Cabling.newBuilder().setUnplaced(true).addUnproven(49);
  }

  private void putFabric(Port ofWest, Port ofEast) {
    Fabric.Builder fabric = new Fabric.Builder();
    List.of(WEST, CORE, EAST).forEach(id -> fabric.add(id, 100, false));
    fabric.link(new Port(WEST, 49), ofWest, false).link(new Port(EAST, 49), ofEast, false);
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric.build()));
    assertThat(bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put))).hasDone())
        .isTrue();
    bench.runUntil(() -> bench.ledger().unready().isEmpty());
  }

  /** As instance 2. */
  private void comeBlank(SwitchId id) {
    bench.disconnect(id);
    bench.agent(id).slices.clear();
    bench.agent(id).claim.setInstance(2);
    bench.connect(id);
    bench.runUntil(() -> bench.controllers.values().stream().allMatch(each -> each.reaches(id)));
    say(id, Cabling.newBuilder().setWasBlank(true).setEarly(true));
  }

  private void say(SwitchId id, Cabling.Builder cabling) {
    Report report = Report.newBuilder().setCabling(cabling).build();
    bench.tellAll(new Event.AgentSaid(bench.streamsOf(id).getLast(), report));
    bench.run(2);
  }

  private static Cabling.Builder answered() {
    return Cabling.newBuilder().setAnswered(true);
  }

  private static LinkFinding.Builder wrong(int port, Port farEnd) {
    return LinkFinding.newBuilder().setPort(port).setState(State.WRONG).setFarEnd(farEnd.address());
  }

  private static LinkFinding.Builder silent(int port) {
    return LinkFinding.newBuilder().setPort(port).setState(State.SILENT);
  }

  private static LinkFinding.Builder otherInstance(int port, long expected) {
    return LinkFinding.newBuilder()
        .setPort(port)
        .setState(State.OTHER_INSTANCE)
        .setExpectedInstance(expected);
  }

  private Answer deny(SwitchId on) {
    return commit(new Change.Builder().put(on, rule(++denies)), Stage.IN_FORCE);
  }

  private static void assertRefused(Answer answer) {
    assertThat(answer.getRefused().getReason()).isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(answer.getRefused().getMessage()).contains("not cabled as the fabric says");
  }

  private List<String> alarms() {
    return bench.controllers.firstEntry().getValue().linkAlarms();
  }
}
