package dev.hitless.network.source;

import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Finds what can be read and compiled, but was mistyped. Stored files may have it. */
final class Typos {
  private static final long GROUP_BIT = 1L << 40;

  private record Host(String name, IpVersion version) {
    static Host of(Endpoint endpoint) {
      return new Host(endpoint.name(), endpoint.address().version());
    }
  }

  private Typos() {}

  static void requireNone(YamlValue file, List<Endpoint> endpoints) {
    requireNone(file, endpoints, _ -> true);
  }

  /** No edit is refused for what it leaves alone. A program heeds no warning, so it gets none. */
  static void requireNoneIn(FileEdit edit, YamlValue file, List<Endpoint> endpoints) {
    Set<String> names = edit.namesSetIn(Section.ENDPOINTS);
    List<Endpoint> edited = endpoints.stream().filter(each -> names.contains(each.name())).toList();
    requireNone(file, edited, edit.namesSetIn(Section.SUBNETS)::contains);
    requireLeases(file, edited, List::of);
  }

  /** Spares those that had the same name and address before, which are read only if need be. */
  static void requireLeases(
      YamlValue file, List<Endpoint> endpoints, Supplier<List<Endpoint>> before) {
    List<Endpoint> strays = withoutLease(endpoints, new SubnetReader(file));
    if (strays.isEmpty()) {
      return;
    }
    Set<List<?>> known = before.get().stream().map(Typos::identityOf).collect(Collectors.toSet());
    for (Endpoint each : strays) {
      if (!known.contains(identityOf(each))) {
        throw new NetworkException(
            lacksLease(each)
                + ". Correct the address, or add its subnet first. That needs no dhcp if the address is set by hand");
      }
    }
  }

  private static List<?> identityOf(Endpoint endpoint) {
    return List.of(endpoint.name(), endpoint.address());
  }

  private static void requireNone(
      YamlValue file, List<Endpoint> endpoints, Predicate<String> subnets) {

    for (Endpoint each : endpoints) {
      long mac = each.attachment().mac();
      if (mac != Attachment.NO_MAC && (mac & GROUP_BIT) != 0) {
        throw each.line()
            .error(
                "the mac of %s, %s, is a multicast address, which no machine has. Its first byte must be even",
                each.name(), each.attachment().macText().orElseThrow());
      }
    }
    file.find("subnets").filter(all -> !all.isNothing()).stream()
        .flatMap(all -> all.entries().values().stream())
        .filter(subnet -> subnets.test(subnet.name()))
        .flatMap(subnet -> subnet.find("dhcp").stream())
        .filter(YamlValue::isNothing)
        .findFirst()
        .ifPresent(
            empty -> {
              throw empty
                  .line()
                  .error("dhcp is empty. Write true, false, or as in {dns: [10.0.0.2], mtu: 1500}");
            });
  }

  /** A warning, for the files that may have such a host. */
  static Optional<String> hostWithoutLease(List<Endpoint> endpoints, SubnetReader subnets) {
    return withoutLease(endpoints, subnets).stream().findFirst().map(Typos::lacksLease);
  }

  private static String lacksLease(Endpoint host) {
    return "%s: the address of %s, %s, is in none of the subnets, so it gets no lease by DHCP"
        .formatted(host.line(), host.name(), host.address().toShortString());
  }

  private static List<Endpoint> withoutLease(List<Endpoint> endpoints, SubnetReader subnets) {
    List<IpVersion> leased =
        List.of(IpVersion.values()).stream().filter(subnets::offersDhcpIn).toList();
    Set<Host> inASubnet =
        endpoints.stream()
            .filter(each -> subnets.around(each.address()).isPresent())
            .map(Host::of)
            .collect(Collectors.toSet());
    return endpoints.stream()
        .filter(each -> each.address().isSingle() && leased.contains(each.address().version()))
        .filter(each -> !inASubnet.contains(Host.of(each)) && !each.attachment().isPeering())
        .toList();
  }
}
