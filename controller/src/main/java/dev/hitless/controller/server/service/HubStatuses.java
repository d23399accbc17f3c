package dev.hitless.controller.server.service;

import dev.hitless.controller.server.stream.HubConnection;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.HubStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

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

  /**
   * @param isHeard whether that switch's agent has a stream or a channel to this controller
   */
  List<String> alarms(Fabric fabric, Predicate<SwitchId> isHeard) {
    var alarms = new ArrayList<String>();
    for (String hall : silentHalls(fabric, isHeard)) {
      alarms.add(
          "no hub or agent of hall %s is heard. Start its hubs, or check their paths to the controllers"
              .formatted(hall));
    }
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

  private Set<String> silentHalls(Fabric fabric, Predicate<SwitchId> isHeard) {
    var heard = new HashSet<>(Set.of(""));
    hubs.forEach(hub -> heard.add(hub.hall()));
    var silent = new TreeSet<String>();
    for (Fabric.Switch each : fabric.switches()) {
      if (!heard.contains(each.hall())) {
        (isHeard.test(each.id()) ? heard : silent).add(each.hall());
      }
    }
    silent.removeAll(heard);
    return silent;
  }
}
