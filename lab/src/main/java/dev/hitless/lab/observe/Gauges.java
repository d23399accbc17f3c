package dev.hitless.lab.observe;

import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.openflow.frame.WallClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Samples memory and table use once a second. Read them once it is closed. */
public final class Gauges implements AutoCloseable {
  public record Sample(long nanos, TableWatch.Use tables, long totalMiB) {}

  private static final int BYTES_TO_MEBIBYTES = 20;

  private final Supplier<Map<Pid, String>> processes;
  private final TableWatch tables;
  private final Map<String, Long> peakMiB = new TreeMap<>();
  private final List<Sample> samples = new ArrayList<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  public Gauges(Supplier<Map<Pid, String>> processes, TableWatch tables) {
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
    now.put("lab", Pid.current().residentBytes() >> BYTES_TO_MEBIBYTES);
    processes
        .get()
        .forEach(
            (pid, name) -> {
              long used = pid.residentBytes() >> BYTES_TO_MEBIBYTES;
              Role role = Role.of(name);
              now.merge(role.plural(), used, Long::sum);
              if (role == Role.CONTROLLER) {
                peakMiB.merge("oneController", used, Math::max);
              }
            });
    long total = now.values().stream().mapToLong(Long::longValue).sum();
    now.put("total", total);
    now.forEach((name, used) -> peakMiB.merge(name, used, Math::max));
    samples.add(new Sample(WallClock.nanos(), tables.sampleUse(), total));
  }
}
