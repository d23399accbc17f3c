package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.OldVersionBudget;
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
import java.util.ArrayList;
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
  private static final String WORKERS_TURN = JobScheduler.duty("collection");

  private static final class Period {
    final Policy version;
    final long beganMs;

    /** In the slices that the next live version doesn't share. */
    final long entries;

    boolean served;
    boolean drained;

    /** Once it is drained. */
    long endsMs;

    Period(Policy version, long beganMs, long entries) {
      this.entries = entries;
      this.version = version;
      this.beganMs = beganMs;
    }
  }

  private static final class Draining {
    final List<Period> served;

    /** Null while a worker is finding the footprint. */
    @Nullable PacketDrain drain;

    boolean counted;

    Draining(List<Period> served) {
      this.served = served;
    }

    boolean isHeldUp() {
      return drain != null && drain.isLate();
    }

    void cancel() {
      if (drain != null) {
        drain.cancel();
      }
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final JobScheduler jobScheduler;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final WakeUpTimer timer;
  private final TenantId id;
  private final Runnable onNews;
  private final SortedMap<Version, Period> periods = new TreeMap<>();

  private final List<Draining> draining = new ArrayList<>();
  private long entries;

  GracePeriods(
      LedgerReplica replica,
      AgentSessions sessions,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings coreSettings,
      WakeUpTimer timer,
      TenantId id,
      Runnable onNews) {
    this.replica = replica;
    this.sessions = sessions;
    this.jobScheduler = jobScheduler;
    this.out = out;
    this.coreSettings = coreSettings;
    this.timer = timer;
    this.id = id;
    this.onNews = onNews;
  }

  /** No edge stamps it any more, and none ever will: only the committed version is sent out. */
  void begin(Policy version, Tenant tenant) {
    if (!periods.containsKey(version.version())) {
      Policy next = tenant.live().get(tenant.live().indexOf(version) + 1);
      periods.put(
          version.version(),
          new Period(
              version, leftByMs(version.version(), tenant), version.entriesNotSharedWith(next)));
      countEntries();
    }
  }

  private void countEntries() {
    long before = entries;
    entries = periods.values().stream().mapToLong(period -> period.entries).sum();
    replica.oldVersions().add(entries - before);
  }

  /** What the versions that wait take of the {@link OldVersionBudget}. */
  long entries() {
    return entries;
  }

  /** If the ledger knows it first, an earlier owner has seen it. That period gets some slack. */
  private long leftByMs(Version old, Tenant tenant) {
    return old.isBefore(tenant.inForce())
        ? Math.min(out.nowMs(), replica.flips().leftByMs(id, old) + coreSettings.graceMs())
        : out.nowMs();
  }

  void keepOnly(List<Policy> live) {
    if (periods
        .keySet()
        .removeIf(old -> live.stream().noneMatch(each -> each.version().equals(old)))) {
      countEntries();
    }
    draining.removeIf(this::conclude);
  }

  /** Returns whether it has ended. */
  private boolean conclude(Draining under) {
    PacketDrain drain = under.drain;
    if (drain != null && drain.isOver()) {
      for (Period period : under.served) {
        period.drained = true;
        // Packets that were held up get as much slack as the others.
        period.endsMs = Math.max(period.beganMs, drain.lateMs()) + coreSettings.graceMs();
      }
      return true;
    } else if (under.served.stream()
        .noneMatch(each -> periods.containsKey(each.version.version()))) {
      under.cancel();
      return true;
    } else if (under.isHeldUp() && !under.counted) {
      under.counted = true;
      out.count(CoreCounters.Name.GRACE_PERIODS_STRETCHED, under.served.size());
    }
    return false;
  }

  void abandon() {
    draining.forEach(Draining::cancel);
    draining.clear();
    periods.clear();
    countEntries();
  }

  int size() {
    return periods.size();
  }

  /** Of the versions that no drain has served, or is serving. */
  int unservedCount() {
    return unservedCountSince(Long.MIN_VALUE);
  }

  int unservedCountSince(long timeMs) {
    return (int)
        periods.values().stream().filter(each -> !each.served && each.beganMs >= timeMs).count();
  }

  boolean hasUndrainedBefore(Version version) {
    return periods.headMap(version).values().stream().anyMatch(period -> !period.drained);
  }

  /** Whether nothing but the passing of 12 s is awaited. */
  boolean areResting() {
    return draining.isEmpty() && unservedCount() == size();
  }

  boolean isHeldUp() {
    return draining.stream().anyMatch(Draining::isHeldUp);
  }

  /**
   * The versions that it doesn't serve are left for the next. That begins at once if something
   * waits for one of them, and then shares the questions of the first.
   */
  void drain(Version wantedBefore) {
    boolean wanted = periods.headMap(wantedBefore).values().stream().anyMatch(each -> !each.served);
    if (draining.size() > (wanted ? 1 : 0)) {
      return;
    }
    List<Period> served = periods.values().stream().filter(period -> !period.served).toList();
    if (served.isEmpty()) {
      return;
    }
    served.forEach(period -> period.served = true);
    var under = new Draining(served);
    draining.add(under);
    List<Policy> versions = served.stream().map(period -> period.version).toList();
    Fabric fabric = replica.ledger().fabric();
    long sinceMs = served.stream().mapToLong(period -> period.beganMs).max().orElseThrow();
    var harmless = new HashMap<SwitchId, Boolean>();
    jobScheduler.submit(
        new JobScheduler.Job<>(
            WORKERS_TURN,
            id,
            () -> draining.contains(under),
            () -> Footprint.of(versions, fabric),
            footprint ->
                under.drain =
                    sessions
                        .drains()
                        .begin(
                            footprint,
                            sinceMs + coreSettings.graceMs() / 16,
                            on -> isExcused(on, versions, harmless),
                            onNews)));
  }

  private boolean isExcused(SwitchId on, List<Policy> versions, Map<SwitchId, Boolean> known) {
    if (sessions.reaches(on)) {
      return false;
    }
    Tenant tenant = replica.ledger().tenantOrUnborn(id);
    Fabric.Switch spec = replica.ledger().fabric().find(on).orElse(null);
    // An edge that exchanges no packet with another switch has none on its way.
    return spec == null
        || replica.ledger().evicted().contains(on)
        || (!tenant.untidy().contains(on)
            && known.computeIfAbsent(
                on, _ -> versions.stream().allMatch(version -> standsAlone(version, spec))));
  }

  private boolean standsAlone(Policy version, Fabric.Switch on) {
    return version.sliceOn(on.id()).attachmentCount() > 0
        && !version.usesUnderlay()
        && !version.sendsTo(on, replica.ledger().fabric())
        && !version.sliceOn(on.id()).sendsTo(on.links()::containsKey);
  }

  private long longestMs() {
    return Math.max(coreSettings.graceMs(), PacketDrain.WITHOUT_EVIDENCE_MS);
  }

  /** When the first of them ends without evidence. */
  long firstEndMs() {
    return periods.values().stream().mapToLong(each -> each.beganMs).min().orElse(out.nowMs())
        + longestMs();
  }

  /** Likewise for the last of those that end within so long after the first. */
  long lastEndWithinMs(long spanMs) {
    long firstMs = firstEndMs();
    return periods.values().stream()
        .mapToLong(each -> each.beganMs + longestMs())
        .filter(endMs -> endMs <= firstMs + spanMs)
        .max()
        .orElse(firstMs);
  }

  /** The versions that may go. The timer wakes the rollout for the next. */
  List<Version> over() {
    long longestMs = longestMs();
    return periods.values().stream()
        .filter(
            period ->
                timer.reached(period.beganMs + longestMs)
                    || (period.drained && timer.reached(period.endsMs)))
        .map(period -> period.version.version())
        .toList();
  }
}
