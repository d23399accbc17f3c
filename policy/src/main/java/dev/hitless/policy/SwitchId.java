package dev.hitless.policy;

import org.jspecify.annotations.Nullable;

/**
 * A switch's name in the fabric. Names key most maps, and reading a string misses the processor's
 * caches twice. So the hash and the first characters are here, and mostly decide.
 */
public final class SwitchId implements Comparable<SwitchId> {
  private static final int BITS_PER_CHARACTER = 7;
  private static final int CHARACTERS_PER_WORD = 9;

  private final String value;
  private final int hash;
  private final long first;
  private final long second;

  /** See {@link SwitchIdentity#hashOf}. 0 until it is asked for. */
  volatile long identityHash;

  public SwitchId(String value) {
    InvalidPolicyException.requireId("switch", value);
    this.value = value;
    hash = value.hashCode();
    first = pack(value, 0);
    second = pack(value, CHARACTERS_PER_WORD);
  }

  public static boolean isValid(String name) {
    return InvalidPolicyException.isId(name);
  }

  private static long pack(String name, int from) {
    long word = 0;
    for (int at = from; at < from + CHARACTERS_PER_WORD; at++) {
      word = word << BITS_PER_CHARACTER | (at < name.length() ? name.charAt(at) : 0);
    }
    return word;
  }

  public String value() {
    return value;
  }

  /** As their names do. */
  @Override
  public int compareTo(SwitchId other) {
    if (first != other.first) {
      return Long.compare(first, other.first);
    }
    boolean endsInSecond = second % (1 << BITS_PER_CHARACTER) == 0;
    return second != other.second || endsInSecond
        ? Long.compare(second, other.second)
        : value.compareTo(other.value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof SwitchId id && compareTo(id) == 0);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return value;
  }
}
