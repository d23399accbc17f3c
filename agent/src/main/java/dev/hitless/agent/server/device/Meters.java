package dev.hitless.agent.server.device;

import dev.hitless.agent.core.pipeline.HostMeter;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a switch the meters that its entries name. No bundle can hold a meter, so each is added
 * just before. Nothing is remembered, since deleting a meter deletes its entries, which is drift.
 */
final class Meters {
  /** Of each {@link HostMeter}. */
  private static final int PACKETS_PER_SECOND = 100;

  /** A host that starts may ask for all its peers at once. */
  private static final int BURST = 1_000;

  private static final int ADDITIONS_BETWEEN_SWEEPS = 1_000;

  private final SwitchClient client;
  private int untilSweep;

  Meters(SwitchClient client) {
    this.client = client;
  }

  /** No other bundle may be under way. */
  CompletableFuture<Void> addThoseOf(List<FlowMod> bundle) {
    var ids = new HashSet<Integer>();
    for (FlowMod mod : bundle) {
      if (mod instanceof FlowMod.Add(Flow flow) && !flow.actions().isEmpty()) {
        switch (flow.actions().getFirst()) {
          case FlowAction.Meter(int id) -> ids.add(id);
          case FlowAction.ToController(int id) -> ids.add(id);
          default -> {}
        }
      }
    }
    if (ids.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return sweepIfDue(ids.size()).thenCompose(_ -> Device.all(List.copyOf(ids), this::add));
  }

  private CompletableFuture<Void> add(int id) {
    return client
        .addMeter(id, PACKETS_PER_SECOND, BURST)
        .exceptionallyCompose(
            failure ->
                Device.isRefusal(failure, OpenFlowError.METER_EXISTS)
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(
                        Device.isRefusal(failure, OpenFlowError.BAD_TYPE)
                            ? OpenFlowError.NO_METERS.exception()
                            : failure));
  }

  /** Deletes the meters of attachments that have gone, if the switch can tell which those are. */
  private CompletableFuture<Void> sweepIfDue(int additions) {
    untilSweep -= additions;
    if (untilSweep > 0) {
      return CompletableFuture.completedFuture(null);
    }
    untilSweep = ADDITIONS_BETWEEN_SWEEPS;
    return client
        .unusedMeters()
        .exceptionally(_ -> List.of())
        .thenCompose(
            ids -> Device.all(ids.stream().filter(HostMeter::isOwn).toList(), client::deleteMeter));
  }
}
