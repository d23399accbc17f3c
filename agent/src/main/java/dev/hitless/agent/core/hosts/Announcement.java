package dev.hitless.agent.core.hosts;

import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Subnet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One thing that a router advertisement tells a host, which keeps it until it is told not to. */
sealed interface Announcement {
  /** With so many, all that a host is told is within {@link Withdrawals#MAX_PER_HOST}. */
  int MAX_FURTHER_SUBNETS = 4;

  record DefaultRoute() implements Announcement {}

  record OnLink(Prefix subnet) implements Announcement {}

  /** The host is to make this address for itself, from the subnet's prefix. */
  record OwnAddress(Prefix address) implements Announcement {}

  record DnsServer(Prefix address) implements Announcement {}

  /** Whatever its size, since a new one replaces the old. */
  record Mtu() implements Announcement {}

  /** All that the attachment's host is told. */
  static List<Announcement> of(Attachment at) {
    Optional<Prefix> lease = at.addressing().lease(IpVersion.V6);
    if (lease.isEmpty()) {
      return List.of();
    }
    Subnet subnet = at.addressing().subnet(IpVersion.V6).orElseThrow();
    Subnet.Dhcp dhcp = subnet.dhcp().orElseThrow();
    var all = new ArrayList<Announcement>();
    // With a default route, a host has one neighbour to ask for, however many it talks to.
    boolean isRouted = subnet.gateway().isPresent() && !subnet.gateway().equals(lease);
    all.add(isRouted ? new DefaultRoute() : new OnLink(subnet.prefix()));
    var own = new Prefix(IpVersion.V6, subnet.prefix().high(), interfaceIdOf(at), 2 * Long.SIZE);
    if (subnet.prefix().length() == Long.SIZE && at.addressing().addresses().contains(own)) {
      all.add(new OwnAddress(own));
    }
    for (Prefix address : ownAddressesBeyond(subnet, at)) {
      all.add(new OwnAddress(address));
      if (!isRouted) {
        all.add(new OnLink(address.withLength(Long.SIZE)));
      }
    }
    dhcp.dns().forEach(server -> all.add(new DnsServer(server)));
    dhcp.mtu().ifPresent(_ -> all.add(new Mtu()));
    return all;
  }

  /** An attachment names one subnet, but an address that SLAAC makes shows its own /64. */
  static List<Prefix> ownAddressesBeyond(Subnet subnet, Attachment at) {
    return at.addressing().addresses(IpVersion.V6).stream()
        .filter(each -> each.isSingle() && each.low() == interfaceIdOf(at))
        .filter(each -> !subnet.prefix().contains(each))
        .filter(each -> each.high() != Addressing.IPV6_ROUTER.high())
        .limit(MAX_FURTHER_SUBNETS)
        .toList();
  }

  /** The half of its address that a host makes from its Ethernet address (RFC 4291). */
  private static long interfaceIdOf(Attachment at) {
    return (at.mac() >>> 24 << 40 | 0xfffeL << 24 | at.mac() & 0xff_ffff) ^ 2L << 56;
  }
}
