package dev.hitless.openflow.flow;

/**
 * A port, its hardware address, and OpenFlow's bits of its configuration.
 *
 * @param name of its interface, cut to {@link #MAX_NAME_BYTES}
 * @param hasCarrier false also for a port that is switched off, or has just been deleted
 * @param isFailing it has a carrier, and the switch finds it dead all the same, as by BFD
 */
public record PortState(
    int number, String name, long address, int config, boolean hasCarrier, boolean isFailing) {
  public static final int MAX_NAME_BYTES = 15;

  /** The port drops all that it receives. */
  public static final int NO_RECV = 1 << 2;

  public static final int NO_PACKET_IN = 1 << 6;
}
