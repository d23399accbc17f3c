package dev.hitless.agent.server.device;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a bridge's settings again whenever Open vSwitch's database says that they, or its
 * interfaces, may differ.
 */
final class BridgeWatch implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(BridgeWatch.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Map<String, ?> COLUMNS =
      Map.of(
          Ovsdb.ROOT,
          columns("other_config", "external_ids"),
          "Port",
          Map.of("columns", BridgeInterfaces.PORT_COLUMNS),
          "Interface",
          Map.of("columns", BridgeInterfaces.INTERFACE_COLUMNS),
          "Bridge",
          columns("external_ids", "fail_mode", "flow_tables", "other_config", "mirrors", "ports"),
          "Mirror",
          columns("output_vlan", "output_port"),
          "Flow_Table",
          columns("overflow_policy"));

  interface Listener {
    /** If it throws, it is called again shortly. */
    void onRead(BridgeSettings now) throws IOException;
  }

  private final Ovsdb database;
  private final String bridge;
  private final Listener listener;
  private final Thread thread;
  private String complaint = "";

  BridgeWatch(BridgeSettings known, Listener listener) {
    database = known.database();
    bridge = known.name();
    this.listener = listener;
    thread = Thread.startVirtualThread(this::run);
  }

  private static Map<String, List<String>> columns(String... names) {
    return Map.of("columns", List.of(names));
  }

  /** While its database is down, {@code ovs-vswitchd} may answer nothing, and seem to hang. */
  private void run() {
    try {
      while (true) {
        try {
          follow();
        } catch (IOException | UnfitSwitchException e) {
          complain(e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void complain(Exception trouble) {
    if (!Thread.currentThread().isInterrupted() && !complaint.equals(trouble.toString())) {
      complaint = trouble.toString();
      log.warn(
          "Can't keep the settings of bridge {} ({}). Open vSwitch may take no commits until its"
              + " database, ovsdb-server, answers at {}",
          bridge,
          trouble.getMessage(),
          database.socket());
    }
  }

  private void follow() throws IOException {
    try (var monitor = new JsonRpc(database.socket())) {
      monitor.call("monitor", Ovsdb.ROOT, 0, COLUMNS);
      do {
        listener.onRead(BridgeSettings.read(database, bridge));
        complaint = "";
      } while (monitor.awaitNotification());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
