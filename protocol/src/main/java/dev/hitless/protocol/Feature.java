package dev.hitless.protocol;

/**
 * What each level above {@link FormatLevel#LOWEST} turns on. Below its level a feature writes no
 * record, message or flow entry that a node of the lowest level would misread, and relaxes no rule,
 * so that an upgrade can still be undone.
 */
public enum Feature {
  /** The outcome of a call that is not a commit is kept for a day, however many calls follow. */
  CALLS_KEPT_A_DAY(FormatLevel.SEVENTH_RELEASE),

  /** An operator's token can name the ports at which it may attach tenants. */
  TOKEN_PORTS(FormatLevel.SEVENTH_RELEASE),

  /** No finding holds the cluster unless a seal bears it out. */
  SEALED_HOLDS(FormatLevel.SEVENTH_RELEASE),

  /** A start that most voters can't prove is held until the switches have vouched for it. */
  UNPROVEN_STARTS(FormatLevel.SEVENTH_RELEASE);

  private final int since;

  Feature(int since) {
    this.since = since;
  }

  /** The lowest format level that has this feature. */
  public int since() {
    return since;
  }

  public boolean isOnAt(int level) {
    return level >= since;
  }
}
