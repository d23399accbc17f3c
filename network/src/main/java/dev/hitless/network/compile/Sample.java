package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Machines;
import dev.hitless.network.source.Machines.Machine;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The machines of a network that matter to what an edit changes. Beside the edited ones, those are
 * their neighbours by port and by address, with which they may share entries, the singular ones,
 * and one of each kind. What the rest compile to is the same before and after.
 */
final class Sample {
  /** So many other edges must have a kind, for no edge to notice that one gains or loses it. */
  private static final int EDGES_THAT_HIDE_A_KIND = 2;

  private final List<Machine> staying = new ArrayList<>();
  private final List<Machine> removed = new ArrayList<>();
  private final List<Machine> added = new ArrayList<>();
  private final Machines before;
  private final Machines after;
  private final Map<SwitchId, BitSet> kindsBefore;
  private final Map<SwitchId, BitSet> kindsAfter;

  /** The edges on which more changes than the entries that lead to the edited machines. */
  private final SortedSet<SwitchId> homes = new TreeSet<>();

  private final Set<SwitchId> throughout = new HashSet<>();
  private final Set<Machine> chosen = Collections.newSetFromMap(new IdentityHashMap<>());

  private Sample(Machines before, Machines after) {
    this.before = before;
    this.after = after;
    compare(before.all(), after.all());
    kindsBefore = kindsOf(staying);
    kindsAfter = new HashMap<>();
    kindsBefore.forEach((edge, kinds) -> kindsAfter.put(edge, (BitSet) kinds.clone()));
    removed.forEach(each -> note(each, kindsBefore));
    added.forEach(each -> note(each, kindsAfter));
  }

  /** Empty if the edit may change what the other machines compile to. */
  static Optional<Sample> of(Machines before, Machines after) {
    var sample = new Sample(before, after);
    List<Machine> edited = new ArrayList<>(sample.removed);
    edited.addAll(sample.added);
    sample.findHomes(edited);
    if (!sample.usesStages() || !sample.homes.stream().allMatch(sample::hidesItsChangeOfKinds)) {
      return Optional.empty();
    }
    sample.choose(edited);
    return Optional.of(sample);
  }

  /** What an edit leaves alone is the same object in both. */
  @SuppressWarnings("ReferenceEquality")
  private void compare(List<Machine> old, List<Machine> fresh) {
    int from = 0;
    while (from < Math.min(old.size(), fresh.size()) && old.get(from) == fresh.get(from)) {
      from++;
    }
    int common = 0;
    while (from + common < Math.min(old.size(), fresh.size())
        && old.get(old.size() - 1 - common) == fresh.get(fresh.size() - 1 - common)) {
      common++;
    }
    Set<Machine> unmatched = Collections.newSetFromMap(new IdentityHashMap<>());
    unmatched.addAll(fresh.subList(from, fresh.size() - common));
    staying.addAll(old.subList(0, from));
    for (Machine each : old.subList(from, old.size() - common)) {
      (unmatched.remove(each) ? staying : removed).add(each);
    }
    staying.addAll(old.subList(old.size() - common, old.size()));
    fresh.subList(from, fresh.size() - common).stream()
        .filter(unmatched::contains)
        .forEach(added::add);
  }

  private static Map<SwitchId, BitSet> kindsOf(List<Machine> machines) {
    var kinds = new HashMap<SwitchId, BitSet>();
    machines.forEach(each -> note(each, kinds));
    return kinds;
  }

  private static void note(Machine machine, Map<SwitchId, BitSet> kinds) {
    kinds.computeIfAbsent(machine.endpoint().switchId(), _ -> new BitSet()).set(machine.kind());
  }

  /** A wide endpoint may not send as a machine inside it, and its edge answers ARP for those. */
  private void findHomes(List<Machine> edited) {
    edited.forEach(each -> homes.add(each.endpoint().switchId()));
    for (Machine each : staying) {
      Endpoint around = each.endpoint();
      if (each.isSingular()
          && edited.stream().anyMatch(one -> around.address().contains(one.endpoint().address()))) {
        homes.add(around.switchId());
        if (around.address().length() > 0) {
          throughout.add(around.switchId());
        }
      }
    }
    homes.stream().filter(home -> !changedKindsOn(home).isEmpty()).forEach(throughout::add);
  }

  private BitSet changedKindsOn(SwitchId edge) {
    var changed = (BitSet) kindsBefore.getOrDefault(edge, new BitSet()).clone();
    changed.xor(kindsAfter.getOrDefault(edge, new BitSet()));
    return changed;
  }

  private boolean hidesItsChangeOfKinds(SwitchId home) {
    return changedKindsOn(home).stream()
        .allMatch(
            kind ->
                kindsAfter.entrySet().stream()
                        .filter(each -> each.getValue().get(kind))
                        .filter(each -> !changedKindsOn(each.getKey()).get(kind))
                        .limit(EDGES_THAT_HIDE_A_KIND)
                        .count()
                    == EDGES_THAT_HIDE_A_KIND);
  }

  /** A small network may compile to rules for each pair, and an edit may tip it either way. */
  private boolean usesStages() {
    int ofIpv4 = 0;
    for (Machine each : staying) {
      ofIpv4 += each.endpoint().address().isIpv6() ? 0 : 1;
    }
    return ofIpv4 < staying.size()
        || ofIpv4 > PairRules.FEW_ENDPOINTS
        || after.tracks(IpVersion.V4);
  }

  private void choose(List<Machine> edited) {
    chosen.addAll(edited);
    var ports = new HashSet<Port>();
    var blocks = new ArrayList<Prefix>();
    for (Machine each : edited) {
      ports.add(portOf(each));
      blocks.add(blockAround(each.endpoint().address(), edited.size()));
    }
    var singular = new HashSet<String>();
    var routers = new HashSet<SwitchId>();
    for (Machine each : staying) {
      if (each.isSingular()) {
        singular.add(each.endpoint().name());
        if (!each.endpoint().address().isSingle() && homes.contains(each.endpoint().switchId())) {
          routers.add(each.endpoint().switchId());
        }
      }
    }
    if (!routers.isEmpty()) {
      // ConnectionEnds counts how many prefixes it takes to tell a router's edge's regions apart.
      Stream.concat(
              after.prefixes().stream(),
              staying.stream()
                  .map(Machine::endpoint)
                  .filter(each -> routers.contains(each.switchId()))
                  .map(Endpoint::address))
          .filter(each -> each.length() >= each.version().bits() - 1)
          .forEach(each -> blocks.add(each.withLength(each.version().bits() - 1)));
    }
    if (!edited.isEmpty()) {
      new Effort(edited.getFirst().endpoint().line()).spend((long) staying.size() * blocks.size());
    }
    var kinds = new BitSet();
    var kindsAtHome = new HashMap<SwitchId, BitSet>();
    homes.forEach(home -> kindsAtHome.put(home, new BitSet()));
    for (Machine each : staying) {
      BitSet atHome = kindsAtHome.get(each.endpoint().switchId());
      if (!kinds.get(each.kind())
          || (atHome != null && (!atHome.get(each.kind()) || ports.contains(portOf(each))))
          || singular.contains(each.endpoint().name())
          || liesInOneOf(blocks, each.endpoint().address())) {
        chosen.add(each);
        kinds.set(each.kind());
        if (atHome != null) {
          atHome.set(each.kind());
        }
      }
    }
  }

  private static Port portOf(Machine machine) {
    return new Port(machine.endpoint().switchId(), machine.endpoint().attachment().port());
  }

  private static boolean liesInOneOf(List<Prefix> blocks, Prefix address) {
    for (Prefix each : blocks) {
      if (each.contains(address)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Two halves of a prefix share an entry only if each has one for all of it. So no sharing leads
   * out of a block in which some address is neither a machine's nor in a named prefix.
   */
  private Prefix blockAround(Prefix address, int edited) {
    Prefix block = address;
    while (block.length() > 0) {
      block = block.withLength(block.length() - 1);
      double size = Math.scalb(1.0, address.length() - block.length());
      double taken = edited;
      for (Prefix named : after.prefixes().subSet(block, false, block.last(), true)) {
        taken += Math.scalb(1.0, address.length() - named.length());
      }
      for (int index = 0; index < staying.size() && taken < size; index++) {
        Prefix other = staying.get(index).endpoint().address();
        taken += other.isSingle() && block.contains(other) ? 1 : 0;
      }
      if (taken < size) {
        break;
      }
    }
    return block;
  }

  List<Machine> before() {
    return before.all().stream().filter(chosen::contains).toList();
  }

  List<Machine> after() {
    return after.all().stream().filter(chosen::contains).toList();
  }

  List<Machine> added() {
    return added;
  }

  SortedSet<SwitchId> homes() {
    return homes;
  }

  /** Whether that home's entries for the machines outside the sample may change too. */
  boolean changesThroughout(SwitchId home) {
    return throughout.contains(home);
  }

  /** Those that the other edges have, before and after alike. */
  BitSet kindsBeside(SwitchId home) {
    var kinds = new BitSet();
    kindsAfter.forEach((edge, own) -> kinds.or(edge.equals(home) ? new BitSet() : own));
    return kinds;
  }

  /** The edges that are no homes, by the kinds that they have. All of one list change alike. */
  Map<BitSet, List<SwitchId>> otherEdges() {
    var edges = new LinkedHashMap<BitSet, List<SwitchId>>();
    new TreeMap<>(kindsAfter)
        .forEach(
            (edge, kinds) -> {
              if (!homes.contains(edge)) {
                edges.computeIfAbsent(kinds, _ -> new ArrayList<>()).add(edge);
              }
            });
    return edges;
  }
}
