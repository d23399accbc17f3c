package dev.hitless.ledger.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.StoredTenant;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every tenant, and what they add up to on each switch. The sums and the unfinished tenants are in
 * memory. The others are read when they are asked for.
 */
final class Tenants {
  private static final int MIN_READ_IN_PARALLEL = 50;

  private static final int HIGHEST_VERSION = 0;
  private static final int HIGHEST_COUNTED_NUMBER = 1;
  private static final int COUNT = 2;
  private static final int DELETED = 3;

  private record Uncounted(int switches, Runnable counting) {}

  final StoredTenants stored;
  final StoredSums sums;
  private final Archive archive;
  private final TenantCache finished;
  // A commit looks its tenant up a dozen times, and a sorted map would miss the cache at each step.
  private final Map<TenantId, Tenant> unfinishedByName = new HashMap<>();
  private final Map<TenantNumber, Tenant> unfinishedByNumber = new HashMap<>();
  private final SortedSet<TenantId> unfinishedNames = new TreeSet<>();
  private final Map<TenantId, String> tokensOfReturning = new HashMap<>();
  private final Map<SwitchId, SwitchTotals> holdings = new HashMap<>();

  private @Nullable Uncounted uncounted;
  private int shards;
  private DigestKey key = new DigestKey(0, 0);

  Tenants(Store store, Archive archive, Supplier<Fabric> fabric) {
    this.archive = archive;
    stored = new StoredTenants(store, archive, fabric);
    sums = new StoredSums(store);
    finished = new TenantCache(stored);
  }

  /**
   * The number of shards and the key are fixed by the first ownership map, before there is any
   * tenant.
   */
  void found(Ownership ownership) {
    if (shards < ownership.shardCount()) {
      shards = ownership.shardCount();
      key = ownership.digestKey();
      holdings.clear();
    }
  }

  /** Takes up the index, and the unfinished tenants. */
  void load() {
    sums.load();
    IntSet numbers = sums.named("unfinished").all().keySet();
    // Under load, wide tenants have hundreds of old versions to rebuild.
    (numbers.size() < MIN_READ_IN_PARALLEL ? numbers.intStream() : numbers.intParallelStream())
        .mapToObj(this::read)
        .toList()
        .forEach(tenant -> hold(Tenant.unborn(tenant.id()), tenant));
  }

  private Tenant read(int number) {
    TenantId id = stored.nameOf(new TenantNumber(number)).orElseThrow();
    StoredTenant header = stored.header(id).orElseThrow();
    return stored.whole(id, header, stored.committed(id, header));
  }

  /** Makes the index afresh, from every policy. */
  void recountAll() {
    Store store = stored.store();
    var outdated = new ArrayList<byte[]>();
    store.scan(Keys.INDEX, Keys.end(Keys.INDEX), (each, _) -> outdated.add(each));
    outdated.forEach(store::delete);
    sums.recount(() -> stored.forEach(this::count));
  }

  private void count(Tenant tenant) {
    Tenant unborn = Tenant.unborn(tenant.id());
    index(unborn, tenant);
    var switches = new LinkedHashSet<>(tenant.committed().switches());
    switches.addAll(tenant.untidy());
    recount(unborn, tenant, switches);
  }

  /** In the order of their names. Going through them reads every policy. */
  Collection<Tenant> all() {
    return new AbstractCollection<>() {
      @Override
      public Iterator<Tenant> iterator() {
        return stored.summariesAfter(Optional.empty(), Integer.MAX_VALUE).stream()
            .map(each -> find(new TenantId(each.getTenant())).orElseThrow())
            .iterator();
      }

      @Override
      public int size() {
        return (int) overall().get(COUNT);
      }
    };
  }

  /** A live view, in the order of their names. */
  Collection<Tenant> unfinished() {
    return Collections.unmodifiableCollection(
        Collections2.transform(unfinishedNames, id -> requireNonNull(unfinishedByName.get(id))));
  }

  ReadAhead readAhead() {
    return finished.readAhead;
  }

  Optional<Tenant> findUnfinished(TenantNumber number) {
    return Optional.ofNullable(unfinishedByNumber.get(number));
  }

  Optional<Tenant> find(TenantId id) {
    Tenant unfinished = unfinishedByName.get(id);
    return unfinished != null ? Optional.of(unfinished) : finished.find(id);
  }

  Optional<Tenant> findAsOn(TenantId id, SwitchId on) {
    return unfinishedByName.containsKey(id) || finished.holds(id) ? find(id) : stored.asOn(id, on);
  }

  Optional<Tenant> find(TenantNumber number) {
    return findUnfinished(number).or(() -> stored.nameOf(number).flatMap(finished::find));
  }

  /** Those that may have more on the switch than their committed slices. */
  Stream<Tenant> untidyOn(SwitchId switchId) {
    return on(switchId).tenants().stream()
        .flatMap(number -> findUnfinished(number).stream())
        .filter(tenant -> tenant.untidy().contains(switchId));
  }

  /** The slices of all its rows there, without reading any other. */
  List<Slice> slicesOn(SwitchId switchId, TenantNumber number) {
    return findUnfinished(number)
        .map(tenant -> tenant.sliceOn(switchId).generations())
        .orElseGet(
            () ->
                List.of(
                    stored
                        .committedSlice(stored.nameOf(number).orElseThrow(), switchId)
                        .asFlows()));
  }

  SwitchTotals on(SwitchId switchId) {
    catchUp();
    return totalsOf(switchId);
  }

  DigestKey keyOf(SwitchId switchId) {
    return totalsOf(switchId).key;
  }

  /**
   * For the last thing that a record does to the switches' sums. It is done when any of them is
   * read, or else when the record ends, so the record's writes can leave first.
   */
  void putOff(int switches, Runnable counting) {
    catchUp();
    uncounted = new Uncounted(switches, counting);
  }

  int uncountedSwitches() {
    return uncounted == null ? 0 : uncounted.switches();
  }

  void endRecord() {
    catchUp();
    sums.endRecord();
  }

  private void catchUp() {
    if (uncounted instanceof Uncounted(_, Runnable counting)) {
      uncounted = null;
      counting.run();
    }
  }

  private SwitchTotals totalsOf(SwitchId switchId) {
    SwitchTotals totals = holdings.get(switchId);
    if (totals == null) {
      totals = new SwitchTotals(switchId, sums, shards, key.forSwitch(switchId));
      holdings.put(switchId, totals);
    }
    return totals;
  }

  /** A new tenant with the shard's next number, which is above what a restore has skipped to. */
  Tenant create(TenantId id, int shard, TenantNumber skippedTo) {
    int place = skippedTo.value() / shards + (int) sums.named("tenants by shard").get(shard) + 1;
    return new Tenant(
        id, new TenantNumber(Math.addExact(Math.multiplyExact(place, shards), shard)));
  }

  /**
   * A new tenant with a number of the shard that the seed picks. A count would repeat the numbers
   * of a lost history, which a switch that nobody has heard from may still be stamping.
   */
  Tenant draw(TenantId id, int shard, long seed) {
    int first = Math.ceilDiv(TenantNumber.FIRST_DRAWN, shards);
    int places = Integer.MAX_VALUE / shards - first;
    for (long attempt = seed; ; attempt++) {
      int place = first + Math.floorMod(HashCommon.murmurHash3(attempt), places);
      var number = new TenantNumber(place * shards + shard);
      if (stored.nameOf(number).isEmpty()) {
        return new Tenant(id, number);
      }
    }
  }

  TokenUse useOf(String token) {
    return new TokenUse(token, sums);
  }

  /** The token that it is charged to, without reading its policy. */
  String tokenOf(TenantNumber number) {
    return findUnfinished(number)
        .map(Tenant::chargedTo)
        .or(() -> stored.nameOf(number).flatMap(stored::header).map(StoredTenant::getChargedTo))
        .orElse("");
  }

  /** Empty unless it is deleted, and its owner has nothing left to do. No other policy is read. */
  Optional<Tenant> findGone(TenantNumber number) {
    return stored
        .nameOf(number)
        .filter(id -> !unfinishedByName.containsKey(id))
        .filter(id -> stored.header(id).orElseThrow().getDeleted())
        .flatMap(finished::find);
  }

  /** The token's other tenants that are deleted, and may come back without asking again. */
  long returningBeside(TenantId id, String token) {
    return tokensOfReturning.entrySet().stream()
        .filter(each -> each.getValue().equals(token) && !each.getKey().equals(id))
        .count();
  }

  /** Call it whenever the archive has changed what it holds of the tenant. */
  void measure(Tenant tenant) {
    if (!tenant.chargedTo().isEmpty()) {
      useOf(tenant.chargedTo()).setBytes(tenant.number(), archive.storedBytes(tenant));
    }
  }

  /** The request ids of its commits up to that one have expired. Mostly no policy is read. */
  void trimHistory(TenantId id, Version expired, Retention kept, int level) {
    StoredTenant header = unfinishedByName.containsKey(id) ? null : stored.header(id).orElseThrow();
    if (header != null
        && header.getLiveCount() == 1
        && header.getChargedTo().isEmpty()
        && header.getUnconfirmed() == 0) {
      archive
          .history()
          .trim(
              new TenantNumber(header.getNumber()),
              StoredTenants.versionOf(header),
              List.of(),
              expired,
              kept,
              level);
    } else {
      Tenant tenant = find(id).orElseThrow();
      // Edits may have followed an unconfirmed version, whose rollback needs all steps since.
      Version needed =
          tenant
              .rollback()
              .filter(due -> due.unconfirmed().isBefore(tenant.version()))
              .map(Rollback::to)
              .orElse(tenant.version());
      archive.history().trim(tenant.number(), needed, tenant.live(), expired, kept, level);
      measure(tenant);
    }
  }

  int countWithoutDeleted() {
    return (int) (overall().get(COUNT) - overall().get(DELETED));
  }

  Version highestVersion() {
    return new Version((int) overall().get(HIGHEST_VERSION));
  }

  TenantNumber highestCountedNumber() {
    return new TenantNumber((int) overall().get(HIGHEST_COUNTED_NUMBER));
  }

  private StoredSums.Sums overall() {
    return sums.named("all tenants");
  }

  /** Moves the switches' sums from one state of a tenant to the next, which differ only there. */
  Tenant recount(Tenant before, Tenant after, Collection<SwitchId> switches) {
    switches.forEach(each -> on(each).recount(each, before, after));
    return after;
  }

  void save(Tenant tenant) {
    Tenant before = find(tenant.id()).orElseGet(() -> Tenant.unborn(tenant.id()));
    stored.saveHeader(tenant);
    index(before, tenant);
  }

  private void index(Tenant before, Tenant tenant) {
    int number = tenant.number().value();
    boolean isNew = before.number().value() != number;
    if (isNew) {
      stored.saveName(tenant);
      overall().add(COUNT, 1);
      sums.named("tenants by shard").add(tenant.number().shard(shards), 1);
      raise(HIGHEST_COUNTED_NUMBER, number < TenantNumber.FIRST_DRAWN ? number : 0);
    }
    if (isNew || !before.version().equals(tenant.version())) {
      stored.saveSummary(tenant);
      raise(HIGHEST_VERSION, tenant.version().value());
    }
    if (before.isDeleted() != tenant.isDeleted()) {
      overall().add(DELETED, tenant.isDeleted() ? 1 : -1);
    }
    if (!tenant.chargedTo().isEmpty()) {
      boolean passesOn =
          before.isDeleted()
              && !before.chargedTo().isEmpty()
              && !before.chargedTo().equals(tenant.chargedTo());
      Tenant counted = passesOn ? before.charging("") : before;
      if (passesOn) {
        useOf(before.chargedTo()).recount(before, counted);
        useOf(before.chargedTo()).setBytes(tenant.number(), 0);
      }
      useOf(tenant.chargedTo()).recount(counted, tenant);
      measure(tenant);
    }
    sums.named("unfinished").set(number, tenant.isUnfinished() ? 1 : 0);
    hold(before, tenant);
  }

  private void raise(int highest, int value) {
    overall().set(highest, Math.max(overall().get(highest), value));
  }

  private void hold(Tenant before, Tenant tenant) {
    for (SwitchId each : before.reserved().keySet()) {
      on(each).reservations.remove(each, before);
      on(each).revision++;
    }
    tenant.reserved().keySet().forEach(each -> on(each).reservations.add(each, tenant));
    if (tenant.mayReturn()) {
      tokensOfReturning.put(tenant.id(), tenant.chargedTo());
    } else if (before.mayReturn()) {
      tokensOfReturning.remove(tenant.id());
    }
    if (tenant.isUnfinished()) {
      unfinishedByNumber.put(tenant.number(), tenant);
      if (unfinishedByName.put(tenant.id(), tenant) == null) {
        unfinishedNames.add(tenant.id());
        finished.release(tenant);
      }
    } else {
      unfinishedByNumber.remove(tenant.number());
      unfinishedByName.remove(tenant.id());
      unfinishedNames.remove(tenant.id());
      finished.put(tenant);
    }
  }
}
