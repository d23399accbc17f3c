package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TakeoverQueueTest {
  @Test
  void aSlowTakeoverKeepsItsTurnUntilItStalls() {
    var loop = new DefaultEventLoop();
    var takeoverQueue = new TakeoverQueue(loop);
    var looks = new AtomicLong();
    var looksBeforeTheNext = new CompletableFuture<Long>();

    loop.execute(
        () -> {
          takeoverQueue.enter(CompletableFuture::new, () -> Math.min(looks.incrementAndGet(), 2));
          takeoverQueue.enter(
              () -> CompletableFuture.runAsync(() -> looksBeforeTheNext.complete(looks.get())),
              () -> 0);
        });

    assertThat(looksBeforeTheNext).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(3L);
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
