package dev.hitless.lab.command;

import dev.hitless.lab.LabException;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.generate.Generator;
import dev.hitless.lab.generate.Recipe;
import dev.hitless.lab.generate.Scenario;
import dev.hitless.lab.hosts.HostsTour;
import dev.hitless.lab.process.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hitless demo}: a short lab run on a workload of its own. */
@Command(
    name = "demo",
    description = "Commit changes to a small network under probes, while its controllers fail.",
    mixinStandardHelpOptions = true)
public final class DemoCommand extends LabStep {
  private static final double SCALE = 0.001;
  private static final int SECONDS = 20;
  private static final int COMMITS_PER_SECOND = 20;

  /** On fewer, twenty processes that start at once keep the lab from hearing its switches. */
  private static final int CORES_FOR_A_PROCESS_EACH = 8;

  private static final int SWITCHES_IN_A_SHARED_PROCESS = 5;
  private static final int PROBES_PER_CORE = 625;
  private static final int MAX_PROBES_PER_SECOND = 5_000;

  private static final String INTRODUCTION =
      """
      Three controllers and ten switches, with an agent beside each switch.
      For 20 seconds, operators commit 20 changes a second. Probes flow all the while, and each
      records the rule that it hits at every hop. Meanwhile every agent is replaced, one leader is
      killed, and the next is frozen and wakes up as a zombie. In the end a checker demands that
      every probe was handled by exactly one committed version, and that none was lost.
      """;

  private static final List<String> FAULTS =
      List.of(
          "{\"atMs\": 1000, \"do\": \"upgradeAgents\", \"batch\": 5}",
          "{\"atMs\": 6000, \"do\": \"killController\", \"target\": \"leader\", \"forMs\": 1000}",
          "{\"atMs\": 16000, \"do\": \"pauseController\", \"target\": \"leader\", \"forMs\": 3000}");

  @Option(names = "--dir", paramLabel = "DIR", description = "Default: a folder under /tmp.")
  private @Nullable Path root;

  @Option(names = "--stay-up", description = "Leave the network running, and print its address.")
  private boolean stayUp;

  private static void showRealHosts(Path dir) {
    if (!HostsTour.canRun()) {
      System.out.println(
          "As root, with python3, busybox, ip and ethtool, the demo begins with real Linux hosts.\n");
      return;
    }
    System.out.println("First, two unmodified Linux hosts on a fabric of four switches.");
    try {
      HostsTour.run(
          Files.createTempDirectory(Files.createDirectories(dir), "h"),
          Dataplane.BUILTIN,
          line -> System.out.println("  " + line));
    } catch (IOException e) {
      throw new LabException("can't run the real hosts", e);
    }
    System.out.println();
  }

  @Override
  boolean perform() {
    Path dir = root == null ? Scratch.folder("demo") : root;
    showRealHosts(dir);
    System.out.println(INTRODUCTION);
    Path workload = dir.resolve("workload");
    try {
      Recipe recipe = Recipe.of(Scenario.STEADY, SCALE, 1);
      Generator.write(recipe.lasting(SECONDS).atRate(COMMITS_PER_SECOND), workload);
      Files.write(workload.resolve("faults.jsonl"), FAULTS);
    } catch (IOException e) {
      throw new LabException("can't write " + workload, e);
    }
    int perProcess = Parallel.CORES < CORES_FOR_A_PROCESS_EACH ? SWITCHES_IN_A_SHARED_PROCESS : 1;
    int probeRate = Math.min(MAX_PROBES_PER_SECOND, PROBES_PER_CORE * Parallel.CORES);
    int exitCode =
        new CommandLine(new RunCommand())
            .execute(
                "--workload=" + workload,
                "--report=" + dir.resolve("report.json"),
                "--switches-per-process=" + perProcess,
                "--probe-rate=" + probeRate,
                "--warm-up-s=3",
                "--stay-up=" + stayUp);
    if (exitCode != CommandLine.ExitCode.USAGE) {
      System.out.println("The plots are in " + dir.resolve("report.html"));
    }
    return exitCode == CommandLine.ExitCode.OK;
  }
}
