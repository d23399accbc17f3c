package dev.hitless.simulation.engine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** A source of chance. A run has no other than its {@link Engine}'s. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  public long anyLong() {
    return random.nextLong();
  }

  /** Both ends included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /**
   * As likely in one decade as in another, so short and long both occur. Needs a positive least.
   */
  public long spread(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Each item with that chance. */
  public <T> List<T> someOf(Iterable<T> items, int percent) {
    var chosen = new ArrayList<T>();
    for (T item : items) {
      if (percent(percent)) {
        chosen.add(item);
      }
    }
    return chosen;
  }

  public <T> List<T> shuffled(List<T> items) {
    var copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  /** A bag to draw from, which lacks some kinds and is heavy with others, so that seeds differ. */
  public <T> List<T> lopsided(List<T> kinds) {
    var bag = new ArrayList<T>(List.of(oneOf(kinds)));
    kinds.forEach(kind -> bag.addAll(Collections.nCopies(oneOf(0, 0, 1, 1, 2, 6), kind)));
    return bag;
  }
}
