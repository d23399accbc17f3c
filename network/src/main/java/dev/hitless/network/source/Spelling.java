package dev.hitless.network.source;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/** Guesses what a misspelt name was meant to be. */
public final class Spelling {
  private static final int MAX_EDITS = 2;

  /** Comparing two names takes the product of their lengths. */
  private static final int LONGEST_NAME = 100;

  private Spelling() {}

  /** A question that offers the nearest known name, if one is near enough. */
  public static Optional<String> didYouMean(String wrong, Collection<String> known) {
    return known.stream()
        .filter(
            name ->
                Math.abs(name.length() - wrong.length()) <= MAX_EDITS
                    && name.length() <= LONGEST_NAME)
        .filter(name -> edits(wrong, name) <= Math.min(MAX_EDITS, (name.length() + 1) / 2))
        .min(Comparator.comparingInt(name -> edits(wrong, name)))
        .map(name -> "Did you mean " + name + "?");
  }

  private static int edits(String from, String to) {
    int[] row = new int[to.length() + 1];
    Arrays.setAll(row, column -> column);
    for (int i = 1; i <= from.length(); i++) {
      int diagonal = row[0]++;
      for (int j = 1; j <= to.length(); j++) {
        int replaced = diagonal + (from.charAt(i - 1) == to.charAt(j - 1) ? 0 : 1);
        diagonal = row[j];
        row[j] = Math.min(replaced, 1 + Math.min(row[j], row[j - 1]));
      }
    }
    return row[to.length()];
  }
}
