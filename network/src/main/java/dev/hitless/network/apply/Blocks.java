package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rules of a policy that drop, above all that a file compiles to. They outlast its files. */
record Blocks(Policy policy, List<Block> all, List<Absence> absences) {
  private static final long STEPS_PER_COMPARISON = 5;

  record Block(SwitchId on, Rule rule) {
    @Override
    public String toString() {
      return rule + " on " + on;
    }
  }

  static Blocks of(Policy policy) {
    var all = new ArrayList<Block>();
    var absences = new ArrayList<Absence>();
    for (SwitchId id : policy.switches()) {
      for (Rule rule : policy.sliceOn(id).rules()) {
        if (Absence.isNotedBy(rule)) {
          absences.add(Absence.notedBy(id, rule));
        } else if (Compiler.isBlock(rule)) {
          all.add(new Block(id, rule));
        }
      }
    }
    return new Blocks(policy, all, absences);
  }

  /** The same blocks, with the machines of theirs that are absent from the next file. */
  Blocks notingAbsences(List<Endpoint> before, List<Endpoint> after, Effort effort) {
    Set<Prefix> present = after.stream().map(Endpoint::address).collect(Collectors.toSet());
    return new Blocks(
        policy,
        all,
        Stream.concat(
                absences.stream(),
                before.stream()
                    .map(
                        old -> new Absence(old.switchId(), old.attachment().port(), old.address())))
            .filter(each -> !present.contains(each.address()))
            .flatMap(each -> asNoted(each, after, effort).stream())
            .distinct()
            .toList());
  }

  private Optional<Absence> asNoted(Absence machine, List<Endpoint> after, Effort effort) {
    List<Block> ofItsPlace = blocksOfPlace(machine, after, effort);
    if (ofItsPlace.stream().anyMatch(block -> block.rule().match().inPort() != Match.ANY)) {
      return Optional.of(machine);
    }
    return Optional.of(new Absence(machine.on(), Match.ANY, machine.address()))
        .filter(_ -> !ofItsPlace.isEmpty() || isInABlockedPrefix(machine, effort));
  }

  /** They name no source. One that shields an endpoint at its own switch stops it anywhere. */
  private List<Block> blocksOfPlace(Absence machine, List<Endpoint> after, Effort effort) {
    effort.spend(STEPS_PER_COMPARISON * all.size());
    var found = new ArrayList<Block>();
    for (Block block : all) {
      Match match = block.rule().match();
      if (block.on().equals(machine.on())
          && match.ipSrc().length() == 0
          && match.version() == machine.address().version()
          && (match.inPort() == Match.ANY
              ? !isAllOn(block.on(), match.ipDst(), after, effort)
              : match.inPort() == machine.port())) {
        found.add(block);
      }
    }
    return found;
  }

  private static boolean isAllOn(
      SwitchId on, Prefix addresses, List<Endpoint> endpoints, Effort effort) {
    effort.spend(2L * endpoints.size());
    List<Endpoint> holders = endpoints.stream().filter(each -> has(each, addresses)).toList();
    return !holders.isEmpty() && holders.stream().allMatch(each -> each.switchId().equals(on));
  }

  private boolean isInABlockedPrefix(Absence machine, Effort effort) {
    effort.spend(STEPS_PER_COMPARISON * all.size());
    return all.stream()
        .filter(block -> block.on().equals(machine.on()))
        .flatMap(block -> Stream.of(block.rule().match().ipSrc(), block.rule().match().ipDst()))
        .anyMatch(
            named ->
                named.length() > 0
                    && named.contains(machine.address())
                    && !named.equals(machine.address()));
  }

  /** The policy without them. */
  Policy rest() {
    var removal = new Change.Builder();
    all.forEach(block -> removal.delete(block.on(), block.rule()));
    absences.forEach(absence -> removal.delete(absence.on(), absence.rule()));
    return policy.after(removal.build(false), policy.version());
  }

  /** What else has changed since that policy. */
  Change editsSince(Policy compiled) {
    return of(compiled).rest().differenceTo(rest());
  }

  /** The same whole policy, with these blocks, which also follow the endpoints that move. */
  Change addTo(Change compiled, List<Move> moved, List<Endpoint> after, Effort effort) {
    Map<SwitchId, List<Move>> moves =
        moved.stream().collect(Collectors.groupingBy(move -> move.old().switchId()));
    var whole = new Change.Builder();
    compiled.edits().forEach((id, edit) -> edit.put().forEach(entry -> whole.put(id, entry)));
    absences.forEach(absence -> whole.put(absence.on(), absence.rule()));
    for (Block block : all) {
      whole.put(block.on(), block.rule());
      for (Move move : moves.getOrDefault(block.on(), List.of())) {
        effort.spend(2 * Effort.PER_ENTRY + after.size());
        follow(block, move, after).forEach(rule -> whole.put(move.now().switchId(), rule));
      }
    }
    return whole.build(true);
  }

  /** As much of a block as stopped that endpoint's packets, out and in, for its new place. */
  private static List<Rule> follow(Block block, Move move, List<Endpoint> endpoints) {
    Match match = block.rule().match();
    Endpoint now = move.now();
    var parts = new ArrayList<Match>();
    boolean isOnEveryPort = match.inPort() == Match.ANY;
    boolean namesThem =
        Stream.of(match.ipSrc(), match.ipDst())
            .anyMatch(named -> named.length() > 0 && named.overlaps(move.addresses()));
    if ((isOnEveryPort && !move.changesSwitch()) || (move.mayBeAnotherMachine() && !namesThem)) {
      return List.of();
    }
    if (coversPortOf(move.old(), match)) {
      common(match.ipSrc(), move.addresses())
          .ifPresent(
              source -> parts.add(narrowed(match, now.attachment().port(), source, match.ipDst())));
    }
    if (isOnEveryPort) {
      Optional<Prefix> target = common(match.ipDst(), move.addresses());
      for (Endpoint inner : endpoints) {
        if (inner.address().length() > move.addresses().length()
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

  /** A machine may return after a file has left it out, and no move tells its block to follow. */
  void requireNoneLeftBehind(List<Endpoint> before, List<Endpoint> after, Effort effort) {
    for (Block block : all) {
      Match match = block.rule().match();
      effort.spend(2L * (before.size() + after.size()));
      for (Prefix named : List.of(match.ipSrc(), match.ipDst())) {
        List<Endpoint> earlier = before.stream().filter(old -> has(old, named)).toList();
        // It then follows a move from the default route.
        if (before.stream()
            .anyMatch(
                old ->
                    old.address().length() == 0
                        && old.switchId().equals(block.on())
                        && old.address().contains(named)
                        && (!named.equals(match.ipSrc()) || coversPortOf(old, match)))) {
          continue;
        }
        boolean stoppedAll = earlier.stream().allMatch(old -> isStopped(old, match, effort));
        for (Endpoint now : after.stream().filter(each -> has(each, named)).toList()) {
          effort.spend(earlier.size());
          if (earlier.stream().noneMatch(old -> has(old, now.address()))
              && (stoppedAll || hasLeft(block.on(), now, effort))
              && !isStopped(now, match, effort)) {
            throw getsAround(now, "its address", block);
          }
        }
      }
    }
    absences.forEach(machine -> requireStoppedOnReturn(machine, before, after, effort));
  }

  private void requireStoppedOnReturn(
      Absence machine, List<Endpoint> before, List<Endpoint> after, Effort effort) {
    effort.spend(2L * (before.size() + after.size()));
    Predicate<Endpoint> hasIt =
        each -> each.address().equals(machine.address()) || has(each, machine.address());
    if (before.stream().anyMatch(hasIt)) {
      // Its blocks follow a move.
      return;
    }
    for (Endpoint now : after.stream().filter(hasIt).toList()) {
      for (Block block : blocksOfPlace(machine, after, effort)) {
        Match wanted = block.rule().match();
        if (alikeAt(now, wanted, effort).stream()
            .noneMatch(
                each ->
                    coversPortOf(now, each)
                        && covers(each, partOf(now, machine.address()), wanted.ipDst()))) {
          throw getsAround(now, "its last place", block);
        }
      }
    }
  }

  private static OverwriteException getsAround(Endpoint now, String blocked, Block block) {
    return new OverwriteException(
        "%s is added on %s, where it may get around a block of %s: %s. Put that block there too, or write a deny for it in the file and delete the block"
            .formatted(now.name(), now.switchId(), blocked, block));
  }

  private boolean hasLeft(SwitchId on, Endpoint machine, Effort effort) {
    effort.spend(absences.size());
    return absences.stream().anyMatch(each -> each.on().equals(on) && has(machine, each.address()));
  }

  private static boolean has(Endpoint endpoint, Prefix addresses) {
    return endpoint.address().length() > 0
        && addresses.length() > 0
        && endpoint.address().overlaps(addresses);
  }

  private boolean isStopped(Endpoint at, Match wanted, Effort effort) {
    Prefix source = wanted.ipSrc();
    Prefix target = wanted.ipDst();
    List<Match> alike = alikeAt(at, wanted, effort);
    return (!has(at, source)
            || alike.stream()
                .anyMatch(
                    each -> coversPortOf(at, each) && covers(each, partOf(at, source), target)))
        && (!has(at, target)
            || alike.stream().anyMatch(each -> covers(each, source, partOf(at, target))));
  }

  /** The blocks on its switch that differ from that one in their port and addresses at most. */
  private List<Match> alikeAt(Endpoint at, Match wanted, Effort effort) {
    effort.spend(STEPS_PER_COMPARISON * all.size());
    return all.stream()
        .filter(block -> block.on().equals(at.switchId()))
        .map(block -> block.rule().match())
        .filter(each -> each.version() == wanted.version())
        .filter(each -> each.equals(narrowed(wanted, each.inPort(), each.ipSrc(), each.ipDst())))
        .toList();
  }

  private static boolean covers(Match block, Prefix source, Prefix target) {
    return block.ipSrc().contains(source) && block.ipDst().contains(target);
  }

  private static boolean coversPortOf(Endpoint endpoint, Match block) {
    return block.inPort() == Match.ANY || block.inPort() == endpoint.attachment().port();
  }

  private static Prefix partOf(Endpoint endpoint, Prefix addresses) {
    return common(endpoint.address(), addresses).orElseThrow();
  }

  /** A block stops only what passes its switch. This finds one on a path, if paths change. */
  Optional<Block> findBypassed(Change compiled, List<Move> moves, Fabric fabric) {
    boolean rerouted =
        moves.stream().anyMatch(move -> move.changesSwitch() && !move.mayBeAnotherMachine())
            || policy
                .differenceMadeBy(fabric.labels().applyTo(compiled))
                .edits()
                .entrySet()
                .stream()
                .anyMatch(
                    each -> reroutes(each.getValue(), fabric.require(each.getKey()), compiled));
    return all.stream().filter(block -> rerouted && reliesOnAPath(block, fabric)).findFirst();
  }

  /** Whether packets get a new way on, are delivered instead, or still arrive and turn off. */
  private static boolean reroutes(Edit edit, Fabric.Switch on, Change compiled) {
    List<Action> added = edit.put().rules().stream().map(Rule::action).toList();
    boolean delivers = added.stream().anyMatch(Action.Output.class::isInstance);
    return added.stream().anyMatch(Action::sendsOn)
        || edit.delete().rules().stream()
            .filter(rule -> rule.action().sendsOn())
            .anyMatch(rule -> delivers || stillArrive(rule.match(), on, compiled));
  }

  private static boolean stillArrive(Match packets, Fabric.Switch on, Change compiled) {
    return on.links().get(packets.inPort()) instanceof Fabric.LinkEnd link
        && compiled.edits().get(link.peer().switchId()) instanceof Edit there
        && there.put().sendsTo(port -> port == link.peer().number());
  }

  private boolean reliesOnAPath(Block block, Fabric fabric) {
    Slice slice = policy.sliceOn(block.on());
    return Compiler.isTransit(slice)
        || fabric.require(block.on()).links().containsKey(block.rule().match().inPort());
  }
}
