package dev.hitless.policy;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds two rules of equal priority with overlapping matches and different actions.
 *
 * <p>Many rules are split by action, and then again and again by a bit of their matches on which
 * many pairs disagree, so the number of masks doesn't matter. A few rules are each looked up in the
 * slice's own order. Rules can be chosen to defeat either way, hence the budget.
 */
final class Ambiguity {
  /** Up to this many added rules of one priority are looked up one by one, if among many. */
  private static final int MAX_LOOKUPS = 32;

  /** Up to this many pairs, comparing them all is cheaper than splitting. */
  private static final int MAX_PAIRS = 1_024;

  private static final int SAMPLED_PAIRS = 32;
  private static final int STEPS_TO_READ = 16;
  private static final int STEPS_TO_MOVE = 2;
  private static final int STEPS_TO_COMPARE_WIDE = 256;

  record Clash(Rule added, Rule other) {}

  private record Pair(Ternary added, Ternary other) {}

  /**
   * Where the two sides of a pair come from.
   *
   * @param values numbers the value words that have been met
   */
  private record Sides(
      Slice added, Slice result, WorkBudget budget, Map<Extension, Integer> values) {
    /** Its action also tells apart those that differ only in their value words. */
    Ternary ternary(Slice slice, int index) {
      Ternary rule = slice.ternary(index);
      Extension value = slice.extensionAt(index).value();
      return value.isNone()
          ? rule
          : EntryEncoding.withValue(rule, values.computeIfAbsent(value, _ -> values.size() + 1));
    }

    /** Ternaries overstate wide rules, so those are unpacked where they seem to clash. */
    boolean clash(Ternary left, Ternary right) {
      if (!left.clashesWith(right)) {
        return false;
      } else if (!added.isWideAt(left.index()) && !result.isWideAt(right.index())) {
        return true;
      }
      if (added.extensionAt(left.index()).isPlainlyApartFrom(result.extensionAt(right.index()))) {
        budget.spend(STEPS_TO_MOVE);
        return false;
      }
      budget.spend(STEPS_TO_COMPARE_WIDE);
      Clash rules = unpack(new Pair(left, right));
      return rules.added().match().overlaps(rules.other().match());
    }

    Clash unpack(Pair pair) {
      return new Clash(
          (Rule) added.get(pair.added().index()), (Rule) result.get(pair.other().index()));
    }
  }

  private final Sides sides;
  private final Ternary[] added;
  private final Ternary[] others;
  private final WorkBudget budget;

  private Ambiguity(Sides sides, int priority) {
    this.sides = sides;
    budget = sides.budget();
    added = read(sides.added(), priority, sides);
    others = read(sides.result(), priority, sides);
  }

  /** Looks for a clash between the added rules and the slice that holds them. */
  static Optional<Clash> find(Slice added, Slice result, WorkBudget budget) {
    Optional<Clash> clash = Optional.empty();
    for (int next = added.attachmentCount(); next < added.size() && clash.isEmpty(); ) {
      int priority = added.priorityAt(next);
      clash = findAt(priority, added, result, budget);
      next = added.firstAt(priority + 1);
    }
    return clash;
  }

  private static Optional<Clash> findAt(
      int priority, Slice added, Slice result, WorkBudget budget) {
    var sides = new Sides(added, result, budget, new HashMap<>());
    Pair clash = null;
    int from = added.firstAt(priority);
    int until = added.firstAt(priority + 1);
    long pairs = (long) (until - from) * (result.firstAt(priority + 1) - result.firstAt(priority));
    if (until - from <= MAX_LOOKUPS && (until - from == 1 || pairs > MAX_PAIRS)) {
      for (int index = from; index < until && clash == null; index++) {
        clash = lookUp(sides.ternary(added, index), sides, priority);
      }
    } else {
      var search = new Ambiguity(sides, priority);
      clash = search.splitByAction(search.added.length, search.others.length);
    }
    return Optional.ofNullable(clash).map(sides::unpack);
  }

  private static @Nullable Pair lookUp(Ternary rule, Sides sides, int priority) {
    Slice slice = sides.result();
    int until = slice.firstAt(priority + 1);
    for (int index = slice.firstAt(priority); index < until; ) {
      sides.budget().spend(STEPS_TO_READ);
      Ternary other = sides.ternary(slice, index);
      if (sides.clash(rule, other)) {
        return new Pair(rule, other);
      }
      index = slice.endOfRun(index, EntryEncoding.bitsThatKeepApart(rule, other));
    }
    return null;
  }

  private static Ternary[] read(Slice slice, int priority, Sides sides) {
    int from = slice.firstAt(priority);
    int count = slice.firstAt(priority + 1) - from;
    sides.budget().spend((long) STEPS_TO_READ * count);
    var rules = new Ternary[count];
    for (int i = 0; i < count; i++) {
      rules[i] = sides.ternary(slice, from + i);
    }
    return rules;
  }

  /** This and the searches below look at the first rules of each array, and only reorder those. */
  private @Nullable Pair splitByAction(int addedCount, int otherCount) {
    if ((long) addedCount * otherCount <= MAX_PAIRS) {
      return compareAll(addedCount, otherCount);
    }
    long action = added[0].action();
    long bit =
        Long.highestOneBit(
            actionBitsUnlike(action, added, addedCount)
                | actionBitsUnlike(action, others, otherCount));
    Pair clash = null;
    for (int quarter = 0; quarter < 4 && bit != 0 && clash == null; quarter++) {
      long addedValue = quarter < 2 ? 0 : bit;
      long otherValue = quarter % 2 == 0 ? 0 : bit;
      int left = moveToFront(added, addedCount, rule -> (rule.action() & bit) == addedValue);
      int right = moveToFront(others, otherCount, rule -> (rule.action() & bit) == otherValue);
      clash = addedValue == otherValue ? splitByAction(left, right) : splitByMatch(left, right);
    }
    return clash;
  }

  private static long actionBitsUnlike(long action, Ternary[] rules, int count) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= rules[i].action() ^ action;
    }
    return bits;
  }

  /** Here the two sides have no action in common, so any overlap is a clash. */
  private @Nullable Pair splitByMatch(int addedCount, int otherCount) {
    if ((long) addedCount * otherCount <= MAX_PAIRS) {
      return compareAll(addedCount, otherCount);
    }
    budget.spend(MAX_PAIRS);
    int[] disagreements = new int[Ternary.BITS];
    for (int sample = 1; sample <= SAMPLED_PAIRS; sample++) {
      // Multiples of two irrational fractions spread evenly over the pairs.
      Ternary left = added[(int) (sample * 0.7548776662 % 1 * addedCount)];
      Ternary right = others[(int) (sample * 0.5698402910 % 1 * otherCount)];
      if (sides.clash(left, right)) {
        return new Pair(left, right);
      }
      left.countDisagreements(right, disagreements);
    }
    int bit = indexOfMax(disagreements);
    if (disagreements[bit] == 0) {
      // Only wide conditions kept the samples apart, so no bit is known to help.
      return compareAll(addedCount, otherCount);
    }
    Pair clash = null;
    for (int value = 0; value <= Ternary.ANY && clash == null; value++) {
      int wanted = value;
      int opposite = 1 - value;
      int left = moveToFront(added, addedCount, rule -> rule.valueAt(bit) == wanted);
      if (left > 0) {
        int right = moveToFront(others, otherCount, rule -> rule.valueAt(bit) != opposite);
        clash = splitByMatch(left, right);
      }
    }
    return clash;
  }

  private static int indexOfMax(int[] counts) {
    int best = 0;
    for (int i = 1; i < counts.length; i++) {
      best = counts[i] > counts[best] ? i : best;
    }
    return best;
  }

  /** Returns how many passed the test. */
  private int moveToFront(Ternary[] rules, int count, Predicate<Ternary> test) {
    budget.spend((long) STEPS_TO_MOVE * count);
    int front = 0;
    for (int i = 0; i < count; i++) {
      Ternary rule = rules[i];
      if (test.test(rule)) {
        rules[i] = rules[front];
        rules[front++] = rule;
      }
    }
    return front;
  }

  private @Nullable Pair compareAll(int addedCount, int otherCount) {
    budget.spend((long) addedCount * otherCount);
    for (int left = 0; left < addedCount; left++) {
      for (int right = 0; right < otherCount; right++) {
        if (sides.clash(added[left], others[right])) {
          return new Pair(added[left], others[right]);
        }
      }
    }
    return null;
  }
}
