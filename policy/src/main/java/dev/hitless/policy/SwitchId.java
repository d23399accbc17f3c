package dev.hitless.policy;

import org.jspecify.annotations.Nullable;

/** A switch's name in the fabric. */
public record SwitchId(String value) implements Comparable<SwitchId> {
  public SwitchId {
    InvalidPolicyException.requireId("switch", value);
  }

  @Override
  public int compareTo(SwitchId other) {
    return this == other ? 0 : value.compareTo(other.value);
  }

  // Written out, as the generated ones are slow until fully compiled and these key most maps.
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof SwitchId id && value.equals(id.value));
  }

  @Override
  public int hashCode() {
    return value.hashCode();
  }

  @Override
  public String toString() {
    return value;
  }
}
