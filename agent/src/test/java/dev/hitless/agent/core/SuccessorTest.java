package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An agent comes back to its switch, and no demotion has reached it. */
class SuccessorTest {
  private final Rig rig = new Rig();
  private final Rig.Running old = rig.serving();

  @BeforeEach
  void writeSomething() {
    old.ask(version(1));
  }

  @Test
  void itServesOnIfItsSuccessorDiedBeforeItWasMaster() {
    abortAnUpgrade();
    rig.reboot();

    assertThat(comeBack().reports).anyMatch(Report::hasHello);
  }

  @Test
  void itServesWhatASuccessorLeftThatHasDiedSince() {
    rig.reboot();
    rig.emptyDisk();
    succeed().die();
    Set<Flow> newer = rig.flows();

    assertThat(comeBack().reports).anyMatch(Report::hasHello);
    assertThat(rig.flows()).isEqualTo(newer);
  }

  @Test
  void itYieldsToASuccessorThatHasTheSameGenerationOnAnEmptiedDisk() {
    rig.reboot();
    rig.emptyDisk();
    succeed();

    assertItYields();
  }

  @Test
  void itYieldsToASuccessorWithAnotherDisk() {
    Runnable ownDisk = rig.emptyDisk();
    rig.serving();
    ownDisk.run();

    assertItYields();
  }

  @Test
  void itYieldsToASuccessorWithAnotherDiskAndTheSameGenerationThatHasWrittenNoSlice() {
    rig.reboot();
    Runnable ownDisk = rig.emptyDisk();
    rig.serving();
    ownDisk.run();

    assertItYields();
  }

  @Test
  void itYieldsToASuccessorWithAnotherDiskAndTheSameGenerationOnSavedFlows() {
    restartWithSavedFlows();
    Runnable ownDisk = rig.emptyDisk();
    succeed();
    ownDisk.run();

    assertItYields();
  }

  @Test
  void itPutsNothingBackOverSavedFlowsThatAreNewerThanItsMemory() {
    Runnable ownDisk = rig.emptyDisk();
    succeed();
    ownDisk.run();
    restartWithSavedFlows();
    Set<Flow> newer = rig.flows();
    comeBack();

    assertThat(rig.flows()).isEqualTo(newer);
  }

  @Test
  void itDoesNotOutbidASuccessorThatCameJustAfterItHadLooked() {
    Rig.Running again = old.reconnected();
    again.runUntil(Effect.StoreGeneration.class::isInstance);
    Rig.Running fresh = succeed();
    again.settle();

    assertThat(again.seen.getLast()).isEqualTo(new Effect.Replaced());
    assertThat(fresh.ask(version(3)).hasWritten()).isTrue();
  }

  @Test
  void itTakesNeitherALostDiskNorItsOwnTracesForASuccessor() {
    rig.emptyDisk();
    Set<Flow> right = rig.flows();

    assertThat(comeBack().reports).anyMatch(Report::hasHello);
    assertThat(rig.flows()).isEqualTo(right);
  }

  @Test
  void itShutsOutTheReleaseBeforeOnceTheControllersWouldTurnThatAway() {
    Rig.Running agent = new Rig().starting();
    var hide = new Effect.HideCluster(Rig.CLUSTER, FormatLevel.LOWEST);
    Order.Builder survey = Examples.survey(1, Rig.CAPACITY);
    survey.getSurveyBuilder().setLevel(FormatLevel.LOWEST);
    agent.ask(survey);
    agent.ask(version(2));
    assertThat(agent.seen).containsOnlyOnce(hide);

    survey.getSurveyBuilder().setLevel(FormatLevel.SUPPORTED);
    agent.ask(survey);
    assertThat(agent.seen)
        .containsOnlyOnce(new Effect.HideCluster(Rig.CLUSTER, FormatLevel.SUPPORTED));
  }

  @Test
  void itMendsSavedFlowsBeforeItOpensThePorts() {
    assertItMendsSavedFlows();
  }

  @Test
  void itMendsSavedFlowsBeforeItOpensThePortsThoughAnUpgradeWasAborted() {
    abortAnUpgrade();

    assertItMendsSavedFlows();
  }

  @Test
  void itMendsSavedFlowsBeforeItOpensThePortsThoughItsDiskWasLost() {
    rig.emptyDisk();

    assertItMendsSavedFlows();
  }

  @Test
  void itPutsNothingBackOverFlowsThatWereSavedUnderASuccessorThatHasDied() {
    succeed().die();
    restartWithSavedFlows();
    Set<Flow> newer = rig.flows();
    comeBack();

    assertThat(rig.flows()).isEqualTo(newer);
  }

  @Test
  void itPutsNothingBackOverOlderSavedFlowsIfASuccessorHasAcceptedANewerEpoch() {
    Set<Flow> saved = rig.flows();
    old.ask(version(2));
    Rig.Running fresh = rig.serving();
    fresh.ask(Examples.survey(2, Rig.CAPACITY));
    fresh.die();
    restartWith(saved);
    comeBack();

    assertThat(rig.flows()).isEqualTo(saved);
  }

  @Test
  void itPutsNothingBackOverOlderSavedFlowsIfASuccessorHasServedSince() {
    Set<Flow> saved = rig.flows();
    old.ask(version(2));
    Rig.Running fresh = rig.serving();
    fresh.ask(version(3));
    fresh.die();
    restartWith(saved);
    comeBack();

    assertThat(rig.flows()).as("the tables").isEqualTo(saved);
  }

  @Test
  void itPutsNothingBackOverOlderSavedFlowsIfTheDiskWasLostAfterASuccessorHadServed() {
    Set<Flow> saved = rig.flows();
    old.ask(version(2));
    Rig.Running fresh = rig.serving();
    fresh.ask(version(3));
    fresh.die();
    rig.emptyDisk();
    restartWith(saved);
    comeBack();

    assertThat(rig.flows()).isEqualTo(saved);
  }

  @Test
  void itPutsNothingIntoBlankTablesAfterASuccessorHasDied() {
    succeed().die();
    rig.reboot();
    comeBack();

    assertThat(rig.flowsIn(PipelineLayout.RULES)).isEmpty();
  }

  @Test
  void aSuccessorThatCouldLeaveNoNoteTakesNoOrderUntilItHas() {
    Rig.Running fresh = rig.starting();
    fresh.tell(new Event.NoteOwed(true));
    fresh.send(1, Examples.survey(1, Rig.CAPACITY));
    long write = fresh.send(1, version(2));
    Set<Flow> before = rig.flows();

    fresh.settle();
    assertThat(rig.flows()).isEqualTo(before);
    assertThat(fresh.reports).noneMatch(Report::hasHello);

    fresh.tell(new Event.NoteOwed(false));
    fresh.settle();
    assertThat(fresh.answer(write).hasWritten()).isTrue();
  }

  private void abortAnUpgrade() {
    Rig.Running fresh = rig.starting();
    fresh.runUntil(Effect.StoreGeneration.class::isInstance);
    fresh.step();
    fresh.die();
  }

  private void assertItMendsSavedFlows() {
    old.rereadAll();
    Set<Flow> saved = rig.flows();
    old.ask(version(2));
    Set<Flow> right = rig.flows();
    restartWith(saved);
    Rig.Running again = old.reconnected();
    again.tell(new Event.PortsShut());
    again.runUntil(Effect.OpenPorts.class::isInstance);

    assertThat(again.pending).isEqualTo(new Effect.OpenPorts());
    assertThat(rig.flows()).isEqualTo(right).isNotEqualTo(saved);
    again.settle();
    assertThat(again.reports).anyMatch(Report::hasHello);
    assertThat(rig.flows()).isEqualTo(right);
  }

  private Rig.Running succeed() {
    Rig.Running fresh = rig.serving();
    fresh.ask(version(2));
    return fresh;
  }

  private Rig.Running comeBack() {
    Rig.Running again = old.reconnected();
    again.settle();
    return again;
  }

  private void assertItYields() {
    Set<Flow> newer = rig.flows();
    Rig.Running again = comeBack();

    assertThat(rig.flows()).isEqualTo(newer);
    assertThat(again.seen.getLast()).isEqualTo(new Effect.Replaced());
  }

  private void restartWithSavedFlows() {
    restartWith(rig.flows());
  }

  private void restartWith(Set<Flow> saved) {
    rig.reboot();
    rig.writeAsAStranger(saved.stream().map(FlowMod::add).toList());
  }

  private static Order.Builder version(int number) {
    return write(1, 7, settled(number, forwarding(0, number)))
        .setMark(Mark.newBuilder().setEpoch(1).setPosition(number));
  }
}
