package dev.hitless.agent.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.Slice;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.TurnAway;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an agent remembers of its switch may be out of date when that is empty. */
class RefillTest {
  private final Rig rig = new Rig();
  private final Rig.Running old = rig.serving();

  @BeforeEach
  void writeATenant() {
    old.ask(
        Examples.write(
            1,
            7,
            Examples.settled(
                1,
                Slice.of(Examples.attachment(1, 10), Examples.forward(0), Examples.forward(1)))));
  }

  @Test
  void noPacketEntersBeforeTheGuardsThatCameWhileTheSwitchWasOff() {
    rig.reboot();
    Rig.Running agent = old.reconnected();
    agent.runUntil(_ -> passes(0));
    Order.Builder survey = Examples.survey(1, Rig.CAPACITY);
    survey
        .getSurveyBuilder()
        .getGuardsBuilder()
        .addGuardsBuilder()
        .setName("g")
        .addDenyBuilder()
        .setIpDst("10.0.0.0");
    agent.send(1, survey);
    agent.runUntil(_ -> passes(0));

    assertThat(passes(0)).isFalse();
    assertThat(passes(1)).isTrue();
  }

  @Test
  void norIfTheControllersHaveGoneMeanwhileHoweverOftenItReconnects() {
    rig.reboot();
    Rig.Running agent = afterALongAbsence();
    assertWaitsForASurvey(agent);

    agent = agent.reconnected();
    assertWaitsForASurvey(agent);

    rig.reboot();
    agent = agent.reconnected();
    assertWaitsForASurvey(agent);

    agent.tell(new Event.StreamOpened(2, "c2"));
    agent.settle();
    agent.send(2, Examples.survey(1, Rig.CAPACITY));
    agent.settle();
    assertThat(passes(0)).isTrue();
  }

  @Test
  void norAfterAShortAbsenceInWhichAControllerToldOfAGuard() {
    rig.reboot();
    Rig.Running agent = old.reconnected();
    agent.agent.noteGuard(9);

    assertWaitsForASurvey(agent);
  }

  @Test
  void norIfItsAgentEndedTheStreamsWhenItFellSilent() {
    for (int check = 0; check < 10; check++) {
      old.tell(new Event.Checked(false));
    }
    old.missControllers();
    rig.reboot();

    assertWaitsForASurvey(old.reconnected());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itGoesOnWithoutASurveyOnlyIfMostControllersHadGoneBefore(int goneOfThree) {
    for (long stream = 2; stream <= 3; stream++) {
      old.tell(new Event.StreamOpened(stream, "other-" + stream));
      old.settle();
      old.send(stream, Examples.survey(1, Rig.CAPACITY));
      old.settle();
    }
    for (long stream = 1; stream <= goneOfThree; stream++) {
      old.tell(new Event.StreamEnded(stream));
    }
    rig.reboot();
    Rig.Running agent = afterALongAbsence();
    agent.settle();

    agent.missControllers();
    agent.settle();

    assertThat(passes(0)).isEqualTo(goneOfThree == 2);
  }

  private Rig.Running afterALongAbsence() {
    Rig.Running agent = old.reconnected();
    agent.agent.noteLongAbsence();
    return agent;
  }

  private void assertWaitsForASurvey(Rig.Running agent) {
    for (int round = 0; round < 15; round++) {
      agent.settle();
      assertThat(passes(0)).isFalse();
      agent.missControllers();
    }
  }

  @Test
  void allIsPutBackThoughARestoredLedgerGivesTheSwitchLessRoomThanItUses() {
    Order.Builder survey = Examples.survey(1, 1);
    survey.getSurveyBuilder().setRevision(survey.getSurvey().getRevision() + 1);
    old.ask(survey);
    rig.reboot();

    old.reconnected().settle();

    assertThat(rig.flowsIn(PipelineLayout.RULES)).hasSize(2);
    assertThat(rig.askedCapacity).isEqualTo(2);
  }

  @Test
  void norIfTheTablesAreFull() {
    Order.Builder survey = Examples.survey(1, 2);
    survey.getSurveyBuilder().setRevision(2);
    old.ask(survey);
    rig.reboot();
    Rig.Running agent = old.reconnected();

    agent.settle();

    assertThat(passes(0)).isFalse();
    agent.missControllers();
    agent.settle();
    assertThat(passes(0)).isTrue();
  }

  @Test
  void anotherAgentGoesOnWaiting() {
    rig.reboot();
    old.reconnected().settle();
    old.die();
    rig.monitoring.clear();

    assertWaitsForASurvey(rig.starting());
  }

  @Test
  void aControllerThatSendsNoSurveyIsWaitedForSixChecks() {
    rig.reboot();
    Rig.Running agent = old.reconnected();
    agent.settle();

    for (int check = 1; check <= 6; check++) {
      agent.tell(new Event.Checked(true));
      agent.settle();
      assertThat(passes(0)).isEqualTo(check == 6);
    }
  }

  @Test
  void hardwareThatHasBeenReplacedStaysEmpty() {
    turnAway();

    rig.writeAsAStranger(List.of(FlowMod.delete(FlowFilter.ALL)));
    old.settle();

    assertThat(rig.flowsIn(PipelineLayout.RULES)).isEmpty();
  }

  @Test
  void itAlsoDoesAfterAReboot() {
    turnAway();

    rig.reboot();
    old.reconnected().settle();

    assertThat(rig.flowsIn(PipelineLayout.RULES)).isEmpty();
  }

  @Test
  void aSwitchThatWasRemovedWhileItWasOffLetsNoPacketIn() {
    rig.reboot();
    Rig.Running agent = old.reconnected();
    agent.settle();

    var removed = TurnAway.newBuilder().setReason(TurnAway.Reason.NOT_IN_FABRIC);
    agent.send(1, Order.newBuilder().setTurnAway(removed));
    for (int check = 0; check < 30; check++) {
      agent.tell(new Event.Checked(true));
      agent.settle();
    }
    assertThat(passes(0)).isFalse();

    agent.ask(Examples.survey(1, Rig.CAPACITY));
    assertThat(passes(0)).isTrue();
  }

  @Test
  void norDoesOneThatHearsSoOnlyAfterItHasStoppedWaiting() {
    rig.reboot();
    Rig.Running agent = old.reconnected();
    agent.settle();
    for (int check = 0; check < 6; check++) {
      agent.tell(new Event.Checked(true));
      agent.settle();
    }
    assertThat(passes(0)).isTrue();

    var removed = TurnAway.newBuilder().setReason(TurnAway.Reason.NOT_IN_FABRIC);
    agent.send(1, Order.newBuilder().setTurnAway(removed));
    agent.settle();

    assertThat(passes(0)).isFalse();
  }

  @Test
  void norDoesOneThatWasNeverOffEvenUnderTheNextAgent() {
    old.send(1, removalAsOf(5));
    old.settle();
    assertThat(passes(0)).isFalse();

    old.die();
    rig.monitoring.clear();
    Rig.Running next = rig.starting();
    next.settle();
    next.missControllers();
    next.settle();

    assertThat(rig.flowsIn(PipelineLayout.RULES)).isEmpty();
  }

  @Test
  void oneThatARestoredLedgerHasNeverKnownForwardsOn() {
    var unknown = TurnAway.newBuilder().setReason(TurnAway.Reason.NOT_IN_FABRIC);
    old.send(1, Order.newBuilder().setTurnAway(unknown));
    old.settle();

    assertThat(passes(0)).isTrue();
  }

  @Test
  void soDoesOneThatHearsOfItsRemovalAfterItWasAddedAgain() {
    Slice slice = Slice.of(Examples.attachment(1, 10), Examples.forward(0));
    old.ask(Examples.write(1, 7, Examples.settled(2, slice)).setMark(markAt(6)));

    old.send(1, removalAsOf(5));
    old.settle();

    assertThat(passes(0)).isTrue();
  }

  private static Order.Builder removalAsOf(int position) {
    return Order.newBuilder().setTurnAway(TurnAway.newBuilder().setEmptyAsOf(markAt(position)));
  }

  private static Mark markAt(int position) {
    return Mark.newBuilder().setEpoch(1).setPosition(position).build();
  }

  private void turnAway() {
    old.send(
        1,
        Order.newBuilder()
            .setTurnAway(TurnAway.newBuilder().setReason(TurnAway.Reason.WRONG_DATAPATH)));
    old.settle();
  }

  private boolean passes(int host) {
    return !Pipeline.process(rig.tables, 1, Examples.frame(10, host)).departures().isEmpty();
  }
}
