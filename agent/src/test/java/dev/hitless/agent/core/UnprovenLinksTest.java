package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.LINK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.agent.core.pipeline.SavedFlowsGuard;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.LinkFinding.State;
import dev.hitless.wire.agent.Order;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link is closed until it has answered, and again whenever it loses its carrier. */
class UnprovenLinksTest extends CablingChecksTest {
  private static final Port OWN = new Port(new SwitchId("leaf-1"), LINK);

  @Test
  void aLinkThatOldTablesHaveOpenIsTakenAsProven() {
    assertOpen();
    assertThat(told().getUnprovenList()).isEmpty();
    assertThat(told().getUnplaced()).isFalse();
  }

  @Test
  void soIsOneOverWhichTheyAskNothing() {
    findOldTables(Examples.survey(1, Rig.CAPACITY));

    agent.ask(survey(2, RIGHT));

    assertOpen();
    assertThat(told().getUnplaced()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLinkThatOldTablesOnlyExpectMustAnswer(boolean wasOpenUntilThen) {
    var cable = Cable.newBuilder().setPort(7).setFarEnd(WRONG.address());
    Order.Builder expecting = survey(1, RIGHT);
    expecting.getSurveyBuilder().addCables(cable);
    if (wasOpenUntilThen) {
      expecting.getSurveyBuilder().addLinkPorts(7);
    }
    Order.Builder first = survey(2, RIGHT);
    first.getSurveyBuilder().addCables(cable);
    Order.Builder opening = survey(3, RIGHT);
    opening.getSurveyBuilder().addCables(cable).addLinkPorts(7);

    findOldTables(expecting);
    agent.ask(first);
    agent.ask(opening);

    assertOpen();
    assertThat(told().getUnprovenList()).containsExactly(7);
    assertThat(departures(7, Examples.tagged(1, 2))).isEmpty();
  }

  @Test
  void aSwitchThatCameBlankSaysSoAndIsEarlyForThreeChecks() {
    comeBlank(survey(1, RIGHT));
    pass(2);
    assertThat(told().getUnplaced()).isTrue();
    assertThat(told().getEarly()).isTrue();

    pass(1);
    assertThat(told().getUnplaced()).isTrue();
    assertThat(told().getEarly()).isFalse();
  }

  @Test
  void aBlankSwitchKeepsItsLinkClosedUntilItAnswersWhicheverAgentRuns() {
    comeBlank(survey(1, RIGHT));
    pass(30);
    assertClosed();
    assertThat(told().getUnprovenList()).containsExactly(LINK);
    assertThat(states()).containsExactly(State.SILENT);
    Set<Flow> before = rig.flows();

    restart();
    assertThat(rig.flows()).isEqualTo(before);
    assertThat(agent.reports.getLast().getHello().getCabling().getUnplaced()).isTrue();

    answerFrom(RIGHT, INSTANCE);
    assertOpen();
    assertThat(told().getUnprovenList()).isEmpty();
    assertThat(told().getUnplaced()).isFalse();
  }

  @Test
  void aSwitchThatRebootsUnderItsAgentIsRefilledWithItsLinkClosedUntilItAnswers() {
    rig.reboot();

    agent = passingFrames(agent.reconnected());
    while (agent.pending != null) {
      agent.step();
      assertThat(departures(1, Examples.frame(20, 1))).isEmpty();
    }

    assertThat(agent.reports.getLast().getHello().getCabling().getUnplaced()).isTrue();
    agent.ask(survey(1, RIGHT));
    pass(30);
    assertClosed();
    answerFrom(RIGHT, INSTANCE);
    assertOpen();
    assertThat(told().getUnplaced()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5})
  void withNoControllerItLetsPacketsInUnlessANeighbourHasANewerGuard(long newestGuard) {
    rig.reboot();
    agent = passingFrames(agent.reconnected());
    agent.settle();
    answerFrom(RIGHT, INSTANCE);
    assertThat(frames()).anyMatch(frame -> LinkFrames.NewestGuard.isAskedFor(frame.bytes()));

    arrive(new LinkFrames.NewestGuard(newestGuard).frame());
    pass(8);

    assertThat(departures(1, Examples.frame(20, 2)).isEmpty()).isEqualTo(newestGuard > 0);
    agent.ask(survey(1, RIGHT));
    assertOpen();
  }

  @Test
  void anAgentTellsANeighbourThatAsksOfItsNewestGuard() {
    Order.Builder guarding = survey(2, RIGHT);
    guarding
        .getSurveyBuilder()
        .getGuardsBuilder()
        .addGuardsBuilder()
        .setName("g")
        .setRevision(2)
        .addDenyBuilder()
        .setIpProto(1);
    agent.ask(guarding);

    arrive(LinkFrames.NewestGuard.request());

    assertThat(
            frames().stream().flatMap(frame -> LinkFrames.NewestGuard.in(frame.bytes()).stream()))
        .containsExactly(new LinkFrames.NewestGuard(2));
  }

  @Test
  void savedFlowsProveNoLinkToANewAgent() {
    rig.writeAsAStranger(List.of(FlowMod.add(SavedFlowsGuard.CLOSED)));

    restart();

    assertThat(LinkEntries.wrongAmong(List.copyOf(rig.flows()))).containsOnlyKeys(LINK);
    answerFrom(RIGHT, INSTANCE);
    assertThat(LinkEntries.wrongAmong(List.copyOf(rig.flows()))).isEmpty();
  }

  @Test
  void aRestartUnderWhichTheCacheForwardsClosesOnlyALinkThatStaysSilent() {
    rig.tables.apply(List.of(FlowMod.add(SavedFlowsGuard.CLOSED)));

    agent = passingFrames(agent.reconnected());
    agent.tell(new Event.KeptForwarding());
    agent.settle();

    pass(14);
    assertOpen();
    pass(2);
    assertClosed();
  }

  @Test
  void silenceCountsOnlyOnceTheRestartHasEnded() {
    rig.tables.apply(List.of(FlowMod.add(SavedFlowsGuard.CLOSED)));
    agent = passingFrames(agent.reconnected());
    agent.tell(new Event.KeptForwarding());
    agent.tell(new Event.FramesWithheld(true));
    agent.settle();

    pass(40);
    agent.tell(new Event.FramesWithheld(false));

    pass(14);
    assertOpen();
    pass(2);
    assertClosed();
  }

  @Test
  void aLinkMustAnswerOnceAfterTheAgentWasCutOffFromItsSwitch() {
    agent = passingFrames(agent.reconnected());
    agent.settle();
    pass(3);
    answerFrom(RIGHT, INSTANCE);
    pass(30);
    assertOpen();

    agent = passingFrames(agent.reconnected());
    agent.settle();
    pass(30);
    assertClosed();

    answerFrom(RIGHT, INSTANCE);
    assertOpen();
  }

  @Test
  void aLinkWhosePortIsGoneWhenAnAgentStartsIsClosedToWhateverGetsItsNumber() {
    restart();

    agent.tell(new Event.PortsListed(Set.of(1)));
    setCarrier(true);

    assertClosed();
  }

  @Test
  void aWrongAnswerPlacesNoSwitch() {
    comeBlank(survey(1, RIGHT));

    answerFrom(WRONG, INSTANCE);

    assertClosed();
    assertThat(told().getUnplaced()).isTrue();
  }

  @Test
  void aNewLinkOfASwitchThatIsPlacedLeavesItPlaced() {
    Order.Builder order = survey(2, RIGHT);
    order
        .getSurveyBuilder()
        .addLinkPorts(7)
        .addCables(Cable.newBuilder().setPort(7).setFarEnd(WRONG.address()));

    agent.ask(order);

    assertOpen();
    assertThat(told().getUnprovenList()).containsExactly(7);
    assertThat(told().getUnplaced()).isFalse();
    assertThat(departures(7, Examples.tagged(1, 2))).isEmpty();
  }

  @Test
  void aLinkThatIsSlowerThanItsQuestionsOpensAllTheSame() {
    comeBlank(survey(1, RIGHT));
    byte[] late = answerOf(RIGHT, INSTANCE);
    pass(12);

    arrive(late);

    assertOpen();
  }

  @Test
  void aLostCarrierClosesTheLinkUntilANewQuestionIsAnsweredAlsoWithNoController() {
    restart();
    pass(3);
    byte[] beforeTheMove = answerOf(RIGHT, INSTANCE);

    setCarrier(false);
    assertClosed();
    setCarrier(true);
    arrive(beforeTheMove);
    assertClosed();

    answerFrom(RIGHT, INSTANCE);
    assertOpen();
  }

  @Test
  void aLinkIsUnprovenWhileItsFarEndIsClosedAndAPromptHasItAskedAgainAtOnce() {
    var far = new FlowTables(1);
    far.apply(List.of(FlowMod.add(LinkEntries.answeringWhileClosed(RIGHT, INSTANCE, 1))));
    arrive(
        Pipeline.process(far, RIGHT.number(), questions().getLast().bytes())
            .departures()
            .getFirst()
            .frame());
    assertThat(told().getUnprovenList()).containsExactly(LINK);

    arrive(LinkFrames.prompt(RIGHT));
    assertThat(told().getUnprovenList()).containsExactly(LINK);
    answerFrom(RIGHT, INSTANCE);

    assertThat(told().getUnprovenList()).isEmpty();
  }

  @Test
  void anEndPromptsTheOtherWhenItBeginsToAnswerAndWhenItOpens() {
    comeBlank(survey(1, RIGHT));
    assertThat(prompts()).isOne();

    answerFrom(RIGHT, INSTANCE);
    pass(10);

    assertThat(prompts()).isEqualTo(2);
  }

  @Test
  void aFloodOfPromptsOpensNothingAndCostsFewQuestions() {
    comeBlank(survey(1, RIGHT));

    for (int i = 0; i < 100; i++) {
      arrive(LinkFrames.prompt(RIGHT));
    }

    assertClosed();
    assertThat(questions()).hasSize(4);
  }

  @Test
  void aFabricThatIsCorrectedOpensTheLinkAndANewOneClosesNoneByAnOldAnswer() {
    answerFrom(WRONG, INSTANCE);
    agent.ask(survey(2, WRONG));
    assertOpen();

    byte[] onItsWay = answerOf(WRONG, INSTANCE);
    agent.ask(survey(3, RIGHT));
    arrive(onItsWay);
    assertClosed();
    assertThat(states()).isEmpty();

    answerFrom(RIGHT, INSTANCE);
    assertOpen();
  }

  private long prompts() {
    return frames().stream()
        .filter(frame -> Arrays.equals(frame.bytes(), LinkFrames.prompt(OWN)))
        .count();
  }

  void setCarrier(boolean hasCarrier) {
    agent.tell(new Event.CarrierChanged(LINK, hasCarrier));
    agent.settle();
  }

  /** An agent that passes no frames opens links without proof, as those below level 6 did. */
  private void findOldTables(Order.Builder survey) {
    comeBlank(survey, UnaryOperator.identity());
    restart();
  }

  void comeBlank(Order.Builder survey) {
    comeBlank(survey, CablingChecksTest::passingFrames);
  }

  private void comeBlank(Order.Builder survey, UnaryOperator<Rig.Running> setUp) {
    agent.die();
    rig.reboot();
    agent = setUp.apply(rig.starting());
    agent.ask(survey);
    Slice slice =
        Slice.of(Examples.attachment(1, 20), Examples.forward(1), Examples.deliver(2, 1, 20));
    agent.ask(Examples.write(1, 7, Examples.settled(1, slice)));
  }
}
