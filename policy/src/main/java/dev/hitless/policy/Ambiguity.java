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

  private record Pair(Ternary added, Ternary other) {}

  private record Bits(long high, long low) {
    static Bits maskOf(Ternary rule) {
      return new Bits(rule.highMask(), rule.lowMask());
    }

    Bits and(Bits other) {
      return new Bits(high & other.high, low & other.low);
    }

    Bits valueOf(Ternary rule) {
      return new Bits(high & rule.high(), low & rule.low());
    }
  }

  private Ambiguity() {}

  /** Looks for a clash between the added rules and the slice that holds them. */
  static Optional<Clash> find(Slice added, Slice result) {
    for (int next = added.attachmentCount(); next < added.size(); ) {
      List<Ternary> fresh = added.rulesAt(added.priorityAt(next));
      Pair clash = among(fresh, result.rulesAt(added.priorityAt(next)));
      if (clash != null) {
        return Optional.of(
            new Clash(
                (Rule) added.get(clash.added().index()), (Rule) result.get(clash.other().index())));
      }
      next += fresh.size();
    }
    return Optional.empty();
  }

  private static @Nullable Pair among(List<Ternary> fresh, List<Ternary> all) {
    if (fresh.size() <= 4 * FEW) {
      return pairwise(fresh, all);
    }
    Collection<List<Ternary>> groups = byMask(all);
    for (List<Ternary> left : byMask(fresh)) {
      for (List<Ternary> right : groups) {
        Pair clash =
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
        .collect(Collectors.groupingBy(Bits::maskOf, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private static @Nullable Pair pairwise(List<Ternary> left, List<Ternary> right) {
    for (Ternary added : left) {
      for (Ternary other : right) {
        if (added.clashesWith(other)) {
          return new Pair(added, other);
        }
      }
    }
    return null;
  }

  private static @Nullable Pair joined(List<Ternary> left, List<Ternary> right) {
    Bits shared = Bits.maskOf(left.getFirst()).and(Bits.maskOf(right.getFirst()));
    // Two rules with different actions are enough for a bucket: any action differs from one.
    var buckets = new HashMap<Bits, List<Ternary>>();
    for (Ternary other : right) {
      List<Ternary> bucket =
          buckets.computeIfAbsent(shared.valueOf(other), _ -> new ArrayList<>(2));
      if (bucket.isEmpty()
          || (bucket.size() == 1 && bucket.getFirst().action() != other.action())) {
        bucket.add(other);
      }
    }
    for (Ternary added : left) {
      Pair clash = pairwise(List.of(added), buckets.getOrDefault(shared.valueOf(added), List.of()));
      if (clash != null) {
        return clash;
      }
    }
    return null;
  }
}
