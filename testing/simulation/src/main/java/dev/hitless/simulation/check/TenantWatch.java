package dev.hitless.simulation.check;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.scenario.Scenario;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Judges one tenant across the fabric. After every bundle it asks what would happen to a packet of
 * every version that was ever stamped, so a window of one step is found without a packet in it.
 */
final class TenantWatch {
  private final Engine engine;
  private final TenantHistory history;
  private final long graceMicros;
  private final Map<SwitchId, Integer> neededAbove = new TreeMap<>();
  private final Map<SwitchId, SliceWatch> slices = new TreeMap<>();
  private final Set<Long> everStamped = new TreeSet<>();

  TenantWatch(Engine engine, Scenario scenario, TenantHistory history) {
    this.engine = engine;
    this.history = history;
    // Controllers count whole milliseconds, so a grace period may be short by less than one.
    graceMicros = (scenario.coreSettings().graceMs() - 1) * MILLISECOND;
    scenario
        .switchIds()
        .forEach(id -> slices.put(id, new SliceWatch(engine, scenario, id, history)));
  }

  TenantHistory history() {
    return history;
  }

  SliceWatch on(SwitchId id) {
    return Objects.requireNonNull(slices.get(id));
  }

  Collection<SliceWatch> slices() {
    return slices.values();
  }

  void bundleApplied(SwitchId id, List<Flow> removed, List<Flow> added) {
    SliceWatch slice = on(id);
    slice.change(removed, added, engine.nowMicros());
    engine.note(id, () -> "now holds " + slice);
    slice.requireStampInOrder();
    requireWholeOn(id);
    int stamp = slice.holding().stamp();
    if (stamp > 0 && (stamp <= history.latest() || history.isLost(stamp))) {
      long source = slice.holding().source();
      everStamped.add(source);
      slices.forEach((on, each) -> each.requireWhole(source, isNeeded(stamp, on)));
    }
  }

  void requireInForceExceptAt(List<String> pending, int version) {
    slices.forEach(
        (id, slice) -> {
          if (!pending.contains(id.value())) {
            slice.requireInForce(version);
          }
        });
  }

  void requireWholeOn(SwitchId id) {
    for (long source : everStamped) {
      on(id).requireWhole(source, isNeeded((int) source, id));
    }
  }

  /** A restore may drop the packets of the versions from before it. */
  void giveUpOldVersions() {
    slices.keySet().forEach(this::giveUpOldVersionsOn);
  }

  void giveUpOldVersionsOn(SwitchId id) {
    neededAbove.merge(id, history.highestBeforeRestore(), Math::max);
  }

  /** Whether an edge stamps that version, or did within the grace period. */
  boolean isNeeded(int version, SwitchId on) {
    int above = neededAbove.getOrDefault(on, 0);
    for (SliceWatch slice : slices.values()) {
      if (version > above && slice.stampedSince(version, engine.nowMicros() - graceMicros)) {
        return true;
      }
    }
    return false;
  }
}
