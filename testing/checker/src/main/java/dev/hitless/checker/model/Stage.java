package dev.hitless.checker.model;

import static dev.hitless.checker.model.Match.ANY;

import java.util.Set;

/**
 * How far a switch has got with a packet: its stage and its groups. A match asks for some of these,
 * and an action replaces some. What either leaves out is {@link Match#ANY}, or empty.
 */
public record Stage(int number, Set<Integer> srcGroups, Set<Integer> dstGroups) {
  public static final Stage UNNAMED = new Stage(ANY, Set.of(), Set.of());
  static final Stage OF_COPIES = new Stage(49, Set.of(), Set.of());
  static final Stage ON_ARRIVAL = new Stage(0, Set.of(), Set.of());

  public Stage {
    srcGroups = Set.copyOf(srcGroups);
    dstGroups = Set.copyOf(dstGroups);
  }

  boolean meets(Stage asked) {
    return (asked.number == ANY || asked.number == number)
        && srcGroups.containsAll(asked.srcGroups)
        && dstGroups.containsAll(asked.dstGroups);
  }

  Stage after(Stage set) {
    return new Stage(
        set.number,
        set.srcGroups.isEmpty() ? srcGroups : set.srcGroups,
        set.dstGroups.isEmpty() ? dstGroups : set.dstGroups);
  }
}
