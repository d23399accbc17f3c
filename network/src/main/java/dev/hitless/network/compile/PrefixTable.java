package dev.hitless.network.compile;

import dev.hitless.policy.Prefix;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Values by prefix, of which the longest that holds an address counts. */
final class PrefixTable<V> {

  private final NavigableMap<Prefix, V> values = new TreeMap<>();

  void put(Prefix prefix, V value) {
    values.put(prefix, value);
  }

  void forEach(BiConsumer<Prefix, V> entries) {
    values.forEach(entries);
  }

  /**
   * Joins two halves that have one value, again and again, into the prefixes that pass the test.
   */
  PrefixTable<V> joinHalves(Predicate<Prefix> mayResult) {
    List<Prefix> longestFirst =
        values.keySet().stream().sorted(Comparator.comparingInt(each -> -each.length())).toList();
    for (Prefix first : longestFirst) {
      for (Prefix half = first; half.length() > 0 && values.get(half) instanceof V value; ) {
        Prefix whole = half.withLength(half.length() - 1);
        Prefix other =
            (half.contains(whole.first()) ? whole.last() : whole).withLength(half.length());
        if (!value.equals(values.get(other)) || !mayResult.test(whole)) {
          break;
        }
        values.remove(half);
        values.remove(other);
        values.put(whole, value);
        half = whole;
      }
    }
    return this;
  }

  /**
   * Gives the entries that make a difference to one who looks only at that part of the values.
   *
   * @param otherwise what an address comes to that has no entry
   */
  void forEachNeeded(Function<V, Object> part, Object otherwise, BiConsumer<Prefix, V> entries) {
    var around = new ArrayDeque<Map.Entry<Prefix, V>>();
    for (Map.Entry<Prefix, V> each : values.entrySet()) {
      while (!around.isEmpty() && !around.getLast().getKey().overlaps(each.getKey())) {
        around.removeLast();
      }
      if (!part.apply(each.getValue())
          .equals(around.isEmpty() ? otherwise : part.apply(around.getLast().getValue()))) {
        entries.accept(each.getKey(), each.getValue());
        around.add(each);
      }
    }
  }
}
