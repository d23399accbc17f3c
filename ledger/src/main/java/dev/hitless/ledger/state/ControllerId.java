package dev.hitless.ledger.state;

/** A controller's name, the same across its restarts. */
public record ControllerId(String value) implements Comparable<ControllerId> {
  @Override
  public int compareTo(ControllerId other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }
}
