package dev.hitless.controller.server.metrics;

import dev.hitless.controller.core.health.MemberHealth;
import dev.hitless.controller.core.health.Symptom;
import dev.hitless.wire.peer.Heartbeat;
import io.micrometer.core.instrument.Gauge;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** How this controller finds itself. These are current also while its deciding thread is stuck. */
public final class HealthMeters {
  private HealthMeters() {}

  public static void register(MetricsPage metricsPage, Supplier<MemberHealth> own) {
    for (Symptom symptom : Symptom.values()) {
      if (symptom.isFault()
          && symptom != Symptom.SILENT
          && symptom != Symptom.PEER_PORT_UNREACHABLE) {
        Gauge.builder(
                "hitless.unfit", () -> own.get().symptom().equals(Optional.of(symptom)) ? 1 : 0)
            .tag("reason", MemberHealth.label(symptom))
            .description("1 for the reason why it should own no shards, if there is one")
            .register(metricsPage.meters());
      }
    }
    metricsPage.flag(
        "on.probation",
        "It was unfit lately, and is given no shards yet",
        () -> own.get().recoveringFrom().isPresent());
    metricsPage.gauge(
        "decider.wait.seconds",
        "How long its oldest event has waited, or its deciding thread has been stuck",
        seconds(own, said -> Math.max(said.getOldestEventMs(), said.getStalledMs())));
    metricsPage.gauge(
        "replica.lag.seconds",
        "How long it has waited for a record that another has, or for a read",
        seconds(own, Heartbeat::getReplicaLagMs));
    metricsPage.gauge(
        "round.seconds",
        "How long the median tenant's round of writes takes; 0 if too few tenants write",
        seconds(own, Heartbeat::getRoundMs));
    metricsPage.gauge(
        "disk.sync.seconds",
        "How long its log's syncs take, or the present one has taken, in steps of 20 ms",
        seconds(own, said -> Math.max(said.getSyncMs(), said.getSyncWaitingMs())));
  }

  private static Supplier<Number> seconds(
      Supplier<MemberHealth> own, ToLongFunction<Heartbeat> ms) {
    return () -> ms.applyAsLong(own.get().said()) / 1e3;
  }
}
