package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leaf N is at the spine's port N, and more of them go dark than may be isolated. */
class ManyDarkEdgesTest {
  private static final SwitchId SPINE = new SwitchId("spine");
  private static final int LEAVES = LiveSlice.MAX_ROWS + 6;

  private final Bench bench = new Bench(fabric());
  private int requests;

  @Test
  void theirPinsStopNoCommitThatLeavesThemAlone() {
    var everywhere = new Change.Builder();
    IntStream.rangeClosed(1, LEAVES).forEach(n -> everywhere.put(leaf(n), ThreeSwitches.HOST));
    requireCommitted(everywhere);
    var cabling = Cabling.newBuilder().setAnswered(true);

    for (int number = 2; number <= LEAVES; number++) {
      assertThat(bench.ledger().evicted().size())
          .as("none is given up before its pins are in the way")
          .isLessThanOrEqualTo(number < LiveSlice.MAX_ROWS / 2 ? 2 : LEAVES);
      bench.disconnect(leaf(number));
      Report report = Report.newBuilder().setCabling(cabling.addNoCarrier(number)).build();
      bench.tellAll(new Event.AgentSaid(bench.streamsOf(SPINE).getLast(), report));
      requireCommitted(new Change.Builder().put(leaf(1), ThreeSwitches.rule(number)));
    }

    assertThat(bench.ledger().isolatedSwitches().all()).hasSize(2);
  }

  private void requireCommitted(Change.Builder change) {
    Call.Builder call =
        Bench.commitOf(ThreeSwitches.ACME, "r" + ++requests, change.build(false), Stage.COMMITTED);
    Answer answer = bench.await(bench.call(bench.controllers.firstKey(), call));
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
    bench.run(1_000);
  }

  private static SwitchId leaf(int number) {
    return new SwitchId("leaf-" + number);
  }

  private static Fabric fabric() {
    var fabric = new Fabric.Builder().add(SPINE, 1_000, false);
    for (int number = 1; number <= LEAVES; number++) {
      fabric.add(leaf(number), 1_000, false);
      fabric.link(new Port(leaf(number), 49), new Port(SPINE, number), false);
    }
    return fabric.build();
  }
}
