package dev.hitless.policy;

/** A tenant's policy version. The first commit makes version 1. */
public record Version(int value) implements Comparable<Version> {
  public static final Version NONE = new Version(0);

  public Version plus(int commits) {
    return new Version(Math.addExact(value, commits));
  }

  public boolean isBefore(Version other) {
    return value < other.value;
  }

  public Version min(Version other) {
    return isBefore(other) ? this : other;
  }

  public Version max(Version other) {
    return isBefore(other) ? other : this;
  }

  @Override
  public int compareTo(Version other) {
    return Integer.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Integer.toString(value);
  }
}
