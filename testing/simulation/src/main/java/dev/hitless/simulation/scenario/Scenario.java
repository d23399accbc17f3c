package dev.hitless.simulation.scenario;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Dice;
import java.util.List;

/**
 * The shape of one run.
 *
 * @param cabling every switch, with the true size of its tables, and every cable
 * @param vlans on each edge port; when there are few, tenants contend for attachments
 * @param stormMicros how long commits and faults go on
 * @param faults 0 for a calm run, in which no commit may time out
 */
public record Scenario(
    Fabric cabling,
    int controllers,
    CoreSettings coreSettings,
    int tenants,
    int vlans,
    int commits,
    long stormMicros,
    int faults,
    Weather weather) {
  /** Ports up to this one are never cabled. */
  public static final int LINK_PORTS_ABOVE = 10;

  private static final int LARGE_CAPACITY = 5_000;

  /**
   * How the network and the log behave between faults while the storm lasts.
   *
   * @param latencyMicros the most that a message usually takes
   * @param hiccupPercent of messages take far longer
   * @param lossPercent of proposals, messages between controllers and answers are lost, and as many
   *     are repeated
   */
  public record Weather(long latencyMicros, int hiccupPercent, int lossPercent) {
    public static final Weather FAIR = new Weather(MILLISECOND, 0, 0);
  }

  public static Scenario draw(Dice dice) {
    boolean calm = dice.percent(8);
    return new Scenario(
        Blueprint.draw(dice),
        dice.oneOf(1, 2, 3, 3, 3, 3, 3, 5),
        drawTuning(dice),
        dice.oneOf(1, 1, 2, 2, 3, 4, 6),
        dice.oneOf(1, 3, 20, 20),
        dice.oneOf(20, 40, 80, 160),
        dice.oneOf(1, 2, 4, 8) * SECOND,
        calm ? 0 : dice.oneOf(2, 5, 10, 20, 40),
        calm
            ? Weather.FAIR
            : new Weather(
                dice.oneOf(1, 3, 10, 40) * MILLISECOND,
                dice.oneOf(0, 0, 1, 5),
                dice.oneOf(0, 0, 2, 10)));
  }

  /** Many tenants of one owner, which lets out one wave at a time. Nothing fails. */
  public static Scenario crowded(Dice dice) {
    CoreSettings usual = CoreSettings.DEFAULT;
    var coreSettings =
        new CoreSettings(
            1,
            usual.silenceMs(),
            0,
            usual.repairEntriesPerSecond(),
            usual.refillEntriesPerSecond(),
            // Room for the thirty commits that a tenant may keep waiting, and little more.
            192,
            usual.fewEdges(),
            4,
            usual.retention(),
            400,
            // Enough for one change of a rule, and for any number of empty ones.
            199);
    return new Scenario(
        Blueprint.draw(dice), dice.oneOf(1, 3), coreSettings, 30, 1, 0, 0, 0, Weather.FAIR);
  }

  private static CoreSettings drawTuning(Dice dice) {
    int shardCount = dice.oneOf(1, 2, 3, 7, 60);
    int silenceMs = dice.oneOf(200, 400, 400);
    int graceMs = dice.oneOf(0, 20, 100, 500, 500, 1_000);
    int repairRate = dice.oneOf(500, 50_000, 50_000);
    return new CoreSettings(
        shardCount,
        silenceMs,
        graceMs,
        repairRate,
        10 * repairRate,
        dice.percent(15) ? 24 : CoreSettings.DEFAULT.queuedCalls(),
        // No tenant here has many edges, so rule 12 is reached by lowering its threshold.
        shardCount == 2 || shardCount == 7 ? 0 : CoreSettings.DEFAULT.fewEdges(),
        // Likewise, 4 lets out one wave at a time, and 48 makes those of over two switches wide.
        switch (shardCount) {
          case 1, 7 -> 4;
          case 3 -> 48;
          default -> CoreSettings.DEFAULT.window();
        },
        // A history this small loses steps that live versions were rebuilt from.
        repairRate == 500
            ? CoreSettings.DEFAULT.retention().toBuilder().setHistoryBytes(2_000).build()
            : CoreSettings.DEFAULT.retention(),
        // The checks keep a place for every version.
        400,
        // No change here is large, so with 0 all go to the workers, and with 400 about half.
        switch (graceMs) {
          case 20 -> 0;
          case 100, 1_000 -> 400;
          default -> CoreSettings.DEFAULT.inlineSteps();
        });
  }

  /** The same, with room for all live versions of some compiled files. */
  public Scenario withLargeTables() {
    var large = new Fabric.Builder();
    cabling.switches().forEach(on -> large.add(on.id(), LARGE_CAPACITY, false));
    for (Fabric.Switch on : cabling.switches()) {
      on.links()
          .forEach(
              (port, end) -> {
                if (on.id().compareTo(end.peer().switchId()) < 0) {
                  large.link(new Port(on.id(), port), end.peer(), false);
                }
              });
    }
    return new Scenario(
        large.build(),
        controllers,
        coreSettings,
        tenants,
        vlans,
        commits,
        stormMicros,
        faults,
        weather);
  }

  public boolean isCalm() {
    return faults == 0;
  }

  public List<SwitchId> switchIds() {
    return cabling.switches().stream().map(Fabric.Switch::id).toList();
  }

  @Override
  public String toString() {
    return "%d switches, %d controllers, %d tenants, %d commits and %d faults in %d s; %s; %s"
        .formatted(
            cabling.switches().size(),
            controllers,
            tenants,
            commits,
            faults,
            stormMicros / SECOND,
            weather,
            coreSettings);
  }
}
