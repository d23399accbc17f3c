package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Expiry;
import dev.hitless.wire.ledger.HistoryUsage;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.RequestIdUsage;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The part of the ledger that is too large for memory: outcomes by request id, and each tenant's
 * history. Any thread may read it.
 */
public final class Archive {
  /**
   * The promised day, and an hour of slack. The history has room for the largest change twice, and
   * the ids of commits for about 150 a second all day.
   */
  public static final Retention USUAL_RETENTION =
      Retention.newBuilder()
          .setMs(25 * 3_600_000L)
          .setVersions(100)
          .setHistoryBytes(64L << 20)
          .setCommitIdBytes(2L << 30)
          .setRefusalBytes(256L << 20)
          .setTokenTenants(100)
          .setTokenBytes(4L << 30)
          .setTokenTablePercent(50)
          .build();

  /** More than a record adds on average, and few enough not to hold up the next. */
  private static final int MAX_TRIMMED_AT_ONCE = 256;

  private final Store store;
  private final HistoryBudget budget;
  // Only saves work: nothing is stored below it, but the store may be slow to skip deleted keys.
  private byte[] trimmedUntil;

  Archive(Store store) {
    this.store = store;
    budget = new HistoryBudget(store);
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

  public RequestIdUsage usage(String account) {
    return Keys.parse(RequestIdUsage.parser(), store.get(Keys.requestIdUsage(account)));
  }

  /** About what its policies, open wave, history and commits' ids take. Refusals count apart. */
  long storedBytes(Tenant tenant) {
    Policy policy = tenant.committed();
    long entries = policy.switches().stream().mapToLong(id -> policy.sliceOn(id).size()).sum();
    HistoryUsage history = budget.usage(tenant.number());
    return entries * Slice.ENTRY_BYTES * (1 + history.getSavedCount())
        + tenant.open().map(wave -> wave.begin().getSerializedSize()).orElse(0)
        + (history.getOnlyRemnant() ? 0 : history.getBytes())
        + usage(tenant.id().value()).getCommitBytes();
  }

  /** The commit that made a version, unless it has been trimmed. */
  public Optional<Step> step(Tenant tenant, Version version) {
    Optional<Step> step = storedStep(tenant.number(), version);
    if (step.isEmpty() || !isFirst(version, step.get())) {
      return step;
    }
    return policyAt(tenant, version)
        .map(
            first ->
                step.get().toBuilder()
                    .setDifference(PackedChanges.pack(Policy.NONE.differenceTo(first)))
                    .build());
  }

  /**
   * Who made a version, why and from what; cheaper than {@link #step}. One that a restore made has
   * no request id, and the source of the version that it went back to.
   */
  public Optional<Provenance> provenance(Tenant tenant, Version version) {
    return storedStep(tenant.number(), version)
        .flatMap(
            step ->
                step.getRequestId().isEmpty()
                    ? Optional.of(
                        step.getProvenance().toBuilder()
                            .setSource(sourceOf(tenant, before(version, step)))
                            .build())
                    : files().withSource(tenant.number(), step.getProvenance()));
  }

  private String sourceOf(Tenant tenant, Version version) {
    return provenance(tenant, version).map(Provenance::getSource).orElse("");
  }

  /** The same, but it lacks a source that would have to be put together. */
  public Optional<Provenance> storedProvenance(Tenant tenant, Version version) {
    return storedStep(tenant.number(), version).map(Step::getProvenance);
  }

  public StoredFiles files() {
    return new StoredFiles(store, budget);
  }

  /** Whether the last commit up to that version that did anything deleted the tenant. */
  public boolean wasDeletedAt(Tenant tenant, Version version) {
    Version at = version;
    // The first step is stored without its difference.
    while (storedStep(tenant.number(), at).orElse(null) instanceof Step step) {
      if (step.getProvenance().getDeletes() || isFirst(at, step) || !Tenant.isIdle(step)) {
        return step.getProvenance().getDeletes();
      }
      at = before(at, step);
    }
    return false;
  }

  /** The version that this one was made from. Numbers are skipped after a restore. */
  public Version before(Tenant tenant, Version version) {
    return before(version, storedStep(tenant.number(), version).orElse(Step.getDefaultInstance()));
  }

  private static Version before(Version version, Step step) {
    return version.plus(-1 - step.getSkipped());
  }

  private static boolean isFirst(Version version, Step step) {
    return before(version, step).equals(Version.NONE);
  }

  /** Empty if the version is yet to come, was skipped, or has been trimmed. */
  public Optional<Policy> policyAt(Tenant tenant, Version version) {
    return version.value() < 0 || tenant.version().isBefore(version)
        ? Optional.empty()
        : rewind(tenant.number(), tenant.committed(), version, Fabric.EMPTY);
  }

  /** A live version, given the next one. */
  Optional<Policy> liveBefore(TenantNumber tenant, Policy later, Version version, Fabric fabric) {
    return later.version().equals(version)
        ? Optional.of(later)
        : budget
            .saved(tenant, version, later, fabric)
            .or(() -> rewind(tenant, later, version, fabric));
  }

  private Optional<Policy> rewind(TenantNumber tenant, Policy from, Version to, Fabric fabric) {
    Policy policy = to.equals(Version.NONE) ? Policy.NONE : from;
    while (to.isBefore(policy.version())) {
      Optional<Step> step = storedStep(tenant, policy.version());
      if (step.isEmpty() || step.get().getIsRemnant()) {
        return Optional.empty();
      }
      policy =
          policy.after(
              PackedChanges.unpack(step.get().getDifference(), fabric).inverse(),
              before(policy.version(), step.get()));
    }
    return Optional.of(policy).filter(found -> found.version().equals(to));
  }

  Optional<Step> storedStep(TenantNumber tenant, Version version) {
    return Optional.ofNullable(store.get(Keys.step(tenant, version)))
        .map(value -> Keys.parse(Step.parser(), value));
  }

  void add(TenantNumber tenant, Version version, Step step, long timeMs) {
    var kept =
        step.toBuilder().setTimeMs(timeMs).clearFingerprint().clearTokenKey().clearChargedTo();
    if (isFirst(version, step)) {
      // It would be a second copy of nearly every rule in the fabric, and can be worked out.
      kept.clearDifference();
    }
    budget.add(tenant, version, kept.build());
  }

  HistoryBudget history() {
    return budget;
  }

  void add(TenantId tenant, String requestId, Outcome outcome, String account, long ageMs) {
    byte[] key = Keys.outcome(tenant, requestId);
    byte[] value = outcome.toByteArray();
    byte[] expiryKey =
        isDecided(outcome) ? Keys.expiry(ageMs, key) : Keys.bindingExpiry(ageMs, key);
    var expiry =
        Expiry.newBuilder()
            .setVersion(outcome.getVersion())
            .setAccount(account.equals(tenant.value()) ? "" : account);
    expiry.setBytes(
        key.length + value.length + expiryKey.length + expiry.build().getSerializedSize());
    store.put(key, value);
    store.put(expiryKey, expiry.build().toByteArray());
    charge(tenant, expiry.build(), 1);
  }

  private void charge(TenantId tenant, Expiry entry, int sign) {
    String account = entry.getAccount().isEmpty() ? tenant.value() : entry.getAccount();
    RequestIdUsage.Builder usage = usage(account).toBuilder();
    long bytes = (long) sign * entry.getBytes();
    if (entry.getVersion() > 0) {
      usage.setCommitBytes(usage.getCommitBytes() + bytes);
    } else {
      usage.setRefusalBytes(usage.getRefusalBytes() + bytes);
    }
    byte[] value = usage.build().toByteArray();
    if (value.length == 0) {
      store.delete(Keys.requestIdUsage(account));
    } else {
      store.put(Keys.requestIdUsage(account), value);
    }
  }

  /**
   * Forgets a bounded amount of what has expired. An outcome may be a tick younger than it seems.
   *
   * @return by tenant, the latest version whose request id was forgotten
   */
  Map<TenantId, Version> trim(long ageMs, Retention kept) {
    byte[] until =
        Keys.expiry(Math.max(0, ageMs - LedgerClock.TICK_MS - kept.getMs() + 1), new byte[0]);
    if (Arrays.compareUnsigned(trimmedUntil, until) >= 0) {
      return Map.of();
    }
    var expired = new ArrayList<Map.Entry<byte[], byte[]>>();
    store.scan(
        trimmedUntil,
        until,
        (key, value) -> expired.add(Map.entry(key, value)) && expired.size() < MAX_TRIMMED_AT_ONCE);
    var expiredVersions = new LinkedHashMap<TenantId, Version>();
    for (var each : expired) {
      byte[] outcome = Keys.outcomeOfExpiry(each.getKey());
      // An outcome that has taken a binding's place has a day of its own.
      if (!Keys.isBindingExpiry(each.getKey())
          || !isDecided(Keys.parse(Outcome.parser(), store.get(outcome)))) {
        store.delete(outcome);
      }
      store.delete(each.getKey());
      String name = Keys.rest(outcome);
      var tenant = new TenantId(name.substring(0, name.indexOf(' ')));
      Expiry entry = Keys.parse(Expiry.parser(), each.getValue());
      charge(tenant, entry, -1);
      if (entry.getVersion() > 0) {
        expiredVersions.merge(tenant, new Version(entry.getVersion()), Version::max);
      }
    }
    trimmedUntil = expired.size() < MAX_TRIMMED_AT_ONCE ? until : expired.getLast().getKey();
    store.put(Keys.LAST_TRIM, trimmedUntil);
    return expiredVersions;
  }
}
