package dev.hitless.controller.server.node;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.server.loop.CoreLoop;
import dev.hitless.controller.server.metrics.CommitTimes;
import dev.hitless.controller.server.service.ServiceContext;
import dev.hitless.ledger.raft.Withdrawal;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.TurnAway;
import dev.hitless.wire.ledger.LedgerRecord;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** Carries out the core's effects, with one message to each stream for each batch. */
final class EffectExecutor implements CoreLoop.Outside {
  private static final int MAX_INLINE_RECORD_BYTES = 1 << 20;

  private final CoreLoop coreLoop;
  private final WorkerThreads workers;
  private final ServiceContext parts;

  private final Logger logger;
  private final Timer batches;
  private final Counter alarms;
  private Epoch epoch = Epoch.NONE;

  EffectExecutor(
      CoreLoop coreLoop,
      WorkerThreads workers,
      ServiceContext parts,
      MeterRegistry meters,
      Logger logger) {
    this.coreLoop = coreLoop;
    this.workers = workers;
    this.parts = parts;

    this.logger = logger;
    alarms = Counter.builder("hitless.alarms").description("Alarms raised").register(meters);
    batches =
        CommitTimes.histogram(
                "hitless.decider.batch", "How long the deciding thread was busy at a stretch")
            .register(meters);
  }

  @Override
  public void carryOut(List<Effect> effects) {
    effects.forEach(this::carryOut);
    parts.peers().flush();
    parts.agents().flush();
  }

  @Override
  public void onFlushed(long beganNanos) {
    observe(coreLoop.core());
    batches.record(System.nanoTime() - beganNanos, TimeUnit.NANOSECONDS);
  }

  private void carryOut(Effect effect) {
    switch (effect) {
      // A record that the log has no room for is proposed again by the core.
      case Effect.Append append -> append(append);
      case Effect.ReadLedger(long id) ->
          parts.log().read(() -> coreLoop.deliver(new Event.LedgerRead(id)));
      case Effect.TellAgent order -> parts.agents().tell(order);
      case Effect.CloseStream close -> parts.agents().supersede(close.stream());
      case Effect.AgentAccepted(StreamId stream) -> parts.agents().accept(stream);
      case Effect.AgentTurnedAway(StreamId stream, TurnAway why) ->
          parts.agents().turnAway(stream, why);
      case Effect.TellPeer message -> parts.peers().tell(message);
      case Effect.Reply reply -> parts.coreQueries().deliver(reply);
      case Effect.Compute job -> workers.run(job);
      case Effect.Timed step -> parts.times().record(step);
      case Effect.LinkDown(String message) -> logger.warn("{}", message);
      case Effect.Moving(String why) -> logger.info("moving shards, because {}", why);
      case Effect.RolledBack(TenantId tenant, String requestId, int version) ->
          logger.info("{} is rolled back as version {}, by request {}", tenant, version, requestId);
      case Effect.Alarm alarm -> {
        logger.error("{}", alarm.message());
        parts.readiness().raise(alarm);
        alarms.increment();
      }
    }
  }

  /** The core expects records to overtake each other, so a large one is encoded elsewhere. */
  private void append(Effect.Append effect) {
    LedgerRecord record = effect.record();
    Withdrawal withdrawal =
        () -> effect.substituteAt(coreLoop.nowMs()).map(LedgerRecord::toByteArray);
    Runnable append = () -> parts.log().append(record.toByteArray(), withdrawal);
    if (record.getSerializedSize() > MAX_INLINE_RECORD_BYTES) {
      workers.execute(append);
    } else {
      append.run();
    }
  }

  private void observe(Controller core) {
    parts.readiness().setArrived(core.hasArrived());
    parts.readiness().setWarmUpStage(core.warmUpStage());
    parts.readiness().setInTouch(core.isReady());
    parts.agents().spread(core.markForAgents());
    Ownership ownership = core.ledger().ownership();
    if (!ownership.epoch().equals(epoch)) {
      if (!epoch.equals(Epoch.NONE)) {
        parts.times().epochChanged(ownership.epoch().value());
      }
      epoch = ownership.epoch();
      parts.readiness().setOwners(ownership.owners());
      logger.info(
          "epoch {}: this controller owns {} of {} shards",
          epoch,
          Collections.frequency(ownership.owners(), parts.self()),
          ownership.shardCount());
    }
  }
}
