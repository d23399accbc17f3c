package dev.hitless.network.adopt;

import java.util.Locale;

/**
 * A flow whose work a tenant's rules don't do, or may not.
 *
 * @param place the dump and the line, or the dump alone if no flow matches
 * @param flow its text; empty if no flow matches
 */
public record Finding(Kind kind, String place, String message, String flow) {
  /** What an operator would accept in going on. */
  public enum Kind {
    /** Some packets would fare differently. */
    DIFFERENT,
    /** The dump doesn't show what becomes of some packets. */
    UNKNOWN,
    /** The flows carry broadcast, multicast or other protocols than IPv4 and ARP. */
    UNCARRIED,
    /** The flows drop a whole datagram for its ports, and pass it in fragments. No rule does. */
    FRAGMENTS;

    /** As {@code --accept} takes it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Override
  public String toString() {
    return "%s: %s: %s%s"
        .formatted(kind.word(), place, message, flow.isEmpty() ? "" : "\n    " + flow);
  }
}
