package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.LINK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.SavedFlowsGuard;
import dev.hitless.openflow.flow.FlowMod;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The same tests on a switch that counts its ports' changes of carrier, and what that adds. */
class CarrierCountsTest extends UnprovenLinksTest {

  @BeforeEach
  void countOnce() {
    count("eth0", 4);
  }

  @Test
  void aCableThatWasMovedWhileTheAgentWasCutOffCarriesNothing() {
    agent = passingFrames(agent.reconnected());
    agent.settle();

    count("eth0", 6);

    assertClosed();
  }

  @Test
  void aCableThatWasPulledWhileTheAgentWasDownIsClosedUntilItAnswers() {
    restart();

    count("eth0", 6);
    assertClosed();
    assertThat(told().getUnprovenList()).containsExactly(LINK);

    answerFrom(RIGHT, INSTANCE);
    assertOpen();
  }

  @Test
  void oneThatAnswersDuringTheTakeoverIsNeverClosed() {
    startWithCount(6);
    answerFrom(RIGHT, INSTANCE);

    count("eth0", 6);
    assertOpen();

    count("eth0", 8);
    assertClosed();
  }

  @Test
  void anotherPortsAnswerDuringTheTakeoverProvesNothing() {
    startWithCount(6);
    answerFrom(WRONG, INSTANCE);

    count("eth0", 6);

    assertClosed();
  }

  @Test
  void oneWithNoLeaseThatIsSilentDuringTheTakeoverIsClosedUntilItAnswers() {
    startWithCount(6);
    agent.settle();
    count("eth0", 6);
    assertClosed();

    answerFrom(RIGHT, INSTANCE);
    assertOpen();
  }

  private void startWithCount(long changes) {
    agent.die();
    agent = passingFrames(rig.starting());
    agent.tell(counted("eth0", changes));
    agent.runUntil(_ -> !questions().isEmpty());
  }

  @Test
  void soIsAnotherInterfaceWithTheLinksNumber() {
    restart();

    count("tap0", 4);

    assertClosed();
  }

  @Test
  void aPlainRestartWritesNothingAndClosesNoSilentLink() {
    int before = rig.flowMods;
    restart();

    count("eth0", 4);
    agent.ask(survey(1, RIGHT));
    pass(30);

    assertThat(rig.flowMods).isEqualTo(before);
  }

  @Test
  void aLateCountOfALossThatWasToldClosesNothingAndTheNextLossDoes() {
    setCarrier(false);
    setCarrier(true);
    answerFrom(RIGHT, INSTANCE);

    count("eth0", 5);
    count("eth0", 6);
    assertOpen();

    count("eth0", 8);
    assertClosed();
  }

  @Test
  void aDaemonThatRestartsWhileItsCacheForwardsCountsAfresh() {
    rig.tables.apply(List.of(FlowMod.add(SavedFlowsGuard.CLOSED)));
    agent = passingFrames(agent.reconnected());
    agent.tell(new Event.KeptForwarding());
    agent.settle();

    count("eth0", 0);

    assertOpen();
  }

  private void count(String id, long changes) {
    agent.tell(counted(id, changes));
    agent.settle();
  }

  private static Event counted(String id, long changes) {
    return new Event.CarriersCounted(Map.of(LINK, Event.CarriersCounted.count(id, changes)), 0);
  }
}
