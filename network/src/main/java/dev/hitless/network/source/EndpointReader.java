package dev.hitless.network.source;

import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the endpoints of a network file. */
final class EndpointReader {
  /** A second place's name is put together again for each of its addresses. */
  private static final int STEPS_PER_COPIED_CHARACTER = 20;

  private final Map<Prefix, Endpoint> byAddress = new HashMap<>();
  private final Map<Port, List<Endpoint>> byPort = new HashMap<>();

  private EndpointReader() {}

  /** A machine's second place has the name, and so the rights, of its first. */
  static List<Endpoint> read(YamlValue file) {
    var subnets = new SubnetReader(file);
    var endpoints = new ArrayList<Endpoint>();
    var reader = new EndpointReader();
    for (YamlValue value : file.require("endpoints", "{}").entries().values()) {
      // Each is checked before the next is read, or aliases could repeat one without end.
      for (Endpoint each : endpoints(value, subnets, file)) {
        file.effort().spend((long) STEPS_PER_COPIED_CHARACTER * each.name().length());
        reader.requireDistinct(each, file.effort());
        endpoints.add(each);
      }
    }
    var names = new HashMap<Prefix, String>();
    return endpoints.stream()
        .map(
            each ->
                new Endpoint(
                    names.computeIfAbsent(each.address(), _ -> each.name()),
                    each.switchId(),
                    each.attachment(),
                    each.address(),
                    each.line()))
        .toList();
  }

  /** One for each of its addresses. */
  private static List<Endpoint> endpoints(YamlValue value, SubnetReader subnets, YamlValue file) {
    if (!SelectionReader.isName(value.name())) {
      throw value
          .line()
          .error("an endpoint can't be called \"%s\". Use a name like web-1", value.name());
    }
    value.withKeys(
        "switch", "port", "interface", Peers.KEY, "vlan", "address", "addresses", "mac", "groups");
    SwitchId on = value.require("switch", "leaf-1").as(SwitchId::new);
    if (value.find(Peers.KEY).isPresent()) {
      return Peers.endpoints(value, on, addresses(value), file);
    }
    String id = interfaceOf(value);
    int port =
        id.isEmpty()
            ? value.require("port", "3").number(1, Port.HIGHEST)
            : InterfaceIds.portsOf(id).getFirst();
    int vlan =
        value
            .find("vlan")
            .map(tag -> tag.number(1, Attachment.HIGHEST_VLAN))
            .orElse(Attachment.UNTAGGED);
    List<Prefix> addresses = addresses(value);
    long mac = macOf(value, addresses);
    var endpoints = new ArrayList<Endpoint>();
    for (Prefix address : addresses) {
      var addressing =
          new Addressing(
              List.of(address),
              subnets.around(address).stream().toList(),
              subnets.gatewaysIn(address),
              false,
              id);
      endpoints.add(
          new Endpoint(
              value.name(),
              on,
              new Attachment(port, vlan, mac, addressing),
              address,
              value.line()));
    }
    return endpoints;
  }

  private static String interfaceOf(YamlValue value) {
    Optional<YamlValue> id = value.find("interface");
    if (id.isPresent() && (value.find("port").isPresent() || value.find("vlan").isPresent())) {
      throw value
          .line()
          .error(
              "%s has an interface, which stands in place of port and vlan. Keep one or the other",
              value.name());
    }
    return id.map(each -> each.as(InterfaceIds::require)).orElse(InterfaceIds.NONE);
  }

  static List<Prefix> addresses(YamlValue value) {
    if (value.find("address").isPresent() && value.find("addresses").isPresent()) {
      throw value.line().error("%s has both address and addresses. Keep one", value.name());
    }
    YamlValue listed =
        value.find("addresses").orElseGet(() -> value.require("address", "10.0.1.0/24"));
    if (listed.items().isEmpty()) {
      throw listed.line().error("%s needs at least one address", value.name());
    }
    return listed.items().stream().map(item -> item.as(Prefix::parse)).distinct().toList();
  }

  /** No host takes TCP in a broadcast frame. Only the form of earlier releases may do without. */
  private static long macOf(YamlValue value, List<Prefix> addresses) {
    boolean isOptional =
        value.find("vlan").isPresent()
            && value.find("address").isPresent()
            && addresses.stream().noneMatch(Prefix::isIpv6);
    return isOptional && value.find("mac").isEmpty()
        ? Attachment.NO_MAC
        : mac(value.require("mac", "52:54:00:00:01:0a"));
  }

  private static long mac(YamlValue value) {
    return Attachment.parseMac(value.text())
        .orElseThrow(
            () -> value.line().error("mac is %s. Write it like 02:00:00:00:01:0a", value.text()));
  }

  private void requireDistinct(Endpoint later, Effort effort) {
    Endpoint twin = byAddress.putIfAbsent(later.address(), later);
    if (twin != null && !isSecondPlace(twin, later)) {
      throw clash(
          twin,
          later,
          "has the address of %s (line %d). Give it its own. A moving machine's second place is called %2$s-next, comes below it, and has its mac and single addresses");
    }
    List<Endpoint> neighbours =
        byPort.computeIfAbsent(
            new Port(later.switchId(), later.attachment().port()), _ -> new ArrayList<>());
    effort.spend(2L * neighbours.size());
    for (Endpoint earlier : neighbours) {
      if (clashOnOnePort(earlier, later).orElse(null) instanceof NetworkException clash) {
        throw clash;
      }
    }
    neighbours.add(later);
  }

  private static boolean isSecondPlace(Endpoint first, Endpoint later) {
    return later.name().equals(first.name() + Network.SECOND_PLACE)
        && later.address().isSingle()
        && !first.attachment().isPeering()
        && !later.attachment().isPeering()
        && later.attachment().mac() == first.attachment().mac()
        && !later.sharesPortWith(first);
  }

  /** Whether two that are not places of one machine may be in one file. */
  static boolean areDistinct(Endpoint one, Endpoint other) {
    return !one.address().equals(other.address()) && clashOnOnePort(one, other).isEmpty();
  }

  /** Rules can't see VLANs, so a wide prefix on one could send as an address on another. */
  private static Optional<NetworkException> clashOnOnePort(Endpoint earlier, Endpoint later) {
    boolean sameVlan = earlier.attachment().vlan() == later.attachment().vlan();
    if (!earlier.sharesPortWith(later)) {
      return Optional.empty();
    } else if (!sameVlan && earlier.address().overlaps(later.address())) {
      return Optional.of(
          clash(
              earlier,
              later,
              "shares its port and some addresses with %s (line %d). Move or renumber one"));
    } else if (sameVlan && earlier.attachment().mac() != later.attachment().mac()) {
      return Optional.of(
          clash(
              earlier,
              later,
              "shares its port and VLAN with %s (line %d). Give both the same mac, or neither"));
    }
    return Optional.empty();
  }

  private static NetworkException clash(Endpoint earlier, Endpoint later, String how) {
    return later.line().error("%s " + how, later.name(), earlier.name(), earlier.line().number());
  }
}
