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
public record Subnet(Prefix prefix, OptionalInt gateway, Optional<Dhcp> dhcp) {
  /** What a host is told beside its address and its route. */
  public record Dhcp(List<Integer> dns, OptionalInt mtu) {
    public static final int MAX_DNS_SERVERS = 8;
    public static final int LOWEST_MTU = 576;
    public static final int HIGHEST_MTU = 65_535;

    public Dhcp {
      InvalidPolicyException.requireRange(
          "the number of dns servers", dns.size(), 0, MAX_DNS_SERVERS);
      mtu.ifPresent(
          bytes -> InvalidPolicyException.requireRange("mtu", bytes, LOWEST_MTU, HIGHEST_MTU));
      dns = List.copyOf(dns);
    }
  }

  public Subnet {
    InvalidPolicyException.requireRange("the length of a subnet's prefix", prefix.length(), 1, 30);
    if (gateway.isPresent() && !isHostOf(prefix, gateway.getAsInt())) {
      throw new InvalidPolicyException(
          "gateway %s is not a host's address in %s"
              .formatted(Prefix.dotted(gateway.getAsInt()), prefix));
    }
  }

  /** Whether the address is in it, and neither its first nor its last. */
  public boolean hasHost(int address) {
    return isHostOf(prefix, address);
  }

  private static boolean isHostOf(Prefix prefix, int address) {
    return prefix.contains(address)
        && address != prefix.address()
        && (address | prefix.mask()) != -1;
  }

  @Override
  public String toString() {
    var text = new StringBuilder("subnet=" + prefix);
    gateway.ifPresent(address -> text.append(" gateway=").append(Prefix.dotted(address)));
    dhcp.ifPresent(
        options -> {
          text.append(" dhcp");
          options.dns().forEach(server -> text.append(" dns=").append(Prefix.dotted(server)));
          options.mtu().ifPresent(bytes -> text.append(" mtu=").append(bytes));
        });
    return text.toString();
  }
}
