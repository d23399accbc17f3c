package dev.hitless.cli.admin;

import com.google.protobuf.MessageLite;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.AdminCommand;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.Milliseconds;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.api.AddControllerRequest;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.ForceStartRequest;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.HandOverRequest;
import dev.hitless.wire.api.HoldClusterRequest;
import dev.hitless.wire.api.InitClusterRequest;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RaiseLevelRequest;
import dev.hitless.wire.api.RemoveControllerRequest;
import dev.hitless.wire.api.ResumeClusterRequest;
import dev.hitless.wire.api.UpgradeLease;
import io.grpc.MethodDescriptor;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = {
      "Found the cluster, and show, add, remove, relieve and upgrade controllers.",
      "A step that would lose the majority is refused."
    },
    footer = {
      "  hitless cluster init",
      "  hitless cluster status",
      "  hitless cluster add c4 --ledger-address c4:7103 --peer-address c4:7102"
          + " --agent-address c4:7101",
      "  hitless cluster remove c3",
      "  hitless cluster handover c1",
      "  hitless cluster hold",
      "  hitless cluster resume",
      "  hitless cluster force-start --controller c1:7100,c2:7100",
      "  hitless cluster upgrade --restart-controller 'ssh \"$1\" systemctl restart hitless-controller'",
      "  hitless cluster raise-level",
      "  ssh c1 systemctl restart hitless-controller && hitless cluster wait"
    })
public final class ClusterCommand extends AdminCommand {
  private static final Duration TIME_TO_CATCH_UP = Duration.ofMinutes(10);
  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(10);
  private static final Duration ASKING_PERIOD = Duration.ofMillis(500);

  @Command(
      description = {
        "Found a new cluster, once all its controllers run on empty data folders.",
        "It is safe to repeat, and is refused where a ledger is in use or waits to start."
      })
  void init(
      @Option(
              names = "--timeout",
              paramLabel = "TIME",
              converter = Milliseconds.class,
              defaultValue = "1m",
              description = "Wait this long for the controllers (default: ${DEFAULT-VALUE}).")
          int timeoutMs) {
    Notice notice =
        askUntil(
            System.nanoTime() + Duration.ofMillis(timeoutMs).toNanos(),
            OperatorGrpc.getInitClusterMethod(),
            InitClusterRequest.getDefaultInstance());
    print(notice, notice::getMessage);
  }

  @Command(description = "Show the epoch, the leader and the controllers.")
  void status() {
    report(session().cluster());
  }

  @Command(
      name = "wait",
      description = {
        "Wait until every controller is ready and has shards, so that one may be stopped.",
        "Exits with 4 if the time runs out, or with 1 if none has answered by then."
      })
  void awaitAll(
      @Option(
              names = "--timeout",
              paramLabel = "TIME",
              converter = Milliseconds.class,
              defaultValue = "5m",
              description = "Give up after this long (default: ${DEFAULT-VALUE}).")
          int timeoutMs)
      throws InterruptedException {
    long deadline = System.nanoTime() + Duration.ofMillis(timeoutMs).toNanos();
    ClusterStatus cluster = askUntil(deadline);
    while (!notAtWork(cluster).isEmpty()) {
      if (System.nanoTime() - deadline > 0) {
        report(cluster);
        throw new CommandFailure(
            Exit.UNKNOWN,
            "still waiting for "
                + Phrases.some(notAtWork(cluster))
                + ". Stop no other controller.");
      }
      Thread.sleep(ASKING_PERIOD);
      cluster = askUntil(deadline);
    }
    report(cluster);
  }

  private ClusterStatus askUntil(long deadlineNanos) {
    return askUntil(
        deadlineNanos, OperatorGrpc.getGetClusterMethod(), GetClusterRequest.getDefaultInstance());
  }

  /** Controllers that have just been started may not listen yet, or not serve. */
  private <Q extends MessageLite, R> R askUntil(
      long deadlineNanos, MethodDescriptor<Q, R> method, Q request) {
    ClusterSession session = session(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    return session.call(
        method,
        request,
        Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())).plus(TIME_TO_ANSWER));
  }

  private static List<String> notAtWork(ClusterStatus cluster) {
    return cluster.getControllersList().stream()
        .filter(each -> ClusterSnapshot.trouble(each).isPresent())
        .map(ControllerStatus::getName)
        .toList();
  }

  @Command(
      description = {
        "Restart the controllers in turn, then any hubs and then the agents, on the release that you have installed.",
        "It goes on only while the whole cluster is well, and otherwise exits with 6. Run again, it"
            + " does what is left. A second one at the same time is refused."
      })
  void upgrade(@Mixin UpgradeOptions options) throws InterruptedException {
    if (Stream.of(options.controllerCommand, options.hubCommand, options.agentCommand)
        .allMatch(String::isBlank)) {
      throw new CommandFailure(
          Exit.USAGE,
          "error: give --restart-controller, --restart-hub or --restart-agent, or several");
    }
    if (options.maxBatch < 1) {
      throw new CommandFailure(Exit.USAGE, "error: --batch must be at least 1");
    }
    var outside =
        new UpgradeSession(
            session(),
            err(),
            Duration.ofMillis(options.timeoutMs),
            new SecureRandom().nextInt(1, Integer.MAX_VALUE));
    var onInterrupt = new Thread(() -> outside.lease(UpgradeLease.newBuilder().setKeepDue(true)));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try {
      report(RollingUpgrade.run(options, outside, outside.snapshot(true)).cluster());
    } finally {
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
    }
  }

  @Command(description = "Add a controller that was started with --join.")
  void add(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--ledger-address", required = true, paramLabel = "HOST:PORT") String ledger,
      @Option(names = "--peer-address", required = true, paramLabel = "HOST:PORT") String peer,
      @Option(
              names = "--agent-address",
              paramLabel = "HOST:PORT",
              defaultValue = "",
              description = "If every controller has one, agents are told to dial it.")
          String agents,
      @Option(names = "--listener", description = "It owns shards, but doesn't vote.")
          boolean listener,
      @Option(
              names = "--spare",
              description = "It is a listener until it takes the place of a dead voter.")
          boolean spare,
      @Option(
              names = "--replace-after-ms",
              paramLabel = "MS",
              description = "For how long that voter must have been down (default: ten minutes).")
          Optional<Integer> replaceAfterMs) {
    var request =
        AddControllerRequest.newBuilder()
            .setName(name)
            .setLedgerAddress(ledger)
            .setPeerAddress(peer)
            .setAgentAddress(agents)
            // An earlier release, which knows no spares, must not make it a voter.
            .setListener(listener || spare)
            .setSpare(spare);
    replaceAfterMs.map(ms -> Math.max(0, ms)).ifPresent(request::setReplaceAfterMs);
    report(change(OperatorGrpc.getAddControllerMethod(), request.build(), TIME_TO_CATCH_UP));
  }

  @Command(description = "Remove a controller for good.")
  void remove(@Parameters(paramLabel = "NAME") String name) {
    var request = RemoveControllerRequest.newBuilder().setName(name);
    report(change(OperatorGrpc.getRemoveControllerMethod(), request.build()));
  }

  @Command(description = "Move a controller's shards and leadership to the others.")
  void handover(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--resume", description = "Let it take shards again. So does a restart.")
          boolean resume) {
    var request = HandOverRequest.newBuilder().setName(name).setResume(resume);
    report(change(OperatorGrpc.getHandOverMethod(), request.build()));
  }

  @Command(
      name = "raise-level",
      description = "Take up the newest formats after an upgrade, which then can't be undone.")
  void raiseLevel(
      @Option(
              names = "--to",
              paramLabel = "LEVEL",
              defaultValue = "" + FormatLevel.SUPPORTED,
              description = "Stop at this format level. Default: the newest, ${DEFAULT-VALUE}.")
          int to) {
    if (to < 1) {
      throw CommandFailure.notSent("--to takes a format level, such as " + FormatLevel.SUPPORTED);
    }
    ClusterStatus cluster =
        session()
            .call(
                OperatorGrpc.getRaiseLevelMethod(),
                RaiseLevelRequest.newBuilder().setTo(to).build());
    report(cluster);
    // A controller that is yet to be upgraded sees nothing to raise, and calls that a success.
    if (cluster.getLevel() < to) {
      throw new CommandFailure(
          Exit.REFUSED,
          "refused: %s knows no format level above %d. Upgrade every controller and agent first"
              .formatted(cluster.getAnsweredBy(), cluster.getLevel()));
    }
  }

  @Command(
      name = "force-start",
      description = {
        "Let the controllers start without all voters. This can lose acknowledged commits.",
        "It tells each controller in --controller that answers. Name all that are waiting."
      })
  void forceStart(
      @Option(names = "--accept-risk", description = "Do it. Otherwise, only say what it risks.")
          boolean acceptRisk) {
    var request = ForceStartRequest.newBuilder().setAcceptRisk(acceptRisk);
    String answers =
        session()
            .callEach(OperatorGrpc.getForceStartMethod(), request.build(), TIME_TO_ANSWER)
            .stream()
            .map(Notice::getMessage)
            .collect(Collectors.joining("\n"));
    Notice notice = Notice.newBuilder().setMessage(answers).build();
    print(notice, notice::getMessage);
  }

  @Command(description = "Stop all commits and all writes to switches, which forward as before.")
  void hold() {
    Notice notice =
        change(OperatorGrpc.getHoldClusterMethod(), HoldClusterRequest.getDefaultInstance());
    print(notice, notice::getMessage);
  }

  @Command(description = "End a hold that was a false alarm. Quarantined switches stay so.")
  void resume() {
    Notice notice =
        change(OperatorGrpc.getResumeClusterMethod(), ResumeClusterRequest.getDefaultInstance());
    print(notice, notice::getMessage);
  }

  private void report(ClusterStatus cluster) {
    print(cluster, () -> describe(cluster));
  }

  private static String describe(ClusterStatus cluster) {
    return "Epoch %d, format level %d, as %s sees it%n%s%n%s"
        .formatted(
            cluster.getEpoch(),
            cluster.getLevel(),
            cluster.getAnsweredBy(),
            cluster.getAlarmsList().stream()
                .map(alarm -> "ALARM: " + alarm + "\n")
                .collect(Collectors.joining()),
            Table.of(
                    "NAME ROLE STATE SHARDS RELEASE LEVEL LEDGER PEER",
                    cluster.getControllersList(),
                    each -> cells(each, cluster.getLeader()))
                + cluster.getControllersList().stream()
                    .filter(each -> each.getReachable() && !each.getUnfit().isEmpty())
                    .map(each -> "\n" + each.getName() + " " + each.getUnfit() + ".")
                    .collect(Collectors.joining())
                + cluster.getControllersList().stream()
                    .map(each -> cuts(each) + replacement(each))
                    .collect(Collectors.joining())
                + (cluster.getHubsCount() == 0 ? "" : "\n" + hubs(cluster)));
  }

  private static Table hubs(ClusterStatus cluster) {
    return Table.of(
        "HUB HALL AGENTS CHANNELS RELEASE ADDRESS CERTIFICATE",
        cluster.getHubsList(),
        each ->
            List.of(
                each.getName(),
                each.getHall(),
                each.getAgents(),
                each.getChannels(),
                each.getRelease(),
                each.getAddress(),
                each.getCertificate()));
  }

  private static String cuts(ControllerStatus each) {
    String peers =
        "\n%s is cut from %s. Check the network between their peer ports."
            .formatted(each.getName(), String.join(" and ", each.getCutFromList()));
    String switches =
        "\n%s reaches %d of the switches only through another controller. See: hitless switch list --relayed"
            .formatted(each.getName(), each.getRelayedSwitches());
    return (each.getCutFromCount() > 0 ? peers : "")
        + (each.getRelayedSwitches() > 0 ? switches : "");
  }

  private static String replacement(ControllerStatus each) {
    return each.getReplaced().isEmpty()
        ? ""
        : "\n%s was a spare, and has taken the place of %s. Add another with: hitless cluster add NAME --spare"
            .formatted(each.getName(), each.getReplaced());
  }

  private static List<?> cells(ControllerStatus each, String leader) {
    String role = each.getVoter() ? "voter" : each.getSpare() ? "spare" : "listener";
    String fitness = each.getUnfit().isEmpty() ? "ready" : "unfit";
    String state = each.getCaughtUp() ? fitness : "catching-up";
    return List.of(
        each.getName(),
        each.getName().equals(leader) ? "leader" : role,
        each.getReachable() ? state : "unreachable",
        each.getShardCount(),
        each.getRelease(),
        each.getLevel(),
        each.getLedgerAddress(),
        each.getPeerAddress());
  }
}
