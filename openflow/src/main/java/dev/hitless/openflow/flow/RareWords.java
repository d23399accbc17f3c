package dev.hitless.openflow.flow;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;

/**
 * The words of {@link Bits} beyond the five that every entry has. Nearly all entries and packets
 * share {@link #ZERO}, and so pay nothing for them.
 */
public final class RareWords {
  public static final RareWords ZERO = new RareWords(new long[0]);

  /** The last is not zero. */
  private final long[] words;

  private RareWords(long[] words) {
    this.words = words;
  }

  private static RareWords of(int count, IntToLongFunction word) {
    int length = count;
    while (length > 0 && word.applyAsLong(length - 1) == 0) {
      length--;
    }
    long[] words = new long[length];
    Arrays.setAll(words, word);
    return length == 0 ? ZERO : new RareWords(words);
  }

  public boolean isZero() {
    return words.length == 0;
  }

  long get(int index) {
    return index < words.length ? words[index] : 0;
  }

  RareWords flip(int index, long bits) {
    return of(Math.max(words.length, index + 1), at -> at == index ? get(at) ^ bits : get(at));
  }

  RareWords and(RareWords mask) {
    return isZero() || mask.isZero() ? ZERO : of(words.length, at -> words[at] & mask.get(at));
  }

  /** The function must leave a zero as it is. */
  public RareWords map(LongUnaryOperator function) {
    return isZero() ? ZERO : of(words.length, at -> function.applyAsLong(words[at]));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RareWords that && Arrays.equals(words, that.words);
  }

  /** It is 0 for {@link #ZERO}. */
  @Override
  public int hashCode() {
    long hash = 0;
    for (long word : words) {
      hash = Bits.mix(hash ^ word);
    }
    return (int) hash;
  }
}
