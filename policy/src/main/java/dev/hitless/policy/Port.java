package dev.hitless.policy;

/** One port of one switch. */
public record Port(SwitchId switchId, int number) implements Comparable<Port> {
  public static final int HIGHEST = 65_000;

  public Port {
    if (number < 1 || number > HIGHEST) {
      InvalidPolicyException.requireRange("a port of " + switchId, number, 1, HIGHEST);
    }
  }

  /**
   * The Ethernet address, local and unicast, from which it answers over a link. Its low 16 bits are
   * the number. Releases compare these, so this must never change.
   */
  public long address() {
    return (SwitchIdentity.hashOf(switchId) & 0xfcff_ffff_0000L) | 0x0200_0000_0000L | number;
  }

  public static boolean areOfOneSwitch(long address, long otherAddress) {
    return address >>> Short.SIZE == otherAddress >>> Short.SIZE;
  }

  @Override
  public int compareTo(Port other) {
    int order = switchId.compareTo(other.switchId);
    return order != 0 ? order : Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return switchId + ":" + number;
  }
}
