package dev.hitless.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.observe.CpuTime;
import dev.hitless.lab.observe.Gauges;
import dev.hitless.lab.observe.TableWatch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HostLoadTest {
  @Test
  void stolenTimeIsGivenInCoresOverTheRunAndInItsWorstSecond() {
    List<Gauges.Sample> samples =
        List.of(
            sample(10, "cpu  1000 0 500 9000 70 0 0 40 0 0"),
            sample(11, "cpu  1200 0 550 9100 80 20 30 40 0 0"),
            sample(12, "cpu  1250 50 550 9150 90 20 30 340 0 0"));

    assertThat(HostLoad.over(samples)).isEqualTo(new HostLoad(2, 1.5, 3));
  }

  private static Gauges.Sample sample(long second, String line) {
    return new Gauges.Sample(
        second * 1_000_000_000,
        CpuTime.parse(line),
        new TableWatch.Use(0, 0),
        0,
        Map.of(),
        Map.of());
  }
}
