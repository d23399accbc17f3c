package dev.hitless.agent.core.hosts;

import dev.hitless.agent.core.pipeline.Ipv6Matches;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Dhcpv6Message;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.openflow.frame.Ipv6Envelope;
import dev.hitless.openflow.frame.NeighbourDiscovery;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Subnet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Gives the hosts of IPv6 subnets with DHCP their routes, by router advertisements, and their
 * addresses. A host asks only when it starts, so the advertisements are repeated.
 */
public final class Ipv6Router {

  /** A host keeps its route for this long without any agent. The field holds no more. */
  private static final int ROUTE_SECONDS = 0xffff;

  private static final long ALL_NODES_MAC = 0x3333_0000_0001L;
  private static final int MAX_ADVERTISEMENT_BYTES =
      256 + 32 * (Withdrawals.MAX_PER_HOST + Announcement.MAX_FURTHER_SUBNETS);

  /**
   * Short, since a new agent knows no prefix that was lost long before it. A host still uses an
   * address that is no longer preferred, if it has no other.
   */
  private static final int PREFERRED_SECONDS = Withdrawals.REPEATED_SECONDS;

  /** No option takes an MTU back, so a host that had one is given Ethernet's. */
  private static final int USUAL_MTU = 1_500;

  // The flags of an advertisement, and those of a prefix.
  private static final int USE_DHCP = 0xc0;
  private static final int ON_LINK = 0x80;
  private static final int AUTONOMOUS = 0x40;

  // Options, each with its length in words.
  private static final int PREFIX = 3 << 8 | 4;
  private static final int MTU = 5 << 8 | 1;
  private static final int DNS_SERVERS = 25 << 8 | 1;

  private final InstalledTables tables;
  private final Withdrawals withdrawals;
  private long nowMs;
  private long nextAdvertisementsMs;

  public Ipv6Router(InstalledTables tables) {
    this.tables = tables;
    withdrawals = new Withdrawals(tables);
  }

  /** The frame to send back, if that one, from an edge port, asks for a router or for DHCPv6. */
  public Optional<byte[]> answer(PortFrame arrived) {
    Bits headers = Headers.of(arrived.bytes());
    if (headers.get(Field.ETH_TYPE) != Field.ETH_TYPE_IPV6) {
      return Optional.empty();
    }
    long mac = headers.get(Field.ETH_SRC);
    int vlan = (int) headers.get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
    Optional<Attachment> served =
        tables
            .admittingAt(
                new Attachment(
                    arrived.port(), vlan == 0 ? Attachment.UNTAGGED : vlan, Attachment.NO_MAC))
            .filter(
                at ->
                    at.addressing().hearsDhcp(IpVersion.V6)
                        && (at.mac() == Attachment.NO_MAC || at.mac() == mac));
    if (headers.get(Field.IP_PROTO) == Field.IP_PROTO_ICMPV6) {
      return served.filter(Ipv6Router::hasLease).map(this::advertise);
    }
    return served.flatMap(
        at ->
            Dhcpv6Message.in(arrived.bytes())
                .flatMap(
                    new Dhcpv6Server(
                            at.addressing().lease(IpVersion.V6).map(Ipv6Matches::addressOf),
                            dhcpOf(at).dns())
                        ::answer)
                .map(
                    reply ->
                        envelope(at, mac, Ipv6Address.in(headers, Field.IPV6_SRC))
                            .aroundUdp(
                                Dhcpv6Message.SERVER_PORT,
                                Dhcpv6Message.CLIENT_PORT,
                                reply.toBytes())));
  }

  /**
   * The advertisements that are due. A new agent's are due at once, and then every ten minutes. So
   * is one for a host that has lost something that it was told, or gained an address.
   */
  public List<PortFrame> after(long elapsedMs) {
    nowMs += elapsedMs;
    List<Attachment> due = withdrawals.update(nowMs);
    if (nowMs >= nextAdvertisementsMs) {
      nextAdvertisementsMs = nowMs + DhcpServer.RENEWAL_SECONDS * 1_000L;
      due = withdrawals.attachments();
    }
    return due.stream().map(at -> new PortFrame(at.port(), advertise(at))).toList();
  }

  /** An attachment without a lease gets only withdrawals. */
  private byte[] advertise(Attachment at) {
    List<Announcement> present = Announcement.of(at);
    boolean usesDhcp = hasLease(at) && !present.contains(new Announcement.OwnAddress(leaseOf(at)));
    boolean isRouted = present.contains(new Announcement.DefaultRoute());
    ByteBuffer out = ByteBuffer.allocate(MAX_ADVERTISEMENT_BYTES);
    out.putInt(NeighbourDiscovery.ROUTER_ADVERTISEMENT << 24);
    out.putInt((usesDhcp ? USE_DHCP : 0) << 16 | (isRouted ? ROUTE_SECONDS : 0)).putLong(0);
    out.putLong(
        NeighbourDiscovery.option(NeighbourDiscovery.SOURCE_MAC, PipelineLayout.GATEWAY_ADDRESS));
    if (hasLease(at)) {
      Subnet subnet = at.addressing().subnet(IpVersion.V6).orElseThrow();
      boolean isAutonomous =
          present.stream()
              .anyMatch(
                  each ->
                      each instanceof Announcement.OwnAddress(Prefix own)
                          && subnet.prefix().contains(own));
      int onLink = isRouted ? 0 : ON_LINK;
      int seconds = DhcpServer.LEASE_SECONDS;
      putPrefix(out, subnet.prefix(), onLink | (isAutonomous ? AUTONOMOUS : 0), seconds);
      Announcement.ownAddressesBeyond(subnet, at)
          .forEach(own -> putPrefix(out, own.withLength(Long.SIZE), onLink | AUTONOMOUS, seconds));
      dhcpOf(at).mtu().ifPresent(mtu -> putMtu(out, mtu));
      putDns(out, dhcpOf(at).dns(), DhcpServer.LEASE_SECONDS);
    }
    for (Announcement lost : withdrawals.of(at)) {
      switch (lost) {
        case Announcement.DefaultRoute _ -> {} // The router's lifetime is 0.
        case Announcement.OnLink(Prefix subnet) -> putPrefix(out, subnet, ON_LINK, 0);
        case Announcement.OwnAddress(Prefix address) ->
            putPrefix(out, address.withLength(Long.SIZE), AUTONOMOUS, 0);
        case Announcement.DnsServer(Prefix address) -> putDns(out, List.of(address), 0);
        case Announcement.Mtu _ -> putMtu(out, USUAL_MTU);
      }
    }
    return envelope(
            at, at.mac() == Attachment.NO_MAC ? ALL_NODES_MAC : at.mac(), Ipv6Address.ALL_NODES)
        .aroundIcmp(Arrays.copyOf(out.array(), out.position()));
  }

  private static void putPrefix(ByteBuffer out, Prefix prefix, int flags, int seconds) {
    out.putInt(PREFIX << 16 | prefix.length() << 8 | flags);
    out.putInt(seconds).putInt(Math.min(seconds, PREFERRED_SECONDS)).putInt(0);
    out.put(Ipv6Matches.addressOf(prefix).toBytes());
  }

  private static void putMtu(ByteBuffer out, int mtu) {
    out.putInt(MTU << 16).putInt(mtu);
  }

  private static void putDns(ByteBuffer out, List<Prefix> servers, int seconds) {
    if (!servers.isEmpty()) {
      out.putInt(DNS_SERVERS + 2 * servers.size() << 16).putInt(seconds);
      servers.forEach(server -> out.put(Ipv6Matches.addressOf(server).toBytes()));
    }
  }

  private static Ipv6Envelope envelope(Attachment at, long mac, Ipv6Address to) {
    return new Ipv6Envelope(
        at.vlan() == Attachment.UNTAGGED ? 0 : at.vlan(),
        PipelineLayout.GATEWAY_ADDRESS,
        Ipv6Matches.addressOf(Addressing.IPV6_ROUTER),
        mac,
        to);
  }

  private static boolean hasLease(Attachment at) {
    return at.addressing().lease(IpVersion.V6).isPresent();
  }

  private static Prefix leaseOf(Attachment at) {
    return at.addressing().lease(IpVersion.V6).orElseThrow();
  }

  private static Subnet.Dhcp dhcpOf(Attachment at) {
    return at.addressing().subnet(IpVersion.V6).flatMap(Subnet::dhcp).orElseThrow();
  }
}
