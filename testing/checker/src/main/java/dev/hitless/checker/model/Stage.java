package dev.hitless.checker.model;

import static dev.hitless.checker.model.Match.ANY;

/**
 * How far a switch has got with a packet: its stage, and its groups as bits. A match asks for some
 * of these, and an action replaces some. What either leaves out is {@link Match#ANY}.
 */
public record Stage(int number, int srcGroups, int dstGroups) {
  public static final Stage UNNAMED = new Stage(ANY, ANY, ANY);
  static final Stage ON_ARRIVAL = new Stage(0, 0, 0);

  boolean meets(Stage asked) {
    return (asked.number == ANY || asked.number == number)
        && (asked.srcGroups == ANY || (asked.srcGroups & srcGroups) != 0)
        && (asked.dstGroups == ANY || (asked.dstGroups & dstGroups) != 0);
  }

  Stage after(Stage set) {
    return new Stage(
        set.number,
        set.srcGroups == ANY ? srcGroups : set.srcGroups,
        set.dstGroups == ANY ? dstGroups : set.dstGroups);
  }
}
