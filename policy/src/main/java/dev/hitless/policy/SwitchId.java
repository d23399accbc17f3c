package dev.hitless.policy;

/** A switch's name in the fabric. */
public record SwitchId(String value) implements Comparable<SwitchId> {
  public SwitchId {
    InvalidPolicyException.requireId("switch", value);
  }

  @Override
  public int compareTo(SwitchId other) {
    return this == other ? 0 : value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }
}
