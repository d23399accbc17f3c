package dev.hitless.controller.core.switches;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A restore leaves open those links of a quarantined switch that are open still. A hello says which
 * they are only until the first survey, so the agents that have had one are asked again.
 */
final class OpenLinkQuery {
  /** The links of one that takes longer count as closed. */
  private static final long PATIENCE_MS = 2_000;

  private final Map<SwitchId, AgentSession> lines;
  private final SurveyScheduler.Sender sender;

  OpenLinkQuery(Map<SwitchId, AgentSession> lines, SurveyScheduler.Sender sender) {
    this.lines = lines;
    this.sender = sender;
  }

  /** Asks those that have not been asked since then, and returns whether none is awaited. */
  boolean refresh(Ledger ledger, long sinceMs, long nowMs) {
    if (!ledger.quarantines().isHeld() || ledger.quarantines().isRestoring()) {
      return true;
    }
    boolean fresh = true;
    for (AgentSession agentSession : concerned(ledger).toList()) {
      if (agentSession.linksAskedMs < sinceMs) {
        ask(agentSession, nowMs);
      }
      fresh &= !agentSession.owesLinks || nowMs >= agentSession.linksAskedMs + PATIENCE_MS;
    }
    return fresh;
  }

  private Stream<AgentSession> concerned(Ledger ledger) {
    return ledger.quarantines().current().keySet().stream()
        .flatMap(id -> ledger.fabric().find(id).stream())
        .flatMap(each -> each.links().values().stream())
        .map(link -> lines.get(link.peer().switchId()))
        .filter(Objects::nonNull)
        .filter(agentSession -> agentSession.open && agentSession.everSurveyed);
  }

  private void ask(AgentSession agentSession, long nowMs) {
    agentSession.linksAskedMs = nowMs;
    agentSession.owesLinks = true;
    sender.send(
        agentSession,
        Order.newBuilder().setEcho(Echo.newBuilder().setWithLinks(true)),
        answer -> {
          agentSession.owesLinks = false;
          answer
              .map(Report::getEchoed)
              .filter(Echoed::hasOpenLinks)
              .ifPresent(echoed -> note(agentSession, echoed));
        });
  }

  private static void note(AgentSession agentSession, Echoed echoed) {
    agentSession.everSurveyed = false;
    agentSession.hello =
        agentSession.hello.toBuilder()
            .setMark(echoed.getMark())
            .clearLinkPorts()
            .addAllLinkPorts(echoed.getOpenLinks().getPortsList())
            .build();
  }
}
