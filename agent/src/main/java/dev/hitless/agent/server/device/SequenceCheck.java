package dev.hitless.agent.server.device;

import com.google.gson.JsonElement;
import dev.hitless.agent.server.device.Ovsdb.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The user-space tracker's check of TCP's sequence numbers. A moving machine's second switch sees
 * one direction, and can't follow the windows, so the check is turned off. But one setting serves
 * the whole datapath, so it stays on while another program's bridge uses the tracker. See
 * journal/bugs/move-stalled-connections.md.
 */
final class SequenceCheck implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(SequenceCheck.class);

  private static final Duration PERIOD = Duration.ofSeconds(30);
  private static final String CONSENT = "hitless-may-skip-tcp-sequence-check";
  private static final String DUMP = "bridge/dump-flows";

  private final BridgeSettings bridge;
  private final Path controlSocket;
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile boolean closed;

  /** Its flows, which may be many, are not listed again. */
  private Optional<String> otherUser = Optional.empty();

  private boolean isSet;

  SequenceCheck(BridgeSettings bridge, Path controlSocket) {
    this.bridge = bridge;
    this.controlSocket = controlSocket;
  }

  /** For a switch on which some tenant has a zone. The first call waits for the setting. */
  void watch() {
    if (!bridge.isInKernel() && !started.getAndSet(true)) {
      update();
      Thread.startVirtualThread(this::watchUntilClosed);
    }
  }

  private void watchUntilClosed() {
    try {
      for (Thread.sleep(PERIOD); !closed; Thread.sleep(PERIOD)) {
        update();
      }
    } catch (InterruptedException _) {
      started.set(false);
    }
  }

  private void update() {
    try (var control = new JsonRpc(controlSocket)) {
      Optional<String> found = findOtherUser(control);
      if (!isSet || found.isPresent() != otherUser.isPresent()) {
        String command =
            "dpctl/ct-%s-tcp-seq-chk".formatted(found.isPresent() ? "enable" : "disable");
        control.call(command, bridge.datapath());
        found.ifPresent(SequenceCheck::warn);
      }
      otherUser = found;
      isSet = true;
    } catch (IOException e) {
      log.warn(
          "Can't set the check of TCP's sequence numbers for {}: {}", bridge.name(), e.toString());
    }
  }

  private Optional<String> findOtherUser(JsonRpc control) throws IOException {
    List<Row> bridges =
        bridge
            .database()
            .transact(List.of(Ovsdb.select("Bridge", "name", "datapath_type", "external_ids")))
            .getFirst();
    for (Row row : bridges) {
      String name = row.text("name");
      if (!name.equals(bridge.name())
          && BridgeSettings.datapathOf(row).equals(bridge.datapath())
          && !BridgeSettings.hasBeenServed(row)
          && !"true".equals(row.map("external_ids").get(CONSENT))
          && (otherUser.equals(Optional.of(name)) || tracks(control, name))) {
        return Optional.of(name);
      }
    }
    return Optional.empty();
  }

  private static boolean tracks(JsonRpc control, String name) throws IOException {
    control.send(DUMP, name);
    return control.receive(DUMP).map(JsonElement::getAsString).orElse("").contains("ct(");
  }

  private static void warn(String other) {
    log.warn(
        "Bridge {} uses the same connection tracker, so its check of TCP's sequence numbers stays on,"
            + " and a machine that moves here may lose its TCP connections. If that bridge can do"
            + " without the check, run: ovs-vsctl set bridge {} external_ids:{}=true",
        other,
        other,
        CONSENT);
  }

  @Override
  public void close() {
    closed = true;
  }
}
