package dev.hitless.softswitch.host;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/**
 * Stands in for BFD, which would take four million frames a second in a lab of full size. A switch
 * that is paused or switched off tells its neighbours so after the time that BFD would take, and
 * again when it is back. A dead process is noticed by a lost frame. Any thread may use this.
 */
final class LinkLiveness {
  static final long DETECTION_MS = 60;

  /** Shorter than any Ethernet frame. */
  static final byte[] GONE = {0};

  static final byte[] BACK = {1};

  /** The answer to {@link #BACK}. */
  static final byte[] HERE = {2};

  private final Set<Integer> dead = ConcurrentHashMap.newKeySet();
  private final IntConsumer onChange;

  /** Agents turn BFD on only in a switch that has routes. */
  private volatile boolean isInUse;

  LinkLiveness(IntConsumer onChange) {
    this.onChange = onChange;
  }

  void set(int port, boolean isLive) {
    if ((isLive ? dead.remove(port) : dead.add(port)) && isInUse) {
      onChange.accept(port);
    }
  }

  /** Takes any frame from a link, and returns whether it was meant only for this. */
  boolean hear(int port, byte[] frame) {
    set(port, !Arrays.equals(frame, GONE));
    return frame.length == GONE.length;
  }

  void use() {
    if (!isInUse) {
      isInUse = true;
      dead.forEach(onChange::accept);
    }
  }

  boolean isLive(int port) {
    return !dead.contains(port);
  }
}
