package dev.hitless.cli.traffic;

import java.util.Locale;

/**
 * Each tenant has a near host on leaf-1 and a far host on leaf-2, all with the same two addresses.
 * Red and blue even share their edge ports. Green's near host is the forger.
 */
enum Tenant {
  RED(10, 1, 64),
  BLUE(20, 1, 128),
  GREEN(30, 2, 192);

  static final String NEAR = "10.0.0.1";
  static final String FAR = "10.0.0.2";
  static final int FAR_PORT = 1;

  static final String FABRIC =
      """
      {"switches": [{"id": "leaf-1", "capacity": 1000}, {"id": "spine-1", "capacity": 1000},
                    {"id": "leaf-2", "capacity": 1000}, {"id": "spine-2", "capacity": 1000}],
       "links": [{"a": {"switch": "leaf-1", "port": 51}, "b": {"switch": "spine-1", "port": 1}},
                 {"a": {"switch": "leaf-1", "port": 52}, "b": {"switch": "spine-2", "port": 1}},
                 {"a": {"switch": "leaf-2", "port": 51}, "b": {"switch": "spine-1", "port": 2}},
                 {"a": {"switch": "leaf-2", "port": 52}, "b": {"switch": "spine-2", "port": 2}}]}
      """;

  final int vlan;
  final int nearPort;

  /** The time to live that its hosts send with, by which a packet shows whose it is. */
  final int timeToLive;

  Tenant(int vlan, int nearPort, int timeToLive) {
    this.vlan = vlan;
    this.nearPort = nearPort;
    this.timeToLive = timeToLive;
  }

  String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Its first change, on one line: both hosts have this address, and talk over spine-1. */
  String policy(String mac) {
    return """
        {"tenant": "%1$s", "put": {
         "attachments": [{"switch": "leaf-1", "port": %2$d, "vlan": %4$d, "mac": "%5$s"%9$s},
                         {"switch": "leaf-2", "port": %3$d, "vlan": %4$d, "mac": "%5$s"%10$s}],
         "rules": [%6$s, %7$s, %8$s]}}
        """
        .formatted(
            id(),
            nearPort,
            FAR_PORT,
            vlan,
            mac,
            rule("leaf-1", NEAR, "\"output\": %d, \"vlan\": %d".formatted(nearPort, vlan)),
            rule("leaf-2", FAR, "\"output\": %d, \"vlan\": %d".formatted(FAR_PORT, vlan)),
            path(1),
            addresses(NEAR),
            addresses(FAR))
        .replace('\n', ' ');
  }

  /** The forger's attachments have none, so that its frames get as far as they can. */
  private String addresses(String host) {
    return this == GREEN
        ? ""
        : """
        , "addresses": ["%s"],
        "subnet": {"prefix": "10.0.0.0/24", "gateway": "10.0.0.254",
                   "dhcp": {"dns": ["10.0.0.53", "10.0.0.54"], "mtu": 1400}}
        """
            .formatted(host);
  }

  /** Moves both directions to this spine, and leaves nothing on the other. */
  String flipTo(int spine) {
    return """
        {"tenant": "%s", "delete": {"rules": [%s]}, "put": {"rules": [%s]}}
        """
        .formatted(id(), across(3 - spine), path(spine));
  }

  private static String path(int spine) {
    String uplink = "\"output\": " + (50 + spine);
    return String.join(
        ",", rule("leaf-1", FAR, uplink), rule("leaf-2", NEAR, uplink), across(spine));
  }

  /** A spine writes its number into the DSCP, so that hosts can tell which way a packet came. */
  private static String across(int spine) {
    String mark = "\"setDscp\": " + spine;
    return rule("spine-" + spine, NEAR, mark + ", \"output\": 1")
        + ","
        + rule("spine-" + spine, FAR, mark + ", \"output\": 2");
  }

  private static String rule(String switchId, String destination, String action) {
    return "{\"switch\": \"%s\", \"priority\": 1, \"match\": {\"ipDst\": \"%s\"}, \"action\": {%s}}"
        .formatted(switchId, destination, action);
  }
}
