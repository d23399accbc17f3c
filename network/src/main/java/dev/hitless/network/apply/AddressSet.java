package dev.hitless.network.apply;

import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Any addresses of one version of IP, as a tree whose levels are their bits. */
@SuppressWarnings("ReferenceEquality")
final class AddressSet {
  static final AddressSet NONE = new AddressSet(null, null);
  static final AddressSet ALL = new AddressSet(null, null);

  // Only the two constants have no halves, and no set has the same constant for both.
  private final @Nullable AddressSet lower;
  private final @Nullable AddressSet upper;

  private AddressSet(@Nullable AddressSet lower, @Nullable AddressSet upper) {
    this.lower = lower;
    this.upper = upper;
  }

  static AddressSet of(Prefix prefix) {
    AddressSet set = ALL;
    for (int length = prefix.length(); length > 0; length--) {
      boolean isLower = prefix.withLength(length - 1).withLength(length).contains(prefix);
      set = isLower ? joined(set, NONE) : joined(NONE, set);
    }
    return set;
  }

  private static AddressSet joined(AddressSet lower, AddressSet upper) {
    return lower == upper && lower.lower == null ? lower : new AddressSet(lower, upper);
  }

  private AddressSet lower() {
    return lower == null ? this : lower;
  }

  private AddressSet upper() {
    return upper == null ? this : upper;
  }

  boolean isEmpty() {
    return this == NONE;
  }

  boolean containsAll(AddressSet other) {
    return other.minus(this).isEmpty();
  }

  AddressSet or(AddressSet other) {
    if (this == ALL || other == NONE) {
      return this;
    } else if (this == NONE || other == ALL) {
      return other;
    }
    return joined(lower().or(other.lower()), upper().or(other.upper()));
  }

  AddressSet and(AddressSet other) {
    if (this == NONE || other == ALL) {
      return this;
    } else if (this == ALL || other == NONE) {
      return other;
    }
    return joined(lower().and(other.lower()), upper().and(other.upper()));
  }

  AddressSet minus(AddressSet other) {
    if (this == NONE || other == ALL) {
      return NONE;
    } else if (other == NONE) {
      return this;
    }
    return joined(lower().minus(other.lower()), upper().minus(other.upper()));
  }

  /** The fewest that make it up, in rising order. */
  List<Prefix> prefixes(IpVersion version) {
    var prefixes = new ArrayList<Prefix>();
    addTo(prefixes, version.any());
    return prefixes;
  }

  private void addTo(List<Prefix> prefixes, Prefix whole) {
    if (this == ALL) {
      prefixes.add(whole);
    } else if (this != NONE) {
      lower().addTo(prefixes, whole.withLength(whole.length() + 1));
      upper().addTo(prefixes, whole.last().withLength(whole.length() + 1));
    }
  }
}
