package dev.hitless.agent.server.disk;

import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.agent.core.tables.TableCopyCodec;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where an agent gives a {@link TableCopy} to a successor of the same user. Whatever goes wrong,
 * the successor only has to read the switch instead.
 *
 * @param timer ends the waits that take too long
 */
public record HandoverSocket(Path path, ScheduledExecutorService timer) {
  private static final Logger log = LoggerFactory.getLogger(HandoverSocket.class);

  /** A predecessor that hangs serves nobody meanwhile, so it is not waited for long. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(500);

  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(10);

  /** Answers one successor at a time, until the thread that it returns is interrupted. */
  public Thread serve(Supplier<Future<Optional<TableCopy>>> copies) {
    return SuccessorListener.start(
        path,
        out -> {
          if (copies.get().get().orElse(null) instanceof TableCopy copy) {
            TableCopyCodec.write(copy, out);
          }
        });
  }

  /** Never fails. */
  public CompletableFuture<Optional<TableCopy>> ask() {
    var copy = new CompletableFuture<Optional<TableCopy>>();
    Thread.startVirtualThread(
        () -> {
          try {
            copy.complete(Optional.of(receive()));
          } catch (IOException e) {
            log.debug("No tables have come from {}", path, e);
          } finally {
            copy.complete(Optional.empty());
          }
        });
    return copy;
  }

  private TableCopy receive() throws IOException {
    Future<?> unanswered = interruptAfter(ANSWER_TIMEOUT);
    Future<?> unfinished = interruptAfter(TRANSFER_TIMEOUT);
    try (var predecessor = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
      var in = new PushbackInputStream(Channels.newInputStream(predecessor));
      in.unread(in.readNBytes(1));
      unanswered.cancel(false);
      return TableCopyCodec.read(in);
    } finally {
      unanswered.cancel(false);
      unfinished.cancel(false);
    }
  }

  private Future<?> interruptAfter(Duration time) {
    return timer.schedule(
        Thread.currentThread()::interrupt, time.toMillis(), TimeUnit.MILLISECONDS);
  }
}
