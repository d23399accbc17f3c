package dev.hitless.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.history.Event.Expectation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThroughputTest {
  @Test
  void aStepCountsWhatWasDoneInItsTimeAndNotWhatItLeft() {
    List<CommitTiming> commits =
        IntStream.rangeClosed(0, 300)
            .mapToObj(
                n -> {
                  double doneMs = n * 20;
                  return new CommitTiming(
                      "r" + n,
                      "step",
                      Expectation.COMMIT,
                      n * 10,
                      n * 10,
                      doneMs,
                      doneMs,
                      doneMs,
                      doneMs,
                      true,
                      "acme",
                      List.of());
                })
            .toList();

    assertThat(Throughput.byLabel(commits)).containsEntry("step", new Throughput(100, 50, 50));
  }
}
