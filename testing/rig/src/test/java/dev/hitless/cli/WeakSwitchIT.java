package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.OwnLab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.workload.Workload;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.RuleSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An agent is upgraded under commits, while it shares one core with its successor and its switch,
 * whose table is 85% full. The successors start from the launcher that ships. The times are printed
 * and not judged; the properties {@code hitless.capacity} and {@code hitless.upgrades} try more.
 */
class WeakSwitchIT {
  private static final String SWITCH = "leaf-1";
  private static final int CAPACITY = Integer.getInteger("hitless.capacity", 20_000);
  private static final int TENANTS = 68;
  private static final int RULES_PER_TENANT = CAPACITY * 85 / 100 / TENANTS;
  private static final int UPGRADES = Integer.getInteger("hitless.upgrades", 1);
  private static final Duration BETWEEN_COMMITS = Duration.ofMillis(50);
  private static final Duration AFTERMATH = Duration.ofSeconds(2);
  private static final Path LAUNCHER =
      Path.of(System.getProperty("hitless.root"), "packaging/bin/hitless");

  private record Timed(Outcome outcome, long tookMs) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private int commits;

  @ParameterizedTest
  @EnumSource
  void anUpgradeOnOneCoreRefusesNoCommit(Dataplane dataplane) throws IOException {
    var switches = List.of(Map.of("id", SWITCH, "capacity", CAPACITY));
    JsonFiles.write(scratch.resolve("fabric.json"), Map.of("switches", switches));
    try (var own = new OwnLab(scratch.resolve("lab"), Workload.in(scratch), dataplane)) {
      Site plain = own.lab().site();
      var jvm = new Jvm(Build.current(), false, Map.of(), List.of(SteppedLab.NO_WARM_UP));
      var site = new Site(plain.dir(), plain.layout(), plain.fabric(), plain.supervisor(), jvm);
      Lab lab = Lab.at(site, Routes.DIRECT);
      LabFile file = lab.start();
      file.write(lab.site().dir().labFile());
      try (HitlessClient client = file.client()) {
        fill(lab, client);
        upgradeOnOneCore(lab, client, dataplane);
      }
    }
  }

  private void fill(Lab lab, HitlessClient client) {
    String apply = "fabric apply -f %s --lab=%s";
    var dir = lab.site().dir();
    Finished.inProcess(apply.formatted(dir.fabricFile(), dir.root()).split(" ")).succeeded();
    for (int tenant = 0; tenant < TENANTS; tenant++) {
      var request = putting(tenant, 1, RULES_PER_TENANT);
      request.setTimeoutMs((int) SteppedLab.PATIENCE.toMillis());
      assertThat(client.commit(request.build()).join()).isInstanceOf(Outcome.Committed.class);
    }
  }

  private void upgradeOnOneCore(Lab lab, HitlessClient client, Dataplane dataplane)
      throws IOException {
    Supervisor supervisor = lab.site().supervisor();
    String core = lastCore();
    Pid serving = supervisor.get(Role.AGENT.processName(1));
    for (Pid pid : List.of(lab.switches().pid(SWITCH).orElseThrow(), serving)) {
      var confine = new ProcessBuilder("taskset", "-acp", core, Long.toString(pid.number()));
      Finished.run(confine, scratch).succeeded();
    }
    commitWhile(client, () -> false, dataplane + " with no upgrade");
    for (int upgrade = 1; upgrade <= UPGRADES; upgrade++) {
      Pid old = serving;
      String name = Role.AGENT.processName(1 + upgrade);
      serving = supervisor.start(name, successor(lab, name, core));
      commitWhile(client, old::isAlive, dataplane + " in upgrade " + upgrade);
      assertThat(serving.isAlive()).as(name + " runs").isTrue();
    }
  }

  private static List<String> successor(Lab lab, String name, String core) {
    var dir = lab.site().dir();
    var command = new ArrayList<>(List.of("taskset", "-c", core));
    command.addAll(List.of("env", "HITLESS_LIB=" + TestLab.JARS, LAUNCHER.toString(), "agent"));
    command.add("--switch=" + SWITCH + "=" + lab.switches().openflow(SWITCH));
    lab.site().layout().controllers().forEach(one -> command.add("--controller=" + one.agents()));
    command.add("--certificates=" + dir.certificates());
    command.add("--data-dir=" + dir.agentDisks());
    command.add("--witness=" + dir.witnesses().resolve(name));
    return command;
  }

  /** Goes on a little longer. Each commit has the usual timeout, and waits for no other. */
  private void commitWhile(HitlessClient client, BooleanSupplier condition, String occasion) {
    var sent = new ArrayList<CompletableFuture<Timed>>();
    for (long left = AFTERMATH.dividedBy(BETWEEN_COMMITS); left > 0; ) {
      assertThat(BETWEEN_COMMITS.multipliedBy(sent.size())).isLessThan(SteppedLab.PATIENCE);
      int number = commits++;
      long sentNanos = System.nanoTime();
      sent.add(
          client
              .commit(putting(number % TENANTS, RULES_PER_TENANT + 1 + number / TENANTS, 1).build())
              .thenApply(end -> new Timed(end, (System.nanoTime() - sentNanos) / 1_000_000)));
      Waiting.pause(BETWEEN_COMMITS);
      left -= condition.getAsBoolean() ? 0 : 1;
    }
    List<Timed> ends = sent.stream().map(CompletableFuture::join).toList();
    assertThat(ends)
        .extracting(Timed::outcome)
        .as(occasion)
        .allMatch(Outcome.Committed.class::isInstance);
    long[] ms = ends.stream().mapToLong(Timed::tookMs).sorted().toArray();
    System.out.printf(
        "%s: %d commits, p50 %d ms, p90 %d ms, slowest %d ms%n",
        occasion, ms.length, ms[ms.length / 2], ms[ms.length * 9 / 10], ms[ms.length - 1]);
  }

  private static CommitRequest.Builder putting(int tenant, int firstPriority, int count) {
    var rule = RuleSpec.newBuilder().setSwitch(SWITCH);
    rule.setAction(ActionSpec.newBuilder().setDrop(true));
    var rules = Items.newBuilder();
    IntStream.range(0, count).forEach(i -> rules.addRules(rule.setPriority(firstPriority + i)));
    return CommitRequest.newBuilder()
        .setTenant("tenant-" + tenant)
        .setPut(rules)
        .setWait(CommitState.IN_FORCE);
  }

  /** Of those that this process may use. */
  private static String lastCore() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list"))
        .map(line -> line.replaceAll(".*\\D", ""))
        .findAny()
        .orElseThrow();
  }
}
