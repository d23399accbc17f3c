package dev.hitless.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Shares the work for each of many switches among a few processors, and returns when all is done.
 * The work for one must change nothing that the work for another reads, so that the result is that
 * of a plain loop. A few switches get that loop.
 */
public final class InParallel {
  /** They take several times as long as waking a thread. */
  private static final int MIN_ITEMS_PER_PART = 48;

  private static final int MAX_PARTS = Math.min(6, Runtime.getRuntime().availableProcessors() / 2);

  private InParallel() {}

  public static <T> void forEach(Collection<T> items, Consumer<T> work) {
    List<T> all = List.copyOf(items);
    forEachIndex(all.size(), index -> work.accept(all.get(index)));
  }

  public static <T, R> List<R> map(List<T> items, Function<T, R> work) {
    var results = new ArrayList<R>(Collections.nCopies(items.size(), null));
    forEachIndex(items.size(), index -> results.set(index, work.apply(items.get(index))));
    return results;
  }

  private static void forEachIndex(int count, IntConsumer work) {
    int parts = Math.min(count / MIN_ITEMS_PER_PART, MAX_PARTS);
    if (parts <= 1) {
      run(0, count, work);
    } else {
      IntStream.range(0, parts)
          .parallel()
          .forEach(part -> run(count * part / parts, count * (part + 1) / parts, work));
    }
  }

  private static void run(int from, int until, IntConsumer work) {
    for (int index = from; index < until; index++) {
      work.accept(index);
    }
  }
}
