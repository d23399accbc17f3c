package dev.hitless.cli.admin;

import dev.hitless.cli.session.Milliseconds;
import dev.hitless.protocol.Release;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@code hitless cluster upgrade}. */
final class UpgradeOptions {
  @Option(
      names = "--restart-controller",
      paramLabel = "COMMAND",
      description = "A shell command that restarts the controller named \"$1\".")
  String controllerCommand = "";

  @Option(
      names = "--restart-hub",
      paramLabel = "COMMAND",
      description = "A shell command that restarts the hub named \"$1\".")
  String hubCommand = "";

  @Option(
      names = "--restart-agent",
      paramLabel = "COMMAND",
      description = "A shell command that starts a new agent beside that of the switch \"$1\".")
  String agentCommand = "";

  @Option(
      names = "--to",
      paramLabel = "RELEASE",
      description = "The release that they must come back with. Default: ${DEFAULT-VALUE}.")
  String release = Release.NAME;

  @Option(
      names = "--all",
      description = "Also restart those that run it already, as for new settings or a new Java.")
  boolean all;

  @Option(names = "--resume", description = "Also restart those that a stopped --all has left.")
  boolean resume;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Batches of agents double from 1 up to this. Default: ${DEFAULT-VALUE}.")
  int maxBatch = 50;

  @Option(names = "--skip-unreachable", description = "Go on without the switches that are down.")
  boolean skipUnreachable;

  @Option(
      names = "--without",
      paramLabel = "CONTROLLER",
      split = ",",
      description = "Its machine is lost, though it went down in an earlier run's restart.")
  List<String> without = List.of();

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      defaultValue = "2m",
      description = "For each command, and again for each return. Default: ${DEFAULT-VALUE}.")
  int timeoutMs;

  @Option(names = "--dry-run", description = "Only check the cluster, and say what is to be done.")
  boolean dryRun;
}
