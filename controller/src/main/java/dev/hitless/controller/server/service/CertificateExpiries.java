package dev.hitless.controller.server.service;

import dev.hitless.controller.server.stream.AgentConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells when the certificates of this controller, and of the nodes that are connected to it, will
 * end.
 */
public record CertificateExpiries(ServiceContext parts) {
  private static final Duration NOTICE = Duration.ofDays(30);

  public Optional<Instant> firstOfAgents() {
    return parts.agents().all().stream()
        .flatMap(agentConnection -> agentConnection.expiry().stream())
        .min(Comparator.naturalOrder());
  }

  List<String> alarms() {
    Instant horizon = Instant.now().plus(NOTICE);
    return Stream.of(ofControllers(horizon), ofHubs(horizon), ofAgents(horizon))
        .flatMap(List::stream)
        .toList();
  }

  private List<String> ofHubs(Instant horizon) {
    return parts.agents().newestHubs().stream()
        .filter(hub -> hub.expiry().filter(horizon::isAfter).isPresent())
        .map(
            hub ->
                "the certificate of hub %s expires at %s. Renew it with hitless certs, and restart the hub"
                    .formatted(hub.name(), hub.expiry().orElseThrow()))
        .toList();
  }

  private List<String> ofControllers(Instant horizon) {
    var expiries = new TreeMap<>(parts.peers().certificateExpiries());
    expiries.put(parts.self(), parts.credentials().expiry());
    return expiries.entrySet().stream()
        .filter(each -> horizon.isAfter(each.getValue()))
        .map(
            each ->
                "the certificate of controller %s expires at %s. Renew it with hitless certs. Connections that are open take up a new one by then, or when it restarts"
                    .formatted(each.getKey(), each.getValue()))
        .toList();
  }

  private List<String> ofAgents(Instant horizon) {
    List<AgentConnection> ending =
        parts.agents().all().stream()
            .filter(
                agentConnection -> agentConnection.expiry().filter(horizon::isAfter).isPresent())
            .sorted(Comparator.comparing(agentConnection -> agentConnection.expiry().orElseThrow()))
            .toList();
    return ending.stream()
        .limit(1)
        .map(
            first ->
                "the certificates of %d agents expire within %d days, first that of %s at %s. Renew them with hitless certs. An agent that has a new one takes it up by then, or when it restarts"
                    .formatted(
                        ending.size(),
                        NOTICE.toDays(),
                        first.switchId(),
                        first.expiry().orElseThrow()))
        .toList();
  }
}
