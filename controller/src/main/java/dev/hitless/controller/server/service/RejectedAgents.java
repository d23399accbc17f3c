package dev.hitless.controller.server.service;

import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.agent.TurnAway;
import dev.hitless.wire.api.ListTurnedAwayRequest;
import dev.hitless.wire.api.TurnedAwayAgent;
import dev.hitless.wire.api.TurnedAwayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Shows operators the agents that this controller has turned away, for as long as they stay. */
public final class RejectedAgents {
  private static final int MAX_ALARMS = 10;
  private static final int MAX_LISTED = 1_000;

  private final ControllerId self;
  private final ConnectedAgents agents;

  public RejectedAgents(ControllerId self, ConnectedAgents agents) {
    this.self = self;
    this.agents = agents;
  }

  public long alarmingCount() {
    return alarming().count();
  }

  List<String> alarms() {
    return alarming()
        .limit(MAX_ALARMS)
        .map(each -> each.getKey().describe(each.getValue()))
        .toList();
  }

  /** It is routine to start an agent before its switch is added, or to stop it after. */
  private Stream<Map.Entry<AgentConnection, TurnAway>> alarming() {
    return all().filter(each -> each.getValue().getReason() != TurnAway.Reason.NOT_IN_FABRIC);
  }

  private Stream<Map.Entry<AgentConnection, TurnAway>> all() {
    return agents.turnedAway().entrySet().stream()
        .sorted(Comparator.comparing(each -> each.getKey().switchId()));
  }

  TurnedAwayList own(ListTurnedAwayRequest request) {
    var list = TurnedAwayList.newBuilder();
    all()
        .map(each -> describe(each.getKey(), each.getValue()))
        .filter(agent -> !request.hasSwitch() || agent.getSwitch().equals(request.getSwitch()))
        .limit(MAX_LISTED)
        .forEach(list::addAgents);
    return list.build();
  }

  /** An agent need not reach every controller, so all are asked. */
  TurnedAwayList everywhere(ListTurnedAwayRequest request, PeerQueryClient peerQueryClient) {
    TurnedAwayList.Builder list = own(request).toBuilder();
    peerQueryClient
        .askAll(peer -> peer.listTurnedAway(request))
        .forEach(
            (id, answer) ->
                answer.ifPresentOrElse(
                    list::mergeFrom, () -> list.addUnreachableControllers(id.value())));
    return list.build();
  }

  private TurnedAwayAgent describe(AgentConnection agentConnection, TurnAway why) {
    return TurnedAwayAgent.newBuilder()
        .setSwitch(agentConnection.switchId().value())
        .setController(self.value())
        .setAddress(agentConnection.address())
        .setCertificate(agentConnection.certificate().toString())
        .setReason(why.getReason().name())
        .setMessage(why.getMessage())
        .build();
  }
}
