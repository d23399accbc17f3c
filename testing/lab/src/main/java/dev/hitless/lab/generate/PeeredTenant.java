package dev.hitless.lab.generate;

import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Prefix;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Peering;
import dev.hitless.policy.TenantId;
import java.util.List;

/**
 * One of two tenants that are each other's peers: an even number and the next. Its commits move its
 * open port, stop its own packets to the peer, and end the peering. One pair in two is tracked.
 *
 * @param gateway the switch of the peering, where it has its second machine
 */
record PeeredTenant(int number, String leaf, String gateway) implements FileTenant {
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final String FILE =
      """
      tenant: %s
      replies: %s
      groups: {outside: [%s]}
      endpoints:
      %s
      rules:
        - allow: {from: outside, to: far, protocol: udp, ports: %d}
        - allow: {from: outside, to: near, protocol: tcp, ports: 443}
        - %s: {from: far, to: outside}
        - allow: {from: near, to: outside}
      """;

  private static String nameOf(int number) {
    return "peered-" + number;
  }

  @Override
  public String name() {
    return nameOf(number);
  }

  /** The one that its half of the peering gets, unless another has that. */
  int portOfPeering() {
    var half = new Peering(new TenantId(name()), new TenantId(nameOf(number ^ 1)));
    return InterfaceIds.portsOf(half.id()).getFirst();
  }

  @Override
  public String file(int shape) {
    boolean isPeering = (shape & 4) == 0 || number % 3 != 0;
    String peer =
        "  peer: {switch: %s, peer: %s, address: %s/24}"
            .formatted(gateway, nameOf(number ^ 1), Prefix.dotted(address(number ^ 1, 0)));
    return FILE.formatted(
        name(),
        number / 2 % 2 == 0,
        isPeering ? "peer" : "",
        machine("far", 1) + machine("near", 3) + (isPeering ? peer : ""),
        (shape & 1) == 0 ? 53 : 54,
        (shape & 2) == 0 ? "allow" : "deny");
  }

  private String machine(String name, int host) {
    Attachment at = place(host);
    return "  %s: {switch: %s, port: %d, vlan: %d, mac: 52:54:00:00:00:01, address: %s}\n"
        .formatted(name, at.switchId(), at.port(), at.vlan(), Prefix.dotted(address(number, host)));
  }

  /** The other tenants have the first ports. */
  private Attachment place(int host) {
    return new Attachment(host == 1 ? leaf : gateway, Clos.EDGE_PORTS + host, 1 + number);
  }

  private static int address(int tenant, int host) {
    return 10 << 24 | (1 + tenant % 2) << 16 | host;
  }

  @Override
  public List<Route.Probe> probes() {
    return List.of(
        probe(1, 1, UDP, 53),
        probe(1, 1, UDP, 54),
        probe(3, 1, UDP, 53),
        probe(3, 3, TCP, 443),
        probe(1, 3, TCP, 22));
  }

  private Route.Probe probe(int from, int to, int protocol, int port) {
    return new Route.Probe(
        place(from),
        new Packet(address(number, from), address(number ^ 1, to), protocol, 50_000, port));
  }
}
