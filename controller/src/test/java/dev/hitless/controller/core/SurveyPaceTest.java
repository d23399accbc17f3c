package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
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
  void promptSwitchesAreSurveyedAtTwoInAMillisecond() {
    long before = bench.total(CoreCounters.Name.SWITCHES_SURVEYED);

    bench.handOver(bench.controllers.lastKey());
    bench.run(SWITCHES / 2 + 20);

    assertThat(bench.total(CoreCounters.Name.SWITCHES_SURVEYED) - before).isEqualTo(SWITCHES);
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
