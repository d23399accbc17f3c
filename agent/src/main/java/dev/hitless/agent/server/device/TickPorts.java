package dev.hitless.agent.server.device;

import dev.hitless.agent.core.pipeline.LeaseEntries;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * The source of the ticks that keep {@linkplain LeaseEntries leases}: two patch ports of the bridge
 * that lead to each other. One runs a BFD session that nobody answers, so Open vSwitch sends a
 * packet into its own tables once a second, with or without an agent.
 */
record TickPorts(BridgeInterfaces interfaces) {
  /** By this key hitless-restart-ovs tells the session from a link's. */
  private static final String MARK = "ticks-for-hitless";

  /** Adds whichever is missing. */
  void keep() throws IOException {
    List<String> present =
        interfaces.rows(List.of("name")).stream().map(row -> row.text("name")).toList();
    String sender = "ticks-from-" + interfaces.bridge();
    String receiver = "ticks-to-" + interfaces.bridge();
    if (!present.contains(receiver)) {
      add(receiver, sender, LeaseEntries.TICKS_PORT, List.of());
    }
    if (!present.contains(sender)) {
      List<List<String>> session = List.of(List.of("enable", "true"), List.of(MARK, "true"));
      add(sender, receiver, LeaseEntries.TICKS_PORT - 1, session);
    }
  }

  private void add(String name, String peer, int number, List<List<String>> bfd)
      throws IOException {
    Map<String, ?> patch =
        Map.of(
            "name",
            name,
            "type",
            "patch",
            "options",
            Ovsdb.pair("peer", peer),
            "ofport_request",
            number,
            "bfd",
            List.of("map", bfd));
    Map<String, ?> port = Map.of("name", name, "interfaces", Ovsdb.newRowOf("Interface"));
    List<?> joining = List.of("ports", "insert", Ovsdb.newRowOf("Port"));
    interfaces
        .database()
        .transact(
            List.of(
                Ovsdb.insertRow("Interface", patch),
                Ovsdb.insertRow("Port", port),
                Ovsdb.mutate("Bridge", Ovsdb.named(interfaces.bridge()), List.of(joining))));
  }
}
