package dev.hitless.agent.core.hosts;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.DhcpMessage;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Subnet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Answers a host's DHCP from its attachment. The address is fixed by the policy, so there are no
 * leases to remember, and any agent gives the same answer.
 */
public final class DhcpServer {
  /** A host keeps its address for this long without any agent. */
  static final int LEASE_SECONDS = 7 * 24 * 3_600;

  /** It learns of a change within this. */
  static final int RENEWAL_SECONDS = 600;

  /**
   * It then broadcasts. A renewal needs ARP, which is not answered once its address has changed.
   */
  private static final int REBINDING_SECONDS = RENEWAL_SECONDS + 10;

  private DhcpServer() {}

  /**
   * The frame to send back, if that one, from an edge port, asks something of an attachment that
   * has DHCP.
   */
  public static Optional<byte[]> answer(InstalledTables tables, PortFrame arrived) {
    Optional<DhcpMessage> asked =
        DhcpMessage.in(arrived.bytes()).filter(message -> !message.isReply());
    int vlan = (int) Headers.of(arrived.bytes()).get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
    if (asked.isEmpty()) {
      return Optional.empty();
    }
    return tables
        .admittingAt(
            new Attachment(
                arrived.port(), vlan == 0 ? Attachment.UNTAGGED : vlan, Attachment.NO_MAC))
        .filter(at -> at.mac() == Attachment.NO_MAC || at.mac() == asked.get().clientMac())
        .map(Attachment::addressing)
        .filter(addressing -> addressing.hearsDhcp(IpVersion.V4))
        .flatMap(
            addressing ->
                reply(asked.get(), addressing)
                    .map(
                        reply ->
                            reply.toFrame(
                                vlan, PipelineLayout.GATEWAY_ADDRESS, serverOf(addressing))));
  }

  private static Optional<DhcpMessage> reply(DhcpMessage asked, Addressing addressing) {
    int lease = leaseOf(addressing);
    int server = serverOf(addressing);
    if (asked.clientAddress() == 0
        && asked.number(DhcpMessage.SERVER_ID).orElse(server) != server) {
      return Optional.empty();
    }
    int type = asked.number(DhcpMessage.TYPE).orElse(0);
    if (lease == 0) {
      return type == DhcpMessage.REQUEST
          ? Optional.of(reply(asked, DhcpMessage.NAK, 0, addressing))
          : Optional.empty();
    }
    return switch (type) {
      case DhcpMessage.DISCOVER -> Optional.of(reply(asked, DhcpMessage.OFFER, lease, addressing));
      case DhcpMessage.INFORM -> Optional.of(reply(asked, DhcpMessage.ACK, 0, addressing));
      case DhcpMessage.REQUEST ->
          Optional.of(
              asked.number(DhcpMessage.REQUESTED_ADDRESS).orElse(asked.clientAddress()) == lease
                  ? reply(asked, DhcpMessage.ACK, lease, addressing)
                  : reply(asked, DhcpMessage.NAK, 0, addressing));
      default -> Optional.empty();
    };
  }

  private static DhcpMessage reply(DhcpMessage asked, int type, int lease, Addressing addressing) {
    var options = new LinkedHashMap<Integer, byte[]>();
    options.put(DhcpMessage.TYPE, new byte[] {(byte) type});
    options.put(DhcpMessage.SERVER_ID, Ints.toByteArray(serverOf(addressing)));
    // RFC 6842.
    options.compute(DhcpMessage.CLIENT_ID, (code, _) -> asked.options().get(code));
    if (lease != 0) {
      options.put(DhcpMessage.LEASE_SECONDS, Ints.toByteArray(LEASE_SECONDS));
      options.put(DhcpMessage.RENEWAL_SECONDS, Ints.toByteArray(RENEWAL_SECONDS));
      options.put(DhcpMessage.REBINDING_SECONDS, Ints.toByteArray(REBINDING_SECONDS));
    }
    if (type != DhcpMessage.NAK) {
      describe(addressing, options);
    }
    int inUse = type == DhcpMessage.ACK ? asked.clientAddress() : 0;
    return new DhcpMessage(
        true, asked.transaction(), asked.broadcast(), inUse, lease, asked.clientMac(), options);
  }

  private static void describe(Addressing addressing, Map<Integer, byte[]> options) {
    Subnet subnet = addressing.subnet(IpVersion.V4).orElseThrow();
    Subnet.Dhcp dhcp = subnet.dhcp().orElseThrow();
    options.put(DhcpMessage.SUBNET_MASK, Ints.toByteArray(subnet.prefix().mask()));
    subnet.gateway().stream()
        .mapToInt(Prefix::address)
        .filter(gateway -> gateway != leaseOf(addressing))
        .forEach(gateway -> options.put(DhcpMessage.ROUTER, Ints.toByteArray(gateway)));
    dhcp.dns()
        .forEach(
            server ->
                options.merge(
                    DhcpMessage.DNS_SERVERS, Ints.toByteArray(server.address()), Bytes::concat));
    dhcp.mtu().ifPresent(mtu -> options.put(DhcpMessage.MTU, Shorts.toByteArray((short) mtu)));
  }

  /** It is 0 once DHCP has ended. */
  private static int leaseOf(Addressing addressing) {
    return addressing.lease(IpVersion.V4).map(Prefix::address).orElse(0);
  }

  /** Any neighbour's address will do, since the edge takes all DHCP whatever its destination. */
  private static int serverOf(Addressing addressing) {
    Subnet subnet = addressing.subnet(IpVersion.V4).orElseThrow();
    int own =
        addressing.addresses().stream()
            .filter(subnet::hasHost)
            .findFirst()
            .map(Prefix::address)
            .orElse(0);
    int first = subnet.prefix().address() + 1;
    return IntStream.concat(
            subnet.gateway().stream().mapToInt(Prefix::address), IntStream.of(first, first + 1))
        .filter(address -> address != own)
        .findFirst()
        .orElseThrow();
  }
}
