package dev.hitless.agent.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Agents that have lost a controller, on a stepped clock. */
class ReconnectPacerTest {
  private static final ControllerAddress AWAY = new ControllerAddress("c1", 7101);

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final List<Long> dialsMs = new ArrayList<>();
  private long nowMs;

  ReconnectPacerTest() {
    clock.freezeTime();
  }

  @Test
  void aLoneAgentDialsAboutThreeTimesASecondAndNotInStepWithOthers() {
    keepMissing(new ReconnectPacer(clock.eventLoop(), 1));

    run(300_000);

    // 923 on average, with a standard deviation of 15.
    assertThat(dialsMs).hasSizeBetween(750, 1_100);
    assertThat(gapsMs())
        .allMatch(gap -> gap >= 50 && gap <= 600)
        .anyMatch(gap -> gap < 200)
        .anyMatch(gap -> gap > 450);
  }

  @Test
  void theAgentsOfOneProcessTakeTurnsToDialEveryFiftyMilliseconds() {
    var reconnectPacer = new ReconnectPacer(clock.eventLoop(), 240);
    IntStream.range(0, 240).forEach(_ -> keepMissing(reconnectPacer));

    run(1_000);

    assertThat(dialsMs).hasSize(20);
  }

  @Test
  void eachThatGetsThroughLetsOneMoreDialAndSoDoesEachPeriod() {
    ReconnectPacer reconnectPacer = withDialsThatHang(240);
    run(50);

    reconnectPacer.reached(AWAY);

    run(50);
    assertThat(dialsMs).containsExactly(50L, 50L, 100L);

    IntStream.range(3, 240).forEach(_ -> reconnectPacer.reached(AWAY));
    assertThat(dialsMs).hasSize(240);
  }

  @Test
  void aDialThatHangsHoldsTheOthersUpForASecond() {
    withDialsThatHang(240);

    run(2_000);

    assertThat(dialsMs).containsExactly(50L, 1_100L);
  }

  private void keepMissing(ReconnectPacer reconnectPacer) {
    reconnectPacer.enqueue(
        AWAY,
        () -> {
          dialsMs.add(nowMs);
          reconnectPacer.missed(AWAY);
          keepMissing(reconnectPacer);
        });
  }

  private ReconnectPacer withDialsThatHang(int agents) {
    var reconnectPacer = new ReconnectPacer(clock.eventLoop(), agents);
    IntStream.range(0, agents).forEach(_ -> reconnectPacer.enqueue(AWAY, () -> dialsMs.add(nowMs)));
    return reconnectPacer;
  }

  private List<Long> gapsMs() {
    return IntStream.range(1, dialsMs.size())
        .mapToObj(dial -> dialsMs.get(dial) - dialsMs.get(dial - 1))
        .toList();
  }

  private void run(long forMs) {
    for (long step = 0; step < forMs; step++) {
      nowMs++;
      clock.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      clock.runScheduledPendingTasks();
    }
  }
}
