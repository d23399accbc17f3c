package dev.hitless.agent.server.device;

import static dev.hitless.agent.core.Event.CarriersCounted.count;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.wire.ZoneFlushCodec;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The built-in switch has no flow cache, and takes its limits over OpenFlow. */
final class BuiltInSwitch implements Vendor {
  static final String MANUFACTURER = "hitless";
  private static final Logger log = LoggerFactory.getLogger(BuiltInSwitch.class);

  private final SwitchId id;
  private final SwitchClient client;
  private volatile Consumer<Event> listener = _ -> {};

  BuiltInSwitch(SwitchId id, SwitchClient client) {
    this.id = id;
    this.client = client;
  }

  @Override
  public CompletableFuture<Integer> limit(int table, int current, int wanted) {
    return client
        .setTableLimit(table, wanted)
        .thenApply(_ -> wanted)
        .exceptionally(
            refusal -> {
              log.warn(
                  "{} keeps table {} at {} entries: {}", id, table, current, refusal.toString());
              return current;
            });
  }

  /** One that was started before release 0.10.0 can forget only the whole zone. */
  @Override
  public CompletableFuture<Void> forget(StaleConnections stale, SwitchClient client) {
    return Device.all(
            stale.ranges().stream()
                .gather(Gatherers.windowFixed(ZoneFlushCodec.MAX_RANGES))
                .toList(),
            ranges -> client.flush(new ZoneFlushCodec.Flush(stale.zone(), ranges)))
        .exceptionallyCompose(
            failure ->
                Device.isRefusal(failure, OpenFlowError.BAD_EXPERIMENTER)
                    ? client.flushZone(stale.zone())
                    : CompletableFuture.failedFuture(failure));
  }

  /** Its only trace of a master is the role's generation, which a restart forgets. */
  @Override
  public CompletableFuture<Boolean> mayHaveHadOtherMasterThan(long agent) {
    return client
        .requestRole(Role.NO_CHANGE, 0)
        .thenApply(role -> role.generation() == RoleState.NO_GENERATION);
  }

  @Override
  public void countCarriers(Consumer<Event> next) {
    listener = next;
    onPortChanged();
  }

  /** It lists the ports whose carrier has changed, each with the count as its address. */
  @Override
  public void onPortChanged() {
    client
        .ports()
        .thenAccept(
            ports -> {
              var counts = new HashMap<Integer, Long>();
              ports.forEach(port -> counts.put(port.number(), count("", port.address())));
              listener.accept(new Event.CarriersCounted(counts, count("", 0)));
            });
  }

  @Override
  public void close() {}
}
