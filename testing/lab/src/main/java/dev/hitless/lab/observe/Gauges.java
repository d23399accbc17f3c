package dev.hitless.lab.observe;

import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.openflow.frame.WallClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Samples processor time, memory, disks and table use once a second. Read them once it is closed.
 */
public final class Gauges implements AutoCloseable {
  /**
   * @param partsMiB the memory of each controller, and of the other roles together
   * @param disksMiB by controller
   */
  public record Sample(
      long nanos,
      CpuTime cpuTime,
      TableWatch.Use tables,
      long totalMiB,
      Map<String, Long> partsMiB,
      Map<String, Long> disksMiB) {}

  private static final int MEBIBYTE_SHIFT = 20;

  private final Supplier<Map<Pid, String>> processes;
  private final Function<String, Path> disks;
  private final TableWatch tables;
  private final Map<String, Long> peakMiB = new TreeMap<>();
  private final List<Sample> samples = new ArrayList<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  public Gauges(
      Supplier<Map<Pid, String>> processes, Function<String, Path> disks, TableWatch tables) {
    this.disks = disks;
    this.processes = processes;
    this.tables = tables;
    timer.scheduleWithFixedDelay(this::sample, 0, 1, TimeUnit.SECONDS);
  }

  /** The most that was held at once: by each role together, by one controller, and by all. */
  public Map<String, Long> peakMiB() {
    return peakMiB;
  }

  public List<Sample> samples() {
    return samples;
  }

  @Override
  public void close() {
    timer.close();
  }

  private void sample() {
    Map<String, Long> now = new HashMap<>();
    now.put("lab", Pid.current().residentBytes() >> MEBIBYTE_SHIFT);
    Map<String, Long> parts = new TreeMap<>(now);
    Map<String, Long> disksMiB = new TreeMap<>();
    processes
        .get()
        .forEach(
            (pid, name) -> {
              long used = pid.residentBytes() >> MEBIBYTE_SHIFT;
              Role role = Role.of(name);
              now.merge(role.plural(), used, Long::sum);
              parts.merge(role == Role.CONTROLLER ? name : role.plural(), used, Long::sum);
              if (role == Role.CONTROLLER) {
                disksMiB.put(name, bytesIn(disks.apply(name), new HashSet<>()) >> MEBIBYTE_SHIFT);
                peakMiB.merge("oneController", used, Math::max);
              }
            });
    long total = now.values().stream().mapToLong(Long::longValue).sum();
    now.put("total", total);
    now.forEach((name, used) -> peakMiB.merge(name, used, Math::max));
    samples.add(
        new Sample(WallClock.nanos(), CpuTime.now(), tables.sampleUse(), total, parts, disksMiB));
  }

  /** A snapshot shares its files with the live store, and they count once. */
  private static long bytesIn(Path path, Set<Object> counted) {
    try {
      var attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (!attributes.isDirectory()) {
        return counted.add(attributes.fileKey()) ? attributes.size() : 0;
      }
      try (Stream<Path> entries = Files.list(path)) {
        return entries.mapToLong(entry -> bytesIn(entry, counted)).sum();
      }
    } catch (IOException | UncheckedIOException deletedMeanwhile) {
      return 0;
    }
  }
}
