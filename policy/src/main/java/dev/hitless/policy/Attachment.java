package dev.hitless.policy;

/** A VLAN on an edge port, which are its identity, and the host's address if it is known. */
public record Attachment(int port, int vlan, long mac) implements Entry {
  public static final long NO_MAC = -1;
  public static final int HIGHEST_VLAN = 4094;

  public Attachment {
    InvalidPolicyException.requireRange("port", port, 1, Port.HIGHEST);
    InvalidPolicyException.requireRange("vlan", vlan, 1, HIGHEST_VLAN);
    InvalidPolicyException.requireRange("mac", mac, NO_MAC, (1L << 48) - 1);
  }

  /** Port and VLAN in one number, unique on a switch. */
  public int place() {
    return placeOf(port, vlan);
  }

  static int placeOf(int port, int vlan) {
    return port << 12 | vlan;
  }

  @Override
  public String toString() {
    return "attachment [port " + port + ", vlan " + vlan + "]";
  }
}
