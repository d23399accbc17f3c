package dev.hitless.simulation.planted;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Tries seeds on one planted bug, with as many threads as join in. Seeds start in order, so the
 * lowest one that catches the bug is found however many those are.
 */
final class Hunt {
  private final SortedMap<Long, String> catches = new TreeMap<>();
  private final LongFunction<Optional<String>> simulation;
  private final long seeds;
  private final boolean measures;
  private long started;
  private int running;

  /**
   * @param simulation runs a seed, and says what it broke
   * @param measures whether to go on after the first catch
   */
  Hunt(LongFunction<Optional<String>> simulation, long seeds, boolean measures) {
    this.simulation = simulation;
    this.seeds = seeds;
    this.measures = measures;
  }

  /** Runs seeds until no more are needed. Another thread may still be running one then. */
  void join() {
    for (OptionalLong seed; (seed = begin()).isPresent(); ) {
      end(seed.getAsLong(), simulation.apply(seed.getAsLong()));
    }
  }

  private synchronized OptionalLong begin() {
    if (!needsSeeds()) {
      return OptionalLong.empty();
    }
    running++;
    return OptionalLong.of(++started);
  }

  private synchronized void end(long seed, Optional<String> broken) {
    running--;
    broken.ifPresent(what -> catches.put(seed, what));
  }

  synchronized boolean needsSeeds() {
    return started < seeds && (measures || catches.isEmpty());
  }

  synchronized int threads() {
    return running;
  }

  synchronized boolean isOver() {
    return !needsSeeds() && running == 0;
  }

  synchronized boolean isCaught() {
    return !catches.isEmpty();
  }

  synchronized String verdict() {
    String first =
        isCaught()
            ? "Seed %d broke %s".formatted(catches.firstKey(), catches.get(catches.firstKey()))
            : "NOT CAUGHT";
    Map<String, Long> counts =
        catches.values().stream().collect(groupingBy(what -> what, TreeMap::new, counting()));
    return measures ? "%s; of %d seeds, %s".formatted(first, seeds, counts) : first;
  }
}
