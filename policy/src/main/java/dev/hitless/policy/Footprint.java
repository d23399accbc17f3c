package dev.hitless.policy;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Where the packets of some versions of a policy can be.
 *
 * @param outputs the ports by which they go over a link to a switch that has something for them
 * @param longestPath no packet crosses more links than this, unless it loops
 */
public record Footprint(
    Set<SwitchId> switches, Set<Port> outputs, int longestPath, Optional<Carried> carried) {
  /**
   * What the underlay carries of them, between switches that are named by their labels.
   *
   * @param legs no packet is in the underlay after it has crossed so many links, counting each of
   *     its trips there as one
   */
  public record Carried(BitSet sources, BitSet targets, int legs) {}

  /** No search is worth making to shorten a path that crosses three tiers and comes back. */
  private static final int SHORT_PATH = 4;

  /** About a second, and twenty times what a tenant of 50,000 forwarding rules takes. */
  private static final long STEPS_PER_VERSION = 500_000_000;

  /** This reads every rule, so it is work for a worker. */
  public static Footprint of(List<Policy> versions, Fabric fabric) {
    return of(versions, fabric, STEPS_PER_VERSION);
  }

  static Footprint of(List<Policy> versions, Fabric fabric, long stepsPerVersion) {

    var switches = new LinkedHashSet<SwitchId>();
    versions.forEach(version -> switches.addAll(version.switches()));
    var outputs = new LinkedHashSet<Port>();
    var marks = new BitSet();
    for (SwitchId id : switches) {
      fabric.find(id).ifPresent(on -> addOutputs(on, versions, switches, outputs, marks));
    }
    // Only its DSCP can change, so a packet that leaves by a port twice with the same one loops.
    int bound = Math.min(LongestPath.MAX_LINKS, outputs.size() * (1 + marks.cardinality()));
    int longest = bound <= SHORT_PATH ? bound : 0;
    for (Policy version : versions) {
      if (longest < bound) {
        var budget = new WorkBudget(stepsPerVersion);
        longest = Math.max(longest, LongestPath.of(version, fabric, budget).orElse(bound));
      }
    }
    Optional<Carried> carried = carriedBy(versions, fabric, stepsPerVersion);
    return new Footprint(
        switches, outputs, Math.max(longest, carried.map(Carried::legs).orElse(0)), carried);
  }

  private static Optional<Carried> carriedBy(List<Policy> versions, Fabric fabric, long steps) {
    var sources = new BitSet();
    var targets = new BitSet();
    int legs = 1;
    for (Policy version : versions) {
      if (version.usesUnderlay()) {
        for (SwitchId id : version.switches()) {
          int source = fabric.labels().of(id);
          version
              .sliceOn(id)
              .forEachLabel(
                  target -> {
                    sources.set(source);
                    targets.set(target);
                  });
        }
        if (!LongestPath.isOneTrip(version, fabric)) {
          legs =
              Math.max(
                  legs,
                  LongestPath.of(version, fabric, new WorkBudget(steps))
                      .orElse(LongestPath.MAX_LINKS));
        }
      }
    }
    return targets.isEmpty() ? Optional.empty() : Optional.of(new Carried(sources, targets, legs));
  }

  /** For rules that nobody knows. Their packets may cross each link once in each direction. */
  public static Footprint among(Set<SwitchId> switches, Fabric fabric) {
    var outputs = new LinkedHashSet<Port>();
    for (SwitchId id : switches) {
      fabric.find(id).stream()
          .flatMap(on -> on.links().entrySet().stream())
          .filter(link -> switches.contains(link.getValue().peer().switchId()))
          .forEach(link -> outputs.add(new Port(id, link.getKey())));
    }
    return new Footprint(
        switches, outputs, Math.min(LongestPath.MAX_LINKS, outputs.size()), Optional.empty());
  }

  private static void addOutputs(
      Fabric.Switch on,
      List<Policy> versions,
      Set<SwitchId> switches,
      Set<Port> outputs,
      BitSet marks) {
    var ports = new BitSet();
    Slice previous = Slice.EMPTY;
    for (Policy version : versions) {
      Slice slice = version.sliceOn(on.id());
      Slice added = slice.editFrom(previous).put();
      added.forEachOutput(ports::set);
      added.forEachMark(marks::set);
      previous = slice;
    }
    ports.stream()
        .filter(
            port ->
                on.links().get(port) instanceof Fabric.LinkEnd link
                    && switches.contains(link.peer().switchId()))
        .forEach(port -> outputs.add(new Port(on.id(), port)));
  }
}
