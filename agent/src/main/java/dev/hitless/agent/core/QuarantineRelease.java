package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.Epoch;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries out an operator's release from quarantine. That is the only way for an epoch to fall, and
 * only one that is too high for the ledger to skip past does.
 *
 * <p>That lets no stale write in. Every stream ends, and no controller writes on a new one before
 * it has read the ledger (rule 8), so to them it is as if the agent had lost its disk.
 */
final class QuarantineRelease {
  private final Outbox outbox;
  private final InstalledTables tables;
  private final Streams streams;
  private final DriftRepair driftRepair;
  private final Identification identification;

  QuarantineRelease(
      Outbox outbox,
      InstalledTables tables,
      Streams streams,
      DriftRepair driftRepair,
      Identification identification) {
    this.identification = identification;
    this.outbox = outbox;
    this.tables = tables;
    this.streams = streams;
    this.driftRepair = driftRepair;
  }

  /** Takes the inbox's next order, and starts one request. */
  void serve(OrderQueue orderQueue, Epoch current, Consumer<Epoch> onEpoch) {
    Order order = orderQueue.take();
    Consumer<Report.Builder> decline =
        answer -> streams.send(orderQueue, List.of(answer.setId(order.getId()).build()));
    if (order.getRelease().getEpoch() != current.value()
        || !order.getRelease().getMark().equals(tables.mark())) {
      outbox.confirmMaster(
          () ->
              decline.accept(
                  ReportBuilder.declined(Declined.Cause.FAILED, "has changed since its hello")));
      return;
    }
    tables.expectMark(order.getMark());
    outbox.apply(
        new Effect.Apply(List.of(FlowMod.add(MarkEntry.of(order.getMark()))), List.of()),
        () -> {
          tables.setMark(order.getMark());
          driftRepair.forgetRevision();
          identification.join(
              new ClusterId(order.getRelease().getClusterId()),
              () -> replace(current, new Epoch(order.getEpoch()), onEpoch));
        },
        error -> decline.accept(ReportBuilder.refused(error, "")));
  }

  private void replace(Epoch stray, Epoch next, Consumer<Epoch> onEpoch) {
    outbox.ask(
        new Effect.ReplaceEpoch(stray, next),
        Event.Stored.class,
        _ -> {
          onEpoch.accept(next);
          streams.endAll("released from quarantine");
        });
  }
}
