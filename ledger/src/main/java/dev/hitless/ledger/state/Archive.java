package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The part of the ledger that is too large for memory: outcomes by request id, and each tenant's
 * history. Any thread may read it.
 */
public final class Archive {
  /** The promised day, and an hour of slack. */
  public static final Retention USUAL_RETENTION =
      Retention.newBuilder().setMs(25 * 3_600_000L).setVersions(100).build();

  /** More than a record adds on average, and few enough not to hold up the next. */
  private static final int MAX_TRIMMED_AT_ONCE = 256;

  private static final Version FIRST = new Version(1);

  private final Store store;
  // Only saves work: nothing is stored below it, but the store may be slow to skip deleted keys.
  private byte[] trimmedUntil;

  Archive(Store store) {
    this.store = store;
    byte[] lastTrim = store.get(Keys.LAST_TRIM);
    trimmedUntil = lastTrim == null ? Keys.expiry(0, new byte[0]) : lastTrim;
  }

  public Optional<Outcome> outcome(TenantId tenant, String requestId) {
    return recorded(tenant, requestId).filter(Archive::isDecided);
  }

  public static boolean isDecided(Outcome outcome) {
    return outcome.getKindCase() != Outcome.KindCase.KIND_NOT_SET;
  }

  /** Its outcome or, until there is one, its binding to a change. */
  public Optional<Outcome> recorded(TenantId tenant, String requestId) {
    return Optional.ofNullable(store.get(Keys.outcome(tenant, requestId)))
        .map(value -> Keys.parse(Outcome.parser(), value));
  }

  /** The commit that made a version, unless it has been trimmed. */
  public Optional<Step> step(Tenant tenant, Version version) {
    Optional<Step> step = storedStep(tenant.number(), version);
    if (step.isEmpty() || !version.equals(FIRST)) {
      return step;
    }
    return policyAt(tenant, FIRST)
        .map(
            first ->
                step.get().toBuilder()
                    .setDifference(PackedChanges.pack(Policy.NONE.differenceTo(first)))
                    .build());
  }

  /** Who made a version, why and from what; cheaper than {@link #step}. */
  public Optional<Provenance> provenance(Tenant tenant, Version version) {
    return storedStep(tenant.number(), version).map(Step::getProvenance);
  }

  /** Empty if the version is yet to come, or has been trimmed. */
  public Optional<Policy> policyAt(Tenant tenant, Version version) {
    return version.value() < 0 || tenant.version().isBefore(version)
        ? Optional.empty()
        : rewind(tenant.number(), tenant.committed(), version, Fabric.EMPTY);
  }

  Optional<Policy> rewind(TenantNumber tenant, Policy from, Version to, Fabric fabric) {
    Policy policy = to.equals(Version.NONE) ? Policy.NONE : from;
    while (to.isBefore(policy.version())) {
      Optional<Step> step = storedStep(tenant, policy.version());
      if (step.isEmpty()) {
        return Optional.empty();
      }
      policy =
          policy.after(
              PackedChanges.unpack(step.get().getDifference(), fabric).inverse(),
              policy.version().plus(-1));
    }
    return Optional.of(policy);
  }

  private Optional<Step> storedStep(TenantNumber tenant, Version version) {
    return Optional.ofNullable(store.get(Keys.step(tenant, version)))
        .map(value -> Keys.parse(Step.parser(), value));
  }

  void add(TenantNumber tenant, Version version, Step step, long timeMs) {
    var kept = step.toBuilder().setTimeMs(timeMs).clearFingerprint();
    if (version.equals(FIRST)) {
      // It would be a second copy of nearly every rule in the fabric, and can be worked out.
      kept.clearDifference();
    }
    store.put(Keys.step(tenant, version), kept.build().toByteArray());
  }

  void add(TenantId tenant, String requestId, Outcome outcome, long ageMs) {
    byte[] key = Keys.outcome(tenant, requestId);
    store.put(key, outcome.toByteArray());
    store.put(
        Keys.expiry(ageMs, key),
        ByteBuffer.allocate(Integer.BYTES).putInt(outcome.getVersion()).array());
  }

  /**
   * Forgets a bounded amount of what has expired. An outcome may be a tick younger than it seems.
   */
  void trim(long ageMs, Retention kept, Function<TenantId, Tenant> tenants) {
    byte[] until = Keys.expiry(Math.max(0, ageMs - Age.TICK_MS - kept.getMs() + 1), new byte[0]);
    if (Arrays.compareUnsigned(trimmedUntil, until) >= 0) {
      return;
    }
    var expired = new ArrayList<Map.Entry<byte[], byte[]>>();
    store.scan(
        trimmedUntil,
        until,
        (key, value) -> expired.add(Map.entry(key, value)) && expired.size() < MAX_TRIMMED_AT_ONCE);
    for (var each : expired) {
      byte[] outcome = Keys.outcomeOfExpiry(each.getKey());
      store.delete(outcome);
      store.delete(each.getKey());
      String name = Keys.rest(outcome);
      trimHistory(
          tenants.apply(new TenantId(name.substring(0, name.indexOf(' ')))),
          new Version(ByteBuffer.wrap(each.getValue()).getInt()),
          kept.getVersions());
    }
    trimmedUntil = expired.size() < MAX_TRIMMED_AT_ONCE ? until : expired.getLast().getKey();
    store.put(Keys.LAST_TRIM, trimmedUntil);
  }

  /** Live versions are rebuilt from the history, and so is a rollback, so their steps must stay. */
  private void trimHistory(Tenant tenant, Version expired, int keptVersions) {
    Version version =
        expired
            .min(tenant.version().plus(-keptVersions))
            .min(tenant.live().getFirst().version())
            .min(tenant.rollback().map(Rollback::to).orElse(expired));
    for (;
        version.value() > 0 && store.get(Keys.step(tenant.number(), version)) != null;
        version = version.plus(-1)) {
      store.delete(Keys.step(tenant.number(), version));
    }
  }
}
