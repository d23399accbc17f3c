package dev.hitless.agent.server.device;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps BFD on at the interfaces of links. Open vSwitch runs it by itself, so it goes on without an
 * agent. An interface whose {@code bfd:enable} an operator has set is left alone.
 */
final class BfdSessions {
  private static final Logger log = LoggerFactory.getLogger(BfdSessions.class);
  private static final String COLUMN = "bfd";
  private static final String MARK = "set-by-hitless";

  /** A link is dead once three packets are missed. */
  private static final Map<String, String> SETTINGS =
      Map.of("enable", "true", "min_rx", "20", "min_tx", "20", MARK, "true");

  private final BridgeInterfaces interfaces;
  private volatile @Nullable Set<Integer> wanted;

  BfdSessions(BridgeInterfaces interfaces) {
    this.interfaces = interfaces;
  }

  void runOn(Set<Integer> ports) {
    wanted = ports;
    onInterfacesChanged();
  }

  void onInterfacesChanged() {
    if (wanted != null) {
      Thread.startVirtualThread(this::update);
    }
  }

  private synchronized void update() {
    Set<Integer> ports = Objects.requireNonNull(wanted);
    try {
      var changes = new ArrayList<Map<String, ?>>();
      for (Ovsdb.Row row : interfaces.rows(List.of("name", "ofport", COLUMN))) {
        boolean isLink = ports.contains(row.optional("ofport").map(Integer::valueOf).orElse(0));
        if (isLink ? !row.map(COLUMN).containsKey("enable") : row.map(COLUMN).containsKey(MARK)) {
          var mutations = new ArrayList<List<?>>();
          SETTINGS.forEach(
              (key, value) ->
                  mutations.add(
                      isLink
                          ? Ovsdb.insert(COLUMN, key, value)
                          : Ovsdb.delete(COLUMN, Ovsdb.pair(key, value))));
          changes.add(Ovsdb.mutate("Interface", Ovsdb.named(row.text("name")), mutations));
        }
      }
      if (!changes.isEmpty()) {
        interfaces.database().transact(changes);
      }
    } catch (IOException e) {
      log.warn(
          "{} can't set up BFD, and may be slow to see a link fail: {}",
          interfaces.id(),
          e.getMessage());
    }
  }
}
