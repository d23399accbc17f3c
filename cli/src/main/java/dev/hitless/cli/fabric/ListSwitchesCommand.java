package dev.hitless.cli.fabric;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.SwitchList;
import dev.hitless.wire.api.SwitchStatus;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "List the switches and how full their tables are.",
    footer = {"  hitless switch list --over 90", "  hitless switch list --unreachable"})
final class ListSwitchesCommand extends OperatorCommand implements Runnable {
  @Option(names = "--unreachable", description = "Only those that don't answer.")
  private boolean unreachable;

  @Option(names = "--quarantined", description = "Only those in quarantine, each with the reason.")
  private boolean quarantined;

  @Option(names = "--isolated", description = "Only those that commits go on without.")
  private boolean isolated;

  @Option(names = "--relayed", description = "Only those that some controller is cut from.")
  private boolean relayed;

  @Option(names = "--over", paramLabel = "PERCENT", description = "Only those at least this full.")
  private int percent;

  @Override
  public void run() {
    List<SwitchStatus> switches =
        session().switches().getSwitchesList().stream()
            .filter(each -> !unreachable || !each.getReachable())
            .filter(each -> !quarantined || each.hasQuarantine())
            .filter(each -> !isolated || each.hasIsolation())
            .filter(each -> !relayed || each.getRelayedCount() > 0)
            .filter(each -> 100L * each.getUsed() >= (long) percent * each.getCapacity())
            .toList();
    print(
        SwitchList.newBuilder().addAllSwitches(switches),
        () ->
            table(switches)
                + (quarantined ? reasons(switches) : "")
                + (isolated ? isolations(switches) : "")
                + (relayed ? cuts(switches) : ""));
  }

  static String reasons(List<SwitchStatus> switches) {
    return switches.stream()
        .filter(SwitchStatus::hasQuarantine)
        .map(each -> "\nALARM: " + each.getQuarantine().getMessage() + "\n")
        .collect(Collectors.joining());
  }

  static String isolations(List<SwitchStatus> switches) {
    return switches.stream()
        .filter(SwitchStatus::hasIsolation)
        .map(each -> "\n" + each.getIsolation().getMessage() + "\n")
        .collect(Collectors.joining());
  }

  static String cuts(List<SwitchStatus> switches) {
    var text = new StringBuilder();
    for (SwitchStatus each : switches) {
      new TreeMap<>(each.getRelayedMap())
          .forEach(
              (controller, via) ->
                  text.append(
                      "\n%s is cut from %s, and reaches it through %s. Check the network between them.\n"
                          .formatted(each.getId(), controller, via)));
    }
    return text.toString();
  }

  static Table table(List<SwitchStatus> switches) {
    return Table.of(
        "SWITCH STATE EPOCH USED CAPACITY USE RELEASE",
        switches,
        each ->
            List.of(
                each.getId(),
                (each.getReachable() ? "reachable" : "unreachable")
                    + (each.getRelayedCount() > 0 ? ",relayed" : "")
                    + (each.hasQuarantine() ? ",quarantined" : "")
                    + (each.getDraining() ? ",draining" : "")
                    + (each.hasIsolation()
                        ? ",isolated"
                        : (each.getEvicted() ? ",evicted" : "")
                            + (each.getDistrusted() ? ",distrusted" : "")),
                each.getEpoch(),
                each.getUsed(),
                each.getCapacity(),
                Phrases.percent(each.getUsed(), each.getCapacity()),
                each.getRelease()));
  }
}
