package dev.hitless.policy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The numbers by which the underlay knows switches. Rules hold them, so a name keeps its label even
 * while it is out of the fabric, until all others are used up. Immutable.
 */
public final class SwitchLabels {
  public static final int BITS = 15;

  /** All ones are those of a broadcast frame. */
  public static final int HIGHEST = (1 << BITS) - 2;

  public static final int UNLABELLED = 0;

  /** Of a fabric that has no underlay. */
  public static final SwitchLabels NONE = new SwitchLabels(List.of(), new BitSet());

  /** Up to so many switches, all are targets, so that only the first commit waits for routes. */
  private static final int FEW_SWITCHES = 256;

  private final List<SwitchId> names;
  private final BitSet targets;
  private final Map<SwitchId, Integer> labels = new HashMap<>();

  /**
   * @param names the first has the label 1
   * @param targets the labels to which there are routes. Those to spines would outnumber all others
   */
  public SwitchLabels(List<SwitchId> names, BitSet targets) {
    this.targets = (BitSet) targets.clone();
    if (names.size() <= FEW_SWITCHES) {
      this.targets.set(1, names.size() + 1);
    }
    this.names = List.copyOf(names);
    names.forEach(name -> labels.put(name, labels.size() + 1));
  }

  public List<SwitchId> names() {
    return names;
  }

  public SwitchId nameOf(int label) {
    return names.get(label - 1);
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }

  public int of(SwitchId id) {
    return labels.getOrDefault(id, UNLABELLED);
  }

  /**
   * With a label for every switch of that fabric. Switches with the same neighbours get consecutive
   * ones, so that one route serves them all.
   */
  SwitchLabels covering(Fabric fabric) {
    if (fabric.switches().size() > HIGHEST) {
      throw new InvalidPolicyException(
          "a fabric that is used with towards may have %,d switches".formatted(HIGHEST));
    }
    var fresh = new ArrayDeque<SwitchId>();
    var byNeighbour = new TreeMap<SwitchId, List<SwitchId>>();
    for (Fabric.Switch each : fabric.switches()) {
      if (of(each.id()) == UNLABELLED) {
        byNeighbour.computeIfAbsent(firstNeighbour(each), _ -> new ArrayList<>()).add(each.id());
      }
    }
    byNeighbour.values().forEach(fresh::addAll);
    if (fresh.isEmpty()) {
      return this;
    }
    var next = new ArrayList<>(names);
    while (!fresh.isEmpty() && next.size() < HIGHEST) {
      next.add(fresh.remove());
    }
    next.replaceAll(
        name -> fresh.isEmpty() || fabric.find(name).isPresent() ? name : fresh.remove());
    return new SwitchLabels(next, targets);
  }

  public BitSet targets() {
    return (BitSet) targets.clone();
  }

  public boolean isTarget(SwitchId id) {
    return targets.get(of(id));
  }

  /** With routes to those switches too, and to all that the same routes can serve. */
  public SwitchLabels targeting(Collection<SwitchId> wanted, Fabric fabric) {
    Set<SwitchId> neighbours =
        wanted.stream()
            .flatMap(id -> fabric.find(id).stream())
            .map(SwitchLabels::firstNeighbour)
            .collect(Collectors.toSet());
    BitSet more = targets();
    fabric.switches().stream()
        .filter(each -> neighbours.contains(firstNeighbour(each)))
        .forEach(each -> more.set(of(each.id())));
    return more.equals(targets) ? this : new SwitchLabels(names, more);
  }

  private static SwitchId firstNeighbour(Fabric.Switch of) {
    return of.links().values().stream()
        .map(link -> link.peer().switchId())
        .min(Comparator.naturalOrder())
        .orElse(of.id());
  }

  /**
   * The same change, in which each rule that is put has its target's label, if that is routed to.
   */
  public Change applyTo(Change change) {
    if (change.edits().values().stream().noneMatch(edit -> edit.put().usesUnderlay())) {
      return change;
    }
    var edits = new TreeMap<>(change.edits());
    // Many switches may get the very same rules, and then share all that is worked out about them.
    var labelled = new IdentityHashMap<Slice, Slice>();
    edits.replaceAll(
        (_, edit) -> new Edit(edit.delete(), labelled.computeIfAbsent(edit.put(), this::applyTo)));
    return new Change(edits, change.replace());
  }

  private Slice applyTo(Slice rules) {
    return rules.replacingTowards(
        to ->
            new Action.Towards(
                to.target(), isTarget(to.target()) ? of(to.target()) : UNLABELLED, to.setDscp()));
  }
}
