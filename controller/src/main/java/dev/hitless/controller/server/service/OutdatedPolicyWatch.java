package dev.hitless.controller.server.service;

import dev.hitless.controller.core.compile.NetworkCompiler;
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
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the tenants whose policies are {@linkplain CompiledPolicies#areOutdated outdated}. That
 * reads every policy, so it goes slowly, and is not done again once none is left.
 */
public final class OutdatedPolicyWatch implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(OutdatedPolicyWatch.class);
  private static final Duration BETWEEN_TENANTS = Duration.ofMillis(5);
  private static final Duration BETWEEN_PASSES = Duration.ofSeconds(2);
  private static final int TENANTS_AT_ONCE = 200;
  private static final int MOST_NAMED = 20;

  /** In the order of their names, and whether all tenants have been looked at. */
  record Found(List<String> tenants, boolean isComplete) {}

  private final CoreQueries coreQueries;
  private final Readiness readiness;
  private final Path doneFile;

  public OutdatedPolicyWatch(ServiceContext parts, Path data) {
    coreQueries = parts.coreQueries();
    readiness = parts.readiness();
    doneFile = data.resolve("policies-checked");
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

  /** Until none is left, or its thread is interrupted. */
  @Override
  public void run() {
    if (Files.exists(doneFile)) {
      readiness.setOutdatedTenants(new Found(List.of(), true));
      return;
    }
    try {
      while (!Feature.OUTDATED_POLICY_ALARM.isOnAt(readiness.level())) {
        Thread.sleep(BETWEEN_PASSES);
      }
      List<String> outdated = findAll();
      readiness.setOutdatedTenants(new Found(outdated, true));
      alarmOf(outdated).ifPresent(LOG::warn);
      while (!outdated.isEmpty()) {
        Thread.sleep(BETWEEN_PASSES);
        outdated = outdatedOf(outdated);
        readiness.setOutdatedTenants(new Found(outdated, true));
      }
      Files.writeString(doneFile, "No tenant's network file needs compiling again.\n");
    } catch (InterruptedException _) {
      // The controller is stopping.
    } catch (IOException e) {
      LOG.warn("The policies will be checked again at the next start: {}", e.toString());
    }
  }

  private List<String> findAll() throws InterruptedException {
    var found = new ArrayList<String>();
    List<String> names = namesAfter(Optional.empty());
    while (!names.isEmpty()) {
      found.addAll(outdatedOf(names));
      readiness.setOutdatedTenants(new Found(List.copyOf(found), false));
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

  private List<String> outdatedOf(List<String> names) throws InterruptedException {
    var outdated = new ArrayList<String>();
    for (String name : names) {
      Thread.sleep(BETWEEN_TENANTS);
      if (patiently(() -> isOutdated(new TenantId(name)))) {
        outdated.add(name);
      }
    }
    return outdated;
  }

  private record Reading(Tenant tenant, Archive archive, Fabric fabric) {}

  private boolean isOutdated(TenantId id) {
    Reading now =
        coreQueries.peek(
            core ->
                new Reading(
                    core.ledger().tenantOrUnborn(id),
                    core.ledger().archive(),
                    core.ledger().fabric()));
    try {
      return CompiledPolicies.areOutdated(
          NetworkCompiler.stateOf(now.tenant(), now.archive()), now.fabric());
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
