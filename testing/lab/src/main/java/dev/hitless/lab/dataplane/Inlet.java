package dev.hitless.lab.dataplane;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Flow control for one Open vSwitch, so that frames are lost only while it is frozen. Each port's
 * frames go in order, as fast as the switch reads them. The edge ports take turns, since a backlog
 * on all of them at once would overrun the uplinks, which hold 100 frames. Frames from links carry
 * a version, and never wait for a turn. See journal/decisions/paused-open-vswitch.md. Thread-safe.
 */
final class Inlet {
  /** For each port, and about what a direct link holds. It is the later frames that are lost. */
  static final int MAX_FRAMES_WHILE_FROZEN = 384;

  /** The way into one port. */
  interface Socket {
    /** Calls back, on a fresh stack, once the socket has taken the frame or is found closed. */
    void write(byte[] frame, Runnable then);
  }

  private final SequencedMap<Socket, Queue<byte[]>> waiting = new LinkedHashMap<>();
  private final Map<Socket, Integer> offeredWhileFrozen = new HashMap<>();
  private boolean frozen;
  private boolean writing;

  /** Whether there is room for one more frame at that port. */
  synchronized boolean admits(Socket socket) {
    return !frozen || offeredWhileFrozen.merge(socket, 1, Integer::sum) <= MAX_FRAMES_WHILE_FROZEN;
  }

  /** For an edge port. Returns false if the frame is lost. */
  synchronized boolean queue(Socket socket, byte[] frame) {
    if (!admits(socket)) {
      return false;
    }
    waiting.computeIfAbsent(socket, _ -> new ArrayDeque<>()).add(frame);
    if (!writing) {
      beginTurn();
    }
    return true;
  }

  synchronized void setFrozen(boolean frozen) {
    this.frozen = frozen;
    offeredWhileFrozen.clear();
  }

  /** What comes for that port meanwhile waits behind the other ports. */
  private synchronized void beginTurn() {
    var oldest = waiting.pollFirstEntry();
    writing = oldest != null;
    if (oldest != null) {
      write(oldest.getKey(), oldest.getValue());
    }
  }

  private void write(Socket socket, Queue<byte[]> frames) {
    if (frames.isEmpty()) {
      beginTurn();
    } else {
      socket.write(frames.remove(), () -> write(socket, frames));
    }
  }
}
