package dev.hitless.policy;

/** A tenant's name, as operators know it. */
public record TenantId(String value) implements Comparable<TenantId> {
  public TenantId {
    InvalidPolicyException.requireId("tenant", value);
  }

  @Override
  public int compareTo(TenantId other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }
}
