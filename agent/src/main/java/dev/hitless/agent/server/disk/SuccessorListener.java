package dev.hitless.agent.server.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Unix socket at which an agent answers successors of the same user, one at a time. */
final class SuccessorListener {
  private static final Logger log = LoggerFactory.getLogger(SuccessorListener.class);

  interface Answer {
    void writeTo(OutputStream successor)
        throws IOException, ExecutionException, InterruptedException;
  }

  private SuccessorListener() {}

  /** Until the thread that it returns is interrupted. The socket's file stays. */
  static Thread start(Path path, Answer answer) {
    return Thread.startVirtualThread(
        () -> {
          try (var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            Files.deleteIfExists(path);
            listener.bind(UnixDomainSocketAddress.of(path));
            while (true) {
              give(listener.accept(), path, answer);
            }
          } catch (ClosedByInterruptException | InterruptedException _) {
            // The agent no longer serves.
          } catch (IOException e) {
            log.info("A successor must do without {}: {}", path, e.toString());
          }
        });
  }

  private static void give(SocketChannel successor, Path path, Answer answer)
      throws InterruptedException {
    try (successor) {
      var peer = successor.getOption(ExtendedSocketOptions.SO_PEERCRED);
      if (peer.user().equals(Files.getOwner(path))) {
        answer.writeTo(Channels.newOutputStream(successor));
      }
    } catch (IOException | ExecutionException e) {
      log.debug("A successor has left {} with no answer", path, e);
    }
  }
}
