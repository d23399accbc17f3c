package dev.hitless.openflow.flow;

/**
 * The Ethernet destinations of a BFD packet that the tables at both ends of its link turn back. No
 * tenant's tag is one of these.
 */
public final class BfdAddresses {
  /** As its session sends it. */
  public static final long SENT = 0x0023_2000_6801L;

  /** On its way back from the far end's tables. */
  public static final long TURNED = 0x0023_2000_6802L;

  /** What the far session takes, and where Open vSwitch sends by default. */
  public static final long USUAL = 0x0023_2000_0001L;

  private BfdAddresses() {}
}
