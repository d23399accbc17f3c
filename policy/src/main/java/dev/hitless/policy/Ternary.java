package dev.hitless.policy;

/**
 * A rule as the bits that it cares about and their values, made without unpacking it.
 *
 * @param index where the rule is in its slice
 * @param action equal for equal actions
 */
record Ternary(int index, long high, long low, long highMask, long lowMask, long action) {
  static final int BITS = 2 * Long.SIZE;

  /** The value of a bit that a rule doesn't care about. */
  static final int ANY = 2;

  /** 0, 1 or {@link #ANY}. The low word's bits come first. */
  int valueAt(int bit) {
    boolean isLow = bit < Long.SIZE;
    return ((isLow ? lowMask : highMask) >>> bit & 1) == 0
        ? ANY
        : (int) ((isLow ? low : high) >>> bit & 1);
  }

  /** Adds one for each bit that both care about, and want differently. */
  void countDisagreements(Ternary other, int[] byBit) {
    for (long bits = lowDisagreement(other); bits != 0; bits &= bits - 1) {
      byBit[Long.numberOfTrailingZeros(bits)]++;
    }
    for (long bits = highDisagreement(other); bits != 0; bits &= bits - 1) {
      byBit[Long.SIZE + Long.numberOfTrailingZeros(bits)]++;
    }
  }

  long highDisagreement(Ternary other) {
    return (high ^ other.high) & highMask & other.highMask;
  }

  long lowDisagreement(Ternary other) {
    return (low ^ other.low) & lowMask & other.lowMask;
  }

  /** Whether some packet matches both, and they would treat it differently. */
  boolean clashesWith(Ternary other) {
    return overlaps(other) && action != other.action;
  }

  boolean overlaps(Ternary other) {
    return (highDisagreement(other) | lowDisagreement(other)) == 0;
  }

  /** Whether all packets that match the other match this one. */
  boolean covers(Ternary other) {
    return overlaps(other) && (highMask & ~other.highMask) == 0 && (lowMask & ~other.lowMask) == 0;
  }

  /** The packets that match both, which must overlap. */
  Ternary and(Ternary other) {
    return new Ternary(
        index,
        (high & highMask) | (other.high & other.highMask),
        (low & lowMask) | (other.low & other.lowMask),
        highMask | other.highMask,
        lowMask | other.lowMask,
        action);
  }
}
