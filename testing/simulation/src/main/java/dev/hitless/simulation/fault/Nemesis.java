package dev.hitless.simulation.fault;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.cluster.Tripwire.Moment;
import dev.hitless.simulation.cluster.Tripwire.Scene;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Volume;
import dev.hitless.simulation.workload.Administrator;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Chooses when faults strike, which, and whom. One fault often brings another in its wake. */
public final class Nemesis {
  private static final long LONGEST_MICROS = 5 * SECOND;

  private final Cluster cluster;
  private final Administrator administrator;
  private final Engine engine;
  private final Dice dice;
  private final List<Fault> faults;
  private final List<Moment> moments;
  private long overAtMicros;

  public Nemesis(Cluster cluster, Administrator administrator, Collection<Fault> kinds) {
    this.cluster = cluster;
    this.administrator = administrator;
    engine = cluster.engine();
    dice = engine.faultDice();
    faults = dice.lopsided(List.copyOf(kinds));
    moments = dice.lopsided(List.of(Moment.values()));
  }

  public void start() {
    for (int i = 0; i < cluster.scenario().faults(); i++) {
      engine.after(
          dice.between(0, (int) cluster.scenario().stormMicros()),
          () -> strikeOrWait(new Scene(null, null)));
    }
  }

  /** How long it is until the last fault has run its course. */
  public long remainingMicros() {
    return Math.max(0, overAtMicros - engine.nowMicros());
  }

  private void strikeOrWait(Scene scene) {
    if (dice.percent(40)) {
      strike(scene);
    } else {
      Moment moment = dice.oneOf(moments);
      cluster
          .tripwire()
          .arm(
              moment,
              met -> {
                engine.coverage().add(moment, 1);
                strike(met);
              });
    }
  }

  private void strike(Scene scene) {
    if (!cluster.isStormy()) {
      return;
    }
    ControllerNode controller =
        Objects.requireNonNullElseGet(scene.controller(), this::anyController);
    SwitchNode switchNode =
        Objects.requireNonNullElseGet(scene.switchNode(), cluster::anyTroubledSwitch);
    Fault fault = dice.oneOf(faults);
    long micros = dice.spread(dice.percent(50) ? MILLISECOND : 500 * MILLISECOND, LONGEST_MICROS);
    overAtMicros = Math.max(overAtMicros, engine.nowMicros() + micros);
    engine.coverage().add(fault, 1);
    engine.coverage().add(Volume.FAULTS, 1);
    engine.note(
        "FAULT",
        () ->
            "%s at %s, %s for %d ms"
                .formatted(fault, controller, switchNode, micros / MILLISECOND));
    new Strike(cluster, administrator, controller, switchNode, micros).land(fault);
    if (dice.percent(30)) {
      engine.after(dice.spread(100, SECOND), () -> strikeOrWait(new Scene(controller, switchNode)));
    }
  }

  private ControllerNode anyController() {
    return dice.percent(30) ? cluster.log().leader() : dice.oneOf(cluster.controllers());
  }
}
