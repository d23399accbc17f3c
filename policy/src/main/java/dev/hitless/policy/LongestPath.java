package dev.hitless.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Finds how many links a packet can cross under a policy. It follows sets of packets from every
 * edge, and leaves in a set those that a higher rule has taken unless that took them all. So it may
 * find too long a path, but never too short a one.
 */
final class LongestPath {
  private static final int STEPS_TO_READ_A_RULE = 8;
  private static final int STEPS_TO_CROSS_A_LINK = 32;

  /** Each link takes one off the time to live. */
  static final int MAX_LINKS = 254;

  private static final Ternary ALL_IPV4 = new Ternary(0, 0, 0, 0, EntryEncoding.IPV6, 0);
  private static final Ternary ALL_IPV6 =
      new Ternary(0, 0, EntryEncoding.IPV6, 0, EntryEncoding.IPV6, 0);

  /** Only its DSCP can change, so a packet that arrives alike twice loops, and is lost anyway. */
  private record Arrival(Port at, int dscp) {}

  /**
   * The highest priority comes first.
   *
   * @param leadingOn those that may take packets beyond stage 0
   */
  private record Rules(List<Ternary> all, List<Ternary> atStageZero, List<Ternary> leadingOn) {}

  private final Policy policy;
  private final Fabric fabric;
  private final WorkBudget budget;
  private final Map<SwitchId, Rules> rulesBySwitch = new HashMap<>();
  private final Set<Arrival> path = new HashSet<>();
  private int longest;

  private LongestPath(Policy policy, Fabric fabric, WorkBudget budget) {
    this.budget = budget;
    this.policy = policy;
    this.fabric = fabric;
  }

  /** Empty if the budget runs out. */
  static OptionalInt of(Policy policy, Fabric fabric, WorkBudget budget) {
    var search = new LongestPath(policy, fabric, budget);
    try {
      for (SwitchId edge : policy.edges()) {
        search.follow(edge, ALL_IPV4);
        if (policy.sliceOn(edge).hasIpv6Rules()) {
          search.follow(edge, ALL_IPV6);
        }
      }
      return OptionalInt.of(search.longest);
    } catch (WorkBudget.ExhaustedException _) {
      return OptionalInt.empty();
    }
  }

  /**
   * Whether no rule uses a link, and whatever the underlay brings is delivered or dropped at once.
   * So it is with most networks, in which a search would try each machine from each switch.
   */
  static boolean isOneTrip(Policy policy, Fabric fabric) {
    for (SwitchId id : policy.switches()) {
      Slice slice = policy.sliceOn(id);
      if (fabric.find(id).filter(on -> !slice.sendsTo(on.links()::containsKey)).isEmpty()) {
        return false;
      }
      for (int index = slice.attachmentCount(); index < slice.size(); index++) {
        if (slice.extensionAt(index).stage() <= 0
            && slice.get(index) instanceof Rule(_, Match match, Action action)
            && match.inPort() == Match.ANY
            && !(action instanceof Action.Drop
                || (action instanceof Action.Output to && !to.copies()))) {
          return false;
        }
      }
    }
    return true;
  }

  private void follow(SwitchId at, Ternary packets) {
    Fabric.Switch spec = fabric.find(at).orElse(null);
    if (spec == null || path.size() == MAX_LINKS) {
      return;
    }
    Slice slice = policy.sliceOn(at);
    Rules here = rulesBySwitch.computeIfAbsent(at, _ -> read(slice));
    boolean getsFurther =
        !here.leadingOn().isEmpty() && here.leadingOn().stream().anyMatch(packets::overlaps);
    List<Ternary> rules = getsFurther ? here.all() : here.atStageZero();
    budget.spend((long) rules.size() + here.leadingOn().size());
    for (Ternary rule : rules) {
      if (!rule.overlaps(packets)) {
        continue;
      }
      if (EntryEncoding.unpackAction(rule.action()) instanceof Action.Output to
          && spec.links().get(to.port()) instanceof Fabric.LinkEnd link) {
        cross(link.peer(), EntryEncoding.forwarded(packets.and(rule), to, link.peer()));
      }
      if (EntryEncoding.hasLabel(rule.action())
          && slice.get(rule.index()) instanceof Rule(_, _, Action.Towards to)) {
        // It counts as one link, and arrives by no port.
        var arrival = new Port(to.target(), Port.HIGHEST);
        cross(arrival, EntryEncoding.carried(packets.and(rule), to.setDscp()));
      }
      if (rule.covers(packets)
          && !slice.isWideAt(rule.index())
          && !((Rule) slice.get(rule.index())).match().opensConnection()) {
        return;
      }
    }
  }

  private void cross(Port to, Ternary packets) {
    budget.spend(STEPS_TO_CROSS_A_LINK);
    var arrival = new Arrival(to, EntryEncoding.dscpOf(packets));
    if (!policy.sliceOn(to.switchId()).isEmpty() && path.add(arrival)) {
      longest = Math.max(longest, path.size());
      follow(to.switchId(), packets);
      path.remove(arrival);
    }
  }

  private Rules read(Slice slice) {
    budget.spend((long) STEPS_TO_READ_A_RULE * slice.ruleCount());
    var rules = new Rules(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int index = slice.size() - 1; index >= slice.attachmentCount(); index--) {
      Ternary rule = slice.ternary(index);
      int stage = slice.extensionAt(index).stage();
      rules.all().add(rule);
      if (stage <= 0) {
        rules.atStageZero().add(rule);
      }
      if (stage == 0) {
        rules.leadingOn().add(rule);
      }
    }
    return rules;
  }
}
