package dev.hitless.openflow.flow;

/** A port, its hardware address, and OpenFlow's bits of its configuration. */
public record PortState(int number, long address, int config) {
  /** The port drops all that it receives. */
  public static final int NO_RECV = 1 << 2;

  public static final int NO_PACKET_IN = 1 << 6;
}
