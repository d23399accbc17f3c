package dev.hitless.agent.server.disk;

import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Where an agent that serves tells a successor whether it hears any controller. */
public record HearingSocket(Path path) {
  private static final int YES = 1;

  /** An agent that is silent for so long is lost to the controllers too. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

  /** Until the thread that it returns is interrupted. */
  public Thread serve(Supplier<Future<Boolean>> hears) {
    return SuccessorListener.start(path, out -> out.write(hears.get().get() ? YES : 0));
  }

  /** Of an agent that runs. One that does not listen, as before 0.6.0, may. Never fails. */
  public CompletableFuture<Boolean> mayHearAController() {
    var answer = new CompletableFuture<Boolean>();
    Thread asking = Thread.startVirtualThread(() -> answer.complete(ask()));
    return answer
        .completeOnTimeout(false, ANSWER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> asking.interrupt());
  }

  private boolean ask() {
    try (var predecessor = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
      return Channels.newInputStream(predecessor).read() == YES;
    } catch (IOException cantSay) {
      return true;
    }
  }
}
