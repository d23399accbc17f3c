package dev.hitless.policy;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The network that a host takes itself to be on.
 *
 * @param gateway the host's default route. Nothing need have this address: the edge answers for it
 * @param dhcp empty if the host is set up by other means
 */
public record Subnet(Prefix prefix, Optional<Prefix> gateway, Optional<Dhcp> dhcp) {
  private static final int LOWEST_IPV6_MTU = 1_280;

  /**
   * What a host is told beside its address and its route.
   *
   * @param hasEnded whether nothing is leased any more, and a host that asks again loses its lease
   */
  public record Dhcp(List<Prefix> dns, OptionalInt mtu, boolean hasEnded) {
    public static final Dhcp ENDED = new Dhcp(List.of(), OptionalInt.empty(), true);
    public static final int MAX_DNS_SERVERS = 8;
    public static final int LOWEST_MTU = 576;
    public static final int HIGHEST_MTU = 65_535;

    public Dhcp {
      InvalidPolicyException.requireRange(
          "the number of dns servers", dns.size(), 0, MAX_DNS_SERVERS);
      mtu.ifPresent(
          bytes -> InvalidPolicyException.requireRange("mtu", bytes, LOWEST_MTU, HIGHEST_MTU));
      if (hasEnded && (!dns.isEmpty() || mtu.isPresent())) {
        throw new InvalidPolicyException(
            "dhcp that has ended takes no dns or mtu. Leave those out");
      }
      dns = List.copyOf(dns);
    }

    public Dhcp(List<Prefix> dns, OptionalInt mtu) {
      this(dns, mtu, false);
    }
  }

  public Subnet {
    InvalidPolicyException.requireRange(
        "the length of a subnet's prefix", prefix.length(), 1, prefix.version().bits() - 2);
    if (gateway.isPresent() && !isHostOf(prefix, gateway.get())) {
      throw new InvalidPolicyException(
          "gateway %s is not a host's address in %s"
              .formatted(gateway.get().toShortString(), prefix));
    }
    dhcp.ifPresent(options -> requireSuitable(options, prefix));
  }

  private static void requireSuitable(Dhcp dhcp, Prefix prefix) {
    for (Prefix server : dhcp.dns()) {
      if (server.version() != prefix.version()) {
        throw new InvalidPolicyException(
            "dns server %s must be %s, as %s is"
                .formatted(server.toShortString(), prefix.version(), prefix));
      }
    }
    if (prefix.isIpv6() && dhcp.mtu().isPresent()) {
      InvalidPolicyException.requireRange(
          "the mtu of IPv6", dhcp.mtu().getAsInt(), LOWEST_IPV6_MTU, Dhcp.HIGHEST_MTU);
    }
  }

  public boolean leases() {
    return dhcp.filter(options -> !options.hasEnded()).isPresent();
  }

  public boolean endsLeases() {
    return dhcp.filter(Dhcp::hasEnded).isPresent();
  }

  /** Whether that is one address in it, and neither its first nor its last. */
  public boolean hasHost(Prefix address) {
    return isHostOf(prefix, address);
  }

  private static boolean isHostOf(Prefix prefix, Prefix address) {
    return address.isSingle()
        && prefix.contains(address)
        && !address.equals(prefix.first())
        && !address.equals(prefix.last());
  }

  @Override
  public String toString() {
    var text = new StringBuilder("subnet=" + prefix);
    gateway.ifPresent(address -> text.append(" gateway=").append(address.toShortString()));
    dhcp.ifPresent(
        options -> {
          text.append(options.hasEnded() ? " dhcp ended" : " dhcp");
          options.dns().forEach(server -> text.append(" dns=").append(server.toShortString()));
          options.mtu().ifPresent(bytes -> text.append(" mtu=").append(bytes));
        });
    return text.toString();
  }
}
