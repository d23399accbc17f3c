package dev.hitless.agent.core.hosts;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.hitless.agent.core.pipeline.Ipv6Matches;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.frame.Dhcpv6Message;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.policy.Prefix;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Answers a host's DHCPv6. Like {@link DhcpServer}, it remembers nothing.
 *
 * @param lease empty once DHCP has ended. Only a host that holds an address is answered then
 */
record Dhcpv6Server(Optional<Ipv6Address> lease, List<Prefix> dns) {
  /** Every edge is the same server, named by the gateway's Ethernet address, so a host may move. */
  private static final byte[] ID =
      Bytes.concat(new byte[] {0, 3}, Longs.toByteArray(1L << 48 | PipelineLayout.GATEWAY_ADDRESS));

  private static final byte SUCCESS = 0;
  private static final byte NOT_ON_LINK = 4;

  Optional<Dhcpv6Message> answer(Dhcpv6Message asked) {
    if (!Arrays.equals(asked.options().getOrDefault(Dhcpv6Message.SERVER_ID, ID), ID)
        || (lease.isEmpty()
            && (asked.address().isEmpty() || asked.type() == Dhcpv6Message.SOLICIT))) {
      return Optional.empty();
    }
    var options = new LinkedHashMap<Integer, byte[]>();
    options.put(Dhcpv6Message.SERVER_ID, ID);
    // No id is longer, and an answer must fit in a frame.
    if (asked.options().get(Dhcpv6Message.CLIENT_ID) instanceof byte[] id && id.length <= 130) {
      options.put(Dhcpv6Message.CLIENT_ID, id);
    }
    int type = Dhcpv6Message.REPLY;
    switch (asked.type()) {
      case Dhcpv6Message.SOLICIT -> {
        if (asked.options().containsKey(Dhcpv6Message.RAPID_COMMIT)) {
          options.put(Dhcpv6Message.RAPID_COMMIT, new byte[0]);
        } else {
          type = Dhcpv6Message.ADVERTISE;
          options.put(Dhcpv6Message.PREFERENCE, new byte[] {(byte) 255});
        }
        addLease(asked, options);
      }
      case Dhcpv6Message.REQUEST, Dhcpv6Message.RENEW, Dhcpv6Message.REBIND ->
          addLease(asked, options);
      case Dhcpv6Message.CONFIRM ->
          options.put(
              Dhcpv6Message.STATUS,
              new byte[] {0, otherAddressIn(asked).isEmpty() ? SUCCESS : NOT_ON_LINK});
      case Dhcpv6Message.RELEASE, Dhcpv6Message.DECLINE ->
          options.put(Dhcpv6Message.STATUS, new byte[] {0, SUCCESS});
      case Dhcpv6Message.INFORMATION_REQUEST ->
          // A host without a lease would otherwise keep its DNS servers for a day.
          options.put(Dhcpv6Message.REFRESH_SECONDS, Ints.toByteArray(DhcpServer.RENEWAL_SECONDS));
      default -> {
        return Optional.empty();
      }
    }
    dns.forEach(
        server ->
            options.merge(
                Dhcpv6Message.DNS_SERVERS, Ipv6Matches.addressOf(server).toBytes(), Bytes::concat));
    return Optional.of(new Dhcpv6Message(type, asked.transaction(), options));
  }

  /** An address that is no longer the host's ends at once. */
  private void addLease(Dhcpv6Message asked, Map<Integer, byte[]> options) {
    if (asked.associationId().isPresent()) {
      options.put(
          Dhcpv6Message.ASSOCIATION,
          Bytes.concat(
              Ints.toByteArray(asked.associationId().getAsInt()),
              Ints.toByteArray(DhcpServer.RENEWAL_SECONDS),
              Ints.toByteArray(2 * DhcpServer.RENEWAL_SECONDS),
              lease.map(own -> lasting(own, DhcpServer.LEASE_SECONDS)).orElse(new byte[0]),
              otherAddressIn(asked).map(old -> lasting(old, 0)).orElse(new byte[0])));
    }
  }

  private Optional<Ipv6Address> otherAddressIn(Dhcpv6Message asked) {
    return asked.address().filter(address -> !lease.equals(Optional.of(address)));
  }

  private static byte[] lasting(Ipv6Address address, int seconds) {
    return Dhcpv6Message.option(
        Dhcpv6Message.ADDRESS,
        Bytes.concat(address.toBytes(), Ints.toByteArray(seconds), Ints.toByteArray(seconds)));
  }
}
