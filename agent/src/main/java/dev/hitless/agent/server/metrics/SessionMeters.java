package dev.hitless.agent.server.metrics;

import dev.hitless.agent.core.Agent;
import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.pipeline.DropCause;
import dev.hitless.agent.server.device.Device;
import dev.hitless.agent.server.metrics.Sample.Metric;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.LinkFinding;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The numbers of one connection to a switch. Confined to the agent's loop. */
public final class SessionMeters {
  private static final long SWITCH_PATIENCE_MS = 1_000;

  private long writes;
  private long fenced;
  private long repaired;

  /** A switch that hangs is asked only once. */
  private CompletableFuture<Map<DropCause, Long>> drops =
      CompletableFuture.completedFuture(Map.of());

  public void count(Effect.Fact fact) {
    switch (fact) {
      case Effect.Accepted accepted -> writes += accepted.writes();
      case Effect.Rejected _ -> fenced++;
      case Effect.Repaired(int entries) -> repaired += entries;
      default -> {}
    }
  }

  /** The drops are left out if the switch doesn't answer. */
  public CompletableFuture<List<Sample>> sample(Agent agent, Device device) {
    var samples = new ArrayList<Sample>();
    samples.add(new Sample(Metric.RULES, "", agent.ruleCount()));
    samples.add(new Sample(Metric.WRITES_TOTAL, "", writes));
    samples.add(new Sample(Metric.FENCED_TOTAL, "", fenced));
    samples.add(new Sample(Metric.REPAIRED_ENTRIES_TOTAL, "", repaired));
    Cabling links = agent.links();
    Set<Integer> down = LinkFaults.in(links).keySet();
    for (LinkFinding link : links.getLinksList()) {
      int port = link.getPort();
      samples.add(new Sample(Metric.LINK_UP, String.valueOf(port), down.contains(port) ? 0 : 1));
    }
    device
        .connectionCounts()
        .forEach(
            (tenant, count) ->
                samples.add(
                    new Sample(Metric.TRACKED_CONNECTIONS, String.valueOf(tenant.value()), count)));
    if (drops.isDone()) {
      drops = device.drops();
    }
    return drops
        .exceptionally(_ -> Map.of())
        .completeOnTimeout(Map.of(), SWITCH_PATIENCE_MS, TimeUnit.MILLISECONDS)
        .thenApply(
            counts -> {
              counts.forEach(
                  (cause, packets) ->
                      samples.add(
                          new Sample(
                              Metric.DROPPED_PACKETS_TOTAL,
                              cause.name().toLowerCase(Locale.ROOT),
                              packets)));
              return samples;
            });
  }
}
