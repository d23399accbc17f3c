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

  /** The sender's tables turn BFD's packets back. It is answered with one of the next two. */
  static final byte[] TURNING = {3};

  static final byte[] TURNING_TOO = {4};
  static final byte[] NOT_TURNING = {5};

  /** Ports whose far ends have once turned BFD's packets back, and so must go on doing that. */
  private final Set<Integer> turned = ConcurrentHashMap.newKeySet();

  private final Set<Integer> noLongerTurned = ConcurrentHashMap.newKeySet();
  private final Set<Integer> dead = ConcurrentHashMap.newKeySet();
  private final IntConsumer onChange;

  /** Agents turn BFD on only in a switch that has routes. */
  private volatile boolean isInUse;

  LinkLiveness(IntConsumer onChange) {
    this.onChange = onChange;
  }

  void set(int port, boolean isLive) {
    if (!isLive) {
      setTurned(port, false);
    }
    if ((isLive ? dead.remove(port) : dead.add(port)) && isInUse) {
      onChange.accept(port);
    }
  }

  private void setTurned(int port, boolean isTurned) {
    if (isTurned) {
      turned.add(port);
    }
    if (turned.contains(port)
        && (isTurned ? noLongerTurned.remove(port) : noLongerTurned.add(port))
        && isInUse) {
      onChange.accept(port);
    }
  }

  boolean isSilent(int port) {
    return dead.contains(port);
  }

  /** Takes any frame from a link, and returns whether it was meant only for this. */
  boolean hear(int port, byte[] frame) {
    if (frame.length == GONE.length && frame[0] >= TURNING[0]) {
      setTurned(port, !Arrays.equals(frame, NOT_TURNING));
    }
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
    return !dead.contains(port) && !noLongerTurned.contains(port);
  }
}
