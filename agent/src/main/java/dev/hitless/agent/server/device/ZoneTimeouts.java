package dev.hitless.agent.server.device;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has the user-space tracker keep a TCP connection of which it has seen only one direction for as
 * long as Linux keeps an unanswered SYN. A moving machine's second switch sees no more than that.
 */
record ZoneTimeouts(BridgeSettings bridge) {
  /** Unanswered SYNs count against their zone for as long. */
  private static final int ONE_SIDED_SECONDS = 120;

  private static final List<?> TIMEOUTS =
      map(
          List.of(
              List.of("tcp_syn_sent", ONE_SIDED_SECONDS),
              List.of("tcp_syn_recv", ONE_SIDED_SECONDS)));

  /** A zone that has time-outs keeps them. The database deletes the rows that nothing names. */
  void update(Set<Integer> held, Set<Integer> freed) throws IOException {
    if (bridge.isInKernel()) {
      return;
    }
    var operations = new ArrayList<Map<String, ?>>();
    operations.add(insert("CT_Timeout_Policy", Map.of("timeouts", TIMEOUTS)));
    operations.add(insert("CT_Zone", Map.of("timeout_policy", inserted("CT_Timeout_Policy"))));
    var pairs = held.stream().map(zone -> List.of(zone, inserted("CT_Zone"))).toList();
    operations.add(
        Ovsdb.mutate(
            "Datapath",
            List.of(List.of("_uuid", "==", List.of("uuid", datapathRow()))),
            List.of(
                Ovsdb.delete("ct_zones", List.of("set", freed)),
                List.of("ct_zones", "insert", map(pairs)))));
    bridge.database().transact(operations);
  }

  /** It is made if there is none. */
  private String datapathRow() throws IOException {
    String type = bridge.datapath().substring(0, bridge.datapath().indexOf('@'));
    List<?> naming =
        List.of("datapaths", "insert", map(List.of(List.of(type, inserted("Datapath")))));
    return bridge
        .database()
        .transact(
            List.of(
                insert("Datapath", Map.of()),
                Ovsdb.mutate(Ovsdb.ROOT, List.of(), List.of(naming)),
                Ovsdb.select(Ovsdb.ROOT, "datapaths")))
        .getLast()
        .getFirst()
        .map("datapaths")
        .getOrDefault(type, "");
  }

  private static Map<String, ?> insert(String table, Map<String, ?> row) {
    return Map.of("op", "insert", "table", table, "row", row, "uuid-name", table);
  }

  private static List<String> inserted(String table) {
    return List.of("named-uuid", table);
  }

  private static List<?> map(List<?> pairs) {
    return List.of("map", pairs);
  }
}
