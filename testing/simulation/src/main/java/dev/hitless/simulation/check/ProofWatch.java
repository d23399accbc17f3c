package dev.hitless.simulation.check;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A link carries packets only once it has answered. Its closed end excuses a dropped packet only
 * after a reboot, a lost carrier or a stranger's write, so no commit may use a new link too soon.
 */
final class ProofWatch {
  private static final long TIME_TO_CLOSE_MICROS = 2 * Engine.SECOND;

  private final Fabric cabling;
  private final LinkWatch links;
  private final Set<Port> answered = new HashSet<>();
  private final Set<Port> answeredSinceLastLoss = new HashSet<>();
  private final Set<Port> carrying = new HashSet<>();
  private final Set<Port> excused = new HashSet<>();

  /** For how long an agent has been free to close each end that has no carrier. */
  private final Map<Port, Long> unpluggedMicros = new HashMap<>();

  /** Their tables may show as proven what isn't. */
  private final Set<SwitchId> tamperedWith = new HashSet<>();

  ProofWatch(Fabric cabling, LinkWatch links) {
    this.cabling = cabling;
    this.links = links;
  }

  private List<Port> endsOf(SwitchId on) {
    return cabling.require(on).links().keySet().stream().map(port -> new Port(on, port)).toList();
  }

  void answered(Port end) {
    answeredSinceLastLoss.add(end);
    answered.add(end);
  }

  Set<Integer> answeredPortsOf(SwitchId on) {
    return answeredSinceLastLoss.stream()
        .filter(end -> end.switchId().equals(on))
        .map(Port::number)
        .collect(Collectors.toSet());
  }

  void carrierChanged(Port end, boolean hasCarrier) {
    if (hasCarrier) {
      unpluggedMicros.remove(end);
    } else {
      unpluggedMicros.put(end, 0L);
      answeredSinceLastLoss.remove(end);
      excused.add(end);
    }
  }

  void tablesLost(SwitchId on, boolean remembered) {
    List<Port> ends = endsOf(on);
    excused.addAll(ends);
    ends.forEach(answeredSinceLastLoss::remove);
    ends.forEach(carrying::remove);
    ends.forEach(end -> unpluggedMicros.replace(end, 0L));
    if (!remembered) {
      ends.forEach(answered::remove);

      tamperedWith.remove(on);
    }
  }

  void corrupted(SwitchId on, List<Flow> changed) {
    if (changed.stream().anyMatch(flow -> flow.table() == Flows.PORTS)) {
      tamperedWith.add(on);
      excused.addAll(endsOf(on));
    }
  }

  void bundleApplied(SwitchId on) {
    for (Port end : endsOf(on)) {

      if (!links.isOpen(end) || links.isCovered(end)) {
        carrying.remove(end);
      } else if (carrying.add(end)) {
        Check.OPEN_LINK_IS_PROVEN.require(
            answered.contains(end) || tamperedWith.contains(on),
            () -> end + " was opened before it had answered");
      }
    }
  }

  void hadTime(SwitchId on, long micros) {
    for (Port end : endsOf(on)) {
      Long since = unpluggedMicros.computeIfPresent(end, (_, before) -> before + micros);
      Check.OPEN_LINK_IS_PROVEN.require(
          since == null
              || since < TIME_TO_CLOSE_MICROS
              || !carrying.contains(end)
              || tamperedWith.contains(on),
          () -> end + " is open, and has no carrier");
    }
  }

  boolean mayBeClosed(SwitchId on, int port) {
    var end = new Port(on, port);
    return excused.contains(end) && links.isCovered(end);
  }

  /** An end of a link of that fabric which has yet to open. */
  Optional<Port> closedIn(Fabric fabric) {
    return fabric.switches().stream()
        .flatMap(on -> on.links().values().stream())
        .map(Fabric.LinkEnd::peer)
        .filter(links::isCovered)
        .findFirst();
  }

  void endExcuses() {
    excused.clear();
  }
}
