package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.links.LinkSnapshot;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Port;
import dev.hitless.wire.api.LinkStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The spine closed its link to east, and its agent has died before east's return. */
class ReturnBesideAMuteNeighbourTest extends IsolatingEast {
  private static final Port CLOSED = new Port(EAST, TO_SPINE);

  @BeforeEach
  void returnEast() {
    isolateEast();
    lightEast();
    bench.disconnect(SPINE);
    bench.runUntil(() -> isolated().isEmpty());
    bench.run(5_000);
  }

  @Test
  void theUnderlayTakesOnlyTheOtherWay() {
    int east = bench.ledger().fabric().labels().of(EAST);
    assertThat(bench.agent(WEST).routes.portsOf(east)).containsExactly(TO_CORE);
  }

  @Test
  void filesAreCompiledAroundThatLink() {
    assertThat(controller().links().unusable().avoided()).containsExactly(CLOSED);
  }

  @Test
  void aDrainOfTheOtherWayDoesNotCountOnIt() {
    assertThat(controller().drainView().downBeside(List.of(new Port(EAST, TO_CORE))))
        .containsExactly(CLOSED);
  }

  @Test
  void operatorsAreToldOfItUntilThatAgentIsBack() {
    assertThat(stateOfTheLink()).isEqualTo(LinkStatus.State.AWAITS_AGENT);
    assertThat(controller().linkAlarms()).singleElement().asString().startsWith("spine keeps");

    bench.connect(SPINE);
    bench.runUntil(() -> bench.ledger().unready().isEmpty());
    assertThat(bench.agent(SPINE).openLinks).contains(2);
    assertThat(stateOfTheLink()).isEqualTo(LinkStatus.State.UP);
    assertThat(controller().linkAlarms()).isEmpty();
  }

  @Test
  void rulesThatCrossThatLinkCarryPacketsAgain() {
    KnownBug.shows(
        "9-T8",
        "open links",
        () -> assertThat(bench.agent(SPINE).openLinks).as("open links").contains(2));
  }

  private LinkStatus.State stateOfTheLink() {
    LinkSnapshot snapshot = controller().links().snapshot();
    return snapshot.stateOf(CLOSED, new Port(SPINE, 2));
  }

  private Controller controller() {
    return bench.controllers.lastEntry().getValue();
  }
}
