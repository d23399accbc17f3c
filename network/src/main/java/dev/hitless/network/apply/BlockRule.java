package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import java.util.List;
import java.util.Set;

/**
 * The kinds of rule that drop above all that a file compiles to. All but the first are made for a
 * block, and are told from blocks by their priority and stage. Release 0.6.0 takes them for blocks,
 * and so keeps them.
 */
enum BlockRule {
  BLOCK(0),

  /**
   * Stands beside its block, and notes that the block covers those sources wherever they are. All
   * sources stand for the default route.
   */
  NOTE_OF_SOURCES(2_301),

  /** The same for destinations. */
  NOTE_OF_TARGETS(2_601),

  /** Does the work of a note at the edge where its addresses are, or of a block in IPv6. */
  COPY(2_903),

  /** Release 0.6.0 noted by it that a file had left out a machine of that switch, or port. */
  ABSENCE(Compiler.LOWEST_PRIORITY_OF_BLOCKS);

  /** Groups are numbered anew by each file, and a packet has none when it arrives. */
  private static final Set<MatchField> OF_STAGES =
      Set.of(MatchField.STAGE, MatchField.SRC_GROUP, MatchField.DST_GROUP);

  private final int priority;

  BlockRule(int priority) {
    this.priority = priority;
  }

  /** For a rule that {@link Compiler#isBlock}. */
  static BlockRule kindOf(Rule rule) {
    Match match = rule.match();
    if (rule.priority() == ABSENCE.priority && match.ipProto() == 0) {
      return ABSENCE;
    }
    if (match.stage() != 0 || rule.priority() % 2 == 0) {
      return BLOCK;
    }
    for (BlockRule kind : List.of(NOTE_OF_SOURCES, NOTE_OF_TARGETS)) {
      int length = (rule.priority() - kind.priority) / 2;
      if (length >= 0 && length <= kind.sideOf(match).length()) {
        return kind;
      }
    }
    return rule.priority() == COPY.priority ? COPY : BLOCK;
  }

  static Rule copyOf(Match match) {
    return new Rule(COPY.priority, onArrival(match), Action.DROP);
  }

  /** The prefix that a note of this kind is about. */
  Prefix sideOf(Match match) {
    return this == NOTE_OF_SOURCES ? match.ipSrc() : match.ipDst();
  }

  /** The match with another prefix on that side. */
  Match narrowed(Match match, Prefix part) {
    return this == NOTE_OF_SOURCES
        ? match.between(part, match.ipDst())
        : match.between(match.ipSrc(), part);
  }

  /** Its priority tells the length of the block's own prefix, so that it has only one block. */
  Rule noteOf(Match block, Prefix part) {
    return new Rule(
        priority + 2 * sideOf(block).length(), onArrival(narrowed(block, part)), Action.DROP);
  }

  /** What the block of that note matches on arrival. */
  Match blockOf(Rule note) {
    Match match = note.match();
    return narrowed(match, sideOf(match).withLength((note.priority() - priority) / 2));
  }

  /** The same packets, when a switch first looks them up. */
  static Match onArrival(Match match) {
    List<Condition> conditions = match.conditions();
    conditions.removeIf(each -> OF_STAGES.contains(each.field()));
    conditions.add(Condition.of(MatchField.STAGE, 0));
    return Match.of(conditions);
  }
}
