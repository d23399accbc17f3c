package dev.hitless.policy;

/** The version of the ownership map: one number for the whole cluster, which only rises. */
public record Epoch(long value) {
  public static final Epoch NONE = new Epoch(0);

  public boolean isBefore(Epoch other) {
    return value < other.value;
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
