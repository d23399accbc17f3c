package dev.hitless.cli.admin;

import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.HubStatus;
import dev.hitless.wire.api.SwitchStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The controllers and agents at one moment, as an upgrade sees them.
 *
 * @param answers of several controllers, since each has alarms of its own
 */
record ClusterSnapshot(List<ClusterStatus> answers, List<SwitchStatus> switches) {
  ClusterStatus cluster() {
    return answers.getFirst();
  }

  /**
   * A controller, a hub, or the agent of a switch.
   *
   * @param release empty while it is unreachable
   * @param startId changes when it restarts; 0 if the controller that answers doesn't say
   * @param trouble why it is not at work, to follow its name
   */
  record Node(String name, String release, int startId, Optional<String> trouble) {}

  /** The leader is last, so that restarting them in this order moves the leadership only once. */
  List<Node> controllers() {
    return cluster().getControllersList().stream()
        .sorted(Comparator.comparing(each -> each.getName().equals(cluster().getLeader())))
        .map(each -> new Node(each.getName(), each.getRelease(), each.getStartId(), trouble(each)))
        .toList();
  }

  /** Those that are unreachable, if every other voter can restart without them. */
  List<String> dispensableControllers() {
    List<ControllerStatus> all = cluster().getControllersList();
    return all.stream()
            .filter(each -> each.getVoter() && each.getReachable())
            .allMatch(ControllerStatus::getRestartsUnaided)
        ? all.stream().filter(each -> !each.getReachable()).map(ControllerStatus::getName).toList()
        : List.of();
  }

  /** Those that the earlier snapshot has are listed even if they have gone. */
  List<Node> hubsSince(ClusterSnapshot earlier) {
    return Stream.concat(earlier.hubs(), hubs())
        .map(HubStatus::getName)
        .distinct()
        .map(this::hub)
        .toList();
  }

  Stream<HubStatus> hubs() {
    return answers.stream().flatMap(each -> each.getHubsList().stream());
  }

  /** A hub is at work when the other of its hall may be stopped. */
  private Node hub(String name) {
    List<HubStatus> seen = hubs().filter(each -> each.getName().equals(name)).toList();
    if (seen.isEmpty()) {
      return new Node(name, "", 0, Optional.of("is unreachable"));
    }
    HubStatus hub = seen.getFirst();
    int mostAgents =
        hubs()
            .filter(each -> each.getHall().equals(hub.getHall()))
            .mapToInt(HubStatus::getAgents)
            .max()
            .orElse(0);
    Optional<String> trouble = Optional.empty();
    if (seen.stream().filter(each -> each.getStartId() == hub.getStartId()).count()
        < answers.size()) {
      trouble = Optional.of("doesn't reach every controller");
    } else if (hub.getAgents() < mostAgents) {
      trouble =
          Optional.of("has %d of its hall's %d agents".formatted(hub.getAgents(), mostAgents));
    }
    return new Node(name, hub.getRelease(), hub.getStartId(), trouble);
  }

  /** The hubs that have agents, and no other hub in their hall. */
  List<String> loneHubs() {
    return hubs()
        .filter(hub -> hub.getAgents() > 0)
        .filter(
            hub ->
                hubs()
                    .noneMatch(
                        other ->
                            other.getHall().equals(hub.getHall())
                                && !other.getName().equals(hub.getName())))
        .map(HubStatus::getName)
        .distinct()
        .toList();
  }

  /** An evicted switch that is down is not waited for. */
  List<Node> agents() {
    return switches.stream()
        .filter(each -> each.getReachable() || !each.getEvicted())
        .map(
            each ->
                new Node(
                    each.getId(),
                    each.getRelease(),
                    each.getStartId(),
                    Optional.of("is unreachable").filter(_ -> !each.getReachable())))
        .toList();
  }

  /** They are not waited for either, but come back with whatever release they had. */
  Stream<String> isolatedAndDown() {
    return switches.stream()
        .filter(each -> !each.getReachable() && each.getEvicted() && each.hasIsolation())
        .map(SwitchStatus::getId);
  }

  List<String> quarantined() {
    return switches.stream().filter(SwitchStatus::hasQuarantine).map(SwitchStatus::getId).toList();
  }

  /** Empty if it is ready and has shards, so that another controller may be stopped. */
  static Optional<String> trouble(ControllerStatus controller) {
    if (!controller.getCaughtUp()) {
      return Optional.of(controller.getReachable() ? "is catching up" : "is unreachable");
    }
    if (!controller.getUnfit().isEmpty()) {
      return Optional.of(controller.getUnfit());
    }
    return Optional.of("has no shards").filter(_ -> controller.getShardCount() == 0);
  }
}
