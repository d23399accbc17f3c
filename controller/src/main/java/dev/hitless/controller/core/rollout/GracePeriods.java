package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.PacketDrain;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Footprint;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The time that the last packets of one tenant's old versions get to arrive (rule 5). A version's
 * period ends once a drain has shown that they have, or after 12 s, and never sooner. To wait costs
 * nothing, so a drain is begun only on demand, and then serves all the versions that wait.
 */
final class GracePeriods {

  /** In the workers' turns, all drains count as one token. No token can have this name. */
  private static final String WORKERS_TURN = "(collection)";

  private static final class Period {
    final Policy version;
    final long beganMs;
    boolean drained;

    /** Once it is drained. */
    long endsMs;

    Period(Policy version, long beganMs) {
      this.version = version;
      this.beganMs = beganMs;
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final JobScheduler workers;
  private final Outbox out;
  private final CoreSettings tuning;
  private final WakeUpTimer timer;
  private final TenantId id;
  private final Runnable onNews;
  private final SortedMap<Version, Period> periods = new TreeMap<>();

  /** Those that the drain serves, or that a worker is finding the footprint of. */
  private List<Period> draining = List.of();

  private @Nullable PacketDrain drain;
  private boolean counted;

  GracePeriods(
      LedgerReplica replica,
      AgentSessions sessions,
      JobScheduler workers,
      Outbox out,
      CoreSettings tuning,
      WakeUpTimer timer,
      TenantId id,
      Runnable onNews) {
    this.replica = replica;
    this.sessions = sessions;
    this.workers = workers;
    this.out = out;
    this.tuning = tuning;
    this.timer = timer;
    this.id = id;
    this.onNews = onNews;
  }

  /** No edge stamps it any more, and none ever will: only the committed version is sent out. */
  void begin(Policy version) {
    periods.computeIfAbsent(version.version(), _ -> new Period(version, out.nowMs()));
  }

  void keepOnly(List<Policy> live) {
    periods.keySet().removeIf(old -> live.stream().noneMatch(each -> each.version().equals(old)));
    if (drain != null && drain.isOver()) {
      for (Period period : draining) {
        period.drained = true;
        // Packets that were held up get as much slack as the others.
        period.endsMs = Math.max(period.beganMs, drain.lateMs()) + tuning.graceMs();
      }
      endDrain();
    } else if (draining.stream().noneMatch(each -> periods.containsKey(each.version.version()))) {
      endDrain();
    } else if (isHeldUp() && !counted) {
      counted = true;
      out.count(CoreCounters.Name.GRACE_PERIODS_STRETCHED, draining.size());
    }
  }

  void endDrain() {
    if (drain != null) {
      drain.cancel();
    }
    drain = null;
    draining = List.of();
    counted = false;
  }

  int size() {
    return periods.size();
  }

  /** Of the versions that no drain has served, or is serving. */
  int unservedCount() {
    return (int)
        periods.values().stream().filter(each -> !each.drained && !draining.contains(each)).count();
  }

  boolean hasUndrainedBefore(Version version) {
    return periods.headMap(version).values().stream().anyMatch(period -> !period.drained);
  }

  /** Whether nothing but the passing of 12 s is awaited. */
  boolean areResting() {
    return draining.isEmpty() && unservedCount() == size();
  }

  boolean isHeldUp() {
    return drain != null && drain.isLate();
  }

  /** One at a time. The versions that it doesn't serve are left for the next. */
  void drain() {
    if (!draining.isEmpty()) {
      return;
    }
    List<Period> served = periods.values().stream().filter(period -> !period.drained).toList();
    if (served.isEmpty()) {
      return;
    }
    draining = served;
    List<Policy> versions = served.stream().map(period -> period.version).toList();
    Fabric fabric = replica.ledger().fabric();
    long sinceMs = served.stream().mapToLong(period -> period.beganMs).max().orElseThrow();
    var harmless = new HashMap<SwitchId, Boolean>();
    workers.submit(
        new JobScheduler.Job<>(
            WORKERS_TURN,
            id,
            () -> draining == served,
            () -> Footprint.of(versions, fabric),
            footprint ->
                drain =
                    footprint.equals(Footprint.UNBOUNDED)
                        ? null
                        : sessions
                            .drains()
                            .begin(
                                footprint,
                                sinceMs + tuning.graceMs() / 16,
                                on -> isExcused(on, versions, harmless),
                                onNews)));
  }

  private boolean isExcused(SwitchId on, List<Policy> versions, Map<SwitchId, Boolean> known) {
    if (sessions.reaches(on)) {
      return false;
    }
    Tenant tenant = replica.ledger().tenantOrUnborn(id);
    Fabric.Switch spec = replica.ledger().fabric().find(on).orElse(null);
    // An edge that passes nothing on and loses no rule serves its packets whenever it wakes.
    return spec == null
        || replica.ledger().evicted().contains(on)
        || (!tenant.untidy().contains(on)
            && known.computeIfAbsent(
                on, _ -> versions.stream().allMatch(version -> onlyDelivers(version, spec))));
  }

  private static boolean onlyDelivers(Policy version, Fabric.Switch on) {
    return version.sliceOn(on.id()).attachmentCount() > 0
        && !version.usesUnderlay()
        && !version.sliceOn(on.id()).sendsTo(on.links()::containsKey);
  }

  /** The versions that may go. The timer wakes the rollout for the next. */
  List<Version> over() {
    long longestMs = Math.max(tuning.graceMs(), PacketDrain.WITHOUT_EVIDENCE_MS);
    return periods.values().stream()
        .filter(
            period ->
                timer.reached(period.beganMs + longestMs)
                    || (period.drained && timer.reached(period.endsMs)))
        .map(period -> period.version.version())
        .toList();
  }
}
