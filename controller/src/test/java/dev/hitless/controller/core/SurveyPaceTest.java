package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How fast a controller surveys the switches once it has taken another's shards. */
class SurveyPaceTest {
  private static final int SWITCHES = 300;
  private static final SwitchId LAST = new SwitchId("s99");

  private final Bench bench = new Bench(fabric(), CoreSettings.DEFAULT, 0, 0);

  private static Fabric fabric() {
    var fabric = new Fabric.Builder();
    IntStream.range(0, SWITCHES).forEach(n -> fabric.add(new SwitchId("s" + n), 100, false));
    return fabric.build();
  }

  @Test
  void surveysThatOnlyTellOfTheEpochAreSpreadOutAndReachEverySwitch() {
    long before = bench.total(CoreCounters.Name.SWITCHES_SURVEYED);

    bench.handOver(bench.controllers.lastKey());
    bench.run(SWITCHES);
    assertThat(bench.total(CoreCounters.Name.SWITCHES_SURVEYED) - before).isBetween(90L, 110L);

    bench.run(2 * SWITCHES + 20);
    assertThat(bench.total(CoreCounters.Name.SWITCHES_SURVEYED) - before).isEqualTo(SWITCHES);
  }

  @Test
  void aWriteBringsTheNewEpochWithoutASurvey() {
    FakeAgent last = bench.agent(LAST);
    int before = last.surveys;

    bench.handOver(bench.controllers.lastKey());
    bench.run(20);
    commitOnTheLastSwitch();

    assertThat(last.surveys).isEqualTo(before);
    assertThat(last.epoch).isEqualTo(bench.ledger().ownership().epoch().value());
  }

  @Test
  void aSwitchWithNewSettingsDoesNotWaitForTheOthers() {
    bench.handOver(bench.controllers.lastKey());
    bench.run(20);
    int before = bench.agent(LAST).surveys;

    Fabric resized = bench.ledger().fabric().toBuilder().remove(LAST).add(LAST, 101, false).build();
    bench.await(
        bench.administer(
            AdminRecord.newBuilder()
                .setPutFabric(PutFabric.newBuilder().setFabric(FabricSpecs.write(resized)))));
    bench.run(20);

    assertThat(bench.agent(LAST).surveys).isGreaterThan(before);
  }

  private void commitOnTheLastSwitch() {
    Change change = new Change.Builder().put(LAST, ThreeSwitches.rule(1)).build(false);
    Call.Builder commit = Bench.commitOf(new TenantId("acme"), "r1", change, Stage.IN_FORCE);
    assertThat(bench.await(bench.call(bench.controllers.firstKey(), commit)).hasCommitted())
        .isTrue();
  }

  @Test
  void surveysDoNotPileUpAtSlowSwitchesAndYetReachThemAll() {
    bench.agents.keySet().forEach(id -> bench.pause(id, 5_000));
    long before = bench.messagesToAgents;

    bench.handOver(bench.controllers.lastKey());
    bench.run(90);
    assertThat(bench.messagesToAgents - before).isEqualTo(32);

    bench.run(1_500);
    assertThat(bench.messagesToAgents - before).isEqualTo(SWITCHES);
  }
}
