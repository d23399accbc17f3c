package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldVerdicts.Walk;
import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.network.adopt.PortRules.Clause;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Rules that do what the old flows do between a tenant's hosts. A packet is judged where it enters,
 * and the underlay carries it. What the findings name is dropped.
 */
public record ImportedTenant(Change policy, List<Finding> findings) {
  /**
   * Takes only the attachments from that policy.
   *
   * @throws InvalidPolicyException if an attachment lacks its addresses, or a dump can't be read
   * @throws TooManyCasesException if it is too much work
   */
  public static ImportedTenant of(OldFabric fabric, Policy attached) {
    return new Importer(HostAddress.allOf(attached)).run(fabric);
  }

  private static final class Importer {
    private final PacketSets sets = new PacketSets();
    private final Findings findings = new Findings(sets);
    private final Map<Port, PortRules> byPort = new TreeMap<>();
    private final List<HostAddress> hosts;

    Importer(List<HostAddress> hosts) {
      this.hosts = hosts;
    }

    ImportedTenant run(OldFabric fabric) {
      var old = new OldVerdicts(fabric, sets, hosts);
      List<OldVerdicts.Sent> traffic = hosts.stream().map(old::sentBy).toList();
      traffic.forEach(this::add);
      var change = new Change.Builder();
      byPort.forEach(
          (port, rules) ->
              rules.rules(port.number()).forEach(rule -> change.put(port.switchId(), rule)));
      for (HostAddress host : hosts) {
        Match toIt = Match.of(List.of(Condition.of(MatchField.IP_DST, host.prefix())));
        change.put(host.port().switchId(), host.attachment());
        change.put(
            host.port().switchId(),
            new Rule(1 + host.prefix().length(), toIt, delivery(host, Action.Output.KEEP_DSCP)));
      }
      Change whole = change.build(true);
      // The comparison names the flows whose packets were given up, and checks the rest.
      var rules = new PolicyWalk(fabric.fabric(), Policy.NONE.after(whole, new Version(1)), sets);
      var comparison = new Comparison(sets, old, rules, findings);
      boolean isWhole = findings.all().isEmpty();
      traffic.forEach(
          sent ->
              comparison.judge(
                  sent,
                  branch ->
                      !isWhole
                          && !canBeSaid(
                              new BranchRules(sent.elsewhere().getFirst(), branch), branch)));
      return new ImportedTenant(whole, findings.all());
    }

    private void add(OldVerdicts.Sent sent) {
      HostAddress source = sent.source();
      PortRules rules = byPort.computeIfAbsent(source.port(), _ -> new PortRules());
      hosts.stream()
          .filter(source::surrounds)
          .forEach(inner -> rules.add(dropping(inner.prefix(), Prefix.ANY), false));
      for (HostAddress target : hosts) {
        Walk walk = sent.toHosts().get(target);
        rules.add(
            walk == null ? dropping(source.prefix(), target.prefix()) : clausesOf(walk, target),
            source.prefix().isSingle() && target.prefix().isSingle());
      }
    }

    private List<Clause> clausesOf(Walk walk, HostAddress target) {
      var clauses = new ArrayList<Clause>();
      int left = walk.packets();
      for (Branch branch : walk.branches()) {
        int own = sets.and(branch.packets(), left);
        if (own != PacketSets.NONE) {
          left = sets.minus(left, own);
          var asked = new BranchRules(walk, branch);
          Action action =
              canBeSaid(asked, branch)
                  ? actionFor(branch.fate(), walk.source(), target)
                  : Action.DROP;
          boolean hasLaterFragments =
              sets.and(own, sets.of(HeaderField.LATER_FRAGMENT.is(1))) != PacketSets.NONE;
          asked.matches(hasLaterFragments).forEach(match -> clauses.add(new Clause(match, action)));
        }
      }
      return clauses;
    }

    /** Reports the flows that are in the way. */
    private boolean canBeSaid(BranchRules asked, Branch branch) {
      Map<HeaderField, OldFlow> odd = asked.inexpressible();
      odd.forEach(
          (field, flow) ->
              findings.add(
                  Finding.Kind.DIFFERENT,
                  flow,
                  "no rule can match these bits of " + field.dumpName()));
      List<OldFlow> expiring =
          branch.hits().stream().map(OldWalk.Hit::flow).filter(OldFlow::expires).toList();
      expiring.forEach(
          flow ->
              findings.add(
                  Finding.Kind.UNKNOWN,
                  flow,
                  "this flow expires, so it shows recent traffic and no policy"));
      return odd.isEmpty() && expiring.isEmpty();
    }

    private static Action actionFor(Fate fate, HostAddress source, HostAddress target) {
      if (!(fate instanceof Fate.Delivered(Port exit, _, int setDscp)) || !target.receives(fate)) {
        return Action.DROP;
      }
      return exit.switchId().equals(source.port().switchId())
          ? delivery(target, setDscp)
          : new Action.Towards(exit.switchId(), setDscp);
    }

    private static Action delivery(HostAddress to, int setDscp) {
      return new Action.Output(to.port().number(), to.attachment().vlan(), setDscp);
    }

    private static List<Clause> dropping(Prefix from, Prefix to) {
      return List.of(
          new Clause(
              List.of(Condition.of(MatchField.IP_SRC, from), Condition.of(MatchField.IP_DST, to)),
              Action.DROP));
    }
  }
}
