package dev.hitless.policy;

/** The version of the ownership map: one number for the whole cluster, which only rises. */
public record Epoch(long value) {
  public static final Epoch NONE = new Epoch(0);

  public boolean isBefore(Epoch other) {
    return Long.compareUnsigned(value, other.value) < 0;
  }

  @Override
  public String toString() {
    return Long.toUnsignedString(value);
  }
}
