package dev.hitless.agent.server.device;

import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.TenantNumber;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What standard OpenFlow leaves to each kind of switch. Futures may complete on any thread. */
interface Vendor extends AutoCloseable {
  /**
   * Completes once packets see every bundle that the switch has confirmed. Yields whether each
   * cached flow serves only one stamp.
   */
  default CompletableFuture<Boolean> awaitFlowCache() {
    return CompletableFuture.completedFuture(true);
  }

  /** Makes a change of stamps, which all of the switch's packets should see at once. */
  default CompletableFuture<Void> flip(Supplier<CompletableFuture<Void>> change) {
    return change.get();
  }

  /** Sets a table's limit if it can, and yields the limit that then holds. */
  CompletableFuture<Integer> limit(int table, int current, int wanted);

  default boolean tracksSctpPorts() {
    return true;
  }

  /** Takes new zones, or is refused if another switch that shares its tracker has any. */
  default CompletableFuture<Void> claim(List<Zones.Use> zones) {
    return CompletableFuture.completedFuture(null);
  }

  /** Takes the zones that it uses already, and gives up all others. */
  default CompletableFuture<Void> keepOnly(List<Zones.Use> zones) {
    return CompletableFuture.completedFuture(null);
  }

  /** Bounds the connections that are tracked in each of those zones. */
  default CompletableFuture<Void> limitConnections(List<Integer> zones) {
    return CompletableFuture.completedFuture(null);
  }

  /** Makes the tracker forget them. */
  CompletableFuture<Void> forget(StaleConnections stale, SwitchClient client);

  /** Empty for a switch that makes room by forgetting its oldest connections. */
  default Map<TenantNumber, Long> connectionCounts() {
    return Map.of();
  }

  /** Whether Linux forwards for it, which can write no neighbour advertisement. */
  default boolean isInKernel() {
    return false;
  }

  /** Whether it may stop forwarding while it answers a dump or commits a bundle. */
  default boolean stallsForwarding() {
    return false;
  }

  /** The listener hears what OpenFlow doesn't tell. It is called on any thread. */
  default void watch(Consumer<Event> listener) {}

  /** The listener hears the {@link Event.CarriersCounted} from now on, on any thread. */
  void countCarriers(Consumer<Event> listener);

  /** False only if the switch shows that no other agent has served it since that one. */
  CompletableFuture<Boolean> mayHaveHadOtherMasterThan(long agent);

  /** The listener hears of a {@link Event.NoteOwed}, on any thread. */
  default CompletableFuture<?> noteMaster(long agent, Consumer<Event> listener) {
    return CompletableFuture.completedFuture(null);
  }

  /** OpenFlow has told of one. Returns at once. */
  default void onPortChanged() {}

  /** Only for a switch that has told the listener of its interfaces. */
  default CompletableFuture<Event.Reply> sync(Effect.SyncInterfaces request, SwitchClient client) {
    throw new UnsupportedOperationException("it names no interfaces");
  }

  /** Keeps the switch from choosing another datapath id by itself. Returns at once. */
  default void pin(DatapathId datapath) {}

  /** Returns at once. */
  default void runBfd(Effect.RunBfd plan) {}

  /** Returns at once. */
  default void runTicks() {}

  /** Returns at once. */
  default void permitRestart(long id) {}

  @Override
  void close();
}
