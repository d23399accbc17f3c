package dev.hitless.ledger.state;

import java.util.Arrays;

/** Entries in each of one switch's tables, by {@link Room.Table}. Mutable. */
final class Tally {
  final int[] held;

  /** What is left after collection if each open wave ends in the way that needs less. */
  final int[] least;

  Tally() {
    this(new int[Room.TABLES.size()], new int[Room.TABLES.size()]);
  }

  Tally(int[] held, int[] least) {
    this.held = held;
    this.least = least;
  }

  /** With a sign of -1, takes it away. Returns this. */
  Tally add(Tally other, int sign) {
    for (int index = 0; index < held.length; index++) {
      held[index] += sign * other.held[index];
      least[index] += sign * other.least[index];
    }
    return this;
  }

  int mostHeld() {
    return Arrays.stream(held).max().orElseThrow();
  }
}
