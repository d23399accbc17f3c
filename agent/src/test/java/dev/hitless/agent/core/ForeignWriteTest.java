package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.flow.Role;
import dev.hitless.wire.agent.BridgeFlaw;
import dev.hitless.wire.agent.Report;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The slow cycle never comes round in these. */
class ForeignWriteTest {
  private static final List<FlowMod> FLUSH = List.of(FlowMod.delete(FlowFilter.ALL));

  private final Rig rig = new Rig();
  private final Rig.Running agent = rig.serving();
  private Set<Flow> right = Set.of();

  @BeforeEach
  void writeTwoTenants() {
    agent.ask(write(1, 7, settled(1, forwarding(0, 5))));
    agent.ask(write(1, 20, settled(1, forwarding(0, 5))));
    right = rig.flows();
  }

  @Test
  void aFlushIsMendedAndTheControllersHearOfItOnce() {
    rig.writeAsAStranger(FLUSH);
    agent.settle();

    assertThat(rig.flows()).isEqualTo(right);
    assertThat(agent.reports).filteredOn(Report::hasDrifted).hasSize(1);
  }

  @Test
  void theControllersHearOfFixturesThatWereDeletedWhileNoAgentRan() {
    agent.die();
    Rig.Running second = rig.serving();
    assertThat(second.reports).noneMatch(Report::hasDrifted);

    second.die();
    rig.writeAsAStranger(
        rig.flowsIn(PipelineLayout.FLOOR).stream().map(FlowMod::deleteStrict).toList());

    assertThat(rig.serving().reports).anyMatch(Report::hasDrifted);
  }

  @Test
  void theControllersHearOfAForeignWriteBeforeItIsMended() {
    rig.writeAsAStranger(FLUSH);
    while (agent.reports.stream().noneMatch(Report::hasDrifted)) {
      agent.step();
    }

    assertThat(rig.flows()).isEmpty();
  }

  @Test
  void aWriteUnderWayIsConfirmedOnlyOnceAnotherTenantsRuleIsMended() {
    Flow rule = ruleOf(20);
    long id = agent.send(1, write(1, 7, settled(2, forwarding(0, 6))));
    rig.writeAsAStranger(List.of(dropping(rule)));
    while (agent.answerTo(id).isEmpty()) {
      agent.step();
    }

    assertThat(rig.flows()).contains(rule);
    assertThat(agent.answer(id).hasWritten()).isTrue();
  }

  @Test
  void aNewAgentPutsBackItsFixturesBeforeASurveyButNoStrayThatItFound() {
    var stray = new Flow(0, 9, 0, FlowMatch.ANY, List.of(new FlowAction.Output(3)));
    agent.die();
    rig.monitoring.clear();
    rig.writeAsAStranger(List.of(FlowMod.add(stray)));
    Rig.Running next = rig.starting();
    next.settle();
    assertThat(rig.flows()).as("it might be a later release's").contains(stray);

    rig.writeAsAStranger(FLUSH);
    next.settle();

    assertThat(rig.flows()).isEqualTo(right);
  }

  @Test
  void nothingIsConfirmedWhileTheBridgeIsUnsafe() {
    long id = agent.send(1, write(1, 7, settled(2, forwarding(0, 6))));
    agent.tell(new Event.BridgeJudged(List.of(BridgeFlaw.FLOODING_MIRROR)));
    agent.settle();
    assertThat(agent.answerTo(id)).isEmpty();
    assertThat(agent.reports.getLast().getDrifted().getFlawsList())
        .containsExactly(BridgeFlaw.FLOODING_MIRROR);

    agent.tell(new Event.BridgeJudged(List.of()));
    agent.settle();

    assertThat(agent.answer(id).hasWritten()).isTrue();
  }

  @Test
  void anEntryThatWasOverwrittenUnderAnotherCookieComesBack() {
    Flow rule = ruleOf(20);
    var stray = new Flow(rule.table(), rule.priority(), 3, rule.match(), List.of());
    rig.writeAsAStranger(List.of(FlowMod.add(stray)));
    agent.settle();

    assertThat(rig.flows()).isEqualTo(right);
  }

  @Test
  void twoTenantsThatEachNeedRoomWhichTheOthersStrayTakesAreMendedTogether() {
    Flow rule = ruleOf(7);
    Flow row =
        rig.flowsIn(PipelineLayout.VERSIONS).stream()
            .filter(flow -> (int) flow.cookie() == 20)
            .findFirst()
            .orElseThrow();
    rig.writeAsAStranger(
        List.of(
            FlowMod.deleteStrict(rule),
            FlowMod.deleteStrict(row),
            strayIn(PipelineLayout.RULES, 20),
            strayIn(PipelineLayout.VERSIONS, 7)));
    List.of(PipelineLayout.RULES, PipelineLayout.VERSIONS)
        .forEach(table -> rig.tables.setLimit(table, rig.flowsIn(table).size()));
    agent.settle();

    assertThat(rig.flows()).isEqualTo(right);
  }

  private static FlowMod strayIn(int table, int tenant) {
    return FlowMod.add(new Flow(table, 999, tenant, FlowMatch.ANY, List.of()));
  }

  @Test
  void nothingIsConfirmedWhileTheMonitorIsPausedAndAllIsReadAfterwards() {
    agent.tell(new Event.TablesChanged(List.of(new FlowUpdate.Paused())));
    long id = agent.send(1, write(1, 7, settled(1, forwarding(0, 5))));
    agent.settle();
    assertThat(agent.answerTo(id)).isEmpty();

    rig.tables.apply(List.of(dropping(ruleOf(20))));
    agent.tell(new Event.TablesChanged(List.of(new FlowUpdate.Resumed())));
    agent.settle();
    assertThat(rig.flows()).isEqualTo(right);
    assertThat(agent.answer(id).hasWritten()).isTrue();
  }

  @Test
  void aWriterWhoKeepsOnAtOneTenantHoldsUpConfirmationsButNoOtherMending() {
    Flow hammered = ruleOf(7);
    Flow other = ruleOf(20);
    rig.writeAsAStranger(List.of(dropping(hammered), dropping(other)));
    long id = agent.send(1, write(1, 9, settled(1, forwarding(0, 1))));
    for (int step = 0; step < 10; step++) {
      agent.step();
      rig.writeAsAStranger(List.of(dropping(hammered)));
    }
    assertThat(rig.flows()).contains(other);
    assertThat(agent.answerTo(id)).isEmpty();

    agent.settle();
    assertThat(agent.answer(id).hasWritten()).isTrue();
  }

  @Test
  void aSuccessorKnowsOfAChangeThatLeftRowsAndStampsAlone() {
    List<Long> whole = agent.digests();
    Rig.Running fresh = rig.starting();
    fresh.runUntil(request -> request.equals(new Effect.RequestRole(Role.MASTER, 2)));
    rig.writeAsAStranger(List.of(dropping(ruleOf(20))));
    fresh.settle();

    assertThat(fresh.digests()).isNotEqualTo(whole);
  }

  @Test
  void straysThatFillTheTableMakeWayForWhatTheyPushedOut() {
    rig.writeAsAStranger(List.of(FlowMod.deleteStrict(ruleOf(7))));
    rig.writeAsAStranger(
        IntStream.range(9, Rig.CAPACITY)
            .mapToObj(
                n -> FlowMod.add(new Flow(PipelineLayout.RULES, n, 30, FlowMatch.ANY, List.of())))
            .toList());
    agent.settle();

    assertThat(rig.flows()).isEqualTo(right);
  }

  @Test
  void aWriteThatWasLostAndCannotBePutBackIsNeverConfirmed() {
    long id = agent.send(1, write(1, 7, settled(2, forwarding(0, 6))));
    agent.tell(new Event.TablesChanged(List.of(new FlowUpdate.Paused())));
    agent.step();
    rig.tables.apply(List.of(FlowMod.deleteStrict(ruleOf(7))));
    rig.tables.setLimit(PipelineLayout.RULES, rig.tables.size(PipelineLayout.RULES));
    agent.tell(new Event.TablesChanged(List.of(new FlowUpdate.Resumed())));
    agent.settle();

    assertThat(agent.answerTo(id)).isEmpty();
    assertThat(agent.seen).anyMatch(Effect.EndStream.class::isInstance);
  }

  @Test
  void flowsThatWereSavedEarlierAreBroughtUpToDateBeforeTheHello() {
    agent.ask(write(1, 7, settled(2, forwarding(3, 9))));
    Set<Flow> newer = rig.flows();
    rig.reboot();
    rig.writeAsAStranger(right.stream().map(FlowMod::add).toList());
    Rig.Running again = agent.reconnected();
    while (again.reports.stream().noneMatch(Report::hasHello)) {
      again.step();
    }

    assertThat(rig.flows()).isEqualTo(newer);
  }

  @Test
  void anAgentForgetsWhatItHadWrittenIfAnotherHasServedSince() {
    Rig.Running again = agent.reconnected();
    again.runUntil(Effect.StoreGeneration.class::isInstance);
    Rig.Running other = rig.serving();
    other.ask(write(1, 7, settled(2, forwarding(3, 9))));
    other.die();
    Set<Flow> newer = rig.flows();
    again.settle();

    assertThat(again.reports).anyMatch(Report::hasHello);
    assertThat(rig.flows()).as("what the other agent wrote").isEqualTo(newer);
  }

  private Flow ruleOf(int tenant) {
    var filter =
        FlowFilter.ALL
            .table(PipelineLayout.RULES)
            .withCookie(tenant, PipelineLayout.TENANT_COOKIE_MASK);
    return rig.tables.flows(filter).getFirst();
  }

  private static FlowMod dropping(Flow rule) {
    return FlowMod.modifyStrict(rule.withActions(List.of()));
  }
}
