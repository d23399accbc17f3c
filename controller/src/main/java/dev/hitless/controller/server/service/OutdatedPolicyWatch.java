package dev.hitless.controller.server.service;

import dev.hitless.controller.core.compile.ParsedFiles;
import dev.hitless.controller.core.compile.TenantFiles;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.api.TenantSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the tenants whose policies are {@linkplain CompiledPolicies#areOutdated outdated}. That
 * reads every policy, so it goes slowly, and is done once for each format level. After that only a
 * rollback can bring such a policy back, so it looks at those.
 */
public final class OutdatedPolicyWatch implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(OutdatedPolicyWatch.class);
  private static final Duration BETWEEN_TENANTS = Duration.ofMillis(5);
  private static final Duration BETWEEN_PASSES = Duration.ofSeconds(2);
  private static final int TENANTS_AT_ONCE = 200;
  private static final int MOST_NAMED = 20;

  /**
   * @param level the format level by which they were judged
   * @param tenants in the order of their names
   * @param isComplete whether all tenants have been looked at
   * @param lastRollback the number of the commit up to which rollbacks have been looked at
   */
  record Found(int level, List<String> tenants, boolean isComplete, long lastRollback) {
    static final Found NOTHING_YET = new Found(0, List.of(), false, 0);
  }

  private final CoreQueries coreQueries;
  private final Readiness readiness;
  private final Path data;

  public OutdatedPolicyWatch(ServiceContext parts, Path data) {
    coreQueries = parts.coreQueries();
    readiness = parts.readiness();
    this.data = data;
  }

  static Optional<String> alarmOf(List<String> tenants) {
    return Optional.of(tenants)
        .filter(some -> !some.isEmpty())
        .map(
            some ->
                "tenants with rules from an earlier release that let more through than their files and blocks say: %d, such as %s. Run: hitless recompile --outdated"
                    .formatted(
                        some.size(),
                        some.stream().limit(MOST_NAMED).collect(Collectors.joining(", "))));
  }

  /** They include those that have been rolled back since the watch last looked. */
  static Set<String> present(CoreQueries coreQueries, Readiness readiness) {
    int level = coreQueries.read(ledger -> ledger.ownership().level());
    if (!Feature.OUTDATED_POLICY_ALARM.isOnAt(level)) {
      throw ProblemException.invalid(
          "outdated policies are looked for from format level %d on. Raise the level first"
              .formatted(Feature.OUTDATED_POLICY_ALARM.since()));
    }
    Found found = readiness.outdatedTenants();
    Collection<TenantId> unseen = rolledBackAfter(found.lastRollback(), coreQueries).values();
    if (found.level() != level || !found.isComplete() || unseen.size() == TENANTS_AT_ONCE) {
      throw ProblemException.askLater(
          "the search for outdated policies goes on, at about 10,000 tenants a minute");
    }
    var tenants = new HashSet<>(found.tenants());
    unseen.stream()
        .filter(id -> isOutdated(id, coreQueries))
        .forEach(id -> tenants.add(id.value()));
    return tenants;
  }

  /** Until its thread is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        int level = readiness.level();
        if (Feature.OUTDATED_POLICY_ALARM.isOnAt(level)) {
          watchAt(level);
        } else {
          Thread.sleep(BETWEEN_PASSES);
        }
      }
    } catch (InterruptedException _) {
      // The controller is stopping.
    }
  }

  /** Returns once the level has been raised. */
  private void watchAt(int level) throws InterruptedException {
    Path doneFile = data.resolve("policies-checked-at-level-" + level);
    boolean isDone = Files.exists(doneFile);
    List<String> outdated = isDone ? List.of() : findAll(level);
    alarmOf(outdated).ifPresent(LOG::warn);
    long lastRollback = 0;
    while (readiness.level() == level) {
      long seen = lastRollback;
      NavigableMap<Long, TenantId> rolledBack = patiently(() -> rolledBackAfter(seen, coreQueries));
      var suspects = new TreeSet<>(outdated);
      rolledBack.values().forEach(id -> suspects.add(id.value()));
      lastRollback = rolledBack.isEmpty() ? seen : rolledBack.lastKey();
      readiness.setOutdatedTenants(new Found(level, outdated, true, seen));
      outdated = outdatedOf(suspects);
      readiness.setOutdatedTenants(new Found(level, outdated, true, lastRollback));
      if (outdated.isEmpty() && !isDone) {
        isDone = true;
        noteDone(doneFile);
      }
      if (rolledBack.size() < TENANTS_AT_ONCE) {
        Thread.sleep(BETWEEN_PASSES);
      }
    }
    readiness.setOutdatedTenants(new Found(level, outdated, false, lastRollback));
  }

  private static void noteDone(Path doneFile) {
    try {
      Files.writeString(doneFile, "No tenant's network file needed compiling again.\n");
    } catch (IOException e) {
      LOG.warn("The policies will be checked again at the next start: {}", e.toString());
    }
  }

  private static NavigableMap<Long, TenantId> rolledBackAfter(
      long commit, CoreQueries coreQueries) {
    return coreQueries.peek(
        core -> core.ledger().rolledBackTenants().after(commit, TENANTS_AT_ONCE));
  }

  private List<String> findAll(int level) throws InterruptedException {
    var found = new ArrayList<String>();
    List<String> names = namesAfter(Optional.empty());
    while (!names.isEmpty()) {
      found.addAll(outdatedOf(names));
      readiness.setOutdatedTenants(new Found(level, List.copyOf(found), false, 0));
      names = namesAfter(Optional.of(new TenantId(names.getLast())));
    }
    return found;
  }

  private List<String> namesAfter(Optional<TenantId> last) throws InterruptedException {
    return patiently(
        () ->
            coreQueries.read(ledger -> ledger.tenantsAfter(last, TENANTS_AT_ONCE)).stream()
                .map(TenantSummary::getTenant)
                .toList());
  }

  private List<String> outdatedOf(Collection<String> names) throws InterruptedException {
    var outdated = new ArrayList<String>();
    for (String name : names) {
      Thread.sleep(BETWEEN_TENANTS);
      if (patiently(() -> isOutdated(new TenantId(name), coreQueries))) {
        outdated.add(name);
      }
    }
    return outdated;
  }

  private record Reading(Tenant tenant, Archive archive, Fabric fabric, int level) {}

  private static boolean isOutdated(TenantId id, CoreQueries coreQueries) {
    Reading now =
        coreQueries.peek(
            core ->
                new Reading(
                    core.ledger().tenantOrUnborn(id),
                    core.ledger().archive(),
                    core.ledger().fabric(),
                    core.ledger().ownership().level()));
    try {
      var state =
          new TenantFiles(now.tenant(), now.archive(), now.fabric(), new ParsedFiles()).state();
      return CompiledPolicies.areOutdated(state, now.fabric())
          || (Feature.GATEWAYS_OWN_ERRORS.isOnAt(now.level())
              && CompiledPolicies.lackGatewaysChecks(state, now.fabric()))
          || (Feature.EXACT_CONNECTIONS.isOnAt(now.level())
              && CompiledPolicies.passErrorsOfOtherAddresses(state, now.fabric()));
    } catch (RuntimeException e) {
      // A snapshot may have replaced the store. No stored file must stop a controller either.
      LOG.debug("Can't tell whether the policy of {} is outdated", id, e);
      return true;
    }
  }

  /** The cluster may be busy, or have no majority. */
  private static <T> T patiently(Supplier<T> read) throws InterruptedException {
    while (true) {
      try {
        return read.get();
      } catch (ProblemException _) {
        Thread.sleep(BETWEEN_PASSES);
      }
    }
  }
}
