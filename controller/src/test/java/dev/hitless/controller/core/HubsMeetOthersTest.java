package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.identity.HallCheck;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East and the spine are a hall behind hubs. West and the core dial the controllers. */
class HubsMeetOthersTest extends TwoSpines {
  private static final String HALL = "east";
  private static final List<SwitchId> BEHIND_HUBS = List.of(EAST, SPINE);

  @BeforeEach
  void moveTheHallToHubs() {
    putFabric(linked().setHall(EAST, HALL).setHall(SPINE, HALL));
    loseBothHubs();
    BEHIND_HUBS.forEach(this::comeThroughAHub);
    bench.run(13_000);
    assertSettles();
  }

  @Test
  void aHallWithoutHubsIsMuteEvenBesideACutCableAndOtherHallsGoOn() {
    loseBothHubs();
    say(CORE, Cabling.newBuilder().addNoCarrier(2));
    bench.run(30_000);

    assertThat(bench.records).noneMatch(record -> record.getAdmin().hasIsolate());
    assertThat(bench.agent(WEST).openLinks).containsExactly(TO_CORE, TO_SPINE);
    var elsewhere = new Change.Builder().put(CORE, rule(5)).build(false);
    assertCommitted(
        bench.await(submit(Bench.commitOf(new TenantId("other"), "r", elsewhere, Stage.IN_FORCE))));

    say(CORE, Cabling.newBuilder());
    BEHIND_HUBS.forEach(this::comeThroughAHub);
    assertCommitted(commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE));
  }

  @Test
  void aHallWithoutHubsKeepsTheHoldOfAnUnprovenStart() {
    loseBothHubs();
    bench.recordUnprovenStart();
    bench.restartAll(100);
    bench.run(30_000);
    assertThat(bench.ledger().quarantines().isHeld()).isTrue();

    BEHIND_HUBS.forEach(this::comeThroughAHub);
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
  }

  @Test
  void anUnknownMarkIsFoundThoughTheSurveyWaitsForItsTurn() {
    bench.disconnect(EAST);
    bench.agent(EAST).mark = bench.markOfALostRecord();
    int surveys = bench.agent(EAST).surveys;

    comeThroughAHub(EAST);
    bench.run(1_000);

    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(EAST);
    assertThat(bench.agent(EAST).surveys).isEqualTo(surveys);
  }

  @Test
  void aChannelThatHasMovedGetsNoOrderUntilTheLedgerHasBeenRead() {
    bench.disconnect(EAST);
    FakeAgent agent = bench.agent(EAST);
    int surveys = agent.surveys;
    agent.writes.clear();
    bench.readsHeldUntilMs = bench.nowMs() + 1_000;

    comeThroughAHub(EAST);
    CallId commit = submit(call(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE));
    bench.run(900);
    assertThat(agent.surveys).isEqualTo(surveys);
    assertThat(agent.writes).isEmpty();

    assertCommitted(bench.await(commit));
    assertThat(agent.surveys).isGreaterThan(surveys);
  }

  private void loseBothHubs() {
    BEHIND_HUBS.forEach(bench::disconnect);
  }

  private void comeThroughAHub(SwitchId id) {
    Report.Builder report = bench.agent(id).hello().toBuilder();
    report
        .getHelloBuilder()
        .getHighestBuilder()
        .setVersion(1)
        .setRevision(bench.ledger().surveyRevisions().of(id));
    bench.connect(id, HallCheck.stamp(report.build(), HALL));
  }
}
