package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldVerdicts.Walk;
import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.Match;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the ways that the old flows leave open and rules can't: through a third host, out by a
 * gateway that the file doesn't describe, and past a denied port in fragments. No dump shows
 * whether hosts use them. Where there is one there are many, so a tenant gets only the first of
 * each sort.
 */
final class HiddenWays {
  private enum Way {
    THROUGH_ANY_HOST,
    THROUGH_A_FIREWALL,
    OUT_BY_A_GATEWAY,
    IN_FRAGMENTS
  }

  private final PacketSets sets;
  private final OldVerdicts old;
  private final Findings findings;
  private final Set<Way> found = EnumSet.noneOf(Way.class);
  private final Map<HostAddress, Integer> forwardable = new HashMap<>();

  HiddenWays(PacketSets sets, OldVerdicts old, Findings findings) {
    this.sets = sets;
    this.old = old;
    this.findings = findings;
  }

  void find(HostAddress target, Walk direct) {
    HostAddress source = direct.source();
    int dropped =
        direct.branches().stream()
            .filter(branch -> branch.fate().equals(Fate.DROPPED))
            .map(Branch::packets)
            .reduce(PacketSets.NONE, sets::or);
    // The comparison itself follows what is dropped through a host whose prefix says that it
    // routes.
    Predicate<HostAddress> isRouter = host -> host.surrounds(target);
    findDetour(
        Way.THROUGH_ANY_HOST,
        target,
        direct,
        dropped,
        isRouter.negate(),
        "If that host forwards it, it arrives today, and rules would not send it there");
    if (!source.hasInItsSubnet(target)) {
      findDetour(
          Way.THROUGH_A_FIREWALL,
          target,
          direct,
          old.arriving(direct, target),
          isRouter.or(source::maySendThrough),
          "If it goes that way today, rules would take it past that router and its firewall."
              + " If the two hosts share a subnet, name that in the network file");
    }
    if (!found.contains(Way.IN_FRAGMENTS)) {
      findFragments(target, direct, dropped);
    }
  }

  /** Looks at what the source sends to addresses that the tenant doesn't have. */
  void findGateway(Walk toStrangers) {
    HostAddress source = toStrangers.source();
    for (Branch branch : toStrangers.branches()) {
      for (HostAddress gateway : old.hosts()) {
        if (!found.contains(Way.OUT_BY_A_GATEWAY)
            && gateway.receives(branch.fate())
            && !gateway.sharesAttachmentWith(source)
            && source.maySendThrough(gateway)
            && sets.example(branch.packets(), toStrangers.header()).value(HeaderField.ETH_DST)
                == gateway.attachment().mac()) {
          found.add(Way.OUT_BY_A_GATEWAY);
          findings.add(
              Finding.Kind.UNKNOWN,
              branch,
              () ->
                  ("%s, can be %s for the host there to route, and rules would not send it there."
                          + " If that host is a router, add the prefixes that it forwards to its"
                          + " addresses. If not, name the sender's subnet in the network file")
                      .formatted(findings.example(toStrangers, branch.packets()), branch.fate()));
        }
      }
    }
  }

  private void findDetour(
      Way way,
      HostAddress target,
      Walk direct,
      int packets,
      Predicate<HostAddress> mayRoute,
      String consequence) {
    if (packets == PacketSets.NONE || found.contains(way)) {
      return;
    }
    HostAddress source = direct.source();
    int onward =
        sets.and(
            packets,
            sets.and(
                sets.of(source.as(HeaderField.IP_SRC)),
                forwardable.computeIfAbsent(target, this::forwardableTo)));
    if (onward == PacketSets.NONE) {
      return;
    }
    Header toAnyMac =
        source
            .frame()
            .with(
                HeaderField.ETH_TYPE.is(HeaderField.IPV4),
                source.as(HeaderField.IP_SRC),
                target.as(HeaderField.IP_DST));
    Walk firstLeg = old.walk(source, toAnyMac, onward);
    for (Branch branch : firstLeg.branches()) {
      if (!(branch.fate() instanceof Fate.Delivered)
          || source.receives(branch.fate())
          || target.receives(branch.fate())) {
        continue;
      }
      for (HostAddress router : old.hosts()) {
        int routed =
            router.receives(branch.fate()) && mayRoute.test(router)
                ? sets.and(
                    branch.packets(), sets.of(HeaderField.ETH_DST.is(router.attachment().mac())))
                : PacketSets.NONE;
        if (routed != PacketSets.NONE) {
          found.add(way);
          findings.add(
              Finding.Kind.UNKNOWN,
              branch,
              () ->
                  "%s, can be %s for the host there to route. %s"
                      .formatted(findings.example(firstLeg, routed), branch.fate(), consequence));
          return;
        }
      }
    }
  }

  /** What some host can send to that one from addresses that are not its alone. */
  private int forwardableTo(HostAddress target) {
    int packets = PacketSets.NONE;
    for (HostAddress router : old.hosts()) {
      if (!router.sharesAttachmentWith(target)) {
        Header secondLeg =
            router
                .frame()
                .with(
                    HeaderField.ETH_TYPE.is(HeaderField.IPV4),
                    HeaderField.ETH_DST.is(target.attachment().mac()),
                    target.as(HeaderField.IP_DST));
        int others = sets.minus(PacketSets.ALL, old.sourcesOnlyAt(router));
        packets = sets.or(packets, old.arriving(old.walk(router, secondLeg, others), target));
      }
    }
    return packets;
  }

  /**
   * In the default fragment mode of Open vSwitch, the ports of every fragment read as 0. TCP is
   * left out, since no connection opens while its handshake is dropped, and that comes whole.
   */
  private void findFragments(HostAddress target, Walk direct, int dropped) {
    int datagrams =
        sets.minus(
            sets.of(HeaderField.LATER_FRAGMENT.is(0)), sets.of(HeaderField.IP_PROTO.is(Match.TCP)));
    int passing = sets.and(dropped, datagrams);
    Header fragment = direct.header().with(HeaderField.SRC_PORT.is(0), HeaderField.DST_PORT.is(0));
    for (int later = 0; later <= 1 && passing != PacketSets.NONE; later++) {
      Header header = fragment.with(HeaderField.LATER_FRAGMENT.is(later));
      passing = old.arriving(old.walk(direct.source(), header, passing), target);
    }
    for (Branch branch : direct.branches()) {
      int lost = sets.and(passing, branch.packets());
      if (lost != PacketSets.NONE && branch.fate().equals(Fate.DROPPED)) {
        found.add(Way.IN_FRAGMENTS);
        findings.add(
            Finding.Kind.FRAGMENTS,
            branch,
            () ->
                findings.example(direct, lost)
                    + ", is dropped here, but passes in fragments unless the bridge's fragment mode"
                    + " is nx-match or drop. Rules drop it in both forms");
        return;
      }
    }
  }
}
