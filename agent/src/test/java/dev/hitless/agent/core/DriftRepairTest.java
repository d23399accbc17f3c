package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.wire.agent.ListSlices;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.SliceList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.Test;

class DriftRepairTest {
  private Rig rig = new Rig();

  @BeforeTry
  void startAfresh() {
    rig = new Rig();
  }

  @Property(tries = 200, seed = "1")
  void whateverDriftsIsFoundAndPutRight(@ForAll long seed, @ForAll boolean restart) {
    var random = new Random(seed);
    // So that a successor that finds the identity entry gone writes the same one.
    rig.drawing = () -> 1;
    Rig.Running first = rig.serving();
    var intended = new TreeMap<Integer, LiveSlice>();
    for (int tenant : List.of(1, 2, 33)) {
      intended.put(tenant, Examples.randomLive(random, tenant, List.of()));
    }
    intended.forEach((tenant, live) -> first.ask(write(1, tenant, live)));
    Set<Flow> right = rig.flows();
    if (seed % 2 == 0) {
      first.rereadAll();
    }
    IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> corrupt(random));

    Rig.Running agent = restart ? rig.serving() : first;
    agent.rereadAll();
    var everyShard =
        ListSlices.newBuilder()
            .setShardCount(1)
            .addShards(0)
            .setDigestKey(DigestKeys.write(Examples.KEY));
    SliceList found =
        agent.ask(Order.newBuilder().setEpoch(1).setListSlices(everyShard)).getSliceList();
    intended.forEach(
        (tenant, live) -> {
          int at = found.getTenantsList().indexOf(tenant);
          if ((at < 0 ? 0 : found.getDigests(at))
              != live.digest(new TenantNumber(tenant), Examples.KEY)) {
            assertThat(restart || agent.reports.stream().anyMatch(Report::hasDrifted)).isTrue();
            Report answer = agent.ask(write(1, tenant, live));
            assertThat(answer.hasWritten()).as("%s", answer).isTrue();
          }
        });

    assertThat(intended.keySet()).containsAll(found.getTenantsList());
    assertThat(rig.flows()).isEqualTo(right);
  }

  private void corrupt(Random random) {
    List<Flow> flows =
        Stream.generate(() -> rig.flowsIn(random.nextInt(PipelineLayout.TABLE_COUNT)))
            .filter(table -> !table.isEmpty())
            .findFirst()
            .orElseThrow();
    Flow flow = flows.get(random.nextInt(flows.size()));
    int table = flow.table();
    FlowMod change =
        switch (random.nextInt(5)) {
          case 0 -> FlowMod.deleteStrict(flow);
          case 1 -> FlowMod.add(flow.withActions(List.of(new FlowAction.Output(9))));
          case 2 ->
              FlowMod.add(new Flow(table, 65_000, flow.cookie(), flow.match(), flow.actions()));
          case 3 -> FlowMod.add(new Flow(table, flow.priority(), 0, flow.match(), List.of()));
          default -> FlowMod.add(new Flow(table, 9, random.nextLong(), FlowMatch.ANY, List.of()));
        };
    rig.tables.apply(List.of(change));
  }

  @Test
  void entriesThatGoBackToHowTheyWereLastReadAreDrift() {
    Rig.Running agent = rig.serving();
    agent.ask(write(1, 7, settled(1, forwarding(0, 20))));
    agent.rereadAll();
    Set<Flow> old = rig.flows();
    agent.ask(write(1, 7, settled(2, forwarding(0, 21))));
    Set<Flow> right = rig.flows();
    rig.tables.apply(right.stream().map(FlowMod::deleteStrict).toList());
    rig.tables.apply(old.stream().map(FlowMod::add).toList());

    agent.rereadAll();

    assertThat(rig.flows()).isEqualTo(right);
  }

  @Test
  void anAgentMendsWhatItRemembersWithNoController() {
    Rig.Running agent = rig.serving();
    agent.ask(write(1, 7, settled(1, forwarding(0, 20))));
    Set<Flow> right = rig.flows();
    agent.rereadAll();
    assertThat(agent.seen).noneMatch(Effect.ReadBack.class::isInstance);
    rig.tables.apply(List.of(FlowMod.deleteStrict(rig.flowsIn(PipelineLayout.RULES).getFirst())));

    agent.rereadAll();

    assertThat(rig.flows()).isEqualTo(right);
    assertThat(agent.seen).contains(new Effect.Repaired(1));
  }

  @Test
  void aSliceDamagedBeforeARestartKeepsForwardingAndRepairTouchesOnlyWhatIsWrong() {
    LiveSlice live = settled(1, forwarding(0, 20));
    rig.serving().ask(write(1, 7, live));
    rig.tables.apply(List.of(FlowMod.deleteStrict(rig.flowsIn(PipelineLayout.RULES).getFirst())));
    Rig.Running agent = rig.serving();
    agent.rereadAll();
    assertThat(rig.flowsIn(PipelineLayout.RULES)).hasSize(19);

    rig.flowMods = 0;
    agent.ask(write(1, 7, live));
    assertThat(rig.flowMods).isEqualTo(1);

    assertThat(agent.seen).contains(new Effect.Repaired(1));
  }

  @Test
  void findingAStrayBringsTheRestOfTheCycleForward() {
    Rig.Running agent = rig.serving();
    agent.ask(write(1, 7, settled(1, forwarding(0, 2))));
    Flow rule = rig.flowsIn(PipelineLayout.RULES).getFirst();
    long inFirstPart = 32;
    var overwritten = new Flow(rule.table(), rule.priority(), inFirstPart, rule.match(), List.of());
    rig.tables.apply(List.of(FlowMod.add(overwritten)));
    agent.tell(new Event.RereadDue());
    agent.settle();

    assertThat(rig.flowsIn(PipelineLayout.RULES)).contains(rule);
    assertThat(agent.seen).contains(new Effect.ReadBack(1));
  }

  @Test
  void laterTablesAreNeverTouched() {
    var theirs = new Flow(PipelineLayout.TABLE_COUNT, 5, 7, FlowMatch.ANY, List.of());
    rig.tables.apply(List.of(FlowMod.add(theirs)));
    Rig.Running agent = rig.serving();
    agent.ask(write(1, 7, settled(1, forwarding(0, 1))));
    agent.ask(write(1, 7, LiveSlice.ABSENT));
    agent.rereadAll();

    assertThat(rig.flows()).contains(theirs);
  }

  @Test
  void aFreshAgentKeepsTheLinkPortsUntilItIsSurveyed() {
    rig.serving();
    Set<Flow> before = rig.flows();
    Rig.Running fresh = rig.starting();
    fresh.settle();
    fresh.rereadAll();

    assertThat(rig.flows()).isEqualTo(before);
  }
}
