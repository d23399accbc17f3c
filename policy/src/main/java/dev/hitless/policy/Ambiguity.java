package dev.hitless.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds two rules of equal priority with overlapping matches and different actions.
 *
 * <p>Two matches overlap when they agree on the bits that both care about. So rules are grouped by
 * mask, and each pair of groups is joined by hashing, which keeps a large change from costing the
 * square of its size.
 */
final class Ambiguity {
  /** Up to this many rules on one side, comparing each pair is cheaper than hashing. */
  private static final int FEW = 8;

  record Clash(Rule added, Rule other) {}

  private record Bits(long high, long low) {
    Bits and(Bits other) {
      return new Bits(high & other.high, low & other.low);
    }
  }

  private record Ternary(Rule rule, Bits value, Bits mask) {
    static Ternary of(Rule rule) {
      Match m = rule.match();
      var mask =
          bits(
              m.ipSrc().mask(),
              m.ipDst().mask(),
              cared(m.inPort()),
              cared(m.srcPort()),
              cared(m.dstPort()),
              cared(m.ipProto()),
              cared(m.dscp()));
      var value =
          bits(
              m.ipSrc().address(),
              m.ipDst().address(),
              m.inPort(),
              m.srcPort(),
              m.dstPort(),
              m.ipProto(),
              m.dscp());
      return new Ternary(rule, value, mask);
    }

    private static int cared(int field) {
      return field == Match.ANY ? 0 : -1;
    }

    private static Bits bits(
        long source, long destination, long in, long from, long to, long proto, long dscp) {
      return new Bits(
          source << 32 | (destination & 0xffffffffL),
          in << 48
              | (from & 0xffff) << 32
              | (to & 0xffff) << 16
              | (proto & 0xff) << 8
              | (dscp & 0xff));
    }

    boolean clashesWith(Ternary other) {
      return ((value.high ^ other.value.high) & mask.high & other.mask.high) == 0
          && ((value.low ^ other.value.low) & mask.low & other.mask.low) == 0
          && !rule.action().equals(other.rule.action());
    }
  }

  private Ambiguity() {}

  /** Looks for a clash between the added rules and the slice that holds them. */
  static Optional<Clash> find(Slice added, Slice result) {
    List<Rule> rules = added.rules();
    for (int next = 0; next < rules.size(); ) {
      int priority = rules.get(next).priority();
      List<Rule> fresh = added.rulesAt(priority);
      next += fresh.size();
      List<Rule> all = result.rulesAt(priority);
      Clash clash = all.size() == 1 ? null : among(ternaries(fresh), ternaries(all));
      if (clash != null) {
        return Optional.of(clash);
      }
    }
    return Optional.empty();
  }

  private static List<Ternary> ternaries(List<Rule> rules) {
    var ternaries = new ArrayList<Ternary>(rules.size());
    rules.forEach(rule -> ternaries.add(Ternary.of(rule)));
    return ternaries;
  }

  private static @Nullable Clash among(List<Ternary> fresh, List<Ternary> all) {
    if (fresh.size() <= 4 * FEW) {
      return pairwise(fresh, all);
    }
    Collection<List<Ternary>> groups = byMask(all);
    for (List<Ternary> left : byMask(fresh)) {
      for (List<Ternary> right : groups) {
        Clash clash =
            Math.min(left.size(), right.size()) <= FEW
                ? pairwise(left, right)
                : joined(left, right);
        if (clash != null) {
          return clash;
        }
      }
    }
    return null;
  }

  private static Collection<List<Ternary>> byMask(List<Ternary> rules) {
    return rules.stream()
        .collect(Collectors.groupingBy(Ternary::mask, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private static @Nullable Clash pairwise(List<Ternary> left, List<Ternary> right) {
    for (Ternary added : left) {
      for (Ternary other : right) {
        if (added.clashesWith(other)) {
          return new Clash(added.rule(), other.rule());
        }
      }
    }
    return null;
  }

  private static @Nullable Clash joined(List<Ternary> left, List<Ternary> right) {
    Bits shared = left.getFirst().mask().and(right.getFirst().mask());
    // Two rules with different actions are enough for a bucket: any action differs from one.
    var buckets = new HashMap<Bits, List<Ternary>>();
    for (Ternary other : right) {
      List<Ternary> bucket =
          buckets.computeIfAbsent(other.value().and(shared), _ -> new ArrayList<>(2));
      if (bucket.isEmpty()
          || (bucket.size() == 1
              && !bucket.getFirst().rule().action().equals(other.rule().action()))) {
        bucket.add(other);
      }
    }
    for (Ternary added : left) {
      Clash clash =
          pairwise(List.of(added), buckets.getOrDefault(added.value().and(shared), List.of()));
      if (clash != null) {
        return clash;
      }
    }
    return null;
  }
}
