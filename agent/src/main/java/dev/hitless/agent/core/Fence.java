package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BundleSplitter;
import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.RouteTable;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Survey;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Lets orders through to the switch, one bundle at a time.
 *
 * <p>Rule 7 holds because nothing else happens between checking a batch's epochs and the switch's
 * reply, and a newer epoch is stored between batches. No answer leaves before a round trip to the
 * switch has shown that this agent is still its master. So a successor, which reads the disk after
 * it became master, knows every epoch that was ever acknowledged.
 */
final class Fence {
  private final Identification identification;
  private final Outbox outbox;
  private final InstalledTables tables;
  private final Streams streams;
  private final DriftRepair driftRepair;
  private final FlowCache cache;
  private final QuarantineRelease releasing;
  private Epoch epoch;
  private long epochSeal;

  /** After a refused bundle, that many orders go alone, to find the one to blame. */
  private int suspects;

  /**
   * After a refused write whose stages needed spare room, the next large one goes in one bundle.
   * That deletes before it adds, so it may get through where a limit is lower than was thought.
   */
  private boolean stagesWereRefused;

  private int turns;

  Fence(
      Identification identification,
      Effect.Serving start,
      Outbox outbox,
      InstalledTables tables,
      Streams streams,
      DriftRepair driftRepair,
      FlowCache cache) {
    this.cache = cache;
    this.identification = identification;
    epoch = start.epoch();
    epochSeal = start.epochSeal();
    this.outbox = outbox;
    this.tables = tables;
    this.streams = streams;
    this.driftRepair = driftRepair;
    releasing = new QuarantineRelease(outbox, tables, streams, driftRepair, identification);
  }

  Epoch epoch() {
    return epoch;
  }

  /** Starts one request on behalf of these inboxes, each of which needs a hello or has orders. */
  void serve(List<OrderQueue> inboxes) {
    if (!inboxes.stream().allMatch(OrderQueue::isGreeted)) {
      outbox.confirmMaster(() -> inboxes.forEach(this::greet));
      return;
    }
    Collections.rotate(inboxes, turns++);
    for (OrderQueue orderQueue : inboxes) {
      if (orderQueue.peek().hasRelease()) {
        releasing.serve(orderQueue, epoch, released -> accept(released, 0));
        return;
      } else if (raisesEpoch(orderQueue.peek())) {
        store(new Epoch(orderQueue.peek().getEpoch()), orderQueue.peek().getEpochSeal());
        return;
      }
    }
    for (OrderQueue orderQueue : inboxes) {
      int level = orderQueue.peek().getSurvey().getLevel();
      if (bringsSettings(orderQueue.peek()) && identification.isOpenToOlderAgents(level)) {
        // Before the tables hold anything that those would delete.
        identification.shutOutOlderAgents(level);
        return;
      } else if (bringsSettings(orderQueue.peek())) {
        if (isNewsToSwitch(orderQueue.peek().getSurvey())) {
          tables.raiseMark(orderQueue.peek().getMark());
        }
        driftRepair.adopt(
            driftRepair.settingsOf(orderQueue.peek().getSurvey()),
            error -> decline(orderQueue, error));
        return;
      }
      Optional<RouteTable> routes = routesIn(orderQueue.peek());
      if (routes.isPresent()) {
        driftRepair.setRoutes(routes.get(), error -> decline(orderQueue, error));
        return;
      }
    }
    run(fill(inboxes));
  }

  private void greet(OrderQueue orderQueue) {
    if (!orderQueue.isGreeted()) {
      orderQueue.greet();
      streams.send(
          orderQueue,
          List.of(
              ReportBuilder.hello(identification.claim(), epoch, epochSeal, tables, driftRepair)));
    }
  }

  private boolean raisesEpoch(Order order) {
    return !order.hasEcho() && epoch.isBefore(new Epoch(order.getEpoch()));
  }

  private void store(Epoch newer, long seal) {
    outbox.ask(new Effect.StoreEpoch(newer, seal), Event.Stored.class, _ -> accept(newer, seal));
  }

  private void accept(Epoch stored, long seal) {
    epochSeal = seal;
    epoch = stored;
    outbox.emit(new Effect.EpochAccepted(stored));
  }

  private boolean bringsSettings(Order order) {
    return order.hasSurvey()
        && order.getEpoch() == epoch.value()
        && SwitchSettings.isSensible(order.getSurvey())
        && driftRepair.isNews(driftRepair.settingsOf(order.getSurvey()));
  }

  /** An agent's first survey must write nothing, unless something changed while it had none. */
  private boolean isNewsToSwitch(Survey survey) {
    return driftRepair.settings().isPresent()
        || !Set.copyOf(survey.getLinkPortsList()).equals(Set.copyOf(driftRepair.linkPorts()))
        || !Set.copyOf(survey.getGuards().getGuardsList())
            .equals(Set.copyOf(GuardEntries.read(driftRepair.fixtures())));
  }

  /** Empty unless the order passes the fence, and changes them. */
  private Optional<RouteTable> routesIn(Order order) {
    return order.hasSetRoutes()
            && order.getEpoch() == epoch.value()
            && driftRepair.settings().isPresent()
        ? driftRepair.routes().after(order.getSetRoutes())
        : Optional.empty();
  }

  private void decline(OrderQueue orderQueue, OpenFlowError error) {
    decline(orderQueue, error, "");
  }

  private void decline(OrderQueue orderQueue, OpenFlowError error, String cause) {
    streams.send(
        orderQueue,
        List.of(ReportBuilder.refused(error, cause).setId(orderQueue.take().getId()).build()));
  }

  private OrderBatch fill(List<OrderQueue> inboxes) {
    var batch = new OrderBatch(tables, driftRepair, cache, epoch, epochSeal);
    if (suspects > 0) {
      suspects--;
      batch.takeFrom(inboxes.getFirst());
      return batch;
    }
    for (OrderQueue orderQueue : inboxes) {
      while (!orderQueue.isEmpty()
          && batch.hasRoomFor(orderQueue.peek())
          && !orderQueue.peek().hasRelease()
          && !raisesEpoch(orderQueue.peek())
          && !bringsSettings(orderQueue.peek())
          && routesIn(orderQueue.peek()).isEmpty()) {
        batch.takeFrom(orderQueue);
      }
    }
    return batch;
  }

  private void run(OrderBatch batch) {
    List<FlowMod> bundle = batch.bundle();
    if (bundle.isEmpty()) {
      outbox.confirmMaster(() -> answer(batch));
    } else {
      Optional<BundleSplitter> staging =
          batch.staging().filter(_ -> !stagesWereRefused).map(BundleSplitter.class::cast);
      var apply =
          new Effect.Apply(
              bundle,
              List.of(),
              driftRepair.pagedIn(bundle),
              staging,
              batch.newZones(),
              batch.staleConnections());
      outbox.applyWrites(apply, () -> answer(batch), error -> takeBack(batch, error));
    }
  }

  private void answer(OrderBatch batch) {
    stagesWereRefused &= batch.staging().isEmpty();
    batch.onApplied();
    batch.facts().forEach(outbox::emit);
    batch.staleInCache().forEach(cache::onSliceChanged);
    for (OrderBatch.Taken taken : batch.taken()) {
      if (taken.answer().hasSliceList()) {
        outbox.emit(new Effect.Listed(taken.answer().getSliceList().getDigestsCount()));
      }
      streams.answer(
          taken.orderQueue(), taken.order(), taken.answer().setId(taken.order().getId()).build());
    }
  }

  /** The switch refused what was admitted, so its tables may not be as remembered. */
  private void takeBack(OrderBatch batch, OpenFlowError error) {
    String cause = batch.itemBehind(error).map(item -> ", for " + item).orElse("");
    batch.undo();
    batch.taken().reversed().forEach(taken -> taken.orderQueue().putBack(taken.order()));
    if (error.equals(OpenFlowError.ZONE_TAKEN)) {
      return; // Nothing was written, and the next try takes another.
    }
    driftRepair.sweep();
    boolean wasStaged = batch.staging().isPresent() && !stagesWereRefused;
    if (wasStaged) {
      batch.parts().forEach(driftRepair::doubt);
    }
    if (wasStaged && batch.staging().orElseThrow().needsSpareRoom()) {
      stagesWereRefused = true;
    } else if (batch.taken().size() == 1) {
      stagesWereRefused &= batch.staging().isEmpty();
      decline(batch.taken().getFirst().orderQueue(), error, cause);
    } else {
      suspects = batch.taken().size();
    }
  }
}
