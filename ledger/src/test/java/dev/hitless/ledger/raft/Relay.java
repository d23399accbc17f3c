package dev.hitless.ledger.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/** Forwards TCP to a member's current port. While cut it holds all bytes, as a pause would. */
final class Relay implements AutoCloseable {
  private final ServerSocket listener;
  private final IntSupplier targetPort;
  private volatile boolean cut;
  private volatile long delayMs;
  private volatile int largestPiece = Integer.MAX_VALUE;
  private volatile int bytesPerMs = Integer.MAX_VALUE;
  private final AtomicLong bytesUntilCut = new AtomicLong(Long.MAX_VALUE);

  Relay(IntSupplier targetPort) {
    this.targetPort = targetPort;
    try {
      listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofVirtual().start(this::accept);
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void setCut(boolean cut) {
    bytesUntilCut.set(Long.MAX_VALUE);
    this.cut = cut;
  }

  void setDelayMs(long delayMs) {
    this.delayMs = delayMs;
  }

  /** For each connection. */
  void setBytesPerMs(int bytesPerMs) {
    this.bytesPerMs = bytesPerMs;
  }

  /** A connection stalls for good at the first larger piece, as behind a port with a low MTU. */
  void setLargestPiece(int bytes) {
    largestPiece = bytes;
  }

  /** Cuts by itself in the middle of a large message. */
  void cutAfter(long bytes) {
    bytesUntilCut.set(bytes);
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.ofVirtual().start(() -> connect(caller));
      }
    } catch (IOException _) {
      // Closed.
    }
  }

  private void connect(Socket caller) {
    try (caller;
        var callee = new Socket(InetAddress.getLoopbackAddress(), targetPort.getAsInt())) {
      Thread.ofVirtual().start(() -> copy(callee, caller));
      copy(caller, callee);
    } catch (IOException _) {
      // The member is down, and the caller sees its connection close.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        if (bytesUntilCut.addAndGet(-length) < 0) {
          bytesUntilCut.set(Long.MAX_VALUE);
          cut = true;
        }
        while (cut || length > largestPiece) {
          Thread.sleep(5);
        }
        long waitMs = delayMs + length / bytesPerMs;
        if (waitMs > 0) {
          Thread.sleep(waitMs);
        }
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException _) {
      // One end has gone, which closes the other.
    }
  }

  @Override
  public void close() throws IOException {
    cut = false;
    largestPiece = Integer.MAX_VALUE;
    listener.close();
  }
}
