package dev.hitless.cli;

import com.google.protobuf.util.JsonFormat;
import dev.hitless.agent.server.stream.ControllerAddress;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.layout.Halls;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.workload.Workload;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PutFabricRequest;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a fabric behind hubs costs a real controller: at rest, when a hub dies, and when the
 * controller returns. The hubs' agents are imaginary, so 24,000 switches need only a few cores.
 *
 * <p>It takes a workload's folder, of which it uses only the fabric, and an empty folder for the
 * lab. Give it {@code -Dhitless.root=.} after a build.
 */
final class HubBenchmark {
  private static final Duration REST = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration ASKING_PERIOD = Duration.ofMillis(500);
  private static final int MS_PER_TICK = 10;

  private final SteppedLab stepped;
  private final Lab lab;
  private final List<ControllerSite> controllers;
  private final List<ImaginaryHub> hubs = new ArrayList<>();
  private final EventLoopGroup loops = Endpoint.newLoops(2, "hubs");
  private final int switches;

  private HubBenchmark(SteppedLab stepped, int switches) {
    this.stepped = stepped;
    this.switches = switches;
    lab = Lab.at(stepped.site, Routes.DIRECT);
    controllers = stepped.site.layout().controllers();
  }

  public static void main(String[] args) throws IOException {
    var workload = Workload.in(Path.of(args[0]));
    try (var stepped =
        new SteppedLab(Files.createDirectories(Path.of(args[1])), List.of("unused"))) {
      new HubBenchmark(stepped, workload.fabric().capacities().size()).play(workload);
    }
    System.exit(0);
  }

  private void play(Workload workload) throws IOException {
    controllers.forEach(one -> lab.controllers().start(one.name(), stepped.site.jvm()));
    lab.controllers().found();
    controllers.forEach(one -> lab.controllers().awaitReady(one.name()));
    lab.describe().write(stepped.site.dir().labFile());
    var fabric = PutFabricRequest.newBuilder();
    JsonFormat.parser().ignoringUnknownFields().merge(workload.fabricText(), fabric);
    Map<String, String> halls =
        Halls.of(workload, OptionalInt.of(2), OptionalInt.empty()).bySwitch();
    fabric.getSwitchesBuilderList().forEach(each -> each.setHall(halls.get(each.getId())));
    stepped
        .clientOf(controllers)
        .call(OperatorGrpc.getPutFabricMethod(), fabric.build(), PATIENCE)
        .join();
    ControllerSite follower =
        controllers.stream()
            .filter(one -> stepped.metric(one, "is_leader") == 0)
            .findFirst()
            .orElseThrow();

    measure("first hellos", follower, () -> startHubs(halls), this::areAllAtRest);
    Waiting.pause(REST);
    measure("rest", follower, () -> Waiting.pause(REST), () -> true);
    measure(
        "a hub dies",
        follower,
        () -> {
          long surveys = ImaginaryHub.SURVEYS.sum();
          hubs.getFirst().close();
          hubs.get(1).carry();
          Waiting.require(
              PATIENCE,
              () -> ImaginaryHub.SURVEYS.sum() > surveys + 1_000,
              () -> "no channel has moved");
        },
        this::areAllAtRest);
    lab.site().supervisor().terminate(follower.name()).awaitDeath();
    await(() -> controllers.stream().filter(one -> one != follower).allMatch(this::isAtRest));
    lab.controllers().start(follower.name(), stepped.site.jvm());
    measure(
        "return: votes",
        follower,
        () -> lab.controllers().awaitVoting(follower.name()),
        () -> true);
    measure(
        "return: reaches all",
        follower,
        () -> {},
        () -> lab.controllers().isReady(follower.name()) && reachesAll(follower));
    measure("return: all surveyed", follower, () -> {}, this::areAllAtRest);
  }

  private void startHubs(Map<String, String> halls) {
    var byHall = new TreeMap<String, List<ImaginaryHub.Agent>>();
    long number = 0;
    for (Map.Entry<String, String> each : halls.entrySet()) {
      byHall
          .computeIfAbsent(each.getValue(), _ -> new ArrayList<>())
          .add(new ImaginaryHub.Agent(each.getKey(), ++number));
    }
    Path folder = stepped.site.dir().certificates();
    var addresses =
        new ControllerList(
            controllers.stream().map(one -> ControllerAddress.parse(one.agents())).toList(),
            true,
            false);
    byHall.forEach(
        (hall, agents) -> {
          EventLoop loop = loops.next();
          for (String name : List.of(hall + "-a", hall + "-b")) {
            Authority.in(folder).issueHub(name, hall);
            hubs.add(
                new ImaginaryHub(
                    name,
                    Credentials.load(folder, Identity.hub(name, hall)),
                    addresses,
                    loop,
                    agents));
          }
          hubs.get(hubs.size() - 2).carry();
        });
  }

  private boolean areAllAtRest() {
    return controllers.stream().allMatch(this::isAtRest);
  }

  private boolean isAtRest(ControllerSite one) {
    return reachesAll(one) && stepped.metric(one, "switches_unreconciled") == 0;
  }

  private boolean reachesAll(ControllerSite one) {
    return stepped.metric(one, "switches_reachable") == switches;
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Waiting.pause(ASKING_PERIOD);
    }
  }

  private void measure(
      String what, ControllerSite controller, Runnable begin, BooleanSupplier isOver)
      throws IOException {
    Path process = Path.of("/proc/" + lab.site().supervisor().get(controller.name()).number());
    Map<String, Long> before = cpuMsByThread(process);
    ImaginaryHub.SURVEYS.reset();
    ImaginaryHub.MESSAGES.reset();
    long beganNanos = System.nanoTime();
    begin.run();
    await(isOver);
    Map<String, Long> used = cpuMsByThread(process);
    used.replaceAll((name, ms) -> ms - before.getOrDefault(name, 0L));
    try (Stream<Path> files = Files.list(process.resolve("fd"))) {
      System.out.printf(
          "%-22s %6.1f s, %,d ms of CPU, %d files; all controllers sent %,d surveys in %,d messages%n    %s%n",
          what,
          (System.nanoTime() - beganNanos) / 1e9,
          used.values().stream().mapToLong(ms -> Math.max(0, ms)).sum(),
          files.count(),
          ImaginaryHub.SURVEYS.sum(),
          ImaginaryHub.MESSAGES.sum(),
          used.entrySet().stream()
              .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
              .limit(7)
              .map(String::valueOf)
              .collect(Collectors.joining(", ")));
    }
  }

  /** Threads whose names differ only in their numbers count together. */
  private static Map<String, Long> cpuMsByThread(Path process) throws IOException {
    var used = new TreeMap<String, Long>();
    try (Stream<Path> tasks = Files.list(process.resolve("task"))) {
      for (Path task : tasks.toList()) {
        try {
          String stat = Files.readString(task.resolve("stat"));
          String name =
              stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'))
                  .replaceAll("[-#\\d]+$", "");
          String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
          used.merge(
              name,
              MS_PER_TICK * (Long.parseLong(fields[11]) + Long.parseLong(fields[12])),
              Long::sum);
        } catch (IOException _) {
          // The thread has just ended.
        }
      }
    }
    return used;
  }
}
