package dev.hitless.lab.generate;

import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Prefix;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tenant that is written as a network file with security groups. Each bit of a shape is one of
 * the things that its commits change: a machine more, another port, and a machine in quarantine.
 * One in four has stateless replies and names no Ethernet address. The others have tracked replies
 * and DHCP, and a third of those IPv6 too.
 */
record GroupTenant(int number, int machines, List<String> leaves) implements FileTenant {
  private static final int VLANS = 4_000;
  private static final int PORTS = 4;
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final int SCTP = 132;
  private static final String MAC = "52:54:00:00:00:01";
  private static final List<String> TIERS = List.of("web", "app", "db");
  private static final String SUBNETS =
      "\nsubnets: {four: {prefix: 10.0.0.0/16, dhcp: true}, six: {prefix: 2001:db8::/64, dhcp: true}}";
  private static final String RULES =
      """
      groups: {quarantine: [%1$s], office: [198.51.100.0/24]}
      rules:
        - deny: {from: quarantine, to: any}
        - deny: {from: any, to: quarantine}
        - allow: {from: {in: office, except: 198.51.100.128/25}, to: any, protocol: tcp, ports: 22, replies: %3$s}
        - allow: {from: any, to: web, protocol: tcp, ports: [80, 443], replies: %3$s}
        - allow: {from: web, to: app, protocol: tcp, ports: 30000-32767, replies: %3$s}
        - allow: {from: app, to: db, protocol: tcp, ports: %2$d, replies: %3$s}
        - allow: {from: zone-0, to: zone-1, protocol: sctp, ports: 36412, replies: false}
        - allow: {from: app, to: db, protocol: udp, ports: %2$d, replies: %3$s}
        - allow: {from: any, to: any, protocol: icmp, icmpTypes: [echo-request, echo-reply], replies: false}
      """;

  @Override
  public String name() {
    return "grouped-" + number;
  }

  private boolean isStateless() {
    return number % 4 == 0;
  }

  private boolean hasIpv6() {
    return number % 4 == 1;
  }

  @Override
  public String file(int shape) {
    var file =
        new StringBuilder("tenant: " + name() + (isStateless() ? "" : SUBNETS) + "\nendpoints:\n")
            .append(endpoint("internet", 0, "0.0.0.0/0", ""));
    for (int machine = 0; machine < machines + (shape & 1); machine++) {
      file.append(
          endpoint(
              "m" + machine,
              machine,
              String.join(", ", addressesOf(machine)),
              String.join(", ", groupsOf(machine))));
    }
    return file
        + RULES.formatted(
            (shape & 4) == 0 ? "" : "m3",
            (shape & 2) == 0 ? 5432 : 5433,
            isStateless() ? "stateless" : "true");
  }

  /** The edit of endpoints that adds or removes the machine more, as that shape has it. */
  Map<String, @Nullable Object> edit(int shape) {
    Attachment at = place(machines);
    var keys =
        new TreeMap<String, Object>(
            Map.of(
                "switch",
                at.switchId(),
                "port",
                at.port(),
                "vlan",
                at.vlan(),
                "address",
                addressesOf(machines),
                "groups",
                groupsOf(machines)));
    if (!isStateless()) {
      keys.put("mac", MAC);
    }
    return Collections.singletonMap("m" + machines, (shape & 1) == 0 ? null : keys);
  }

  private List<String> addressesOf(int machine) {
    String ipv4 = Prefix.dotted(address(machine));
    return hasIpv6() ? List.of(ipv4, ipv6(address(machine)).toString()) : List.of(ipv4);
  }

  private static List<String> groupsOf(int machine) {
    return List.of(TIERS.get(machine % TIERS.size()), "zone-" + machine % 2);
  }

  private String endpoint(String name, int machine, String address, String groups) {
    Attachment at = place(machine);
    return "  %s: {switch: %s, port: %d, vlan: %d, address: [%s], groups: [%s]%s}\n"
        .formatted(
            name,
            at.switchId(),
            at.port(),
            at.vlan(),
            address,
            groups,
            isStateless() ? "" : ", mac: " + MAC);
  }

  /** The other tenants have the first ports. */
  private Attachment place(int machine) {
    int port = Clos.EDGE_PORTS + 1 + number / VLANS * PORTS + machine / leaves.size() % PORTS;
    return new Attachment(leaves.get(machine % leaves.size()), port, 1 + number % VLANS);
  }

  /** No two are neighbours, which could share an entry. */
  private static int address(int machine) {
    return 10 << 24 | machine << 2 | 1;
  }

  private static Prefix ipv6(int address) {
    return Prefix.parse("2001:db8::%x".formatted(address & 0xffff));
  }

  @Override
  public List<Route.Probe> probes() {
    int office = Prefix.parse("198.51.100.9").address();
    List<Route.Probe> probes =
        List.of(
            probe(1, address(1), 2, UDP, 5432),
            reply(50_000),
            reply(50_001),
            probe(0, address(0), 1, TCP, 32_767),
            probe(0, address(0), 1, TCP, 29_999),
            probe(1, address(1), 2, TCP, 5432),
            probe(1, address(1), 2, TCP, 5433),
            probe(1, address(1), 3, TCP, 443),
            probe(2, address(2), 3, SCTP, 36_412),
            probe(machines, address(machines), 0, TCP, 80),
            probe(0, office, machines, TCP, 22),
            probe(0, office + 128, 2, TCP, 22));
    Stream<Route.Probe> inIpv6 =
        probes.stream()
            .filter(each -> hasIpv6() && each.packet().ipSrc() >>> 24 == 10)
            .map(
                each ->
                    new Route.Probe(
                        each.entry(),
                        each.packet()
                            .between(ipv6(each.packet().ipSrc()), ipv6(each.packet().ipDst()))));
    return Stream.concat(probes.stream(), inIpv6).toList();
  }

  private Route.Probe reply(int toPort) {
    return new Route.Probe(place(2), new Packet(address(2), address(1), UDP, 5432, toPort));
  }

  private Route.Probe probe(int enteringAs, int source, int target, int protocol, int port) {
    return new Route.Probe(
        place(enteringAs), new Packet(source, address(target), protocol, 50_000, port));
  }
}
