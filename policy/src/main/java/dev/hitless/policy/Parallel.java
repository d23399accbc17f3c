package dev.hitless.policy;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the work on a wide change over a few cores. The outcome is that of doing it in order, so
 * a core may use it. See journal/decisions/a-wide-commit-step-by-step.md.
 */
public final class Parallel {
  private static final int MAX_PARTS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  /** Longer work stays on its own thread, where the limits on each caller's share hold. */
  private static final int MAX_PIECES = 128;

  private static final int ENTRIES_PER_PIECE = 1_000;

  private record Part<R>(List<R> results, @Nullable RuntimeException failure) {}

  private Parallel() {}

  /**
   * Applies a pure function to each item. Throws what it throws for the first item that fails.
   *
   * @param piece so many items take a fifth of a millisecond or so, and are worth waking a thread
   */
  public static <T, R> List<R> map(List<T> items, int piece, Function<T, R> function) {
    int size = items.size();
    int parts = size / piece > MAX_PIECES ? 1 : Math.min(MAX_PARTS, size / piece);
    if (parts <= 1) {
      return inOrder(items, function);
    }
    List<Part<R>> done =
        IntStream.range(0, parts)
            .parallel()
            .mapToObj(
                n -> attempt(items.subList(n * size / parts, (n + 1) * size / parts), function))
            .toList();
    var all = new ArrayList<R>(size);
    for (Part<R> part : done) {
      if (part.failure() != null) {
        throw part.failure();
      }
      all.addAll(part.results());
    }
    return all;
  }

  /** Likewise for each switch's part of a change that has so many entries in all. */
  public static <T, R> SortedMap<SwitchId, R> bySwitch(
      SortedMap<SwitchId, T> parts, int entries, BiFunction<SwitchId, T, R> function) {
    int piece = (int) Math.max(1, (long) parts.size() * ENTRIES_PER_PIECE / Math.max(1, entries));
    List<Map.Entry<SwitchId, T>> items = new ArrayList<>(parts.entrySet());
    Function<Map.Entry<SwitchId, T>, R> each =
        item -> function.apply(item.getKey(), item.getValue());
    Iterator<R> results =
        (entries > MAX_PIECES * ENTRIES_PER_PIECE ? inOrder(items, each) : map(items, piece, each))
            .iterator();
    // A sorted map is copied without comparing any keys.
    var all = new TreeMap<SwitchId, Object>(parts);
    all.replaceAll((_, _) -> results.next());
    @SuppressWarnings("unchecked") // Every value has just been replaced.
    var mapped = (SortedMap<SwitchId, R>) all;
    return mapped;
  }

  private static <T, R> Part<R> attempt(List<T> items, Function<T, R> function) {
    try {
      return new Part<>(inOrder(items, function), null);
    } catch (RuntimeException failure) {
      return new Part<>(List.of(), failure);
    }
  }

  private static <T, R> List<R> inOrder(List<T> items, Function<T, R> function) {
    var results = new ArrayList<R>(items.size());
    for (T item : items) {
      results.add(function.apply(item));
    }
    return results;
  }
}
