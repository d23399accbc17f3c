package dev.hitless.agent.server.device;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.agent.server.device.Ovsdb.Row;
import dev.hitless.openflow.flow.OpenFlowError;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares a tracker's zones out among the bridges of its datapath. Each notes its own, with their
 * tenants, in Open vSwitch's database. One transaction reads all and adds the new ones, so the
 * second of two agents that want a zone sees the first. For one thread at a time.
 */
final class ZoneClaims {
  private static final Logger log = LoggerFactory.getLogger(ZoneClaims.class);
  private static final String COLUMN = "external_ids";
  private static final String KEY = "hitless-zone-";

  private final BridgeSettings bridge;
  private final ZoneTimeouts timeouts;
  private volatile Consumer<Event> listener = _ -> {};
  private volatile boolean hasClaimed;

  ZoneClaims(BridgeSettings bridge) {
    this.bridge = bridge;
    timeouts = new ZoneTimeouts(bridge);
  }

  /** It hears of the zones that others have, before the call that asked for them ends. */
  void setListener(Consumer<Event> next) {
    listener = next;
  }

  void add(List<Zones.Use> fresh) {
    OpenFlowError.ZONE_TAKEN.unless(claim(fresh, false));
  }

  /** A tenant may keep a zone that it had on two bridges before any was noted. */
  void keepOnly(List<Zones.Use> held) {
    if (hasClaimed || !held.isEmpty()) {
      claim(held, true);
    }
  }

  /** Whether it got them all. */
  private boolean claim(List<Zones.Use> wanted, boolean areAllItHolds) {
    hasClaimed = true;
    var pairs = wanted.stream().map(use -> List.of(KEY + use.zone(), tenantOf(use))).toList();
    Set<Integer> zones = wanted.stream().map(Zones.Use::zone).collect(Collectors.toSet());
    try {
      List<Row> before =
          bridge
              .database()
              .transact(
                  List.of(
                      Ovsdb.select("Bridge", "name", "datapath_type", COLUMN),
                      mutate(deleting(zones), List.of(COLUMN, "insert", List.of("map", pairs)))))
              .getFirst();
      var noted = new HashSet<Map.Entry<Integer, String>>();
      var dropped = new HashSet<Integer>();
      var elsewhere = new HashSet<Integer>();
      for (Row row : before) {
        if (BridgeSettings.datapathOf(row).equals(bridge.datapath())) {
          Map<Integer, String> claims = claimsOf(row);
          noted.addAll(claims.entrySet());
          (row.text("name").equals(bridge.name()) ? dropped : elsewhere).addAll(claims.keySet());
        }
      }
      dropped.removeIf(zone -> !areAllItHolds || zones.contains(zone));
      Set<Integer> taken =
          wanted.stream()
              .filter(
                  use -> !areAllItHolds || !noted.contains(Map.entry(use.zone(), tenantOf(use))))
              .map(Zones.Use::zone)
              .filter(elsewhere::contains)
              .collect(Collectors.toSet());
      dropped.addAll(taken);
      if (!dropped.isEmpty()) {
        bridge.database().transact(List.of(mutate(deleting(dropped))));
      }
      if (!taken.isEmpty()) {
        listener.accept(new Event.ZonesTaken(taken));
      }
      dropped.removeAll(elsewhere);
      timeouts.update(zones, dropped);
      return taken.isEmpty();
    } catch (IOException e) {
      log.warn("Can't note the zones of bridge {}: {}", bridge.name(), e.toString());
      throw OpenFlowError.ZONE_UNCLAIMED.exception();
    }
  }

  private static Map<Integer, String> claimsOf(Row bridge) {
    var claims = new HashMap<Integer, String>();
    bridge
        .map(COLUMN)
        .forEach(
            (key, tenant) -> {
              if (key.matches(KEY + "\\d{5}")) {
                claims.put(Integer.valueOf(key.substring(KEY.length())), tenant);
              }
            });
    return claims;
  }

  private static String tenantOf(Zones.Use use) {
    return Integer.toString(use.tenant().value());
  }

  private static List<?> deleting(Set<Integer> zones) {
    return Ovsdb.delete(COLUMN, List.of("set", zones.stream().map(zone -> KEY + zone).toList()));
  }

  private Map<String, ?> mutate(List<?>... mutations) {
    return Ovsdb.mutate("Bridge", Ovsdb.named(bridge.name()), List.of(mutations));
  }
}
