package dev.hitless.lab.process;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The command line that starts a hitless process, with JVM flags to fit its role and size.
 *
 * @param extraFlags come last, so they win
 */
public record Jvm(Build build, Map<Role, List<String>> extraFlags) {
  private static final String MAIN_CLASS = "dev.hitless.cli.Hitless";
  private static final long MEBIBYTE = 1 << 20;
  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          // The counters live in a mapped file, and a safepoint that touches it waits for the disk.
          "-XX:+PerfDisableSharedMem");

  /**
   * How much one process serves.
   *
   * @param capacity of those switches' rule tables together
   */
  public record Load(int switches, long capacity) {}

  public Jvm withBuild(Build other) {
    return new Jvm(other, extraFlags);
  }

  public List<String> command(Role role, Load load, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(COMMON);
    command.addAll(role == Role.CONTROLLER ? controllerFlags(load) : switchSideFlags(load));
    command.addAll(extraFlags.getOrDefault(role, List.of()));
    command.addAll(List.of("-cp", build.classPath(), MAIN_CLASS));
    command.addAll(arguments);
    return command;
  }

  private static List<String> controllerFlags(Load load) {
    long heap = Math.min(1024 + 64 * load.capacity() / MEBIBYTE, 3072);
    return List.of("-Xmx" + heap + "m", "-XX:+UseZGC");
  }

  private static List<String> switchSideFlags(Load load) {
    String heap = "-Xmx" + (256 + 400 * load.capacity() / MEBIBYTE) + "m";
    if (load.switches() == 1) {
      // A lab has hundreds of these, each nearly idle, so they are tuned for memory and start-up.
      return List.of(
          heap,
          "-Xms24m",
          "-Xmn12m",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=1");
    }
    int cores = Math.clamp(load.switches() / 16, 2, 8);
    return List.of(
        heap, "-Xms64m", "-Xmn32m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=" + cores);
  }
}
