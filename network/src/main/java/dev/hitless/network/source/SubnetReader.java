package dev.hitless.network.source;

import dev.hitless.policy.Addressing;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Subnet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.yaml.snakeyaml.nodes.ScalarNode;

/** Reads the subnets of a network file. */
final class SubnetReader {
  private record Named(YamlValue value, Subnet subnet) {}

  private final NavigableMap<Prefix, Named> byFirstAddress = new TreeMap<>();

  SubnetReader(YamlValue file) {
    file.find("subnets")
        .filter(all -> !all.isNothing())
        .ifPresent(all -> all.entries().values().forEach(this::add));
  }

  /** The subnet that those addresses lie in. Only a single host is offered DHCP. */
  Optional<Subnet> around(Prefix addresses) {
    return Optional.ofNullable(byFirstAddress.floorEntry(addresses.first()))
        .map(entry -> entry.getValue().subnet())
        .filter(subnet -> subnet.prefix().contains(addresses))
        .map(
            subnet ->
                subnet.hasHost(addresses)
                    ? subnet
                    : new Subnet(subnet.prefix(), subnet.gateway(), Optional.empty()));
  }

  boolean offersDhcpIn(IpVersion version) {
    return byFirstAddress.values().stream()
        .map(Named::subnet)
        .anyMatch(subnet -> subnet.prefix().version() == version && subnet.dhcp().isPresent());
  }

  /** Those of the subnets around and inside a prefix, as far as they lie in it. */
  List<Prefix> gatewaysIn(Prefix addresses) {
    if (addresses.length() == 0 || addresses.isSingle()) {
      return List.of();
    }
    Stream<Subnet> inside =
        byFirstAddress.subMap(addresses.first(), true, addresses.last(), true).values().stream()
            .map(Named::subnet);
    return Stream.concat(around(addresses).stream(), inside)
        .flatMap(subnet -> subnet.gateway().stream())
        .filter(addresses::contains)
        .distinct()
        .limit(Addressing.MAX_PROXY_ARP / Addressing.weightOf(List.of(addresses)))
        .toList();
  }

  private void add(YamlValue value) {
    Subnet subnet = subnet(value);
    Prefix prefix = subnet.prefix();
    Map.Entry<Prefix, Named> below = byFirstAddress.floorEntry(prefix.last());
    if (below != null && below.getValue().subnet().prefix().overlaps(prefix)) {
      YamlValue other = below.getValue().value();
      throw value
          .line()
          .error(
              "%s shares addresses with %s (line %d). Renumber one",
              value.name(), other.name(), other.line().number());
    }
    byFirstAddress.put(prefix.first(), new Named(value, subnet));
  }

  private static Subnet subnet(YamlValue value) {
    value.withKeys("prefix", "gateway", "dhcp");
    Optional<Prefix> gateway = value.find("gateway").map(SubnetReader::address);
    Optional<Subnet.Dhcp> dhcp = value.find("dhcp").flatMap(SubnetReader::dhcp);
    return value
        .require("prefix", "10.0.0.0/16")
        .as(text -> new Subnet(Prefix.parse(text), gateway, dhcp));
  }

  private static Optional<Subnet.Dhcp> dhcp(YamlValue value) {
    if (value.node() instanceof ScalarNode) {
      return switch (value.isNothing() ? "true" : value.keyword()) {
        case "true" -> Optional.of(new Subnet.Dhcp(List.of(), OptionalInt.empty()));
        case "false" -> Optional.empty();
        default ->
            throw value
                .line()
                .error(
                    "dhcp is %s. Write true, false, or as in {dns: [10.0.0.2], mtu: 1500}",
                    value.text());
      };
    }
    value.withKeys("dns", "mtu");
    List<YamlValue> dns = value.find("dns").map(YamlValue::items).orElse(List.of());
    if (dns.size() > Subnet.Dhcp.MAX_DNS_SERVERS) {
      throw dns.getLast().line().error("dns takes %d servers at most", Subnet.Dhcp.MAX_DNS_SERVERS);
    }
    return Optional.of(
        new Subnet.Dhcp(
            dns.stream().map(SubnetReader::address).toList(),
            value.find("mtu").stream()
                .mapToInt(mtu -> mtu.number(Subnet.Dhcp.LOWEST_MTU, Subnet.Dhcp.HIGHEST_MTU))
                .findAny()));
  }

  private static Prefix address(YamlValue value) {
    return value.as(text -> Prefix.parseSingle(value.name(), text));
  }
}
