package dev.hitless.agent.server.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.ports.BridgeInterface;
import dev.hitless.agent.core.ports.BridgeInterface.Role;
import dev.hitless.agent.core.ports.Origin;
import dev.hitless.agent.core.ports.StoredBindings;
import dev.hitless.agent.server.device.Ovsdb.Row;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.PortState;
import dev.hitless.policy.SwitchId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A bridge's interfaces, and the ports that are bound to them, in Open vSwitch's database. The
 * bindings are in the switch's row and not the bridge's, since network managers delete a bridge and
 * make it again at every boot.
 */
record BridgeInterfaces(Ovsdb database, String bridge, SwitchId id) {
  private static final String IDS = "external_ids";
  private static final String PRESENT = "port";
  private static final String LAST = "last";
  private static final String TENANTS = "tenants";
  private static final String NEWCOMERS = "next";
  private static final String TENURES = "since";
  private static final String BARS = "barred";
  private static final String REQUEST = "ofport_request";

  /** Its value is the agent's request, and then the one that it has replaced, or 0. */
  private static final String PIN = "hitless-pin";

  private static final Pattern PIN_VALUE = Pattern.compile("([1-9][0-9]{0,4})-for-([0-9]{1,5})");

  static final List<String> PORT_COLUMNS =
      List.of("name", "interfaces", "bond_mode", "bond_active_slave");
  static final List<String> INTERFACE_COLUMNS =
      List.of(
          "name",
          "type",
          "ifindex",
          "ofport",
          REQUEST,
          "mac_in_use",
          IDS,
          LinkResets.COLUMN,
          BfdSessions.COLUMN);

  /** Open vSwitch makes the devices of other types itself, and anew whenever it starts. */
  private static final Set<String> TYPES_OF_OTHERS_DEVICES = Set.of("", "system", "afxdp", "dummy");

  private static final String BOOT = readBoot();

  CompletableFuture<Event.Reply> sync(Effect.SyncInterfaces request, SwitchClient client) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            var changes = new ArrayList<Map<String, ?>>();
            if (!request.before().equals(request.after())) {
              Map<String, Map<Integer, String>> before = byKind(request.before());
              byKind(request.after())
                  .forEach(
                      (kind, after) ->
                          changes.add(storing(kind, before.getOrDefault(kind, Map.of()), after)));
            }
            request.pins().forEach((each, pin) -> changes.addAll(pinning(each, pin)));
            if (!changes.isEmpty()) {
              database.transact(changes);
            }
            return read(client.ports().join());
          } catch (IOException e) {
            throw new UncheckedIOException("Open vSwitch's database failed: " + e.getMessage(), e);
          }
        },
        Thread::startVirtualThread);
  }

  /**
   * The database may be late, and OpenFlow cuts names short. So an interface counts only while both
   * give it the same number.
   */
  private Event.InterfacesRead read(List<PortState> states) throws IOException {
    List<List<Row>> tables =
        database.transact(
            List.of(
                selectWithIds("Bridge", List.of("name", "ports")),
                selectWithIds("Port", PORT_COLUMNS),
                selectWithIds("Interface", INTERFACE_COLUMNS),
                Ovsdb.select(Ovsdb.ROOT, IDS)));
    Map<String, Row> ports = byId(tables.get(1));
    Map<String, Row> interfaces = byId(tables.get(2));
    Map<Integer, PortState> byNumber =
        states.stream().collect(toMap(PortState::number, Function.identity(), (one, _) -> one));
    var found = new ArrayList<BridgeInterface>();
    Row ownBridge = own(tables.get(0));
    for (Row port : referredTo(ownBridge, "ports", ports)) {
      List<Row> members = referredTo(port, "interfaces", interfaces);
      // No hypervisor hands out the name of a bond of network cards.
      boolean hasCard = members.stream().anyMatch(each -> !burnedInAddressOf(each).isEmpty());
      var groupOrigin = new Origin(shortId(ownBridge), shortId(port), hasCard ? "cards" : "");
      for (Row each : members) {
        PortState state = byNumber.get(each.optional("ofport").map(Integer::valueOf).orElse(0));
        if (state != null && hasName(state, each.text("name"))) {
          found.add(describe(each, port, groupOrigin, state));
        }
      }
    }
    Row root = tables.get(3).getFirst();
    return new Event.InterfacesRead(
        found,
        new StoredBindings(
            bindings(PRESENT, root),
            bindings(LAST, root),
            bindings(TENANTS, root),
            bindings(NEWCOMERS, root),
            bindings(TENURES, root),
            bindings(BARS, root)));
  }

  private static Map<String, Map<Integer, String>> byKind(StoredBindings stored) {
    return Map.of(
        PRESENT, stored.present(),
        LAST, stored.last(),
        TENANTS, stored.tenants(),
        NEWCOMERS, stored.newcomers(),
        TENURES, stored.tenures(),
        BARS, stored.bars());
  }

  /** A binding that an operator has changed meanwhile stays as it is. */
  private Map<String, ?> storing(
      String kind, Map<Integer, String> before, Map<Integer, String> after) {
    var mutations = new ArrayList<List<?>>();
    before.forEach(
        (port, name) -> {
          if (!name.equals(after.get(port))) {
            mutations.add(Ovsdb.delete(IDS, Ovsdb.pair(prefix(kind) + port, name)));
          }
        });
    after.forEach(
        (port, name) -> {
          if (!name.equals(before.get(port))) {
            mutations.add(Ovsdb.insert(IDS, prefix(kind) + port, name));
          }
        });
    return Ovsdb.mutate(Ovsdb.ROOT, List.of(), mutations);
  }

  /** Asking for the number that an interface has already doesn't disturb its traffic. */
  private static List<Map<String, ?>> pinning(BridgeInterface each, int pin) {
    List<?> unchanged =
        List.of(
            List.of("name", "==", each.name()),
            List.of("ofport", "==", each.number()),
            List.of(REQUEST, "==", requestOf(each, each.pin())));
    var note = new ArrayList<List<?>>(List.of(Ovsdb.delete(IDS, PIN)));
    if (pin > 0) {
      note.add(Ovsdb.insert(IDS, PIN, pin + "-for-" + each.requested()));
    }
    return List.of(
        Ovsdb.mutate("Interface", unchanged, note),
        Ovsdb.update("Interface", unchanged, Map.of(REQUEST, requestOf(each, pin))));
  }

  private static List<?> requestOf(BridgeInterface each, int pin) {
    int number = pin > 0 ? pin : each.requested();
    return List.of("set", number == 0 ? List.of() : List.of(number));
  }

  /** Those columns of each of the bridge's interfaces. */
  List<Row> rows(List<String> columns) throws IOException {
    List<List<Row>> tables =
        database.transact(
            List.of(
                Ovsdb.select("Bridge", "name", "ports"),
                selectWithIds("Port", List.of("interfaces")),
                selectWithIds("Interface", columns)));
    Map<String, Row> interfaces = byId(tables.get(2));
    return referredTo(own(tables.get(0)), "ports", byId(tables.get(1))).stream()
        .flatMap(port -> referredTo(port, "interfaces", interfaces).stream())
        .toList();
  }

  private Map<Integer, String> bindings(String kind, Row root) {
    var bindings = new TreeMap<Integer, String>();
    root.map(IDS)
        .forEach(
            (key, name) -> {
              String port =
                  key.startsWith(prefix(kind)) ? key.substring(prefix(kind).length()) : "";
              if (port.matches("[1-9][0-9]{0,4}")) {
                bindings.put(Integer.valueOf(port), name);
              }
            });
    return bindings;
  }

  private String prefix(String kind) {
    return prefix(id.value(), kind);
  }

  private static String prefix(String switchId, String kind) {
    return "hitless-" + switchId + "-" + kind + "-";
  }

  /** Of the keys that bind that switch's ports. */
  static String bindingPrefix(String switchId) {
    return prefix(switchId, PRESENT);
  }

  private static BridgeInterface describe(Row row, Row port, Origin groupOrigin, PortState state) {
    int requested = row.optional(REQUEST).map(Integer::valueOf).orElse(0);
    int pin = 0;
    Matcher note = PIN_VALUE.matcher(row.map(IDS).getOrDefault(PIN, ""));
    if (note.matches() && Integer.parseInt(note.group(1)) == requested) {
      pin = requested;
      requested = Integer.parseInt(note.group(2));
    } else if (row.map(IDS).containsKey(PIN)) {
      pin = BridgeInterface.OVERRIDDEN;
    }
    return new BridgeInterface(
        row.text("name"),
        row.map(IDS).getOrDefault("iface-id", ""),
        new Origin(groupOrigin.bridge(), shortId(row), burnedInAddressOf(row), deviceOf(row)),
        port.text("name"),
        groupOrigin,
        state.number(),
        requested,
        pin,
        state.hasCarrier(),
        roleOf(row, port));
  }

  private static Origin.Device deviceOf(Row row) {
    int index = row.optional("ifindex").map(Long::valueOf).orElse(0L).intValue();
    return index > 0 && !BOOT.isEmpty() && TYPES_OF_OTHERS_DEVICES.contains(row.text("type"))
        ? new Origin.Device(BOOT, index)
        : Origin.Device.UNKNOWN;
  }

  /** Empty if the kernel doesn't show it. */
  private static String readBoot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).substring(0, 8);
    } catch (IOException hidden) {
      return "";
    }
  }

  private static String shortId(Row row) {
    return row.id().substring(0, row.id().indexOf('-'));
  }

  /** Empty for a locally administered one, which systemd may derive from the interface's name. */
  private static String burnedInAddressOf(Row row) {
    String address = row.text("mac_in_use").replace(":", "");
    return address.matches("(?!0+$).[048c].{10}") ? address : "";
  }

  /** All delivered frames have one source, which balance-slb must keep on one member. */
  private static Role roleOf(Row member, Row port) {
    if (port.set("interfaces").size() == 1) {
      return Role.ALONE;
    } else if (port.text("bond_mode").equals("balance-tcp")) {
      return Role.BALANCED;
    }
    return member.text("mac_in_use").equals(port.text("bond_active_slave"))
        ? Role.ACTIVE
        : Role.STANDBY;
  }

  private static boolean hasName(PortState state, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return state
        .name()
        .equals(new String(bytes, 0, Math.min(bytes.length, PortState.MAX_NAME_BYTES), UTF_8));
  }

  private Row own(List<Row> bridges) throws IOException {
    return bridges.stream()
        .filter(row -> row.text("name").equals(bridge))
        .findFirst()
        .orElseThrow(() -> new IOException("bridge " + bridge + " has been deleted"));
  }

  private static List<Row> referredTo(Row from, String column, Map<String, Row> rows) {
    return from.set(column).stream().map(rows::get).filter(Objects::nonNull).toList();
  }

  private static Map<String, ?> selectWithIds(String table, List<String> others) {
    var columns = new ArrayList<>(others);
    columns.add("_uuid");
    return Ovsdb.select(table, columns.toArray(String[]::new));
  }

  private static Map<String, Row> byId(List<Row> rows) {
    return rows.stream().collect(toMap(Row::id, Function.identity()));
  }
}
