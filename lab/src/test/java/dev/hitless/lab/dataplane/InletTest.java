package dev.hitless.lab.dataplane;

import static dev.hitless.lab.dataplane.Inlet.LEFT_IN_SOCKETS;
import static dev.hitless.lab.dataplane.Inlet.MOST_QUEUED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InletTest {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final Inlet inlet = new Inlet(timers::add);
  private final List<Integer> delivered = new ArrayList<>();

  @Test
  void aWokenSwitchGetsItsQueueOneAtATimeAndNewFramesAtOnce() {
    freezeWithQueued(3);

    inlet.thaw();
    pass(9);
    assertThat(delivered).containsExactly(0, 9);
    timers.remove().run();
    assertThat(delivered).containsExactly(0, 9, 1);
  }

  @Test
  void aSecondPauseStopsTheQueueAndDoesNotDoubleItsPace() {
    freezeWithQueued(3);
    inlet.thaw();
    inlet.freeze();
    inlet.thaw();
    assertThat(timers).hasSize(1);

    inlet.freeze();
    runTimers();
    assertThat(delivered).containsExactly(0);
    inlet.thaw();
    runTimers();
    assertThat(delivered).containsExactly(0, 1, 2);
  }

  @Test
  void aFullQueueDropsTheNewest() {
    freezeWithQueued(MOST_QUEUED + 1);

    inlet.thaw();
    runTimers();
    assertThat(delivered).hasSize(MOST_QUEUED).endsWith(MOST_QUEUED - 1);
  }

  private void freezeWithQueued(int frames) {
    inlet.freeze();
    IntStream.range(-LEFT_IN_SOCKETS, frames).forEach(this::pass);
    assertThat(delivered).hasSize(LEFT_IN_SOCKETS);
    delivered.clear();
  }

  private void pass(int frame) {
    inlet.pass(() -> delivered.add(frame));
  }

  private void runTimers() {
    while (!timers.isEmpty()) {
      timers.remove().run();
    }
  }
}
