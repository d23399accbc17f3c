package dev.hitless.controller.core;

import static dev.hitless.wire.ledger.Isolation.Stage.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Drifted;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rebooted leaf is refilled at the refill's rate, whatever happens meanwhile. */
class RebootedLeafTest {
  private static final SwitchId LEAF = Bench.LEAF;
  private static final int TENANTS = 600;
  private static final int OTHER_SWITCHES = 1_000;

  /**
   * A slice counts as two entries, so a whole refill takes a second, and a repair of all a minute.
   */
  private final Bench bench = new Bench(fabric(), withRates(20, 2 * TENANTS));

  private final FakeAgent agent = bench.agent(LEAF);

  @BeforeEach
  void fill() {
    Change change = new Change.Builder().put(LEAF, ThreeSwitches.rule(1)).build(false);
    IntStream.range(0, TENANTS)
        .mapToObj(n -> Bench.commitOf(new TenantId("t" + n), "r", change, Stage.COLLECTED))
        .map(call -> bench.call(bench.controllers.firstKey(), call))
        .toList()
        .forEach(bench::await);
    bench.run(1_000);
  }

  @Test
  void itGoesOnAtThatRateAfterItsAgentIsRestarted() {
    rebootUntil(TENANTS * 3 / 5);
    bench.disconnect(LEAF);
    bench.run(1_000);
    bench.connect(LEAF);
    bench.run(1_000);

    assertThat(agent.slices).hasSize(TENANTS);
  }

  @Test
  void itGoesOnAtThatRateAfterItsShardsHaveMoved() {
    rebootUntil(TENANTS / 2);
    bench.handOver(bench.controllers.lastKey());
    bench.run(1_500);

    assertThat(agent.slices).hasSize(TENANTS);
  }

  @Test
  void aNewOwnerAsksItBeforeTheSwitchesThatAreRight() {
    bench.disconnect(LEAF);
    agent.slices.clear();
    bench.connect(
        agent, agent.hello(), bench.controllers.headMap(bench.controllers.lastKey()).keySet());
    bench.run(3_500);
    assertThat(agent.slices.size()).isBetween(TENANTS / 2, TENANTS - 1);
    long epoch = agent.epoch;
    bench.handOver(bench.controllers.lastKey());
    bench.runUntil(() -> bench.agent(other(OTHER_SWITCHES / 2)).epoch > epoch);

    assertThat(agent.epoch).isGreaterThan(epoch);
  }

  @Test
  void anIsolatedOneIsNotKeptOutByTheSurveysOfANewEpoch() {
    var record = AdminRecord.newBuilder();
    record.getIsolateBuilder().addStepsBuilder().setSwitch(LEAF.value()).setStage(OUT);
    bench.disconnect(LEAF);
    bench.await(bench.administer(record));
    IntStream.range(0, OTHER_SWITCHES).forEach(n -> bench.slowDown(other(n), 200));
    long epoch = bench.ledger().ownership().epoch().value();
    bench.kill(bench.controllers.lastKey());
    bench.runUntil(() -> bench.ledger().ownership().epoch().value() > epoch);

    rebootUntil(TENANTS);
    bench.run(500);

    assertThat(bench.ledger().isolatedSwitches().all()).isEmpty();
  }

  @Test
  void surveysMeanwhileHaveNoSliceWrittenTwice() {
    bench.slowDown(LEAF, 100);
    long before = bench.total(CoreCounters.Name.SLICES_SUSPECTED);
    rebootUntil(0);
    Report drifted = Report.newBuilder().setDrifted(Drifted.getDefaultInstance()).build();
    for (int round = 0; round < 10; round++) {
      bench.run(200);
      bench.tellAll(new Event.AgentSaid(bench.streamsOf(LEAF).getLast(), drifted));
    }
    bench.run(5_000);

    assertThat(agent.slices).hasSize(TENANTS);
    assertThat(bench.total(CoreCounters.Name.SLICES_SUSPECTED) - before).isEqualTo(TENANTS);
  }

  @Test
  void aSecondRebootInTheMiddleOfARefillGetsAllSlicesToo() {
    rebootUntil(TENANTS / 2);
    rebootUntil(0);
    bench.run(2_000);

    assertThat(agent.slices).hasSize(TENANTS);
  }

  @Test
  void itsRefillBeginsWithNoListing() {
    long before = bench.total(CoreCounters.Name.SHARDS_LISTED);
    rebootUntil(1);

    assertThat(bench.total(CoreCounters.Name.SHARDS_LISTED)).isEqualTo(before);
  }

  private void rebootUntil(int slices) {
    bench.disconnect(LEAF);
    agent.slices.clear();
    agent.saysItIsEmpty = true;
    bench.connect(LEAF);
    agent.saysItIsEmpty = false;
    bench.runUntil(() -> agent.slices.size() >= slices);
  }

  private static SwitchId other(int number) {
    return new SwitchId("other-" + number);
  }

  private static Fabric fabric() {
    var fabric = new Fabric.Builder().add(LEAF, 10_000, false);
    IntStream.range(0, OTHER_SWITCHES).forEach(n -> fabric.add(other(n), 100, false));
    return fabric.build();
  }

  private static CoreSettings withRates(int repair, int refill) {
    CoreSettings usual = CoreSettings.DEFAULT;
    return new CoreSettings(
        usual.shardCount(),
        usual.silenceMs(),
        usual.graceMs(),
        repair,
        refill,
        usual.queuedCalls(),
        usual.fewEdges(),
        usual.window(),
        usual.retention(),
        usual.restoreMargin(),
        usual.inlineSteps());
  }
}
