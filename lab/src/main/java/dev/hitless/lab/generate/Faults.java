package dev.hitless.lab.generate;

import static java.util.Comparator.comparingLong;

import dev.hitless.checker.history.Event.Expectation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The faults of a run, and the commits that they may rightly keep from meeting their deadline. */
final class Faults {
  static final int TIMEOUT_MS = 10_000;
  private static final int CLEAR_STRETCH_MS = 2_500;

  /** A time in which commits can't get on: those that need these switches, or all if none. */
  private record Block(long fromMs, long untilMs, List<String> switches) {}

  private record Timed(long atMs, Map<String, Object> line) {}

  private final List<Timed> faults = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();

  void add(long atMs, String verb, Map<String, ?> fields) {
    var line = new LinkedHashMap<String, Object>();
    line.put("atMs", atMs);
    line.put("do", verb);
    line.putAll(new TreeMap<>(fields));
    faults.add(new Timed(atMs, line));
  }

  /**
   * For a fault that commits are expected to ride out. They can only if it leaves a majority, and
   * how long the controllers take to get over the last one isn't known here.
   */
  void addAfterRecovery(long atMs, String verb, Map<String, ?> fields) {
    add(atMs, verb, fields);
    faults.getLast().line().put("afterRecovery", true);
  }

  void blockAll(long fromMs, long forMs) {
    block(List.of(), fromMs, forMs);
  }

  void block(List<String> switches, long fromMs, long forMs) {
    blocks.add(new Block(fromMs, fromMs + forMs, switches));
  }

  /** The lines of {@code faults.jsonl}. */
  List<Map<String, Object>> lines() {
    return faults.stream().sorted(comparingLong(Timed::atMs)).map(Timed::line).toList();
  }

  /** A commit must wait out faults, unless they leave it no clear stretch before its deadline. */
  Commit excusingIfBlocked(Commit commit) {
    long fromMs = commit.atMs();
    List<Block> during =
        blocks.stream()
            .filter(block -> block.untilMs() > fromMs && block.fromMs() < fromMs + TIMEOUT_MS)
            .toList();
    if (commit.expectation() != Expectation.COMMIT || during.isEmpty()) {
      return commit;
    }
    Set<String> used = commit.tenant().switches();
    var blockedMs = new BitSet(TIMEOUT_MS);
    for (Block block : during) {
      if (block.switches().isEmpty() || !Collections.disjoint(used, block.switches())) {
        blockedMs.set(
            Math.clamp(block.fromMs() - fromMs, 0, TIMEOUT_MS),
            Math.clamp(block.untilMs() - fromMs, 0, TIMEOUT_MS));
      }
    }
    for (int start = blockedMs.nextClearBit(0); start + CLEAR_STRETCH_MS <= TIMEOUT_MS; ) {
      int end = blockedMs.nextSetBit(start);
      if (end < 0 || end - start >= CLEAR_STRETCH_MS) {
        return commit;
      }
      start = blockedMs.nextClearBit(end);
    }
    return commit.expecting(Expectation.EITHER);
  }
}
