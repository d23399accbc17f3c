package dev.hitless.lab.observe;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The processor time of this whole machine since it started, in seconds of one core.
 *
 * @param stolenSeconds for which a virtual machine had work, and its host ran something else
 */
public record CpuTime(double busySeconds, double stolenSeconds) {
  private static final double TICKS_PER_SECOND = 100;

  static CpuTime now() {
    try {
      return parse(Files.readAllLines(Path.of("/proc/stat")).getFirst());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The line is: cpu user nice system idle iowait irq softirq steal, and more. */
  public static CpuTime parse(String line) {
    long[] ticks = Stream.of(line.split(" +", -1)).skip(1).mapToLong(Long::parseLong).toArray();
    long busy = ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6];
    return new CpuTime(busy / TICKS_PER_SECOND, ticks[7] / TICKS_PER_SECOND);
  }
}
