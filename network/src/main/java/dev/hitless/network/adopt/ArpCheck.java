package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldVerdicts.Walk;
import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Policy;
import java.util.List;

/**
 * Finds where the old flows would not carry the ARP that a tenant's hosts need for each other. It
 * is for a tenant whose ARP hitless has been answering, so that nobody has missed those flows.
 */
public final class ArpCheck {
  private static final long BROADCAST = 0xffff_ffff_ffffL;
  private static final int REQUEST = 1;
  private static final int REPLY = 2;

  private final OldVerdicts old;
  private final Findings findings;

  private ArpCheck(OldVerdicts old, Findings findings) {
    this.old = old;
    this.findings = findings;
  }

  /** Throws as {@link Comparison#of} does. A flow that floods or rewrites is taken to work. */
  public static List<Finding> of(OldFabric fabric, Policy policy) {
    var sets = new PacketSets();
    List<HostAddress> hosts = HostAddress.allOf(policy);
    var check = new ArpCheck(new OldVerdicts(fabric, sets, hosts), new Findings(sets));
    hosts.forEach(source -> check.old.sentBy(source).toHosts().forEach(check::resolve));
    return check.findings.all();
  }

  /** Finds the attachments that have IPv6 addresses, but whose IPv6 no old flow takes anywhere. */
  public static List<Finding> ofIpv6(OldFabric fabric, Policy policy) {
    var sets = new PacketSets();
    var check = new ArpCheck(new OldVerdicts(fabric, sets, List.of()), new Findings(sets));
    for (HostAddress host : HostAddress.allOf(policy, IpVersion.V6)) {
      check.follow("all IPv6", host, host.frame().with(HeaderField.ETH_TYPE.is(HeaderField.IPV6)));
    }
    return check.findings.all();
  }

  private void resolve(HostAddress target, Walk packets) {
    if (packets.branches().stream().allMatch(branch -> branch.fate().equals(Fate.DROPPED))) {
      return;
    }
    HostAddress source = packets.source();
    Header request = arp(REQUEST, source, BROADCAST);
    // Otherwise it asks for a router, whose address the flows don't show.
    boolean isDirect = packets.header().value(HeaderField.ETH_DST) == target.attachment().mac();
    List<Branch> ways =
        follow(
            "an ARP request",
            source,
            isDirect ? request.with(target.as(HeaderField.ARP_TPA)) : request);
    if (isDirect && ways.stream().anyMatch(branch -> target.receives(branch.fate()))) {
      Header reply = arp(REPLY, target, source.attachment().mac());
      follow("an ARP reply", target, reply.with(source.as(HeaderField.ARP_TPA)));
    }
  }

  private static Header arp(int operation, HostAddress sender, long to) {
    return sender
        .frame()
        .with(
            HeaderField.ETH_TYPE.is(HeaderField.ARP),
            HeaderField.ETH_DST.is(to),
            HeaderField.ARP_OP.is(operation),
            sender.as(HeaderField.ARP_SPA));
  }

  private List<Branch> follow(String what, HostAddress sender, Header header) {
    List<Branch> ways = old.walk(sender, header, PacketSets.ALL).branches();
    List<Branch> open = ways.stream().filter(each -> !each.fate().equals(Fate.DROPPED)).toList();
    String packet =
        "%s of %s at %s".formatted(what, sender.prefix().toShortString(), sender.port());
    if (open.isEmpty()) {
      ways.forEach(
          each ->
              findings.add(
                  Finding.Kind.DIFFERENT, each, () -> packet + " is dropped by the old flows"));
    } else if (open.stream()
        .allMatch(each -> each.fate() instanceof Fate.Unknown fate && fate.needsController())) {
      findings.add(
          Finding.Kind.UNKNOWN,
          open.getFirst(),
          () -> packet + " is left to the old controller, which must be running");
    }
    return ways;
  }
}
