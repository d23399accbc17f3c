package dev.hitless.policy;

import java.util.BitSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A set of the numbers from 0 to 127, which a policy gives to its groups of addresses. */
public record Groups(long low, long high) {
  public static final int COUNT = 2 * Long.SIZE;
  public static final Groups NONE = new Groups(0, 0);

  public static Groups of(int... numbers) {
    Groups all = NONE;
    for (int number : numbers) {
      InvalidPolicyException.requireRange("a group", Integer.toUnsignedLong(number), 0, COUNT - 1);
      all = all.or(number < Long.SIZE ? new Groups(1L << number, 0) : new Groups(0, 1L << number));
    }
    return all;
  }

  public boolean isEmpty() {
    return (low | high) == 0;
  }

  public boolean has(int number) {
    return ((number < Long.SIZE ? low : high) >>> number & 1) == 1;
  }

  public Groups or(Groups other) {
    return new Groups(low | other.low, high | other.high);
  }

  public Groups and(Groups other) {
    return new Groups(low & other.low, high & other.high);
  }

  public IntStream numbers() {
    return BitSet.valueOf(new long[] {low, high}).stream();
  }

  @Override
  public String toString() {
    return numbers().mapToObj(Integer::toString).collect(Collectors.joining(","));
  }
}
