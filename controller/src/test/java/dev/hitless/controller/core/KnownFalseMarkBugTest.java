package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Mark;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KnownFalseMarkBugTest {
  @Test
  void threeAgentsThatMakeUpMarksDoNotHoldALargeCluster() {
    var fabric = new Fabric.Builder();
    List<SwitchId> ids = IntStream.range(0, 600).mapToObj(n -> new SwitchId("s" + n)).toList();
    ids.forEach(id -> fabric.add(id, 10, false));
    var bench = new Bench(fabric.build());
    Mark newest = bench.ledger().marks().newest();

    for (SwitchId id : ids.subList(0, 3)) {
      bench.agent(id).mark = newest.toBuilder().setPosition(newest.getPosition() + 999).build();
      bench.disconnect(id);
      bench.connect(id);
    }
    bench.run(1_000);

    KnownBug.shows(
        "K30",
        "the cluster is held",
        () ->
            assertThat(bench.ledger().quarantines().isHeld()).as("the cluster is held").isFalse());
  }
}
