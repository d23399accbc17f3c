package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Report;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyFaultyLinksTest {
  private static final SwitchId SPINE = new SwitchId("spine");
  private static final int UPLINK = 49;

  @Test
  void filesAreCompiledAroundDeadLinksHoweverManySwitchesHaveOne() {
    List<SwitchId> leaves = IntStream.range(0, 510).mapToObj(n -> new SwitchId("l" + n)).toList();
    var fabric = new Fabric.Builder().add(SPINE, 10, false);
    for (int n = 0; n < leaves.size(); n++) {
      fabric
          .add(leaves.get(n), 10, false)
          .link(new Port(leaves.get(n), UPLINK), new Port(SPINE, n + 1), false);
    }
    var bench = new Bench(fabric.build());
    Report dead =
        Report.newBuilder()
            .setCabling(Cabling.newBuilder().setAnswered(true).addNoCarrier(UPLINK))
            .build();

    leaves.forEach(id -> bench.tellAll(new Event.AgentSaid(bench.streamsOf(id).getLast(), dead)));
    bench.run(2);

    assertThat(bench.controllers.lastEntry().getValue().links().unusable().avoided())
        .hasSameSizeAs(leaves);
  }
}
