package dev.hitless.controller.core.switches;

import dev.hitless.policy.Footprint;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.List;

/**
 * Until when a link or a switch is known to have passed on all packets that it was given. Every
 * tenant shares it, and one question at a time raises it.
 */
abstract sealed class Watermark {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final long MAX_RETRY_MS = 1_000;

  static final class OfSwitch extends Watermark {
    final SwitchId id;

    OfSwitch(SwitchId id) {
      this.id = id;
    }
  }

  static final class OfLink extends Watermark {
    /** The end that is asked next. */
    Port near;

    Port far;

    OfLink(Port near, Port far) {
      this.near = near;
      this.far = far;
    }

    void swapEnds() {
      Port other = near;
      near = far;
      far = other;
    }
  }

  /** Links of one switch that are asked once, together, which costs no more than one does. */
  static final class OfLinks extends Watermark {
    final SwitchId id;
    final List<Integer> ports;

    OfLinks(SwitchId id, List<Integer> ports) {
      this.id = id;
      this.ports = ports;
    }
  }

  /** Serves one leg of one drain. Those of all drains are answered together. */
  static final class OfUnderlay extends Watermark {
    /** Its answer takes a round of questions for each link of a route. */
    private static final long LATE_MS = 4 * PacketDrain.LATE_MS;

    final long number;
    final Footprint.Carried packets;

    OfUnderlay(long number, Footprint.Carried packets) {
      this.number = number;
      this.packets = packets;
    }

    @Override
    long lateAfterMs() {
      return LATE_MS;
    }
  }

  /** When the newest question that has been answered was asked. */
  private long passedMs = NEVER;

  private long askedMs = NEVER;
  private long retryMs;

  long lateAfterMs() {
    return PacketDrain.LATE_MS;
  }

  boolean hasPassed(long timeMs) {
    return passedMs > timeMs;
  }

  boolean isUnanswered() {
    return passedMs < askedMs;
  }

  /** A question can get lost. But lateness must not bring more of them, so each waits longer. */
  boolean mayAsk(long nowMs) {
    return !isUnanswered() || nowMs - askedMs >= retryMs;
  }

  void onAsked(long nowMs) {
    retryMs = isUnanswered() ? Math.min(2 * retryMs, MAX_RETRY_MS) : lateAfterMs();
    askedMs = nowMs;
  }

  boolean wasAskedAtOrAfter(long timeMs) {
    return askedMs >= timeMs;
  }

  void raiseTo(long timeMs) {
    passedMs = Math.max(passedMs, timeMs);
  }
}
