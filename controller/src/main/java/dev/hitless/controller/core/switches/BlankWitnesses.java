package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Survey;
import java.util.Map;

/**
 * After a loss of power at a whole site, the hold of the unproven start may wait for a switch that
 * stays off. Its neighbours have come blank, know no links, and so can't say that it is dark. They
 * are told their cables, and nothing else from a ledger that may be old: no link opens, and their
 * epochs, marks and revisions stay as they are.
 */
final class BlankWitnesses {
  /** Usually every switch has been heard by then, and none needs to be told. */
  private static final long QUIET_MS = 1_000;

  private final LedgerReplica replica;
  private final Outbox out;
  private final UnprovenStartCheck unprovenStartCheck;
  private final Map<SwitchId, AgentSession> lines;
  private long nextLookMs;

  BlankWitnesses(
      LedgerReplica replica,
      Outbox out,
      UnprovenStartCheck unprovenStartCheck,
      Map<SwitchId, AgentSession> lines) {
    this.replica = replica;
    this.out = out;
    this.unprovenStartCheck = unprovenStartCheck;
    this.lines = lines;
  }

  void flush() {
    Ledger ledger = replica.ledger();
    if (!ledger.quarantines().awaitsSwitches()
        || !ledger.has(Feature.ISOLATION)
        || out.nowMs() < nextLookMs
        || !unprovenStartCheck.isQuietFor(QUIET_MS)) {
      return;
    }
    nextLookMs = out.nowMs() + QUIET_MS;
    for (SwitchId unheard : unprovenStartCheck.awaited()) {
      for (Fabric.LinkEnd link : ledger.fabric().require(unheard).links().values()) {
        if (lines.get(link.peer().switchId()) instanceof AgentSession neighbour
            && neighbour.open
            && !neighbour.knowsCables
            && isBlank(neighbour.hello)) {
          neighbour.knowsCables = true;
          out.emit(new Effect.TellAgent(neighbour.stream, cablesFor(neighbour, ledger)));
        }
      }
    }
  }

  private static boolean isBlank(Hello hello) {
    return hello.hasHighest()
        && hello.getHighest().getSerializedSize() == 0
        && hello.getLinkPortsCount() + hello.getGuardsCount() == 0;
  }

  private static Order cablesFor(AgentSession neighbour, Ledger ledger) {
    Survey.Builder survey =
        SurveyScheduler.orderFor(ledger, neighbour.switchId)
            .clearRevision()
            .clearLinkPorts()
            .clearGuards()
            .setAwaitsReceipts(true);
    return Order.newBuilder()
        .setSurvey(survey)
        .setEpoch(neighbour.hello.getEpoch())
        .setEpochSeal(neighbour.hello.getEpochSeal())
        .build();
  }
}
