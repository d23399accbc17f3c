package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The blocks of a policy, which outlast its files, and the rules that were made for them. */
public final class Blocks {
  /** What the notes of one side of a block have in common. */
  private record Side(SwitchId on, BlockRule kind, Match block) {}

  static final List<BlockRule> NOTES =
      List.of(BlockRule.NOTE_OF_SOURCES, BlockRule.NOTE_OF_TARGETS);

  private final Policy policy;
  private final Map<BlockRule, List<Block>> byKind = new EnumMap<>(BlockRule.class);
  private final Map<Side, List<Block>> notes = new HashMap<>();

  private Blocks(Policy policy) {
    this.policy = policy;
    for (SwitchId id : policy.switches()) {
      for (Rule rule : policy.sliceOn(id).rules()) {
        if (Compiler.isBlock(rule)) {
          BlockRule kind = BlockRule.kindOf(rule);
          byKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(new Block(id, rule));
          if (NOTES.contains(kind)) {
            notes
                .computeIfAbsent(new Side(id, kind, kind.blockOf(rule)), _ -> new ArrayList<>())
                .add(new Block(id, rule));
          }
        }
      }
    }
  }

  static Blocks of(Policy policy) {
    return new Blocks(policy);
  }

  /** Whether it has any. It looks only at the rules with the highest priorities. */
  static boolean areIn(Policy policy) {
    return policy.switches().stream()
        .anyMatch(
            id ->
                policy.sliceOn(id).rules().reversed().stream()
                    .takeWhile(rule -> rule.priority() >= Compiler.LOWEST_PRIORITY_OF_BLOCKS)
                    .anyMatch(Compiler::isBlock));
  }

  Policy policy() {
    return policy;
  }

  List<Block> all() {
    return ofKind(BlockRule.BLOCK);
  }

  List<Block> ofKind(BlockRule kind) {
    return byKind.getOrDefault(kind, List.of());
  }

  /** The notes of that kind which belong to the block. */
  List<Block> notesOf(Block block, BlockRule kind) {
    return notes.getOrDefault(
        new Side(block.on(), kind, BlockRule.onArrival(block.match())), List.of());
  }

  /** The policy without them. */
  Policy rest() {
    var removal = new Change.Builder();
    byKind.values().forEach(some -> some.forEach(each -> removal.delete(each.on(), each.rule())));
    return policy.after(removal.build(false), policy.version());
  }

  /** What else has changed since that policy. */
  Change editsSince(Policy compiled) {
    return of(compiled).rest().differenceTo(rest());
  }

  /** The copies by which the block also stops IPv6 on a switch that has that slice. */
  static Stream<Rule> copiesForIpv6(Block block, Slice slice) {
    return slice.hasIpv6Rules()
        ? block.inIpv6().map(twin -> BlockRule.copyOf(twin.match()))
        : Stream.empty();
  }

  /** Whether IPv6 passes one of them, as it does one that release 0.6.0 took. */
  boolean leaveIpv6Open() {
    // A switch whose only rules of IPv6 are blocks and their notes passes none.
    Policy rest = rest();
    return all().stream()
        .anyMatch(
            block ->
                !copiesForIpv6(block, rest.sliceOn(block.on()))
                    .allMatch(policy.sliceOn(block.on())::contains));
  }

  /** Whether putting those entries into that slice adds a block that may need a copy for IPv6. */
  public static boolean mayNeedCopies(SwitchId on, Slice put, Slice slice) {
    return blocksIn(on, put).anyMatch(block -> copiesForIpv6(block, slice).findAny().isPresent());
  }

  private static Stream<Block> blocksIn(SwitchId on, Slice entries) {
    return entries.rules().stream()
        .filter(rule -> Compiler.isBlock(rule) && BlockRule.kindOf(rule) == BlockRule.BLOCK)
        .map(rule -> new Block(on, rule));
  }

  /**
   * Completes the exact edits of a change in JSON. A block that it deletes takes its notes and
   * copies along, and one that it puts also stops IPv6.
   *
   * @param hasFile asked only if {@link #mayNeedCopies}. A tenant with no file has no blocks
   */
  public static Change completed(Change difference, Policy base, BooleanSupplier hasFile) {
    var more = new Change.Builder();
    boolean putsBlock = false;
    boolean deletesBlock = false;
    for (Map.Entry<SwitchId, Edit> each : difference.edits().entrySet()) {
      SwitchId on = each.getKey();
      Slice slice = base.sliceOn(on);
      // Notes and IPv6 make a slice wide, so most commits end here.
      if (slice.isWide()) {
        for (Block block : blocksIn(on, each.getValue().put()).toList()) {
          for (Rule copy : copiesForIpv6(block, slice).toList()) {
            more.put(on, copy);
            putsBlock = true;
          }
        }
        deletesBlock |=
            blocksIn(on, each.getValue().delete()).findAny().isPresent() && hasMadeRules(slice);
      }
    }
    putsBlock = putsBlock && hasFile.getAsBoolean();
    if (!putsBlock && !deletesBlock) {
      return difference;
    }
    Policy result = base.after(difference, base.version());
    if (putsBlock) {
      result = result.after(result.differenceMadeBy(more.build(false)), base.version());
    }
    return base.differenceTo(deletesBlock ? of(result).withoutOrphans() : result);
  }

  private static boolean hasMadeRules(Slice slice) {
    return slice.rules().stream()
        .anyMatch(rule -> Compiler.isBlock(rule) && BlockRule.kindOf(rule) != BlockRule.BLOCK);
  }

  private Policy withoutOrphans() {
    var needed = new HashSet<Block>();
    var noted = new HashSet<Match>();
    for (Block block : all()) {
      copiesForIpv6(block, policy.sliceOn(block.on()))
          .forEach(copy -> needed.add(new Block(block.on(), copy)));
      block
          .inBothVersions()
          .flatMap(each -> NOTES.stream().flatMap(kind -> notesOf(each, kind).stream()))
          .forEach(
              note -> {
                needed.add(note);
                noted.add(Block.onEveryPort(note.match()));
              });
    }
    var removal = new Change.Builder();
    Stream.concat(
            NOTES.stream().flatMap(kind -> ofKind(kind).stream()),
            ofKind(BlockRule.COPY).stream().filter(copy -> !liesInOneOf(noted, copy.match())))
        .filter(each -> !needed.contains(each))
        .forEach(each -> removal.delete(each.on(), each.rule()));
    return policy.after(removal.build(false), policy.version());
  }

  /** A copy differs from its note in one of its two prefixes. */
  private static boolean liesInOneOf(Set<Match> notes, Match copy) {
    return Stream.concat(
            around(copy.ipSrc()).map(source -> copy.between(source, copy.ipDst())),
            around(copy.ipDst()).map(target -> copy.between(copy.ipSrc(), target)))
        .anyMatch(notes::contains);
  }

  private static Stream<Prefix> around(Prefix inner) {
    return Stream.iterate(0, length -> length <= inner.length(), length -> length + 1)
        .map(inner::withLength);
  }
}
