package dev.hitless.cli.inspect;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.wire.api.Activity;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.PinInfo;
import dev.hitless.wire.api.SwitchStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The whole network at a glance: what {@code hitless status} prints when no tenant is named. */
final class NetworkSummary {
  private NetworkSummary() {}

  static String of(ClusterStatus cluster, List<SwitchStatus> switches, Activity activity) {
    var table = new Table();
    cluster.getAlarmsList().forEach(alarm -> table.row("ALARM", alarm));
    table.row(
        "Controllers",
        reachable(
            cluster.getControllersList(),
            ControllerStatus::getReachable,
            ControllerStatus::getName));
    table.row("Leader", cluster.getLeader());
    table.row("Epoch", cluster.getEpoch());
    table.row("Switches", reachable(switches, SwitchStatus::getReachable, SwitchStatus::getId));
    List<String> isolated =
        switches.stream().filter(SwitchStatus::hasIsolation).map(SwitchStatus::getId).toList();
    if (!isolated.isEmpty()) {
      table.row("Isolated", Phrases.some(isolated) + ". See: hitless switch list --isolated");
    }
    table.row(
        "Releases",
        releases(
                cluster.getControllersList().stream()
                    .filter(ControllerStatus::getReachable)
                    .map(ControllerStatus::getRelease),
                "controller")
            + "; "
            + releases(
                switches.stream().filter(SwitchStatus::getReachable).map(SwitchStatus::getRelease),
                "agent"));
    switches.stream()
        .filter(each -> each.getUsed() > 0)
        .max(Comparator.comparingDouble(each -> 1.0 * each.getUsed() / each.getCapacity()))
        .map(each -> each.getId() + ", " + Phrases.percent(each.getUsed(), each.getCapacity()))
        .ifPresent(fullest -> table.row("Fullest table", fullest));
    table.row(
        "Commits", activity.getPreparing() + " preparing, " + activity.getFlipping() + " flipping");
    table.row("Uncollected", Phrases.count(activity.getUncollectedVersions(), "old version"));
    if (activity.getPinsCount() > 0) {
      table.row(
          "Pinned by",
          Phrases.some(
              activity.getPinsList().stream().map(PinInfo::getSwitch).distinct().toList()));
    }
    return table.toString();
  }

  /** As in "2 agents on 1.4, 6 agents on 1.5". Early releases didn't report theirs. */
  private static String releases(Stream<String> names, String noun) {
    Map<String, Long> counts =
        names.collect(
            groupingBy(
                name -> name.isEmpty() ? "an early release" : name, TreeMap::new, counting()));
    var text = new StringJoiner(", ").setEmptyValue("no " + noun);
    counts.forEach((name, count) -> text.add(Phrases.count(count, noun) + " on " + name));
    return text.toString();
  }

  private static <T> String reachable(List<T> all, Predicate<T> isUp, Function<T, String> name) {
    List<String> down = all.stream().filter(isUp.negate()).map(name).toList();
    return "%d of %d reachable%s"
        .formatted(
            all.size() - down.size(),
            all.size(),
            down.isEmpty() ? "" : "; not " + Phrases.some(down));
  }
}
