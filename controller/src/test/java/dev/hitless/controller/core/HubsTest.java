package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.identity.HallCheck;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.TurnAway;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a controller's core makes of agents that come through a hub. */
class HubsTest {
  private static final int SWITCHES = 300;
  private static final String HALL = "east";

  private final List<SwitchId> ids =
      IntStream.range(0, SWITCHES).mapToObj(n -> new SwitchId("s" + n)).toList();
  private final Bench bench = new Bench(hall());

  private Fabric hall() {
    var fabric = new Fabric.Builder();
    ids.forEach(id -> fabric.add(id, 100, false).setHall(id, HALL));
    return fabric.build();
  }

  /** Of an agent that has had a survey, or else of one that has just started. */
  private Report hello(SwitchId id, String hubHall, boolean hasSettings) {
    Report.Builder report = bench.agent(id).hello().toBuilder();
    report
        .getHelloBuilder()
        .getHighestBuilder()
        .setVersion(1)
        .setRevision(hasSettings ? bench.ledger().surveyRevisions().of(id) : 0);
    return HallCheck.stamp(report.build(), hubHall);
  }

  private int surveys() {
    return ids.stream().mapToInt(id -> bench.agent(id).surveys).sum();
  }

  @Test
  void aReturningControllerSurveysNoSwitchUntilItHasShardsAndThenEveryOne() {
    ControllerId last = bench.controllers.lastKey();
    bench.kill(last);
    bench.run(5_000);
    Controller restarted = bench.restart(last);
    bench.runUntil(restarted::isReady);
    int before = surveys();

    ids.subList(0, SWITCHES / 2)
        .forEach(id -> bench.connect(bench.agent(id), hello(id, HALL, true), List.of(last)));
    bench.run(1_000);
    assertThat(restarted.reaches(ids.getFirst())).isTrue();
    assertThat(surveys()).isEqualTo(before);

    ids.subList(SWITCHES / 2, SWITCHES)
        .forEach(id -> bench.connect(bench.agent(id), hello(id, HALL, true), List.of(last)));
    bench.runUntil(
        () -> restarted.hasArrived() && restarted.activity().unreconciledSwitches() == 0);
    assertThat(surveys() - before).isGreaterThanOrEqualTo(SWITCHES);
  }

  @Test
  void whenAHallMovesToTheOtherHubItsSurveysAreSpreadOutButANewAgentsIsNot() {
    bench.run(5_000);
    int before = surveys();
    SwitchId fresh = ids.getFirst();
    int ofFresh = bench.agent(fresh).surveys;

    ids.forEach(id -> bench.connect(id, hello(id, HALL, !id.equals(fresh))));
    bench.runUntil(() -> bench.agent(fresh).surveys > ofFresh);

    assertThat(surveys() - before).isLessThan(SWITCHES);
    bench.runUntil(() -> surveys() - before == SWITCHES * bench.controllers.size());
  }

  @Test
  void aHallThatIsMovingToItsOtherHubCountsAgainstNoControllerForAWhile() {
    ids.forEach(id -> bench.connect(id, hello(id, HALL, true)));
    bench.run(5_000);
    Controller first = bench.controllers.firstEntry().getValue();

    ids.forEach(bench::disconnect);
    ids.subList(0, 10).forEach(id -> bench.connect(id, hello(id, HALL, true)));
    bench.run(5_000);
    assertThat(first.progress().switches()).isEqualTo(SWITCHES);
    assertThat(first.reaches(ids.getLast())).isFalse();

    bench.run(6_000);
    assertThat(first.progress().switches()).isEqualTo(10);
  }

  @Test
  void aHubOfAnotherHallIsTurnedAwayAndTheSwitchKeepsItsOwnAgent() {
    SwitchId id = ids.getFirst();
    var forged = new FakeAgent(id);

    bench.connect(forged, hello(id, "west", true), bench.controllers.keySet());
    bench.run(1_000);

    assertThat(forged.verdicts)
        .isNotEmpty()
        .allMatch(order -> order.getTurnAway().getReason() == TurnAway.Reason.HUB_OF_ANOTHER_HALL);
    assertThat(forged.surveys).isZero();
    assertThat(bench.controllers.values()).allMatch(controller -> controller.reaches(id));
  }
}
