package dev.hitless.policy;

/** One port of one switch. */
public record Port(SwitchId switchId, int number) {
  public static final int HIGHEST = 65_000;

  public Port {
    InvalidPolicyException.requireRange("a port of " + switchId, number, 1, HIGHEST);
  }

  @Override
  public String toString() {
    return switchId + ":" + number;
  }
}
