package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldVerdicts.Walk;
import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the guards that deny a packet which the old flows may pass. It is apart from the comparison
 * of the rules, so that neither's findings hide the other's, and as a guard may end at any time.
 */
public final class GuardCheck {
  private final PacketSets sets = new PacketSets();
  private final Findings examples = new Findings(sets);
  private final Map<String, Finding> byGuard = new TreeMap<>();
  private final Map<String, List<Match>> guards;
  private final PolicyWalk rules;

  private GuardCheck(OldFabric fabric, Policy policy, Map<String, List<Match>> guards) {
    this.guards = guards;
    rules = new PolicyWalk(fabric.fabric(), policy, sets);
  }

  /**
   * Gives at most one finding for each guard. Throws as {@link Comparison#of} does.
   *
   * @param guards what each of those that cover the tenant denies, by its name
   */
  public static List<Finding> of(OldFabric fabric, Policy policy, Map<String, List<Match>> guards) {
    if (guards.isEmpty()) {
      return List.of();
    }
    var check = new GuardCheck(fabric, policy, guards);
    var old = new OldVerdicts(fabric, check.sets, HostAddress.allOf(policy));
    for (HostAddress source : old.hosts()) {
      OldVerdicts.Sent sent = old.sentBy(source);
      sent.toHosts().values().forEach(check::judge);
      sent.routed().forEach(check::judge);
    }
    return List.copyOf(check.byGuard.values());
  }

  private void judge(Walk walk) {
    for (Branch branch : walk.branches()) {
      if (!branch.fate().equals(Fate.DROPPED)) {
        guards.forEach((name, denied) -> judge(walk, branch, name, denied));
      }
    }
  }

  private void judge(Walk walk, Branch branch, String guard, List<Match> denied) {
    if (byGuard.containsKey(guard)) {
      return;
    }
    denied.stream()
        .filter(match -> match.ipSrc().version() == IpVersion.V4)
        .map(match -> rules.matching(match, walk.source().port(), walk.header(), branch.packets()))
        .filter(packets -> packets != PacketSets.NONE)
        .findFirst()
        .ifPresent(packets -> byGuard.put(guard, findingOf(walk, branch, packets, guard)));
  }

  private Finding findingOf(Walk walk, Branch branch, int packets, String guard) {
    OldFlow flow = branch.decider();
    return new Finding(
        Finding.Kind.DIFFERENT,
        flow == null ? branch.file() : flow.place(),
        "%s, %s by the old flows, and is dropped by the guard %s, which holds only in hitless"
            .formatted(
                examples.example(walk, packets),
                branch.fate() instanceof Fate.Unknown ? "may be passed" : "is " + branch.fate(),
                guard),
        flow == null ? "" : flow.text());
  }
}
