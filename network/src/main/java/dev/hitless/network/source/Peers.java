package dev.hitless.network.source;

import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Selection.Members;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the endpoints that stand for other tenants, and keeps those apart from each other. */
final class Peers {
  static final String KEY = "peer";

  private Peers() {}

  /** One for each of its addresses. */
  static List<Endpoint> endpoints(
      YamlValue value, SwitchId on, List<Prefix> addresses, YamlValue file) {
    for (String key : List.of("port", "interface", "vlan", "mac")) {
      if (value.find(key).orElse(null) instanceof YamlValue given) {
        throw given
            .line()
            .error("%s is a peer, and so has no %s. Leave that out", value.name(), key);
      }
    }
    TenantId tenant = file.require("tenant", "acme").as(TenantId::new);
    String id = value.require(KEY, "bank").as(peer -> new Peering(tenant, new TenantId(peer))).id();
    int port = InterfaceIds.portsOf(id).getFirst();
    return addresses.stream()
        .map(
            address -> {
              var addressing = new Addressing(List.of(address), List.of(), List.of(), false, id);
              var attachment = new Attachment(port, Attachment.UNTAGGED, Peering.MAC, addressing);
              return new Endpoint(value.name(), on, attachment, address, value.line());
            })
        .toList();
  }

  /**
   * The file's clauses, below one that lets nothing pass from a peer to a peer. So the clients of a
   * shared service never reach each other, and no packet runs through a chain of tenants.
   *
   * @throws NetworkException if a rule is about nothing else
   */
  static List<Clause> keptApart(List<Clause> clauses, List<Endpoint> endpoints) {
    List<Endpoint> peers =
        endpoints.stream().filter(each -> each.attachment().isPeering()).toList();
    Set<String> names = peers.stream().map(Endpoint::name).collect(Collectors.toSet());
    if (names.size() < 2) {
      return clauses;
    }
    for (Clause each : clauses) {
      if (each.allow() && isOneOf(names, each.from()) && isOneOf(names, each.to())) {
        throw each.line()
            .error(
                "nothing passes from one peer to another. Let those two tenants peer with each other");
      }
    }
    var all =
        new Selection(
            "its peers", Selection.Form.SET, new Members(names, Set.of()), Members.none());
    var apart = new Clause(false, all, all, Service.ALL, false, false, peers.getFirst().line());
    return Stream.concat(Stream.of(apart), clauses.stream()).toList();
  }

  private static boolean isOneOf(Set<String> peers, Selection side) {
    return side.form() == Selection.Form.ONE_ENDPOINT_OR_PREFIX
        && side.included().endpoints().stream().anyMatch(peers::contains);
  }
}
