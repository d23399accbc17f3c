package dev.hitless.agent.server.device;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.server.device.Ovsdb.Row;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.BridgeFlaw;
import dev.hitless.wire.agent.Cabling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What Open vSwitch's database says about a bridge.
 *
 * @param datapath the name of its flow cache, which all bridges of its type share
 * @param version of Open vSwitch, as its start script has recorded it; empty if none has
 * @param servedAs the switch that an agent has served it as; empty if none has
 * @param inBand whether hidden flows may let a manager's or controller's traffic past all tables
 * @param restoreWait the value of {@code flow-restore-wait}; empty if it has none
 * @param restart that hitless-restart-ovs has announced
 */
record BridgeSettings(
    Ovsdb database,
    String name,
    String datapath,
    String version,
    String servedAs,
    boolean inBand,
    List<Flaw> flaws,
    String restoreWait,
    Event.RestartAnnounced restart) {

  private static final String DATAPATH_ID = "datapath-id";
  private static final String DISABLE_IN_BAND = "disable-in-band";
  private static final String VLAN_LIMIT = "vlan-limit";
  private static final String KERNEL = "system@ovs-system";
  private static final String SERVED_AS = "hitless-switch";
  private static final Pattern RESTART = Pattern.compile("(rules|routes)-until-([0-9]{1,18})");

  /**
   * A setting under which packets can pass the rules, or the rules can vanish.
   *
   * @param command what an operator would run to put it right
   * @param repair the operation on the database that does the same
   */
  record Flaw(BridgeFlaw kind, String problem, String command, Map<String, ?> repair) {
    @Override
    public String toString() {
      return problem + ". Run: " + command;
    }
  }

  /** Reads the named bridge, or the only one if none has that name. */
  static BridgeSettings read(Ovsdb database, String name) throws IOException {
    List<List<Row>> tables =
        database.transact(
            List.of(
                Ovsdb.select(
                    "Bridge",
                    "name",
                    "datapath_type",
                    "external_ids",
                    "fail_mode",
                    "flow_tables",
                    "mirrors",
                    "other_config"),
                Ovsdb.select("Flow_Table", "_uuid", "overflow_policy"),
                Ovsdb.select("Mirror", "_uuid", "output_vlan", "output_port"),
                Ovsdb.select(Ovsdb.ROOT, "other_config", "ovs_version")));
    Row bridge = choose(tables.get(0), name);
    Set<String> served =
        tables.get(2).isEmpty()
            ? Set.of()
            : ServedPorts.of(database, bridge.map("external_ids").getOrDefault(SERVED_AS, ""));
    List<Flaw> flaws =
        flawsOf(
            bridge,
            ids(tables.get(1), table -> table.text("overflow_policy").equals("evict")),
            ids(
                tables.get(2),
                mirror ->
                    mirror.optional("output_vlan").isPresent()
                        || served.contains(mirror.text("output_port"))));
    boolean readsSecondTags =
        tables.get(3).stream()
            .anyMatch(root -> !root.map("other_config").getOrDefault(VLAN_LIMIT, "1").equals("1"));
    if (readsSecondTags && !datapathOf(bridge).equals(KERNEL)) {
      flaws.add(passesSecondTags());
    }
    return new BridgeSettings(
        database,
        bridge.text("name"),
        datapathOf(bridge),
        tables.get(3).stream().map(root -> root.text("ovs_version")).findAny().orElse(""),
        bridge.map("external_ids").getOrDefault(SERVED_AS, ""),
        !"true".equals(bridge.map("other_config").get(DISABLE_IN_BAND)),
        flaws,
        restoreWaitIn(tables.get(3)),
        restartOf(bridge));
  }

  static boolean hasBeenServed(Row bridge) {
    return bridge.map("external_ids").containsKey(SERVED_AS);
  }

  boolean isInKernel() {
    return datapath.equals(KERNEL);
  }

  /** An agent that was pointed at somebody else's bridge must not clear its flows. */
  boolean mayBeRepairedAs(SwitchId id) {
    return servedAs.equals(id.value());
  }

  /**
   * Marks the bridge as that switch, and gives it that datapath id unless it has been given one.
   */
  void adopt(SwitchId id, DatapathId datapathId) throws IOException {
    database.transact(
        List.of(
            mutate(
                name,
                Ovsdb.insert("other_config", DATAPATH_ID, datapathId.toString()),
                Ovsdb.delete("external_ids", SERVED_AS),
                Ovsdb.insert("external_ids", SERVED_AS, id.value()))));
  }

  void disableInBand() throws IOException {
    if (inBand) {
      database.transact(
          List.of(
              mutate(
                  name,
                  Ovsdb.delete("other_config", DISABLE_IN_BAND),
                  Ovsdb.insert("other_config", DISABLE_IN_BAND, "true"))));
    }
  }

  /** Returns once none of its flaws is in effect, but for what is cached. */
  void repair() throws IOException {
    database.apply(flaws.stream().<Map<String, ?>>map(Flaw::repair).toList());
  }

  private static List<Flaw> flawsOf(Row bridge, List<String> evicting, List<String> flooding) {
    String name = bridge.text("name");
    var flaws = new ArrayList<Flaw>();
    if (!bridge.text("fail_mode").equals("secure")) {
      flaws.add(failsOpen(name));
    }
    bridge
        .map("flow_tables")
        .forEach(
            (table, row) -> {
              if (evicting.contains(row) && Integer.parseInt(table) < PipelineLayout.TABLE_COUNT) {
                flaws.add(evicts(name, Integer.parseInt(table)));
              }
            });
    bridge.set("mirrors").stream()
        .filter(flooding::contains)
        .forEach(mirror -> flaws.add(floods(name, mirror)));
    return flaws;
  }

  private static Flaw failsOpen(String bridge) {
    return new Flaw(
        BridgeFlaw.FAIL_MODE,
        "bridge %s would flood between tenants whenever it has no flows".formatted(bridge),
        "ovs-vsctl set-fail-mode %s secure (this clears its flows)".formatted(bridge),
        Ovsdb.update("Bridge", Ovsdb.named(bridge), Map.of("fail_mode", "secure")));
  }

  private static Flaw evicts(String bridge, int table) {
    return new Flaw(
        BridgeFlaw.EVICTING_TABLE,
        "table %d of bridge %s would evict live entries when full".formatted(table, bridge),
        "ovs-vsctl remove bridge %s flow_tables %d".formatted(bridge, table),
        mutate(bridge, Ovsdb.delete("flow_tables", table)));
  }

  private static Flaw floods(String bridge, String mirror) {
    return new Flaw(
        BridgeFlaw.FLOODING_MIRROR,
        ("a mirror of bridge %s has an output_vlan, or a tenant's port or a link as its output_port, and so leaks packets past every"
                + " rule. Mirror to a port of its own instead")
            .formatted(bridge),
        "ovs-vsctl remove bridge %s mirrors %s".formatted(bridge, mirror),
        mutate(bridge, Ovsdb.delete("mirrors", List.of("uuid", mirror))));
  }

  /** In user space, the flow that is cached for one tag also takes frames with two. */
  private static Flaw passesSecondTags() {
    return new Flaw(
        BridgeFlaw.VLAN_LIMIT,
        "with its vlan-limit, a host's second VLAN tag could take a packet to another tenant",
        "ovs-vsctl remove Open_vSwitch . other_config " + VLAN_LIMIT,
        Ovsdb.mutate(Ovsdb.ROOT, List.of(), List.of(Ovsdb.delete("other_config", VLAN_LIMIT))));
  }

  private static Map<String, ?> mutate(String bridge, List<?>... mutations) {
    return Ovsdb.mutate("Bridge", Ovsdb.named(bridge), List.of(mutations));
  }

  private static List<String> ids(List<Row> rows, Predicate<Row> which) {
    return rows.stream().filter(which).map(Row::id).toList();
  }

  /** Whether saved flows are about to replace whatever the tables hold. */
  boolean restoring() {
    return restoreWait.equalsIgnoreCase("true") && !awaitsAgents();
  }

  /** By TRUE, hitless-restart-ovs says that the flows are back, and keeps Open vSwitch waiting. */
  boolean awaitsAgents() {
    return restoreWait.equals("TRUE");
  }

  /** The announcement has the second at which it ends, in case the command is killed. */
  private static Event.RestartAnnounced restartOf(Row bridge) {
    Matcher announced =
        RESTART.matcher(bridge.map("external_ids").getOrDefault("hitless-restart", ""));
    if (!announced.matches()
        || Long.parseLong(announced.group(2)) < TimeUnit.NANOSECONDS.toSeconds(WallClock.nanos())) {
      return Event.RestartAnnounced.NONE;
    }
    return new Event.RestartAnnounced(
        announced.group(1).equals("rules")
            ? Cabling.Restart.UNDER_RULES
            : Cabling.Restart.ON_ROUTES,
        Long.parseLong(announced.group(2)));
  }

  private static String restoreWaitIn(List<Row> root) {
    return root.stream()
        .map(row -> row.map("other_config").getOrDefault("flow-restore-wait", ""))
        .findFirst()
        .orElse("");
  }

  static String datapathOf(Row bridge) {
    String type = bridge.text("datapath_type");
    return "%1$s@ovs-%1$s".formatted(type.isEmpty() ? "system" : type);
  }

  private static Row choose(List<Row> bridges, String name) {
    return bridges.stream()
        .filter(bridge -> bridges.size() == 1 || bridge.text("name").equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new UnfitSwitchException(
                    "can't tell which bridge is meant. Connect to it as unix:RUN_DIR/BRIDGE.mgmt"));
  }
}
