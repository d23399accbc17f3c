package dev.hitless.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.wire.api.TenantSummary;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.StoredTenant;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads and writes tenants in the store, where a tenant's slices come just before the rest of it.
 */
record StoredTenants(Store store, Archive archive, Supplier<Fabric> fabric) {
  record StoredSlice(SwitchId on, Slice slice, Version changedAt) {}

  /** All but its policies. */
  Optional<StoredTenant> header(TenantId id) {
    return Optional.ofNullable(store.get(Keys.tenant(id)))
        .map(value -> Keys.parse(StoredTenant.parser(), value));
  }

  Optional<TenantId> nameOf(TenantNumber number) {
    return Optional.ofNullable(store.get(Keys.numbered(Keys.TENANT_NAMES, number.value())))
        .map(name -> new TenantId(new String(name, UTF_8)));
  }

  Slice committedSlice(TenantId id, SwitchId on) {
    byte[] value = store.get(Keys.slice(id, on));
    return value == null
        ? Slice.EMPTY
        : Slice.fromBytes(ByteBuffer.wrap(value).position(Integer.BYTES));
  }

  /** A finished tenant, without its slices on other switches. */
  Optional<Tenant> asOn(TenantId id, SwitchId on) {
    List<StoredSlice> slice =
        store.get(Keys.slice(id, on)) instanceof byte[] value
            ? List.of(decode(on.value(), value))
            : List.of();
    return header(id)
        .map(header -> Tenant.restored(id, header, List.of(policyOf(slice, header)), fabric.get()));
  }

  Policy committed(TenantId id, StoredTenant header) {
    return policyOf(slices(id), header);
  }

  /** Of its committed policy. Any thread. */
  List<StoredSlice> slices(TenantId id) {
    var slices = new ArrayList<StoredSlice>();
    byte[] prefix = Keys.slices(id);
    store.scan(
        prefix,
        Keys.tenant(id),
        (key, value) ->
            slices.add(
                decode(new String(key, prefix.length, key.length - prefix.length, UTF_8), value)));
    return slices;
  }

  Policy policyOf(List<StoredSlice> slices, StoredTenant header) {
    var policy = new Policy.Builder();
    for (StoredSlice each : slices) {
      policy.add(fabric.get().require(each.on()).id(), each.slice(), each.changedAt());
    }
    return policy.build(versionOf(header));
  }

  static Version versionOf(StoredTenant header) {
    return new Version(header.getLiveList().getLast());
  }

  private static StoredSlice decode(String switchName, byte[] value) {
    var bytes = ByteBuffer.wrap(value);
    var changedAt = new Version(bytes.getInt());
    return new StoredSlice(new SwitchId(switchName), Slice.fromBytes(bytes), changedAt);
  }

  /** Its older live versions are rebuilt from the history. */
  Tenant whole(TenantId id, StoredTenant header, Policy committed) {
    var number = new TenantNumber(header.getNumber());
    var live = new ArrayList<Policy>();
    Policy policy = committed;
    for (int version : header.getLiveList().reversed()) {
      policy =
          archive
              .liveBefore(number, policy, new Version(version), fabric.get())
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "the history of " + id + " lacks live version " + version));
      live.addFirst(policy);
    }
    Tenant tenant = Tenant.restored(id, header, live, fabric.get());
    if (!(tenant.rollback().orElse(null) instanceof Rollback due)) {
      return tenant;
    }
    var steps = new ArrayList<Step>();
    for (Version at = tenant.version();
        !at.isBefore(due.unconfirmed());
        at = at.plus(-1 - steps.getLast().getSkipped())) {
      steps.add(archive.storedStep(number, at).orElseThrow());
    }
    return tenant.reserving(steps.reversed(), fabric.get());
  }

  /** Reads every policy, and needs no index. */
  void forEach(Consumer<Tenant> visitor) {
    var slices = new ArrayList<StoredSlice>();
    store.scan(
        Keys.TENANTS,
        Keys.end(Keys.TENANTS),
        (key, value) -> {
          String name = Keys.rest(key);
          int gap = name.indexOf(' ');
          if (name.endsWith(Keys.NO_SWITCH)) {
            StoredTenant header = Keys.parse(StoredTenant.parser(), value);
            Policy policy = policyOf(slices, header);
            visitor.accept(whole(new TenantId(name.substring(0, gap)), header, policy));
            slices.clear();
          } else {
            slices.add(decode(name.substring(gap + 1), value));
          }
          return true;
        });
  }

  List<TenantSummary> summariesAfter(Optional<TenantId> after, int most) {
    var found = new ArrayList<TenantSummary>();
    store.scan(
        after.map(Keys::summary).map(Keys::after).orElse(Keys.SUMMARIES),
        Keys.end(Keys.SUMMARIES),
        (_, value) -> found.add(Keys.parse(TenantSummary.parser(), value)) && found.size() < most);
    return found;
  }

  void saveHeader(Tenant tenant) {
    store.putLazily(Keys.tenant(tenant.id()), () -> tenant.stored().toByteArray());
  }

  void saveName(Tenant tenant) {
    store.put(
        Keys.numbered(Keys.TENANT_NAMES, tenant.number().value()),
        tenant.id().value().getBytes(UTF_8));
  }

  void saveSummary(Tenant tenant) {
    Policy policy = tenant.committed();
    int attachments = 0;
    for (SwitchId edge : policy.edges()) {
      attachments += policy.sliceOn(edge).attachmentCount();
    }
    var summary =
        TenantSummary.newBuilder()
            .setTenant(tenant.id().value())
            .setTenantNumber(tenant.number().value())
            .setVersion(tenant.version().value())
            .setRuleCount(policy.ruleCount())
            .setAttachmentCount(attachments)
            .setSwitchCount(policy.switches().size());
    if (tenant.isDeleted()) {
      summary.setDeleted(true);
    }
    store.put(Keys.summary(tenant.id()), summary.build().toByteArray());
  }

  /** Stores the slices that a newly committed policy has changed. */
  void saveSlices(TenantId tenant, Policy policy, List<SwitchId> changed) {
    for (SwitchId each : changed) {
      Slice slice = policy.sliceOn(each);
      if (slice.isEmpty()) {
        store.delete(Keys.slice(tenant, each));
      } else {
        Version since = policy.changedAt(each);
        store.putLazily(Keys.slice(tenant, each), () -> encode(slice, since));
      }
    }
  }

  private static byte[] encode(Slice slice, Version since) {
    byte[] entries = slice.toBytes();
    return ByteBuffer.allocate(Integer.BYTES + entries.length)
        .putInt(since.value())
        .put(entries)
        .array();
  }
}
