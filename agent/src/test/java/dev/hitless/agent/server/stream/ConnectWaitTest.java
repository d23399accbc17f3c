package dev.hitless.agent.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectWaitTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final EventLoop loop = new DefaultEventLoop();
  private final ConnectWait wait = new ConnectWait();

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void aThreadThatIsBusyWithHandshakesDoesNotUseTheWaitUp() {
    var checks = new AtomicInteger();

    CompletableFuture<Void> over =
        awaitWithAStream(
            () -> {
              if (checks.incrementAndGet() == 2) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2_500));
              }
              return checks.get() < 10 ? 3 : 0;
            });

    assertThat(over).succeedsWithin(PATIENCE);
    assertThat(checks).hasValue(10);
  }

  @Test
  void anAgentThatHasItsStreamsWaitsForTheOthersOfItsProcess() {
    var checks = new AtomicInteger();
    awaitWithAStream(() -> checks.incrementAndGet() < 10 ? 1 : 0);

    assertThat(awaitWithAStream(() -> 0)).succeedsWithin(PATIENCE);
    assertThat(checks).hasValue(10);
  }

  @Test
  void aControllerThatNeverAnswersHoldsUpNoLaterAgent() {
    assertThat(awaitWithAStream(() -> 1)).succeedsWithin(PATIENCE);

    var checks = new AtomicInteger();
    assertThat(awaitWithAStream(() -> checks.getAndIncrement())).succeedsWithin(PATIENCE);
    assertThat(checks).hasValue(1);
  }

  @Test
  void anAgentThatIsTurnedAwayWaitsForItsFirstStream() {
    var checks = new AtomicInteger();

    CompletableFuture<Void> over =
        wait.await(loop, () -> checks.incrementAndGet() < 120 ? 1 : 0, () -> false);

    assertThat(over).succeedsWithin(PATIENCE);
    assertThat(checks).hasValue(120);
  }

  private CompletableFuture<Void> awaitWithAStream(IntSupplier missingStreams) {
    return wait.await(loop, missingStreams, () -> true);
  }
}
