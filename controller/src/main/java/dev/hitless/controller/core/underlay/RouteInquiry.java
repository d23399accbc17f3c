package dev.hitless.controller.core.underlay;

import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.SetRoutes;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Asks the neighbours of a silent switch which frames they send there. */
final class RouteInquiry {
  private static final long PATIENCE_MS = 1_000;

  private final Fabric.Switch silent;
  private final SwitchLabels labels;
  private final long deadlineMs;
  private final Map<SwitchId, RouteTable> answers = new HashMap<>();
  private int awaited;

  RouteInquiry(SwitchId id, Fabric fabric, AgentSessions sessions, long nowMs) {
    silent = fabric.require(id);
    labels = fabric.labels();
    deadlineMs = nowMs + PATIENCE_MS;
    var questions = new TreeMap<SwitchId, Echo.Builder>();
    silent.links().values().stream()
        .map(Fabric.LinkEnd::peer)
        .filter(peer -> !peer.switchId().equals(id) && sessions.reaches(peer.switchId()))
        .forEach(
            peer ->
                questions
                    .computeIfAbsent(peer.switchId(), _ -> Echo.newBuilder())
                    .addRoutesOver(peer.number()));
    awaited = questions.size();
    questions.forEach(
        (neighbour, echo) ->
            sessions.send(
                neighbour,
                Order.newBuilder().setEcho(echo),
                answer -> {
                  awaited--;
                  answer.ifPresent(report -> note(neighbour, report.getEchoed().getRoutes()));
                }));
  }

  private void note(SwitchId neighbour, SetRoutes routes) {
    try {
      if (routes.getLabel() == labels.of(neighbour)) {
        answers.put(neighbour, RouteOrders.apply(routes, RouteTable.NONE));
      }
    } catch (InvalidPolicyException _) {
      // An answer that makes no sense is none.
    }
  }

  boolean isOver(long nowMs) {
    return awaited == 0 || nowMs >= deadlineMs;
  }

  RouteTable result() {
    return new InferredRoutes(silent, labels, answers).table();
  }
}
