package dev.hitless.agent.server.device;

import dev.hitless.agent.core.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

  /** Also if it names nobody, since a bridge that was made anew may have had any other agent. */
  CompletableFuture<Boolean> doesNotName(long agent) {
    return transact(Ovsdb.select("Bridge", "name", IDS))
        .thenApply(
            rows -> {
              found =
                  rows.stream()
                      .filter(row -> row.text("name").equals(bridge.name()))
                      .findAny()
                      .map(row -> row.map(IDS).get(KEY))
                      .orElse("");
              return !found.equals(Long.toString(agent));
            });
  }

  /**
   * An agent that has found its name writes nothing, so no pause lets it hide a successor's.
   *
   * @param listener hears a {@link Event.NoteOwed} if the write fails, and another once it is done
   */
  CompletableFuture<?> name(long agent, Consumer<Event> listener) {
    String name = Long.toString(agent);
    String before = found;
    List<List<?>> naming = List.of(Ovsdb.delete(IDS, KEY), Ovsdb.insert(IDS, KEY, name));
    return before.equals(name)
        ? CompletableFuture.completedFuture(null)
        : transact(Ovsdb.mutate("Bridge", Ovsdb.named(bridge.name()), naming))
            .exceptionally(
                failure -> {
                  // The predecessor is ousted by now, so this agent must still watch the switch.
                  log.warn(
                      "Bridge {} takes no commits until Open vSwitch's database takes a write: {}",
                      bridge.name(),
                      failure.getMessage());
                  listener.accept(new Event.NoteOwed(true));
                  replaceLater(before, name, listener);
                  return List.of();
                });
  }

  /** Or this agent would later take its predecessor for a successor. A third's name stays. */
  private void replaceLater(String before, String name, Consumer<Event> listener) {
    List<List<?>> replacing =
        List.of(Ovsdb.delete(IDS, Ovsdb.pair(KEY, before)), Ovsdb.insert(IDS, KEY, name));
    CompletableFuture.delayedExecutor(RETRY_MS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (!closed) {
                transact(Ovsdb.mutate("Bridge", Ovsdb.named(bridge.name()), replacing))
                    .whenComplete(
                        (_, failure) -> {
                          if (failure == null) {
                            listener.accept(new Event.NoteOwed(false));
                          } else {
                            replaceLater(before, name, listener);
                          }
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
