package dev.hitless.controller.server.metrics;

import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.controller.server.stream.HubConnection;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** What this controller sees of each hub and of each hall. A hub has no page of its own. */
public final class HubMeters {
  private final ConnectedAgents agents;
  private final MultiGauge agentsByHub;
  private final MultiGauge channelsByHub;
  private final MultiGauge hubsByHall;

  private final KnownHalls knownHalls = new KnownHalls();
  private volatile long hallsShortOfHubs;

  public HubMeters(ConnectedAgents agents, MetricsPage page) {
    MeterRegistry meters = page.meters();
    this.agents = agents;
    agentsByHub = gauge("hitless.hub.agents", "Agents that have a stream to the hub", meters);
    channelsByHub =
        gauge("hitless.hub.channels", "Agents that reach this controller through the hub", meters);
    page.gauge(
        "halls.short.of.hubs",
        "Halls that have had hubs, and now have fewer than two",
        () -> hallsShortOfHubs);
    page.gauge(
        "hub.certificate.expiry.timestamp.seconds",
        "When the first certificate of a connected hub expires",
        () ->
            agents.newestHubs().stream()
                .flatMap(hub -> hub.expiry().stream())
                .mapToDouble(Instant::getEpochSecond)
                .min()
                .orElse(Double.NaN));
    hubsByHall =
        gauge(
            "hitless.hall.hubs", "Hubs of the hall that have a stream to this controller", meters);
  }

  private static MultiGauge gauge(String name, String description, MeterRegistry meters) {
    return MultiGauge.builder(name).description(description).register(meters);
  }

  /** Called every second or so, by one thread. */
  public void renew() {
    List<HubConnection> hubs = agents.newestHubs();
    fill(agentsByHub, hubs, hub -> hub.state().getAgents());
    fill(channelsByHub, hubs, HubConnection::channelCount);
    Set<String> halls =
        knownHalls.among(agents.fabric(), hubs.stream().map(HubConnection::hall).toList());
    var counts = new HashMap<String, Integer>();
    halls.forEach(hall -> counts.put(hall, 0));
    hubs.forEach(hub -> counts.merge(hub.hall(), 1, Integer::sum));
    hallsShortOfHubs = halls.stream().filter(hall -> counts.getOrDefault(hall, 0) < 2).count();
    hubsByHall.register(
        counts.entrySet().stream()
            .map(each -> MultiGauge.Row.of(Tags.of("hall", each.getKey()), each.getValue()))
            .toList(),
        true);
  }

  private static void fill(
      MultiGauge gauge, List<HubConnection> hubs, ToDoubleFunction<HubConnection> value) {
    gauge.register(
        hubs.stream()
            .map(
                hub ->
                    MultiGauge.Row.of(
                        Tags.of("hall", hub.hall(), "hub", hub.name()), value.applyAsDouble(hub)))
            .toList(),
        true);
  }
}
