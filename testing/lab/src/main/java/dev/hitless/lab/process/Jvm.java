package dev.hitless.lab.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The command line that starts a hitless process, with JVM flags to fit its role and size.
 *
 * @param cached whether to start from the build's {@link StartCaches}, if it has them
 * @param extraFlags come last, so they win
 * @param controllerOptions for the controller itself, and not its JVM
 * @param controllerLauncher words to put before a controller's command
 */
public record Jvm(
    Build build,
    boolean cached,
    Map<Role, List<String>> extraFlags,
    List<String> controllerOptions,
    List<String> controllerLauncher) {
  private static final String MAIN_CLASS = "dev.hitless.cli.Hitless";
  private static final int FEW_AGENTS = 50;

  /** A pause stops all the switches of a process, and every wide commit has some of them. */
  private static final List<String> SHORT_PAUSES =
      List.of(
          "-XX:-UseSerialGC",
          "-XX:+UseParallelGC",
          "-XX:-UseAdaptiveSizePolicy",
          "-XX:ParallelGCThreads=4");

  private static final long MEBIBYTE = 1 << 20;

  /**
   * How much one process serves.
   *
   * @param capacity of those switches' rule tables together
   */
  public record Load(int switches, long capacity) {}

  public Jvm(Build build, boolean cached, Map<Role, List<String>> extraFlags) {
    this(build, cached, extraFlags, List.of());
  }

  public Jvm(
      Build build,
      boolean cached,
      Map<Role, List<String>> extraFlags,
      List<String> controllerOptions) {
    this(build, cached, extraFlags, controllerOptions, List.of());
  }

  public Jvm withBuild(Build other) {
    return new Jvm(other, cached, extraFlags, controllerOptions, controllerLauncher);
  }

  public List<String> command(Role role, Load load, List<String> arguments) {
    List<String> command = shippedCommand("every", "server", role.jvmKind());
    command.add("-Djava.library.path=" + build.nativeCode());
    command.addAll(
        switch (role) {
          case CONTROLLER -> List.of();
          case HUB -> shipped("hub");
          case AGENT -> agentFlags(load);
          case SWITCH -> switchFlags(load);
        });
    if (role != Role.CONTROLLER && role != Role.HUB && load.switches() > FEW_AGENTS) {
      command.addAll(SHORT_PAUSES);
    }
    if (cached && Files.exists(build.cache(role))) {
      command.add("-XX:SharedArchiveFile=" + build.cache(role));
      // Mapped at a random address, the cache is patched, and processes no longer share it.
      command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
    }
    command.addAll(extraFlags.getOrDefault(role, List.of()));
    command.addAll(List.of("-cp", build.classPath(), MAIN_CLASS));
    command.addAll(arguments);
    if (role == Role.CONTROLLER) {
      command.addAll(0, controllerLauncher);
    }
    return command;
  }

  /** The command line of one of the lab's own commands, from the build that this process runs. */
  public static List<String> labCommand(String... arguments) {
    List<String> command = shippedCommand("every");
    command.addAll(List.of("-cp", Build.current().classPath(), MAIN_CLASS, "lab"));
    command.addAll(List.of(arguments));
    return command;
  }

  /** Java, with the flags of these files of {@code packaging/jvm}, which the launcher uses too. */
  static List<String> shippedCommand(String... names) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    for (String name : names) {
      command.addAll(shipped(name));
    }
    return command;
  }

  private static List<String> shipped(String name) {
    try (InputStream file = Jvm.class.getResourceAsStream(name + ".options")) {
      String text = new String(requireNonNull(file, name).readAllBytes(), UTF_8);
      return text.lines().filter(line -> line.startsWith("-")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  // The optimising compiler pays only in a process that has many agents' work to do.
  private static List<String> agentFlags(Load load) {
    // Reached only while one write or re-read covers a whole table, whose flows are then unpacked.
    long mostMiB = 256 + 700 * load.capacity() / MEBIBYTE;
    // Growing takes a full collection, which stops the agents that have already taken over.
    long tablesMiB = 64 * load.capacity() / MEBIBYTE;
    return small(load, tablesMiB, mostMiB, load.switches() <= FEW_AGENTS);
  }

  private static List<String> switchFlags(Load load) {
    return small(load, 0, 256 + 250 * load.capacity() / MEBIBYTE, load.switches() == 1);
  }

  /** A lab has up to hundreds of these, so they are tuned for memory and for start-up. */
  private static List<String> small(
      Load load, long tablesMiB, long heapMiB, boolean quickCompilerOnly) {
    boolean alone = load.switches() == 1;
    int youngMiB = alone ? 12 : Math.clamp(load.switches() / 2, 32, 120);
    return List.of(
        "-Xmx" + heapMiB + "m",
        "-Xms" + (2 * youngMiB + tablesMiB) + "m",
        "-Xmn" + youngMiB + "m",
        "-XX:SurvivorRatio=2",
        "-XX:TieredStopAtLevel=" + (quickCompilerOnly ? 1 : 4),
        "-XX:ActiveProcessorCount=" + (alone ? 1 : Math.clamp(load.switches() / 16, 2, 8)));
  }
}
