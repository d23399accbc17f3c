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
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives the hosts of IPv6 subnets with DHCP their routes, by router advertisements, and their
 * addresses. A host asks only when it starts, so the advertisements are repeated.
 */
public final class Ipv6Router {

  /** A host keeps its route for this long without any agent. The field holds no more. */
  private static final int ROUTE_SECONDS = 0xffff;

  private static final long ALL_NODES_MAC = 0x3333_0000_0001L;
  private static final int MAX_ADVERTISEMENT_BYTES = 256 + 32 * OwnAddresses.MAX_PER_HOST;

  // The flags of an advertisement, and those of a prefix.
  private static final int USE_DHCP = 0xc0;
  private static final int ON_LINK = 0x80;
  private static final int AUTONOMOUS = 0x40;

  // Options, each with its length in words.
  private static final int PREFIX = 3 << 8 | 4;
  private static final int MTU = 5 << 8 | 1;
  private static final int DNS_SERVERS = 25 << 8 | 1;

  private final InstalledTables tables;
  private final OwnAddresses ownAddresses = new OwnAddresses();
  private Set<Attachment> renumbered = Set.of();
  private long nowMs;
  private long nextAdvertisementsMs;

  public Ipv6Router(InstalledTables tables) {
    this.tables = tables;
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
            .filter(at -> hasLease(at) && (at.mac() == Attachment.NO_MAC || at.mac() == mac));
    if (headers.get(Field.IP_PROTO) == Field.IP_PROTO_ICMPV6) {
      return served.map(this::advertise);
    }
    return served.flatMap(
        at ->
            Dhcpv6Message.in(arrived.bytes())
                .flatMap(
                    new Dhcpv6Server(Ipv6Matches.addressOf(leaseOf(at)), dhcpOf(at).dns())::answer)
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
   * is one for a host that has lost an address of its own making.
   */
  public List<PortFrame> after(long elapsedMs) {
    nowMs += elapsedMs;
    boolean allAreDue = nowMs >= nextAdvertisementsMs;
    if (allAreDue) {
      nextAdvertisementsMs = nowMs + DhcpServer.RENEWAL_SECONDS * 1_000L;
      ownAddresses.forgetLapsed(nowMs);
    } else if (ownAddresses.isEmpty()) {
      return List.of();
    }
    List<Attachment> served = tables.admittingIpv6().filter(Ipv6Router::hasLease).toList();
    Set<Attachment> told = renumbered;
    renumbered =
        served.stream()
            .filter(at -> !ownAddresses.lostBy(at).isEmpty())
            .collect(Collectors.toSet());
    return served.stream()
        .filter(at -> allAreDue || (renumbered.contains(at) && !told.contains(at)))
        .map(at -> new PortFrame(at.port(), advertise(at)))
        .toList();
  }

  /** With a default route, a host has one neighbour to ask for, however many it talks to. */
  private byte[] advertise(Attachment at) {
    ownAddresses.onAdvertised(at, nowMs);
    Subnet subnet = at.addressing().subnet(IpVersion.V6).orElseThrow();
    Prefix lease = leaseOf(at);
    boolean isDefault = subnet.gateway().filter(gateway -> !gateway.equals(lease)).isPresent();
    Optional<Prefix> own = OwnAddresses.of(at);
    boolean isAutonomous = own.isPresent();
    ByteBuffer out = ByteBuffer.allocate(MAX_ADVERTISEMENT_BYTES);
    out.putInt(NeighbourDiscovery.ROUTER_ADVERTISEMENT << 24);
    out.putInt(
            (own.equals(Optional.of(lease)) ? 0 : USE_DHCP) << 16 | (isDefault ? ROUTE_SECONDS : 0))
        .putLong(0);
    out.putLong(
        NeighbourDiscovery.option(NeighbourDiscovery.SOURCE_MAC, PipelineLayout.GATEWAY_ADDRESS));
    out.putInt(
        PREFIX << 16
            | subnet.prefix().length() << 8
            | (isDefault ? 0 : ON_LINK)
            | (isAutonomous ? AUTONOMOUS : 0));
    out.putInt(DhcpServer.LEASE_SECONDS).putInt(OwnAddresses.PREFERRED_SECONDS).putInt(0);
    out.put(Ipv6Matches.addressOf(subnet.prefix()).toBytes());
    for (Prefix lost : ownAddresses.lostBy(at)) {
      out.putInt(PREFIX << 16 | Long.SIZE << 8 | AUTONOMOUS).putLong(0).putInt(0);
      out.putLong(lost.high()).putLong(0);
    }
    dhcpOf(at).mtu().ifPresent(mtu -> out.putInt(MTU << 16).putInt(mtu));
    List<Prefix> dns = dhcpOf(at).dns();
    if (!dns.isEmpty()) {
      out.putInt(DNS_SERVERS + 2 * dns.size() << 16).putInt(DhcpServer.LEASE_SECONDS);
      dns.forEach(server -> out.put(Ipv6Matches.addressOf(server).toBytes()));
    }
    return envelope(
            at, at.mac() == Attachment.NO_MAC ? ALL_NODES_MAC : at.mac(), Ipv6Address.ALL_NODES)
        .aroundIcmp(Arrays.copyOf(out.array(), out.position()));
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
