package dev.hitless.controller.core;

import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.peer.Answer;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;

/** East is port 2 of both spines, and west is port 1. */
abstract class IsolatingEast extends TwoSpines {
  @BeforeEach
  void letTheAgentsGrowOld() {
    bench.run(13_000);
  }

  void isolateEast() {
    darkenEast();
    bench.runUntil(() -> isolated().contains(EAST));
    bench.run(100);
  }

  void darkenEast() {
    bench.disconnect(EAST);
    say(CORE, Cabling.newBuilder().addNoCarrier(2));
    say(SPINE, Cabling.newBuilder().addNoCarrier(2));
  }

  void lightEast() {
    bench.connect(EAST);
    say(CORE, Cabling.newBuilder());
    say(SPINE, Cabling.newBuilder());
  }

  Answer administer(SwitchId id, Isolation.Stage stage) {
    var record = AdminRecord.newBuilder();
    record
        .getIsolateBuilder()
        .addStepsBuilder()
        .setSwitch(id.value())
        .setStage(stage)
        .setCause(Isolation.Cause.OPERATOR);
    return bench.await(bench.administer(record));
  }

  Set<SwitchId> isolated() {
    return bench.ledger().isolatedSwitches().all();
  }
}
