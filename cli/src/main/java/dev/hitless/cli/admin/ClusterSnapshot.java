package dev.hitless.cli.admin;

import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.SwitchStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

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
   * A controller, or the agent of a switch.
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
