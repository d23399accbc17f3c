package dev.hitless.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values that a rule asks of one field: one number, a range, or the addresses of a prefix.
 *
 * @param ipv6 a prefix that the two numbers can't hold. They are then 0
 */
public record Condition(MatchField field, long first, long last, @Nullable Prefix ipv6) {
  public Condition {
    if (first == last) {
      field.requireValue(field.jsonName(), first);
    } else {
      field.requireValue(field.rangeName() + ".first", first);
      field.requireValue(field.rangeName() + ".last", last);
      if (first > last) {
        throw new InvalidPolicyException(
            "%s is from %d to %d; write the lower number first"
                .formatted(field.rangeName(), first, last));
      }
      boolean isPrefix = field.form() == MatchField.Form.PREFIX && isBlock(first, last);
      if (!isPrefix && field.form() != MatchField.Form.NUMBER_OR_RANGE) {
        throw new InvalidPolicyException(field.jsonName() + " takes no range");
      }
    }
  }

  public Condition(MatchField field, long first, long last) {
    this(field, first, last, null);
  }

  public static Condition of(MatchField field, long value) {
    return new Condition(field, value, value);
  }

  public static Condition of(MatchField field, Prefix prefix) {
    if (prefix.isIpv6()) {
      return new Condition(field, 0, 0, prefix);
    }
    long first = Integer.toUnsignedLong(prefix.address());
    return new Condition(field, first, first | Integer.toUnsignedLong(~prefix.mask()));
  }

  public boolean isSingle() {
    return first == last;
  }

  public boolean admits(long value) {
    return first <= value && value <= last;
  }

  boolean overlaps(Condition other) {
    if (ipv6 != null || other.ipv6 != null) {
      return prefix().overlaps(other.prefix());
    }
    return field.form() == MatchField.Form.BIT || (first <= other.last && other.first <= last);
  }

  boolean admitsAll() {
    return ipv6 != null ? ipv6.length() == 0 : first == 0 && last == field.highest();
  }

  /** Whether one value and one mask say it, as a flow entry must. */
  public boolean isBlock() {
    return isBlock(first, last);
  }

  private static boolean isBlock(long first, long last) {
    long spread = last - first;
    return (spread & (spread + 1)) == 0 && (first & spread) == 0;
  }

  /** The leading bits that all its values have in common, with ones above the field's own. */
  public long mask() {
    return isSingle() ? -1 : -Long.highestOneBit(first ^ last) << 1;
  }

  /** The fewest blocks that make it up, in rising order. A range of ports has 30 at most. */
  public List<Condition> blocks() {
    if (ipv6 != null) {
      return List.of(this);
    }
    var blocks = new ArrayList<Condition>();
    for (long next = first; next <= last; next = blocks.getLast().last + 1) {
      long size = Long.lowestOneBit(next | Long.highestOneBit(last - next + 1));
      blocks.add(new Condition(field, next, next + size - 1));
    }
    return blocks;
  }

  public Prefix prefix() {
    return ipv6 != null ? ipv6 : new Prefix((int) first, Integer.bitCount((int) mask()));
  }

  // An enum's own hash differs from run to run, and the cores must iterate alike in every run.
  @Override
  public int hashCode() {
    return (field.ordinal() * 31 + Long.hashCode(first)) * 31
        + Long.hashCode(last)
        + Objects.hashCode(ipv6);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Condition that
        && field == that.field
        && first == that.first
        && last == that.last
        && Objects.equals(ipv6, that.ipv6);
  }

  @Override
  public String toString() {
    return field.jsonName()
        + "="
        + switch (field.form()) {
          case NUMBER, NUMBER_OR_RANGE, BIT ->
              isSingle() ? Long.toString(first) : first + "-" + last;
          case PREFIX -> prefix().toString();
          case TRUTH -> Boolean.toString(first == 1);
        };
  }
}
