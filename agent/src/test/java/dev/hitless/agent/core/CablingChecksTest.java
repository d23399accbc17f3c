package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.LINK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.IdentityEntry;
import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.pipeline.Verdict.Departure;
import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Drain;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.agent.LinkFinding.State;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Neighbour;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Host 1 is over the link, and host 2 is at port 1. The link was opened before any proof. */
class CablingChecksTest {
  static final Port RIGHT = new Port(new SwitchId("spine-1"), 1);
  static final Port WRONG = new Port(new SwitchId("spine-1"), 2);
  static final long INSTANCE = 5;

  final Rig rig = new Rig();
  Rig.Running agent = rig.starting();

  @BeforeEach
  void fillTheSwitch() {
    agent.ask(survey(0, RIGHT));
    passingFrames(agent).ask(survey(1, RIGHT));
    Slice slice =
        Slice.of(Examples.attachment(1, 20), Examples.forward(1), Examples.deliver(2, 1, 20));
    agent.ask(Examples.write(1, 7, Examples.settled(1, slice)));
  }

  @Test
  void aWrongAnswerClosesTheLinkBothWaysAndTheRightOneOpensIt() {
    answerFrom(WRONG, INSTANCE);

    assertClosed();
    assertThat(told().getLinksList())
        .extracting(LinkFinding::getFarEnd)
        .containsExactly(WRONG.address());

    pass(1);
    answerFrom(RIGHT, INSTANCE);

    assertOpen();
    assertThat(told().getLinksList()).isEmpty();
    assertThat(told().getAnswered()).isTrue();
    assertThat(agent.reports).noneMatch(Report::hasDrifted);
  }

  @Test
  void aLinkThatAnswersThoughBfdHearsNothingIsToldApartFromACutOne() {
    answerFrom(RIGHT, INSTANCE);
    agent.tell(new Event.BfdChanged(LINK, true));
    pass(3);
    assertThat(told().getBfdDownList()).containsExactly(LINK);
    assertThat(told().getAnswerWithoutBfdList()).isEmpty();

    answerFrom(RIGHT, INSTANCE);
    pass(1);
    assertThat(told().getAnswerWithoutBfdList()).containsExactly(LINK);

    pass(30);
    assertThat(told().getAnswerWithoutBfdList()).isEmpty();
  }

  @Test
  void aSilentLinkIsAskedAgainAsSoonAsItsFarEndSaysThatItIsBack() {
    pass(30);
    int asked = questions().size();

    arrive(LinkFrames.prompt(RIGHT));

    assertThat(questions()).hasSize(asked + 1);
  }

  @Test
  void silenceIsToldAndNeitherClosesALinkNorOpensOne() {
    pass(30);

    assertOpen();
    assertThat(states()).containsExactly(State.SILENT);
    assertThat(told().getEarly()).isFalse();

    answerFrom(WRONG, INSTANCE);
    pass(30);

    assertClosed();
    assertThat(states()).containsExactly(State.WRONG);
  }

  @Test
  void anAnswerCountsOnlyOnceAndOnlyToTheLastQuestion() {
    byte[] earlier = answerOf(WRONG, INSTANCE);
    pass(1);
    byte[] second = answerOf(WRONG, INSTANCE);

    arrive(earlier);
    assertOpen();

    answerFrom(RIGHT, INSTANCE);
    arrive(second);
    assertOpen();
  }

  @Test
  void aLinkThatAnswersLateIsNotCalledSilent() {
    for (int i = 0; i < 20; i++) {
      byte[] late = answerOf(RIGHT, INSTANCE);
      pass(3);
      arrive(late);
    }

    assertThat(agent.reports.stream().flatMap(each -> each.getCabling().getLinksList().stream()))
        .isEmpty();
  }

  @Test
  void aLinkHasDrainedWhenTheFrameIsBackHoweverLateAndOnlyOnce() {

    drain(1_000);
    byte[] first = answerOf(RIGHT, INSTANCE);
    drain(2_000);
    pass(30);
    assertThat(drained()).isEmpty();

    arrive(first);
    arrive(first);

    assertThat(drained()).containsExactly(1_000L);
    assertThat(states()).isEmpty();
  }

  @Test
  void aHelloSaysThatTheAgentDrainsLinks() {
    restart();

    assertThat(agent.reports).anyMatch(report -> report.getHello().getDrainsLinks());
  }

  @Test
  void theFarEndCannotMakeUpThatALinkHasDrained() {
    drain(1_000);
    byte[] answer = answerOf(RIGHT, INSTANCE);

    for (int at = 14; at < 46; at++) {
      byte[] altered = answer.clone();
      altered[at] ^= 1;
      arrive(altered);
    }

    assertThat(drained()).isEmpty();
  }

  @Test
  void aHostCanNeitherAskNorAnswer() {
    assertThat(departures(1, questions().getLast().bytes())).isEmpty();
    assertThat(departures(1, answerOf(WRONG, INSTANCE))).isEmpty();
  }

  @Test
  void aProvenLinkIsAskedSeldomAndCostsNoWriteOrReport() {
    pass(3);
    answerFrom(RIGHT, INSTANCE);
    pass(1);
    answerFrom(RIGHT, INSTANCE);
    int bundles = rig.bundles;
    agent.seen.clear();

    for (int round = 0; round < 10; round++) {
      pass(3);
      answerFrom(RIGHT, INSTANCE);
    }

    assertThat(questions()).hasSize(10).allMatch(frame -> frame.port() == LINK);
    assertThat(agent.seen).noneMatch(Effect.Send.class::isInstance);
    assertThat(rig.bundles).isEqualTo(bundles);
  }

  @Test
  void aSuccessorWritesNothingAndOpensAClosedLinkWithNoController() {
    answerFrom(WRONG, INSTANCE);
    Set<Flow> before = rig.flows();
    agent.die();

    agent = passingFrames(rig.starting());
    agent.settle();

    assertThat(rig.flows()).isEqualTo(before);
    assertThat(agent.reports.getLast().getHello().getCabling().getLinksCount()).isOne();

    answerFrom(RIGHT, INSTANCE);
    assertOpen();
  }

  @Test
  void aSuccessorThatMissedAnEditOfTheFabricClosesNoLinkBeforeItsSurvey() {
    restart();
    pass(2);
    if (!questions().isEmpty()) {
      answerFrom(WRONG, INSTANCE);
    }
    assertOpen();

    agent.ask(survey(2, WRONG));
    answerFrom(WRONG, INSTANCE);

    assertOpen();
    assertThat(told().getAnswered()).isTrue();
  }

  @Test
  void norDoesItAskOnWhatHasBecomeAnEdgePort() {
    restart();
    pass(2);
    Order.Builder unlinked = Examples.survey(1, Rig.CAPACITY);
    unlinked.getSurveyBuilder().setRevision(2).clearLinkPorts();
    agent.ask(unlinked);
    pass(10);

    assertThat(questions()).isEmpty();
  }

  @Test
  void anAgentThatWasPausedForAnEditClosesNoLinkBeforeItsSurvey() {
    answerFrom(RIGHT, INSTANCE);
    agent.seen.clear();

    agent.tell(new Event.Woke());
    pass(2);
    if (!questions().isEmpty()) {
      answerFrom(WRONG, INSTANCE);
    }
    assertOpen();

    agent.ask(survey(2, WRONG));
    answerFrom(WRONG, INSTANCE);
    assertOpen();
  }

  @Test
  void anAgentThatIsPausedAgainAndAgainStillClosesAWrongLink() {
    answerFrom(RIGHT, INSTANCE);
    for (int pause = 0; pause < 3; pause++) {
      agent.tell(new Event.Woke());
      pass(1);
    }

    answerFrom(WRONG, INSTANCE);

    assertClosed();
  }

  @Test
  void aSuccessorAsksAsSoonAsItsSurveyShowsTheSameLink() {
    restart();

    agent.ask(survey(1, RIGHT));

    assertThat(questions()).hasSize(1);
  }

  @Test
  void whatAnOutdatedControllerSaysBeforeTheFenceWritesNothing() {
    agent.ask(survey(1, RIGHT).setEpoch(2));
    int before = rig.flowMods;
    Order.Builder neighbour = Order.newBuilder();
    neighbour.getNeighbourBuilder().addCables(cable(RIGHT).setInstance(~INSTANCE));
    Order.Builder admit = Order.newBuilder();
    admit.getAdmitBuilder().setClusterId(9).setInstance(1);

    assertThat(agent.ask(survey(9, WRONG)).hasFenced()).isTrue();
    agent.tell(new Event.Received(1, List.of(neighbour.build(), admit.build())));
    pass(3);
    answerFrom(RIGHT, INSTANCE);
    drain(5);
    agent.settle();

    assertOpen();
    assertThat(rig.flowMods).isEqualTo(before);
  }

  @Test
  void aSuccessorThatHearsNoControllerStillClosesAWrongLink() {
    restart();
    pass(3);

    answerFrom(WRONG, INSTANCE);

    assertClosed();
  }

  @Test
  void aSuccessorThatMissedAnEditAndHearsNoControllerLeavesTheMovedLinkOpen() {
    restart();
    pass(3);
    answerFrom(WRONG, INSTANCE);

    List<Integer> ports = departures(1, Examples.frame(20, 1));

    KnownBug.shows("K4", "moved link", () -> assertThat(ports).as("moved link").contains(LINK));
  }

  /** No survey may come while its neighbours take it for a clone. */
  @Test
  void aSuccessorThatDrawsANewInstanceAnswersWithItBeforeAnySurvey() {
    agent.die();
    rig.writeAsAStranger(
        rig.flows().stream().filter(IdentityEntry::isAt).map(FlowMod::deleteStrict).toList());
    Port own = new Port(new SwitchId("leaf-1"), LINK);
    rig.writeAsAStranger(List.of(FlowMod.add(LinkEntries.answering(own, 0, RIGHT.address()))));

    agent = rig.starting();
    agent.settle();

    long instance = agent.reports.getLast().getHello().getClaim().getInstance();
    assertThat(rig.flows()).contains(LinkEntries.answering(own, instance, RIGHT.address()));
    assertOpen();
  }

  @Test
  void aClosedLinkStaysClosedWhenItsSwitchRestartsUnderTheAgent() {
    answerFrom(WRONG, INSTANCE);
    rig.reboot();

    agent = passingFrames(agent.reconnected());
    agent.settle();
    assertThat(departures(LINK, Examples.tagged(1, 2))).isEmpty();
    agent.missControllers();
    agent.settle();

    assertClosed();
  }

  @Test
  void anotherInstanceIsToldOfOnlyIfItAnswersAfterTheNewsOfTheBinding() {
    byte[] beforeTheReboot = answerOf(RIGHT, INSTANCE);
    var news = Neighbour.newBuilder().addCables(cable(RIGHT).setInstance(INSTANCE + 1));
    agent.send(1, Order.newBuilder().setNeighbour(news).setMark(Mark.newBuilder().setPosition(9)));
    agent.ask(survey(1, RIGHT));

    arrive(beforeTheReboot);
    assertThat(states()).isEmpty();

    answerFrom(RIGHT, INSTANCE);
    assertThat(states()).containsExactly(State.OTHER_INSTANCE);
    assertThat(told().getLinks(0).getExpectedInstance()).isEqualTo(INSTANCE + 1);
    assertOpen();
  }

  @Test
  void anInstanceIsProvenOnlyByItsOwnAnswer() {
    answerFrom(RIGHT, INSTANCE);
    assertThat(told().getProvenMap()).containsOnly(entry(LINK, INSTANCE));

    var news = Neighbour.newBuilder().addCables(cable(RIGHT).setInstance(INSTANCE + 1));
    agent.send(1, Order.newBuilder().setNeighbour(news).setMark(Mark.newBuilder().setPosition(9)));
    agent.ask(survey(1, RIGHT));
    assertThat(told().getProvenMap()).doesNotContainValue(INSTANCE + 1);

    answerFrom(RIGHT, INSTANCE + 1);
    assertThat(told().getProvenMap()).containsOnly(entry(LINK, INSTANCE + 1));

    pass(3);
    answerFrom(RIGHT, INSTANCE);
    assertThat(told().getProvenMap()).isEmpty();
  }

  @Test
  void aSwitchThatPassesNoFramesIsGivenNoEntryThatItWouldRefuse() {
    var older = new Rig();
    Rig.Running its = older.starting();
    its.ask(survey(1, RIGHT));

    assertThat(older.flows())
        .noneMatch(
            flow -> flow.actions().contains(new FlowAction.Output(FlowAction.Output.CONTROLLER)));
    assertThat(its.reports).noneMatch(Report::hasCabling);
    assertThat(Pipeline.process(older.tables, LINK, questions().getLast().bytes()).departures())
        .hasSize(1);
  }

  void restart() {
    agent.die();
    agent = passingFrames(rig.starting());
    agent.settle();
  }

  static Rig.Running passingFrames(Rig.Running starting) {
    starting.tell(new Event.PassesFrames(42));
    return starting;
  }

  static Cable.Builder cable(Port farEnd) {
    return Cable.newBuilder().setPort(LINK).setFarEnd(farEnd.address()).setInstance(INSTANCE);
  }

  Order.Builder survey(long revision, Port farEnd) {

    Order.Builder order = Examples.survey(1, Rig.CAPACITY);
    order.getSurveyBuilder().setRevision(revision).addCables(cable(farEnd));
    return order;
  }

  void pass(int checks) {
    for (int i = 0; i < checks; i++) {
      agent.tell(new Event.Checked(true));
      agent.settle();
    }
  }

  /** Port 1 is a host's, and gets no frame. */
  void drain(long askedMs) {
    var drain = Drain.newBuilder().addPorts(1).addPorts(LINK).setAskedMs(askedMs);
    agent.tell(new Event.Received(1, List.of(Order.newBuilder().setDrain(drain).build())));
    assertThat(questions()).allMatch(frame -> frame.port() == LINK);
  }

  List<Long> drained() {
    return agent.reports.stream()
        .filter(Report::hasDrained)
        .map(report -> report.getDrained().getAskedMs())
        .toList();
  }

  List<PortFrame> questions() {
    return frames().stream().filter(frame -> LinkFrames.answerIn(frame.bytes()).isEmpty()).toList();
  }

  List<PortFrame> frames() {
    return agent.seen.stream()
        .filter(Effect.SendFrames.class::isInstance)
        .flatMap(effect -> ((Effect.SendFrames) effect).frames().stream())
        .toList();
  }

  /** To the last question. */
  byte[] answerOf(Port farEnd, long instance) {
    var far = new FlowTables(1);
    far.apply(List.of(FlowMod.add(LinkEntries.answering(farEnd, instance, 1))));
    byte[] question = questions().getLast().bytes();
    return Pipeline.process(far, farEnd.number(), question).departures().getFirst().frame();
  }

  void answerFrom(Port farEnd, long instance) {
    arrive(answerOf(farEnd, instance));
  }

  void arrive(byte[] frame) {
    assertThat(departures(LINK, frame)).containsExactly(FlowAction.Output.CONTROLLER);
    agent.tell(new Event.FrameArrived(new PortFrame(LINK, frame)));
    agent.settle();
  }

  List<Integer> departures(int inPort, byte[] frame) {
    return Pipeline.process(rig.tables, inPort, frame).departures().stream()
        .map(Departure::port)
        .toList();
  }

  void assertOpen() {
    assertThat(departures(1, Examples.frame(20, 1))).containsExactly(LINK);
    assertThat(departures(LINK, Examples.tagged(1, 2))).containsExactly(1);
  }

  void assertClosed() {
    assertThat(departures(1, Examples.frame(20, 1))).isEmpty();
    assertThat(departures(LINK, Examples.tagged(1, 2))).isEmpty();
    assertThat(departures(1, Examples.frame(20, 2))).containsExactly(1);
  }

  Cabling told() {
    return agent.reports.stream().filter(Report::hasCabling).toList().getLast().getCabling();
  }

  List<State> states() {
    return told().getLinksList().stream().map(LinkFinding::getState).toList();
  }
}
