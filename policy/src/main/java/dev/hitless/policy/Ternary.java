package dev.hitless.policy;

/**
 * A rule as the bits that it cares about and their values, made without unpacking it.
 *
 * @param index where the rule is in its slice
 * @param action equal for equal actions
 */
record Ternary(int index, long high, long low, long highMask, long lowMask, long action) {
  /** Whether some packet matches both, and they would treat it differently. */
  boolean clashesWith(Ternary other) {
    return ((high ^ other.high) & highMask & other.highMask) == 0
        && ((low ^ other.low) & lowMask & other.lowMask) == 0
        && action != other.action;
  }
}
