package dev.hitless.controller.server.metrics;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.CoreLoad;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Fabric;
import dev.hitless.wire.api.LinkStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The core's numbers, as of the last {@link #sample}. None is labelled by tenant or switch. */
public final class CoreMeters {
  private record Sample(
      CoreLoad activity,
      Map<CoreCounters.Name, Long> counts,
      long epoch,
      int shards,
      int tenants,
      List<Tenant> unfinished,
      int switches,
      int evicted,
      int isolated,
      int darkBeyondLimit,
      int quarantined,
      long rules,
      double fullest,
      List<LinkStatus.State> downLinks,
      long clockSkewMs,
      boolean clockWrong) {}

  private final ControllerId self;
  private final MeterRegistry meters;
  private volatile @Nullable Sample latest;

  public CoreMeters(ControllerId self, MeterRegistry meters) {
    this.self = self;
    this.meters = meters;
    for (CoreCounters.Name name : CoreCounters.Name.values()) {
      FunctionCounter.builder(
              "hitless." + CommitTimes.label(name),
              this,
              _ -> value(sample -> sample.counts.getOrDefault(name, 0L)))
          .description(name.meaning())
          .register(meters);
    }
    addLedger();
    addActivity();
    addLinks();
    gauge(
        "clock.skew.seconds",
        "How far the furthest controller's clock is from this one's",
        sample -> sample.clockSkewMs / 1e3);
    gauge(
        "clock.wrong",
        "1 if a majority finds this controller's clock wrong",
        sample -> sample.clockWrong ? 1 : 0);
  }

  private void addLedger() {
    gauge("epoch", "The version of the ownership map", Sample::epoch);
    gauge("shards.owned", "Shards that this controller owns", Sample::shards);
    gauge("tenants", "Tenants in the ledger", Sample::tenants);
    gauge("rules", "Committed rules on all switches", Sample::rules);
    gauge("switches", "Switches in the fabric", Sample::switches);
    gauge("switches.evicted", "Switches that are evicted", Sample::evicted);
    gauge("switches.isolated", "Switches that commits go on without", Sample::isolated);
    gauge(
        "switches.beyond.isolation.limit",
        "Dark switches that are not isolated, because too many are",
        Sample::darkBeyondLimit);
    gauge("switches.quarantined", "Switches that are in quarantine", Sample::quarantined);
    gauge("table.use.max.ratio", "The fullest table, all live versions", Sample::fullest);
    gauge(
        "versions.uncollected",
        "Old versions that are still live",
        sample -> sample.unfinished.stream().mapToInt(tenant -> tenant.live().size() - 1).sum());
    gauge(
        "pins",
        "Pairs of a tenant and a silent edge that keeps old versions live",
        sample -> sample.unfinished.stream().mapToInt(tenant -> tenant.pins().size()).sum());
  }

  private void addLinks() {
    for (LinkStatus.State state :
        EnumSet.range(LinkStatus.State.SILENT, LinkStatus.State.NO_CARRIER)) {
      Gauge.builder(
              "hitless.links.down",
              () -> value(sample -> Collections.frequency(sample.downLinks, state)))
          .tag("state", state.name().toLowerCase(Locale.ROOT))
          .description("Links that carry nothing")
          .register(meters);
    }
  }

  private void addActivity() {
    busy("calls.open", "Requests under way here", CoreLoad::calls);
    busy("repairs.queued", "Slices that wait to be put right", CoreLoad::repairsQueued);
    busy("switches.reachable", "Switches that it can write to", CoreLoad::reachableSwitches);
    busy("switches.unreconciled", "Switches not known to be right", CoreLoad::unreconciledSwitches);
    busy("held", "1 while the cluster writes to no switch", now -> now.held() ? 1 : 0);
    Map.<String, ToDoubleFunction<CoreLoad>>of(
            "queue", CoreLoad::queued,
            "begin", CoreLoad::beginning,
            "prepare", CoreLoad::preparing,
            "commit", CoreLoad::committing,
            "flip", CoreLoad::flipping,
            "collect", CoreLoad::collecting)
        .forEach(
            (step, count) ->
                Gauge.builder(
                        "hitless.tenants.in.step",
                        () -> value(sample -> count.applyAsDouble(sample.activity)))
                    .tag("step", step)
                    .description("This controller's tenants, by the step of their newest commit")
                    .register(meters));
  }

  /** On the deciding thread. */
  public void sample(Controller core) {
    Ledger ledger = core.ledger();
    Collection<Fabric.Switch> switches = ledger.fabric().switches();
    long rules = 0;
    double fullest = 0;
    for (Fabric.Switch each : switches) {
      rules += ledger.use(each.id()).committedRules();
      int used = each.capacity() - ledger.freeEntries(each.id());
      fullest = Math.max(fullest, used / (double) each.capacity());
    }
    latest =
        new Sample(
            core.activity(),
            core.counters().snapshot(),
            ledger.ownership().epoch().value(),
            Collections.frequency(ledger.ownership().owners(), self),
            ledger.tenantCount(),
            List.copyOf(ledger.unfinishedTenants()),
            switches.size(),
            ledger.evicted().size(),
            ledger.isolatedSwitches().all().size(),
            core.darkBeyondLimit().size(),
            ledger.quarantines().current().size(),
            rules,
            fullest,
            List.copyOf(core.links().down().values()),
            core.clocks().skewMs(),
            core.clocks().isWrong());
  }

  private void busy(String name, String meaning, ToDoubleFunction<CoreLoad> part) {
    gauge(name, meaning, sample -> part.applyAsDouble(sample.activity));
  }

  private void gauge(String name, String meaning, ToDoubleFunction<Sample> part) {
    Gauge.builder("hitless." + name, () -> value(part)).description(meaning).register(meters);
  }

  private double value(ToDoubleFunction<Sample> part) {
    Sample sample = latest;
    return sample == null ? 0 : part.applyAsDouble(sample);
  }
}
