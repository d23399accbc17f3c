package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.tagged;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.SavedFlowsGuard;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Flows are saved while tenant 7 may reach host 0, and put back when it no longer may. */
class RestoreLatchTest {
  private final Rig rig = Rig.needingGuards();
  private final Rig.Running old = rig.serving();
  private List<Flow> saved = List.of();
  private Set<Flow> right = Set.of();

  @BeforeEach
  void saveAndRevoke() {
    for (int tenant = 1; tenant <= 7; tenant++) {
      old.ask(write(1, tenant, settled(1, forwarding(0, 2))));
    }
    assertThat(passes(0)).isTrue();
    saved = SavedFlowsGuard.closed(List.copyOf(rig.flows()));
    for (int tenant = 1; tenant <= 7; tenant++) {
      old.ask(write(1, tenant, settled(2, forwarding(1, 4))));
    }
    right = rig.flows();
  }

  @Test
  void anAgentThatRemembersOpensItOnlyOverTheRightRules() {
    restart();
    Rig.Running agent = old.reconnected();
    settleWithNoLeak(agent);
    assertThat(passes(1)).isTrue();
    agent.missControllers();
    agent.settle();

    assertThat(rig.flows()).isEqualTo(right);
    assertThat(passes(1)).isTrue();
  }

  @Test
  void soDoesOneThatServesWhenTheyArePutBack() {
    putBack();
    settleWithNoLeak(old);

    assertThat(rig.flows()).isEqualTo(right);
  }

  @Test
  void aNewAgentDeletesEverySliceBeforeItOpensItAndSaysHello() {
    old.die();
    restart();
    Rig.Running fresh = rig.starting();
    settleWithNoLeak(fresh);

    assertThat(fresh.reports).anyMatch(Report::hasHello);
    assertThat(fresh.digests()).containsOnly(0L);
    fresh.ask(write(1, 7, settled(2, forwarding(1, 4))));
    assertThat(passes(1)).isTrue();
  }

  @Test
  void anAgentThatWasUpgradedWithNoControllerKeepsSavedFlowsThatAreRight() {
    rig.predecessor = () -> HandoverTest.copyFrom(old);
    Rig.Running fresh = rig.starting();
    fresh.settle();
    old.die();
    rig.predecessor = Optional::empty;
    assertThat(passes(1)).isTrue();
    saved = SavedFlowsGuard.closed(List.copyOf(rig.flows()));

    restart();
    assertItPutsAllBack(fresh);
  }

  @Test
  void theSuccessorOfAnAgentThatDiedMendsOlderSavedFlowsWithNoController() {
    Rig.Running fresh = succeedWithNoController();
    restart();

    assertItPutsAllBack(fresh);
  }

  @Test
  void itRefillsABlankSwitchToo() {
    Rig.Running fresh = succeedWithNoController();
    rig.reboot();

    assertItPutsAllBack(fresh);
  }

  @Test
  void savedFlowsThatAnAgentHasOnlyFoundAreNotPutBackAfterASecondRestart() {
    old.die();
    restart();
    Rig.Running fresh = rig.starting();
    fresh.runUntil(_ -> fresh.seen.stream().anyMatch(Effect.Serving.class::isInstance));
    rig.reboot();

    settleWithNoLeak(fresh.reconnected());

    assertThat(rig.flowsIn(PipelineLayout.RULES)).isEmpty();
  }

  @Test
  void anAgentThatHasLostItsDiskRefillsABlankSwitch() {
    rig.emptyDisk();

    rig.reboot();
    assertItPutsAllBack(old);
  }

  private Rig.Running succeedWithNoController() {
    old.die();
    Rig.Running fresh = rig.starting();
    fresh.settle();
    return fresh;
  }

  private void assertItPutsAllBack(Rig.Running agent) {
    Rig.Running again = agent.reconnected();
    settleWithNoLeak(again);
    again.missControllers();
    settleWithNoLeak(again);
    assertThat(rig.flows()).isEqualTo(right);
  }

  @Test
  void itStaysClosedWheneverAnAgentDies() {
    old.die();
    restart();
    for (int steps = 1; rig.flows().contains(SavedFlowsGuard.CLOSED); steps++) {
      Rig.Running fresh = rig.starting();
      for (int step = 0; step < steps && fresh.pending != null; step++) {
        fresh.step();
        assertThat(passes(0)).isFalse();
      }
      fresh.die();
      rig.monitoring.clear();
    }
    assertThat(rig.flowsIn(PipelineLayout.RULES)).isEmpty();
  }

  @Test
  void flowsThatArePutBackAtAnyPointOfATakeoverAreNotBelieved() {
    old.die();
    for (int steps = 0; steps < 60; steps++) {
      rig.reboot();
      Rig.Running fresh = rig.starting();
      for (int step = 0; step < steps && fresh.pending != null; step++) {
        fresh.step();
      }
      putBack();
      settleWithNoLeak(fresh);
      assertThat(fresh.digests()).containsOnly(0L);
      assertThat(rig.flows()).contains(SavedFlowsGuard.OPEN);
      fresh.die();
    }
  }

  @Test
  void aSliceThatTheAgentNeverKnewWholeIsDeleted() {
    old.die();
    rig.writeAsAStranger(List.of(FlowMod.delete(FlowFilter.ALL.table(PipelineLayout.VERSIONS))));
    Rig.Running fresh = rig.serving();
    restart();
    settleWithNoLeak(fresh.reconnected());

    assertThat(rig.flowsIn(PipelineLayout.RULES)).isEmpty();
    assertThat(rig.flows()).contains(SavedFlowsGuard.OPEN);
  }

  @Test
  void soIsOneThatTheSwitchRefusesToHaveMended() {
    restart();
    rig.tables.setLimit(PipelineLayout.RULES, 14);
    settleWithNoLeak(old.reconnected());

    assertThat(rig.flows()).contains(SavedFlowsGuard.OPEN);
  }

  @Test
  void aWriterWhoKeepsOnDoesNotKeepItClosed() {
    var stray = new Flow(PipelineLayout.RULES, 1, 9, FlowMatch.ANY, List.of());
    putBack();
    for (int step = 0; step < 1_000; step++) {
      rig.writeAsAStranger(List.of(FlowMod.add(stray)));
      old.step();
      assertThat(passes(0)).isFalse();
    }
    assertThat(passes(1)).isTrue();
  }

  @Test
  void theNextAgentRewritesNothing() {
    int before = rig.flowMods;
    rig.serving().rereadAll();

    assertThat(rig.flowMods).isEqualTo(before);
  }

  @Test
  void flowsFromBeforeAGuardForwardNothingWithoutIt() {
    Order.Builder survey = Examples.survey(1, Rig.CAPACITY);
    survey
        .getSurveyBuilder()
        .setRevision(9)
        .getGuardsBuilder()
        .setRevision(9)
        .addGuardsBuilder()
        .setName("smb")
        .addDenyBuilder()
        .setIpProto(6)
        .setDstPort(445);
    old.ask(survey);
    restart();
    old.reconnected().runUntil(_ -> !rig.flows().contains(SavedFlowsGuard.CLOSED));

    assertThat(rig.flows()).contains(SavedFlowsGuard.OPEN).anyMatch(GuardEntries::isAt);
  }

  private void restart() {
    rig.reboot();
    putBack();
  }

  private void putBack() {
    rig.writeAsAStranger(List.of(FlowMod.delete(FlowFilter.ALL)));
    rig.writeAsAStranger(saved.stream().map(FlowMod::add).toList());
  }

  private void settleWithNoLeak(Rig.Running agent) {
    agent.runUntil(_ -> passes(0));
    assertThat(passes(0)).as("whether the revoked packet passes").isFalse();
  }

  private boolean passes(int host) {
    return !Pipeline.process(rig.tables, LINK, tagged(2, host)).departures().isEmpty();
  }
}
