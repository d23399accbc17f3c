package dev.hitless.agent.server.device;

import static java.util.stream.Collectors.toSet;

import dev.hitless.agent.core.ports.BridgeInterface;
import dev.hitless.agent.core.ports.Origin;
import dev.hitless.agent.server.device.Ovsdb.Row;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The ports of Open vSwitch that lead to tenants or links, by what agents have stored there. */
final class ServedPorts {
  private static final String IDS = "external_ids";

  private ServedPorts() {}

  /** The ids of their rows. */
  static Set<String> of(Ovsdb database, String switchId) throws IOException {
    List<List<Row>> tables =
        database.transact(
            List.of(
                Ovsdb.select(Ovsdb.ROOT, IDS),
                Ovsdb.select("Interface", "_uuid", "name", IDS, BfdSessions.COLUMN),
                Ovsdb.select("Port", "_uuid", "name", "interfaces")));
    Set<String> bound =
        tables.get(0).stream()
            .flatMap(root -> root.map(IDS).entrySet().stream())
            .filter(each -> each.getKey().startsWith(BridgeInterfaces.bindingPrefix(switchId)))
            .map(each -> Origin.nameIn(each.getValue()))
            .collect(toSet());
    Set<String> interfaces =
        ids(
            tables.get(1),
            row ->
                bound.contains(row.text("name"))
                    || bound.contains(
                        BridgeInterface.BY_ID + row.map(IDS).getOrDefault("iface-id", ""))
                    || row.map(BfdSessions.COLUMN).containsKey(BfdSessions.OWN_PACKETS)
                    || row.map(BfdSessions.COLUMN).containsKey(BfdSessions.LINK));
    return ids(
        tables.get(2),
        port ->
            bound.contains(port.text("name"))
                || port.set("interfaces").stream().anyMatch(interfaces::contains));
  }

  private static Set<String> ids(List<Row> rows, Predicate<Row> which) {
    return rows.stream().filter(which).map(Row::id).collect(toSet());
  }
}
