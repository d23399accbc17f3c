package dev.hitless.agent.server.device;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names a bridge's last agent in Open vSwitch's database. Unlike the master's role, that outlasts a
 * restart, and unlike a data folder, all agents of the bridge share it.
 */
final class MasterNote implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(MasterNote.class);
  private static final String IDS = "external_ids";
  private static final String KEY = "hitless-agent";
  private static final long RETRY_MS = 1_000;

  private final BridgeSettings bridge;
  private volatile String found = "";
  private volatile boolean closed;

  MasterNote(BridgeSettings bridge) {
    this.bridge = bridge;
  }

  CompletableFuture<Boolean> namesOtherThan(long agent) {
    return transact(Ovsdb.select("Bridge", "name", IDS))
        .thenApply(
            rows -> {
              found =
                  rows.stream()
                      .filter(row -> row.text("name").equals(bridge.name()))
                      .findAny()
                      .map(row -> row.map(IDS).get(KEY))
                      .orElse("");
              return !found.isEmpty() && !found.equals(Long.toString(agent));
            });
  }

  /** An agent that has found its name writes nothing, so no pause lets it hide a successor's. */
  CompletableFuture<?> name(long agent) {
    String name = Long.toString(agent);
    String before = found;
    List<List<?>> naming = List.of(Ovsdb.delete(IDS, KEY), Ovsdb.insert(IDS, KEY, name));
    return before.equals(name)
        ? CompletableFuture.completedFuture(null)
        : transact(Ovsdb.mutate("Bridge", Ovsdb.named(bridge.name()), naming))
            .exceptionally(
                failure -> {
                  // The predecessor is ousted by now, so to give up would leave the switch with no
                  // agent.
                  log.warn(
                      "Can't note the agent of bridge {}: {}", bridge.name(), failure.getMessage());
                  replaceLater(before, name);
                  return List.of();
                });
  }

  /** Or this agent would later take its predecessor for a successor. A third's name stays. */
  private void replaceLater(String before, String name) {
    List<List<?>> replacing =
        List.of(Ovsdb.delete(IDS, Ovsdb.pair(KEY, before)), Ovsdb.insert(IDS, KEY, name));
    CompletableFuture.delayedExecutor(RETRY_MS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (!closed) {
                transact(Ovsdb.mutate("Bridge", Ovsdb.named(bridge.name()), replacing))
                    .exceptionally(
                        _ -> {
                          replaceLater(before, name);
                          return List.of();
                        });
              }
            });
  }

  @Override
  public void close() {
    closed = true;
  }

  private CompletableFuture<List<Ovsdb.Row>> transact(Map<String, ?> operation) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return bridge.database().transact(List.of(operation)).getFirst();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }
}
