package dev.hitless.agent.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final HandshakeQueue queue = new HandshakeQueue(clock.eventLoop());
  private final Map<String, CompletableFuture<Void>> begun = new LinkedHashMap<>();

  HandshakeQueueTest() {
    clock.freezeTime();
    dial("a", "c1");
    dial("b", "c1");
    dial("c", "c1");
    dial("a", "c2");
  }

  @Test
  void eachControllerGetsOneHandshakeAtATime() {
    assertThat(begun).containsOnlyKeys("a c1", "a c2");

    begun.values().forEach(handshake -> handshake.complete(null));
    clock.runPendingTasks();

    assertThat(begun).containsOnlyKeys("a c1", "a c2", "b c1");
  }

  @Test
  void aStarvedThreadWaitsOnAndAnIdleOneLetsTheNextTry() {
    takeTurns(5, 3_000);
    assertThat(begun).doesNotContainKey("b c1");

    takeTurns(20, 50);
    assertThat(begun).containsKey("b c1").doesNotContainKey("c c1");
  }

  private void dial(String agent, String controller) {
    queue.enter(
        new ControllerAddress(controller, 1),
        () -> begun.computeIfAbsent(agent + " " + controller, _ -> new CompletableFuture<>()));
  }

  private void takeTurns(int count, long eachMs) {
    for (int turn = 0; turn < count; turn++) {
      clock.advanceTimeBy(eachMs, TimeUnit.MILLISECONDS);
      clock.runPendingTasks();
    }
  }
}
