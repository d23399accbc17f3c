package dev.hitless.lab.report;

import dev.hitless.lab.observe.CpuTime;
import dev.hitless.lab.observe.Gauges.Sample;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * How many of the machine's cores were at work during a run, and how many its host took away.
 *
 * @param mostStolenCores in the worst second
 */
public record HostLoad(double busyCores, double stolenCores, double mostStolenCores) {
  static HostLoad over(List<Sample> samples) {
    if (samples.size() < 2) {
      return new HostLoad(0, 0, 0);
    }
    return new HostLoad(
        cores(samples.getFirst(), samples.getLast(), CpuTime::busySeconds),
        cores(samples.getFirst(), samples.getLast(), CpuTime::stolenSeconds),
        IntStream.range(1, samples.size())
            .mapToDouble(at -> cores(samples.get(at - 1), samples.get(at), CpuTime::stolenSeconds))
            .max()
            .orElseThrow());
  }

  private static double cores(Sample from, Sample until, ToDoubleFunction<CpuTime> seconds) {
    double spent = seconds.applyAsDouble(until.cpuTime()) - seconds.applyAsDouble(from.cpuTime());
    return Spread.round(spent * 1e9 / (until.nanos() - from.nanos()));
  }
}
