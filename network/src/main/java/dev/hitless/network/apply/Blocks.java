package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The rules of a policy that drop, above all that a file compiles to. They outlast its files. */
record Blocks(Policy policy, List<Block> all) {
  private static final int STEPS_PER_SUCCESSOR = 100;

  record Block(SwitchId on, Rule rule) {
    @Override
    public String toString() {
      return rule + " on " + on;
    }
  }

  static Blocks of(Policy policy) {
    return new Blocks(
        policy,
        policy.switches().stream()
            .flatMap(
                id ->
                    policy.sliceOn(id).rules().stream()
                        .filter(Compiler::isBlock)
                        .map(rule -> new Block(id, rule)))
            .toList());
  }

  /** The policy without them. */
  Policy rest() {
    var removal = new Change.Builder();
    all.forEach(block -> removal.delete(block.on(), block.rule()));
    return policy.after(removal.build(false), policy.version());
  }

  /** The same whole policy, with these blocks, which also follow the endpoints that move. */
  Change addTo(Change compiled, List<Endpoint> before, List<Endpoint> after, Effort effort) {
    Map<SwitchId, List<Move>> moves = movesBySwitch(before, after, effort);
    var whole = new Change.Builder();
    compiled.edits().forEach((id, edit) -> edit.put().forEach(entry -> whole.put(id, entry)));
    for (Block block : all) {
      whole.put(block.on(), block.rule());
      for (Move move : moves.getOrDefault(block.on(), List.of())) {
        effort.spend(2 * Effort.PER_ENTRY + after.size());
        follow(block, move.old(), move.now(), after)
            .forEach(rule -> whole.put(move.now().switchId(), rule));
      }
    }
    return whole.build(true);
  }

  private record Move(Endpoint old, Endpoint now) {}

  private static Map<SwitchId, List<Move>> movesBySwitch(
      List<Endpoint> before, List<Endpoint> after, Effort effort) {
    Map<String, List<Endpoint>> byName =
        after.stream().collect(Collectors.groupingBy(Endpoint::name));
    Map<Prefix, List<Endpoint>> byAddress =
        after.stream().collect(Collectors.groupingBy(Endpoint::address));
    var moves = new HashMap<SwitchId, List<Move>>();
    for (Endpoint old : before) {
      var successors = new LinkedHashSet<>(byName.getOrDefault(old.name(), List.of()));
      successors.addAll(byAddress.getOrDefault(old.address(), List.of()));
      effort.spend((long) STEPS_PER_SUCCESSOR * successors.size());
      successors.stream()
          .filter(now -> hasMoved(old, now))
          .forEach(
              now ->
                  moves
                      .computeIfAbsent(old.switchId(), _ -> new ArrayList<>())
                      .add(new Move(old, now)));
    }
    return moves;
  }

  /** As much of a block as stopped that endpoint's packets, out and in, for its new place. */
  private static List<Rule> follow(
      Block block, Endpoint old, Endpoint now, List<Endpoint> endpoints) {
    Match match = block.rule().match();
    var parts = new ArrayList<Match>();
    boolean isOnEveryPort = match.inPort() == Match.ANY;
    if (isOnEveryPort && old.switchId().equals(now.switchId())) {
      return List.of();
    }
    if (isOnEveryPort || match.inPort() == old.attachment().port()) {
      common(match.ipSrc(), now.address())
          .ifPresent(
              source -> parts.add(narrowed(match, now.attachment().port(), source, match.ipDst())));
    }
    if (isOnEveryPort) {
      Optional<Prefix> target = common(match.ipDst(), now.address());
      for (Endpoint inner : endpoints) {
        if (inner.address().length() > now.address().length()
            && target.filter(inner.address()::overlaps).isPresent()) {
          throw new OverwriteException(
              "a block can't follow %s without stopping %s too, which lies inside it: %s. Write a deny for it in the file, and delete the block or overwrite it"
                  .formatted(now.name(), inner.name(), block));
        }
      }
      target.ifPresent(prefix -> parts.add(narrowed(match, Match.ANY, match.ipSrc(), prefix)));
    }
    return parts.stream()
        .map(part -> new Rule(block.rule().priority(), part, Action.DROP))
        .toList();
  }

  private static Optional<Prefix> common(Prefix one, Prefix other) {
    return Optional.of(one.length() > other.length() ? one : other)
        .filter(_ -> one.overlaps(other));
  }

  private static Match narrowed(Match match, int inPort, Prefix source, Prefix target) {
    return new Match(
        inPort,
        source,
        target,
        match.ipProto(),
        match.srcPort(),
        match.dstPort(),
        match.dscp(),
        match.laterFragment(),
        match.opensConnection(),
        match.wide());
  }

  /** A block stops only what passes its switch. This finds one on a path, if paths change. */
  Optional<Block> findBypassed(Change compiled, Fabric fabric) {
    boolean rerouted =
        policy.differenceMadeBy(compiled).edits().values().stream()
            .flatMap(edit -> edit.put().rules().stream())
            .anyMatch(rule -> rule.action().sendsOn());
    return all.stream().filter(block -> rerouted && reliesOnAPath(block, fabric)).findFirst();
  }

  private boolean reliesOnAPath(Block block, Fabric fabric) {
    Slice slice = policy.sliceOn(block.on());
    return Compiler.isTransit(slice)
        || fabric.require(block.on()).links().containsKey(block.rule().match().inPort());
  }

  private static boolean hasMoved(Endpoint old, Endpoint now) {
    return !(old.switchId().equals(now.switchId())
        && old.attachment().port() == now.attachment().port());
  }
}
