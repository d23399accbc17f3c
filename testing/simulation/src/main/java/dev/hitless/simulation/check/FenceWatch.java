package dev.hitless.simulation.check;

import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The fifth promise, without forgiving a lost disk: a switch that has forgotten its epoch must not
 * be sent an older one (rule 8). An answer is judged as of when the switch had its say, since a
 * paused agent may send it much later.
 */
final class FenceWatch {
  private final Map<SwitchId, NavigableMap<Long, Long>> acceptedAtMicros = new HashMap<>();
  private final Map<SwitchId, Long> diskLostAtMicros = new HashMap<>();
  private final Map<SwitchId, Long> onDisk = new HashMap<>();
  private final Engine engine;

  FenceWatch(Engine engine) {
    this.engine = engine;
  }

  void answered(SwitchId on, Order order, Report report, long decidedMicros) {
    if (report.hasFenced() && order.hasWrite()) {
      engine.reach(RarePath.STALE_WRITE_REJECTED);
    } else if (report.hasWritten()
        || report.hasSurveyed()
        || report.hasSliceList()
        || report.hasRouted()) {
      Check.OLD_EPOCH_REJECTED.require(
          !acceptedNewer(on, order.getEpoch(), -1, decidedMicros),
          () ->
              "%s took a %s of the old epoch %d"
                  .formatted(on, order.getKindCase(), order.getEpoch()));
      epochsOf(on).putIfAbsent(order.getEpoch(), engine.nowMicros());
      if (decidedMicros > diskLostAtMicros.getOrDefault(on, -1L)) {
        onDisk.merge(on, order.getEpoch(), Math::max);
      }
    }
  }

  /** Nothing remembers an epoch that both the agent's disk and the ledger have lost. */
  void ledgerWentBack() {
    diskLostAtMicros
        .keySet()
        .forEach(on -> epochsOf(on).tailMap(onDisk.getOrDefault(on, 0L), false).clear());
  }

  void diskLost(SwitchId on) {
    onDisk.remove(on);
    diskLostAtMicros.put(on, engine.nowMicros());
  }

  void saidHello(SwitchId on, long epoch, long decidedMicros) {
    Check.OLD_EPOCH_REJECTED.require(
        !acceptedNewer(on, epoch, diskLostAtMicros.getOrDefault(on, -1L), decidedMicros),
        () -> "%s has kept its disk, yet gone back to epoch %d".formatted(on, epoch));
  }

  private boolean acceptedNewer(SwitchId on, long epoch, long afterMicros, long beforeMicros) {
    return epochsOf(on).tailMap(epoch, false).values().stream()
        .anyMatch(micros -> micros > afterMicros && micros < beforeMicros);
  }

  private NavigableMap<Long, Long> epochsOf(SwitchId on) {
    return acceptedAtMicros.computeIfAbsent(on, _ -> new TreeMap<>(Long::compareUnsigned));
  }
}
