package dev.hitless.network.adopt;

/** Some bits of a field, and their values. */
record FieldBits(HeaderField field, long value, long mask) {
  FieldBits {
    value &= mask;
  }

  /** Whether the values that have these bits are one range. */
  boolean isPrefix() {
    long free = field.fullMask() & ~mask;
    return (free & (free + 1)) == 0;
  }

  long last() {
    return value | (field.fullMask() & ~mask);
  }
}
