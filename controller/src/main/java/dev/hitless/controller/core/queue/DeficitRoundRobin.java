package dev.hitless.controller.core.queue;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * Chooses whose turn is next, so that all who keep waiting are served the same cost. A turn is paid
 * for afterwards, so it may leave a debt, which takes rounds to pay off.
 *
 * <p>As in FQ-CoDel, one that comes with credit left needn't wait for the round to reach it. Those
 * get every second turn at most and are at most half of all, so they starve nobody.
 */
final class DeficitRoundRobin<K> {
  /** What each is given in a round: about the cost of one small commit. */
  static final int QUANTUM = 8;

  static final int MAX_CREDIT = 3 * QUANTUM;

  private static final class Flow {
    long credit = MAX_CREDIT;
    boolean waiting;
  }

  /** Those that wait, and those that have been served too lately to be forgotten. */
  private final SequencedMap<K, Flow> round = new LinkedHashMap<>();

  private final SequencedSet<K> ahead = new LinkedHashSet<>();
  private int waiting;
  private boolean lastWasAhead;

  boolean isEmpty() {
    return waiting == 0;
  }

  int size() {
    return waiting;
  }

  /** About how many turns come before that of one which has just been added. */
  int turnsBefore(K key) {
    return ahead.contains(key) ? Math.min(2 * ahead.size(), waiting) - 1 : waiting - 1;
  }

  void add(K key) {
    Flow flow = round.computeIfAbsent(key, _ -> new Flow());
    if (!flow.waiting) {
      flow.waiting = true;
      waiting++;
      if (flow.credit > 0 && 2 * ahead.size() <= waiting) {
        ahead.add(key);
      }
    }
  }

  /** It has asked for more since it was added, and so waits for the round after all. */
  void holdBack(K key) {
    ahead.remove(key);
  }

  void remove(K key) {
    Flow flow = round.get(key);
    if (flow != null && flow.waiting) {
      flow.waiting = false;
      waiting--;
      ahead.remove(key);
      if (flow.credit == MAX_CREDIT) {
        round.remove(key);
      }
    }
  }

  /**
   * Somebody must be waiting. It goes on waiting until it is removed.
   *
   * @param isForgiven whether one that waits has its debt struck off when the round reaches it
   */
  K next(Predicate<K> isForgiven) {
    lastWasAhead = !lastWasAhead && !ahead.isEmpty();
    if (lastWasAhead) {
      return ahead.removeFirst();
    }
    while (true) {
      var first = Objects.requireNonNull(round.firstEntry());
      Flow flow = first.getValue();
      if (flow.waiting && flow.credit <= 0 && isForgiven.test(first.getKey())) {
        flow.credit = 1;
      }
      if (flow.waiting && flow.credit > 0) {
        return first.getKey();
      }
      round.pollFirstEntry();
      if (flow.waiting || flow.credit < MAX_CREDIT) {
        round.putLast(first.getKey(), flow);
      }
      Flow following = Objects.requireNonNull(round.firstEntry()).getValue();
      following.credit = Math.min(following.credit + QUANTUM, MAX_CREDIT);
    }
  }

  void charge(K key, long cost) {
    round.computeIfAbsent(key, _ -> new Flow()).credit -= cost;
  }
}
