package dev.hitless.controller.server.service;

import dev.hitless.controller.server.stream.HubConnection;
import dev.hitless.wire.api.HubStatus;
import java.util.ArrayList;
import java.util.List;

/** What operators are told of the hubs that have streams to this controller. */
record HubStatuses(List<HubConnection> hubs) {
  List<HubStatus> all() {
    return hubs.stream()
        .map(
            hub ->
                HubStatus.newBuilder()
                    .setName(hub.name())
                    .setHall(hub.hall())
                    .setRelease(hub.state().getRelease())
                    .setStartId(hub.state().getStartId())
                    .setAddress(hub.address())
                    .setCertificate(hub.certificate().toString())
                    .setAgents(hub.state().getAgents())
                    .setChannels(hub.channelCount())
                    .build())
        .toList();
  }

  List<String> alarms() {
    var alarms = new ArrayList<String>();
    for (HubConnection hub : hubs) {
      if (hub.state().getAgents() > 0
          && hubs.stream().noneMatch(other -> other != hub && other.hall().equals(hub.hall()))) {
        alarms.add(
            "hall %s has no hub but %s. Start the other, or check its path to the controllers"
                .formatted(hub.hall(), hub.name()));
      }
      if (!hub.refusal().isEmpty()) {
        alarms.add("an agent is refused: " + hub.refusal());
      }
      hub.relays()
          .forEach(
              (controller, via) ->
                  alarms.add(
                      "hub %s reaches %s only through %s. Check the network between them"
                          .formatted(hub.name(), controller, via)));
    }
    return alarms;
  }
}
