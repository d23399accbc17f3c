package dev.hitless.simulation.workload;

import static dev.hitless.simulation.engine.Engine.SECOND;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.event.Event;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;

/** Issues tokens during the storm, and revokes each while commits that carry it may be waiting. */
final class Tokens {
  private final Cluster cluster;
  private final Engine engine;
  private final Dice dice;
  private String newest = "";

  Tokens(Cluster cluster) {
    this.cluster = cluster;
    engine = cluster.engine();
    dice = engine.workloadDice();
  }

  void start() {
    long stormMicros = cluster.scenario().stormMicros();
    for (int left = dice.oneOf(0, 0, 2, 8); left > 0; left--) {
      var token = Setting.newBuilder().setKey("token/" + left).build();
      long atMicros = dice.between(0, (int) stormMicros);
      var issued = token.toBuilder().setValue(ByteString.copyFromUtf8("operator")).build();
      engine.after(atMicros, () -> store(issued, () -> newest = token.getKey()));
      engine.after(
          Math.min(atMicros + dice.between(0, (int) (2 * SECOND)), stormMicros),
          () -> store(token, () -> {}));
    }
  }

  /** It may have been revoked since, as that of a call which was let in a moment earlier. */
  String anyKey() {
    return !newest.isEmpty() && dice.percent(40) ? newest : "";
  }

  private void store(Setting setting, Runnable whenDone) {
    var change = AdminRecord.newBuilder().setSetting(setting).build();
    dice.oneOf(cluster.controllers())
        .process()
        .ifPresent(
            process ->
                process.ask(
                    id -> new Event.Administered(id, change),
                    answer -> {
                      if (answer.hasDone()) {
                        whenDone.run();
                      }
                    }));
  }
}
