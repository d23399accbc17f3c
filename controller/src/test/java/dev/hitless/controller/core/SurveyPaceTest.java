package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How fast a controller surveys the switches once it has taken another's shards. */
class SurveyPaceTest {
  private static final int SWITCHES = 300;

  private final Bench bench = new Bench(fabric(), CoreSettings.DEFAULT, 0, 0);

  private static Fabric fabric() {
    var fabric = new Fabric.Builder();
    IntStream.range(0, SWITCHES).forEach(n -> fabric.add(new SwitchId("s" + n), 100, false));
    return fabric.build();
  }

  @Test
  void aHandoverHasEachSwitchSurveyedOnceAtOneIn3Ms() {
    long before = surveyCount();

    bench.handOver(bench.controllers.lastKey());
    bench.run(SWITCHES);
    assertThat(surveyCount() - before).isBetween(SWITCHES / 3L - 10, SWITCHES / 3L + 10);

    bench.run(2 * SWITCHES + 20);
    assertThat(surveyCount() - before).isEqualTo(SWITCHES);
  }

  @Test
  void aCommitAfterAHandoverBringsNoSurveys() {
    var change = new Change.Builder();
    bench.agents.keySet().forEach(id -> change.put(id, ThreeSwitches.rule(1)));
    long before = surveyCount();
    long beganMs = bench.nowMs();

    bench.handOver(bench.controllers.lastKey());
    bench.run(20);
    Answer answer =
        bench.await(
            bench.call(
                bench.controllers.firstKey(),
                Bench.commitOf(new TenantId("acme"), "r1", change.build(false), Stage.IN_FORCE)));

    assertThat(answer.getCommitted().getStage()).isIn(Stage.IN_FORCE, Stage.COLLECTED);
    assertThat(surveyCount() - before)
        .isLessThan(SWITCHES / 2)
        .isLessThan((bench.nowMs() - beganMs) / 3 + 10);
  }

  @Test
  void aNewLevelHasPromptSwitchesSurveyedAtTwoInAMillisecond() {
    var older = new Bench(FormatLevel.LOWEST, fabric(), CoreSettings.DEFAULT, 0, 0);
    long before = older.total(CoreCounters.Name.SWITCHES_SURVEYED);

    older.raiseLevel();
    older.handOver(older.controllers.lastKey());
    older.run(SWITCHES / 2 + 20);

    assertThat(older.total(CoreCounters.Name.SWITCHES_SURVEYED) - before).isEqualTo(2 * SWITCHES);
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

  private long surveyCount() {
    return bench.total(CoreCounters.Name.SWITCHES_SURVEYED);
  }
}
