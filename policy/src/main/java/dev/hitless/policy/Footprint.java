package dev.hitless.policy;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Where the packets of some versions of a policy can be.
 *
 * @param outputs the ports by which they go over a link to a switch that has something for them
 * @param longestPath no packet crosses more links than this, unless it loops
 */
public record Footprint(Set<SwitchId> switches, Set<Port> outputs, int longestPath) {
  /** Too many links to drain. Such packets are given all the time that any may take. */
  public static final Footprint UNBOUNDED = new Footprint(Set.of(), Set.of(), Integer.MAX_VALUE);

  /** The most frames that are spent on draining a whole fabric. */
  private static final int MAX_UNDERLAY_FRAMES = 10_000;

  /** No search is worth making to shorten a path that crosses three tiers and comes back. */
  private static final int SHORT_PATH = 4;

  /** About a second, and twenty times what a tenant of 50,000 forwarding rules takes. */
  private static final long STEPS_PER_VERSION = 500_000_000;

  /** This reads every rule, so it is work for a worker. */
  public static Footprint of(List<Policy> versions, Fabric fabric) {
    return of(versions, fabric, STEPS_PER_VERSION);
  }

  static Footprint of(List<Policy> versions, Fabric fabric, long stepsPerVersion) {
    if (versions.stream().anyMatch(Policy::usesUnderlay)) {
      return overUnderlay(versions, fabric, stepsPerVersion);
    }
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
    return new Footprint(switches, outputs, longest);
  }

  /**
   * Such a version names no links. A frame may pass every switch, and some twice only if its path
   * is cut.
   */
  private static Footprint overUnderlay(List<Policy> versions, Fabric fabric, long steps) {
    var switches = new LinkedHashSet<SwitchId>();
    fabric.switches().forEach(on -> switches.add(on.id()));
    long links = fabric.switches().stream().mapToInt(on -> on.links().size()).sum() / 2;
    int perLeg = Math.min(LongestPath.MAX_LINKS, switches.size() - 1);
    int longest = perLeg;
    for (Policy version : versions) {
      if (links * longest <= MAX_UNDERLAY_FRAMES) {
        int legs =
            LongestPath.of(version, fabric, new WorkBudget(steps)).orElse(LongestPath.MAX_LINKS);
        longest = Math.clamp((long) legs * perLeg, longest, LongestPath.MAX_LINKS);
      }
    }
    if (links * longest > MAX_UNDERLAY_FRAMES) {
      return UNBOUNDED;
    }
    return new Footprint(switches, among(switches, fabric).outputs(), longest);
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
    return new Footprint(switches, outputs, Math.min(LongestPath.MAX_LINKS, outputs.size()));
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
