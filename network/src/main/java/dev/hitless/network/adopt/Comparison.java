package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldVerdicts.Walk;
import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Policy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Finds every flow that treats some packet of a tenant's hosts otherwise than its policy does. */
public final class Comparison {
  private final PacketSets sets;
  private final OldVerdicts old;
  private final PolicyWalk rules;
  private final Findings findings;
  private final HiddenWays hiddenWays;

  Comparison(PacketSets sets, OldVerdicts old, PolicyWalk rules, Findings findings) {
    this.sets = sets;
    this.old = old;
    this.rules = rules;
    this.findings = findings;
    hiddenWays = new HiddenWays(sets, old, findings);
  }

  /**
   * Compares them for all packets.
   *
   * @throws InvalidPolicyException if an attachment lacks its addresses, or a dump can't be read
   * @throws TooManyCasesException if that is too much work
   */
  public static List<Finding> of(OldFabric fabric, Policy policy) {
    var sets = new PacketSets();
    List<HostAddress> hosts = HostAddress.allOf(policy);
    var old = new OldVerdicts(fabric, sets, hosts);
    var findings = new Findings(sets);
    var comparison =
        new Comparison(sets, old, new PolicyWalk(fabric.fabric(), policy, sets), findings);
    hosts.forEach(source -> comparison.judge(old.sentBy(source), _ -> false));
    return findings.all();
  }

  /** IPv6 is not compared, so a tenant that has any gets one finding that says so. */
  public static Optional<Finding> ofIpv6(Policy policy) {
    return HostAddress.allOf(policy, IpVersion.V6).stream()
        .findFirst()
        .map(
            host ->
                new Finding(
                    Finding.Kind.UNKNOWN,
                    host.port().toString(),
                    "%s is an IPv6 address, and IPv6 is not compared. Check that the rules allow what the old flows do, and no more"
                        .formatted(host.prefix().toShortString()),
                    ""));
  }

  /** Passes over the branches that the caller has reported. */
  void judge(OldVerdicts.Sent sent, Predicate<Branch> isReported) {
    for (Walk walk : sent.toHosts().values()) {
      compare(walk, branch -> isReported.test(branch) ? PacketSets.NONE : betweenHosts(branch));
    }
    for (Walk walk : sent.elsewhere()) {
      compare(
          walk, branch -> isReported.test(branch) ? PacketSets.NONE : otherwiseAddressed(branch));
      hiddenWays.findGateway(walk);
    }
    for (Walk walk : sent.routed()) {
      compare(
          walk, branch -> branch.fate().equals(Fate.DROPPED) ? PacketSets.NONE : branch.packets());
    }
    sent.toHosts().forEach(hiddenWays::find);
    for (Branch branch : sent.other().branches()) {
      if (!branch.fate().equals(Fate.DROPPED)) {
        findings.add(
            Finding.Kind.UNCARRIED,
            branch,
            () ->
                "broadcast, multicast or other protocols than IPv4 and ARP may pass here, and are not compared");
      }
    }
  }

  /** Later fragments that only the rules let through make no datagram that the flows forbid. */
  private int betweenHosts(Branch branch) {
    return branch.fate().equals(Fate.DROPPED)
        ? sets.and(branch.packets(), sets.of(HeaderField.LATER_FRAGMENT.is(0)))
        : branch.packets();
  }

  /** No host relies on a frame that is dropped, or that reaches a host which has no use for it. */
  private int otherwiseAddressed(Branch branch) {
    return branch.fate().equals(Fate.DROPPED)
        ? PacketSets.NONE
        : sets.and(branch.packets(), old.wantedAt(branch.fate()).orElse(PacketSets.ALL));
  }

  private void compare(Walk walk, ToIntFunction<Branch> packetsThatCount) {
    Map<Fate, Integer> fates = Map.of();
    for (Branch branch : walk.branches()) {
      int packets = packetsThatCount.applyAsInt(branch);
      if (packets == PacketSets.NONE) {
        continue;
      } else if (branch.fate() instanceof Fate.Unknown(String reason)) {
        findings.add(
            Finding.Kind.UNKNOWN,
            branch,
            () -> reason + ". One such packet is " + findings.example(walk, packets));
        continue;
      } else if (fates.isEmpty()) {
        fates = rules.fatesOf(walk.source().port(), walk.header(), PacketSets.ALL);
      }
      fates.forEach(
          (fate, theirs) -> {
            int differing =
                fate.equals(branch.fate()) ? PacketSets.NONE : sets.and(packets, theirs);
            if (differing != PacketSets.NONE) {
              findings.add(
                  Finding.Kind.DIFFERENT,
                  branch,
                  () ->
                      "%s, is %s by the old flows, and %s by the rules"
                          .formatted(findings.example(walk, differing), branch.fate(), fate));
            }
          });
    }
  }
}
