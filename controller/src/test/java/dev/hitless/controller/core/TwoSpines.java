package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Port 49 of west and of east leads to the core, and port 50 to a spine. Acme is carried east. */
abstract class TwoSpines extends ThreeSwitches {
  static final SwitchId SPINE = new SwitchId("spine");
  static final int TO_CORE = 49;
  static final int TO_SPINE = 50;

  @BeforeEach
  void carryEast() {
    putFabric(linked());
    bench.connect(SPINE);
    bench.runUntil(() -> bench.ledger().unready().isEmpty());
    assertCommitted(commit(new Change.Builder().put(WEST, towards(EAST)), Stage.IN_FORCE));
    assertSettles();
  }

  static Rule towards(SwitchId target) {
    return new Rule(1, Match.ALL, new Action.Towards(target, Action.Output.KEEP_DSCP));
  }

  static Fabric.Builder linked() {
    var fabric = new Fabric.Builder();
    List.of(WEST, CORE, EAST, SPINE).forEach(id -> fabric.add(id, 100, false));
    return fabric
        .link(new Port(WEST, TO_CORE), new Port(CORE, 1), false)
        .link(new Port(EAST, TO_CORE), new Port(CORE, 2), false)
        .link(new Port(WEST, TO_SPINE), new Port(SPINE, 1), false)
        .link(new Port(EAST, TO_SPINE), new Port(SPINE, 2), false);
  }

  void putFabric(Fabric.Builder fabric) {
    Answer answer = tryFabric(fabric);
    assertThat(answer.hasDone()).as("%s", answer).isTrue();
  }

  Answer tryFabric(Fabric.Builder fabric) {
    var put =
        PutFabric.newBuilder()
            .setBaseRevision(bench.ledger().fabricRevision())
            .setPatch(FabricPatches.between(bench.ledger().fabric(), fabric.build()));
    return bench.await(
        bench.administer(AdminRecord.newBuilder().setPutFabric(put.setPoweredOff(true))));
  }

  void evict(SwitchId id) {
    Answer answer = bench.await(bench.administer(AdminRecord.newBuilder().setEvict(id.value())));
    assertThat(answer.hasDone()).as("%s", answer).isTrue();
  }

  void say(SwitchId id, Cabling.Builder cabling) {
    Report report = Report.newBuilder().setCabling(cabling.setAnswered(true)).build();
    bench.tellAll(new Event.AgentSaid(bench.streamsOf(id).getLast(), report));
    bench.run(2);
  }

  static void assertCommitted(Answer answer) {
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
  }
}
