package dev.hitless.lab.generate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What the faults of a run hold up, and so which commits may rightly miss their deadline. */
final class Hindrances {
  static final int TIMEOUT_MS = 10_000;
  private static final int CLEAR_STRETCH_MS = 2_500;
  private static final int STEP_MS = 250;

  /** A commit that is sent this soon after a kill is due may still have been taken. */
  private static final int DYING_MS = 1_000;

  /** A time in which commits can't get on: those that need these switches, or all if none. */
  private record Block(long fromMs, long untilMs, List<String> switches) {}

  private final List<Block> blocks = new ArrayList<>();
  private final List<Block> outages = new ArrayList<>();
  private final Map<Commit, Set<String>> named = new IdentityHashMap<>();

  void blockAll(long fromMs, long forMs) {
    block(List.of(), fromMs, forMs);
  }

  void block(List<String> switches, long fromMs, long forMs) {
    blocks.add(new Block(fromMs, fromMs + forMs, switches));
  }

  /**
   * No controller serves, for that long at most. A commit that is sent meanwhile is sent again
   * until one does, and its time runs from then, so the outage doesn't excuse it.
   */
  void outage(long fromMs, long forMs) {
    outages.add(new Block(fromMs, fromMs + forMs, List.of()));
  }

  boolean isOutageAt(long atMs) {
    return outages.stream().anyMatch(one -> one.fromMs() <= atMs && atMs < one.untilMs());
  }

  /** A commit must wait out faults, unless they leave it no clear stretch before its deadline. */
  void excuse(List<Commit> commits) {
    Map<String, List<Commit>> byTenant =
        commits.stream().collect(groupingBy(commit -> commit.tenant().name()));
    commits.replaceAll(
        commit ->
            commit.expectation() == Expectation.COMMIT
                    && mayBeLate(commit, byTenant.getOrDefault(commit.tenant().name(), List.of()))
                ? commit.expecting(Expectation.EITHER)
                : commit);
  }

  /**
   * Adds the block only if it leaves a clear stretch to each commit that still expects to commit.
   *
   * @param byTenant commits that have been excused already
   */
  boolean blockIfHarmless(
      List<String> switches, long fromMs, long forMs, Map<String, List<Commit>> byTenant) {
    block(switches, fromMs, forMs);
    for (List<Commit> ofTenant : byTenant.values()) {
      for (Commit commit : ofTenant) {
        if (commit.expectation() == Expectation.COMMIT
            && commit.atMs() < fromMs + forMs
            && takenByMs(commit) + TIMEOUT_MS > fromMs
            && mayBeLate(commit, ofTenant)) {
          blocks.removeLast();
          return false;
        }
      }
    }
    return true;
  }

  private boolean mayBeLate(Commit commit, List<Commit> ofTenant) {
    boolean kept = outages.stream().anyMatch(outage -> isSentInto(commit, outage));
    long takenByMs = kept ? takenByMs(commit) : commit.atMs();
    long deadlineMs = takenByMs + TIMEOUT_MS;
    List<Block> met =
        Stream.concat(blocks.stream(), outages.stream().filter(one -> !isSentInto(commit, one)))
            .filter(block -> block.untilMs() > commit.atMs() && block.fromMs() < deadlineMs)
            .filter(block -> block.switches().isEmpty() || entangles(block, ofTenant, deadlineMs))
            .toList();
    for (long takenMs = commit.atMs(); takenMs <= takenByMs; takenMs += STEP_MS) {
      if (!hasClearStretch(met, takenMs)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSentInto(Commit commit, Block outage) {
    return outage.fromMs() + DYING_MS <= commit.atMs() && commit.atMs() < outage.untilMs();
  }

  /** A commit that an outage catches before it has begun is taken again afterwards, too. */
  private long takenByMs(Commit commit) {
    return outages.stream()
        .filter(outage -> outage.fromMs() - TIMEOUT_MS <= commit.atMs())
        .mapToLong(Block::untilMs)
        .reduce(commit.atMs(), Math::max);
  }

  /**
   * A commit needs the switches that it changes, and those that another commit of its tenant has
   * begun to change (rule 2).
   */
  private boolean entangles(Block block, List<Commit> ofTenant, long deadlineMs) {
    return ofTenant.stream()
        .filter(other -> other.atMs() < Math.min(block.untilMs(), deadlineMs))
        .filter(other -> takenByMs(other) + TIMEOUT_MS > block.fromMs())
        .map(other -> named.computeIfAbsent(other, Hindrances::switchesNamedBy))
        .anyMatch(switches -> !Collections.disjoint(switches, block.switches()));
  }

  private static Set<String> switchesNamedBy(Commit commit) {
    if (!(commit.content() instanceof Commit.Rules rules)) {
      return commit.tenant().switches();
    }
    Change change = rules.change().get();
    return Stream.concat(change.put().stream(), change.delete().stream())
        .map(Entry::switchId)
        .collect(toSet());
  }

  private static boolean hasClearStretch(List<Block> met, long fromMs) {
    var blockedMs = new BitSet(TIMEOUT_MS + 1);
    blockedMs.set(TIMEOUT_MS);
    for (Block block : met) {
      blockedMs.set(
          Math.clamp(block.fromMs() - fromMs, 0, TIMEOUT_MS),
          Math.clamp(block.untilMs() - fromMs, 0, TIMEOUT_MS));
    }
    for (int start = blockedMs.nextClearBit(0); start < TIMEOUT_MS; ) {
      int end = blockedMs.nextSetBit(start);
      if (end - start >= CLEAR_STRETCH_MS) {
        return true;
      }
      start = blockedMs.nextClearBit(end);
    }
    return false;
  }
}
