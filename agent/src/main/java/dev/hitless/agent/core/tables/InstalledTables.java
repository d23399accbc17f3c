package dev.hitless.agent.core.tables;

import dev.hitless.agent.core.pipeline.AttachmentFlows;
import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.Mark;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tenants' entries on one switch, with the sums over them kept up to date. */
public final class InstalledTables {
  private final Int2ObjectMap<InstalledSlice> holdings = new Int2ObjectOpenHashMap<>();

  /** How each holding looked in a dump, if it has been seen in one since it last changed. */
  private final Int2LongMap fingerprints = new Int2LongOpenHashMap();

  private final Int2IntMap tenantByPlace = new Int2IntOpenHashMap();
  private final SortedMap<Integer, Integer> placesByPort = new TreeMap<>();
  private Map<Integer, String> interfaceIds = Map.of();
  private boolean hasIdAtTwoPorts;

  /** The tenants for which {@link Succession#mayBeIn} holds. */
  private final Set<Integer> withSuccessions = new HashSet<>();

  /** The tenants that have IPv6 addresses here, which are asked for at every check. */
  private final IntSet withIpv6 = new IntRBTreeSet();

  private final Zones zones = new Zones();
  private FlowDump.Key fingerprintKey = FlowDump.Key.OF_THIS_PROCESS;
  private Usage usage = Usage.NONE;
  private Mark mark = Mark.getDefaultInstance();
  private Mark newestMark = mark;

  /** The key of the sums, which are kept from when they are first asked for. */
  private @Nullable DigestKey summedUnder;

  private long[] shardDigests = new long[0];

  public InstalledSlice of(TenantNumber tenant) {
    return holdings.getOrDefault(tenant.value(), InstalledSlice.NOTHING);
  }

  public Zones zones() {
    return zones;
  }

  public Usage usage() {
    return usage;
  }

  /** That of the newest record of the ledger under which anything here was changed. */
  public Mark mark() {
    return mark;
  }

  public void setMark(Mark next) {
    mark = next;
    expectMark(next);
  }

  /** It is being written, and the answer may never come. */
  public void expectMark(Mark next) {
    newestMark = isNewer(next, newestMark) ? next : newestMark;
  }

  /** Of all that they have had. A release may have put an older one in its place. */
  public Mark newestMark() {
    return newestMark;
  }

  /** Owners lag differently, so a write may name an older record than the last did. */
  public void raiseMark(Mark offered) {
    if (isNewer(offered, mark)) {
      setMark(offered);
    }
  }

  public static boolean isNewer(Mark one, Mark other) {
    return one.getEpoch() == other.getEpoch()
        ? one.getPosition() > other.getPosition()
        : one.getEpoch() > other.getEpoch();
  }

  public boolean isEmpty() {
    return holdings.isEmpty();
  }

  public List<TenantNumber> tenants() {
    return holdings.keySet().intStream().sorted().mapToObj(TenantNumber::new).toList();
  }

  /** 0 if there is none. */
  public int highestTenant() {
    return holdings.keySet().intStream().max().orElse(0);
  }

  /** That any row or stamp names. */
  public int highestVersion() {
    return holdings.values().stream()
        .map(InstalledSlice::live)
        .filter(live -> !live.isAbsent())
        .mapToInt(live -> live.rows().getLast().version().max(live.stamp().version()).value())
        .max()
        .orElse(0);
  }

  /** The ports that have attachments. */
  public Set<Integer> edgePorts() {
    return Collections.unmodifiableSet(placesByPort.keySet());
  }

  /** Without their addresses. */
  public Stream<Attachment> attachmentsAt(int port) {
    return IntStream.rangeClosed(1, Attachment.UNTAGGED)
        .mapToObj(vlan -> new Attachment(port, vlan, Attachment.NO_MAC))
        .filter(each -> tenantByPlace.containsKey(each.place()))
        .limit(placesByPort.getOrDefault(port, 0));
  }

  /** The numbers of those that have a {@linkplain #isCurrent current} attachment there. */
  public Set<Integer> tenantsAt(int port) {
    return attachmentsAt(port)
        .filter(this::isCurrent)
        .map(each -> tenantByPlace.get(each.place()))
        .collect(Collectors.toSet());
  }

  /** The attachment at that place, as the version that is stamped there has it. */
  public Optional<Attachment> admittingAt(Attachment place) {
    LiveSlice live =
        holdings.getOrDefault(tenantByPlace.get(place.place()), InstalledSlice.NOTHING).serving();
    return live.seenBy(live.stamp()).attachmentAt(place.port(), place.vlan());
  }

  /** The attachment at that place, as each live version has it. */
  public Stream<Attachment> liveAt(Attachment place) {
    return holdings
        .getOrDefault(tenantByPlace.get(place.place()), InstalledSlice.NOTHING)
        .serving()
        .generations()
        .stream()
        .flatMap(slice -> slice.attachmentAt(place.port(), place.vlan()).stream());
  }

  /** The attachments with IPv6 addresses, of each live version up to the one that is stamped. */
  public Stream<Attachment> stampedIpv6() {
    return withIpv6
        .intStream()
        .mapToObj(holdings::get)
        .map(InstalledSlice::serving)
        .flatMap(
            live ->
                live.rows().stream()
                    .filter(row -> !live.stamp().version().isBefore(row.version()))
                    .map(LiveSlice.Row::slice))
        .filter(Slice::hasIpv6Addresses)
        .flatMap(slice -> slice.attachments().stream())
        .filter(each -> each.addressing().hasIpv6());
  }

  /** As {@link InstalledSlice#isCurrent}. What is damaged may be. */
  public boolean isCurrent(Attachment place) {
    InstalledSlice owner = holdings.get(tenantByPlace.get(place.place()));
    return owner != null && (owner instanceof InstalledSlice.Damaged || owner.isCurrent(place));
  }

  /** Why the tenant can't hold that instead, counting all of its live versions. */
  public Optional<String> overflow(TenantNumber tenant, InstalledSlice next, int capacity) {
    return usage.overflow(usage.replace(of(tenant).usage(), next.usage()), capacity);
  }

  /** An attachment of the holding whose place another tenant's slice still takes. */
  public Optional<Attachment> contested(TenantNumber tenant, InstalledSlice next) {
    return next.claims().stream()
        .filter(
            claim -> tenantByPlace.getOrDefault(claim.place(), tenant.value()) != tenant.value())
        .findFirst();
  }

  public void put(TenantNumber tenant, InstalledSlice next) {
    InstalledSlice old = of(tenant);
    fingerprints.remove(tenant.value());
    usage = usage.replace(old.usage(), next.usage());
    zones.replace(tenant, old.zone(), next.zone());
    if (summedUnder != null) {
      shardDigests[tenant.shard(shardDigests.length)] +=
          next.digest(tenant, summedUnder) - old.digest(tenant, summedUnder);
    }
    for (Attachment claim : old.claims()) {
      if (tenantByPlace.remove(claim.place(), tenant.value())) {
        placesByPort.computeIfPresent(claim.port(), (_, count) -> count == 1 ? null : count - 1);
      }
    }
    for (Attachment claim : next.claims()) {
      if (tenantByPlace.put(claim.place(), tenant.value()) == 0) {
        placesByPort.merge(claim.port(), 1, Integer::sum);
      }
    }
    noteInterfaceIds(old, next);
    withSuccessions.remove(tenant.value());
    if (Succession.mayBeIn(next.serving())) {
      withSuccessions.add(tenant.value());
    }
    withIpv6.remove(tenant.value());
    for (LiveSlice.Row row : next.serving().rows()) {
      if (row.slice().hasIpv6Addresses()) {
        withIpv6.add(tenant.value());
      }
    }
    if (next.equals(InstalledSlice.NOTHING)) {
      holdings.remove(tenant.value());
    } else {
      holdings.put(tenant.value(), next);
    }
  }

  /** The part that has the agent's own entries with that match, if it has any. */
  public TablePartition partAt(int table, FlowMatch match) {
    if (GuardEntries.mayBeAt(table, match)) {
      return TablePartition.FIXTURES;
    } else if (!AttachmentFlows.goesByPlace(table, match)) {
      return TablePartition.of(PipelineLayout.tenantMatchedBy(match));
    }
    try {
      return TablePartition.of(tenantByPlace.get(AttachmentFlows.placeMatchedBy(match).place()));
    } catch (InvalidPolicyException noSuchPlace) {
      return TablePartition.FIXTURES;
    }
  }

  /** Takes the earlier tables' word wherever that is whole, and returns the parts that differed. */
  public Set<TablePartition> revertTo(InstalledTables earlier) {
    mark = earlier.mark;
    var tenants = new TreeSet<>(holdings.keySet());
    tenants.addAll(earlier.holdings.keySet());
    var differing = new HashSet<TablePartition>();
    for (int number : tenants) {
      var tenant = new TenantNumber(number);
      if (earlier.of(tenant) instanceof InstalledSlice.Intact whole && !whole.equals(of(tenant))) {
        put(tenant, whole);
        differing.add(TablePartition.of(number));
      }
    }
    return differing;
  }

  /** Takes such holdings to be nothing from now on, and returns their parts. */
  public Set<TablePartition> forget(Predicate<InstalledSlice> which) {
    var parts = new HashSet<TablePartition>();
    for (int number : holdings.keySet().toIntArray()) {
      if (which.test(holdings.get(number))) {
        put(new TenantNumber(number), InstalledSlice.NOTHING);
        parts.add(TablePartition.of(number));
      }
    }
    return parts;
  }

  /** What is damaged is left out, since only the switch can show it. */
  public TableCopy copy(DatapathId datapath, long generation) {
    var slices = new ArrayList<TableCopy.Held>(holdings.size());
    var unvouched = new BitSet();
    for (var each : holdings.int2ObjectEntrySet()) {
      int tenant = each.getIntKey();
      if (each.getValue() instanceof InstalledSlice.Intact whole) {
        OptionalLong fingerprint =
            fingerprints.containsKey(tenant)
                ? OptionalLong.of(fingerprints.get(tenant))
                : OptionalLong.empty();
        slices.add(new TableCopy.Held(new TenantNumber(tenant), whole, fingerprint));
      } else {
        unvouched.set(TablePartition.of(tenant).index());
      }
    }
    return new TableCopy(
        datapath,
        generation,
        slices,
        unvouched.stream().mapToObj(TablePartition::new).toList(),
        fingerprintKey,
        Optional.ofNullable(summedUnder)
            .map(key -> new TableCopy.Summing(shardDigests.length, key)));
  }

  /** For tables that are empty. The sums are made now, so that the first survey needn't wait. */
  public void fillFrom(TableCopy copy) {
    fingerprintKey = copy.fingerprintKey();
    copy.summing().ifPresent(summing -> shardDigests(summing.shardCount(), summing.key()));
    for (TableCopy.Held held : copy.slices()) {
      put(held.tenant(), held.slice());
      held.fingerprint().ifPresent(seen -> fingerprints.put(held.tenant().value(), seen));
    }
  }

  FlowDump.Key fingerprintKey() {
    return fingerprintKey;
  }

  /** Notes how the holdings look that a reading found as they are remembered. */
  public void recognise(PartitionDump reading) {
    for (Int2LongMap.Entry seen : reading.fingerprints().int2LongEntrySet()) {
      int tenant = seen.getIntKey();
      if (Objects.equals(holdings.get(tenant), reading.holdings().get(tenant))) {
        fingerprints.put(tenant, seen.getLongValue());
      }
    }
  }

  /** The tenant's holding, if entries with that fingerprint are known to be it. */
  Optional<InstalledSlice> recognised(int tenant, long fingerprint) {
    return fingerprints.getOrDefault(tenant, ~fingerprint) == fingerprint
        ? Optional.of(holdings.get(tenant))
        : Optional.empty();
  }

  /** The tenants for whom the switch holds something else than is remembered, and what. */
  public SortedMap<TenantNumber, InstalledSlice> driftIn(PartitionDump reading) {
    var found = new TreeMap<TenantNumber, InstalledSlice>();
    reading
        .holdings()
        .forEach(
            (tenant, holding) -> {
              if (!holding.equals(holdings.get((int) tenant))) {
                found.put(new TenantNumber(tenant), holding);
              }
            });
    holdings
        .keySet()
        .forEach(
            tenant -> {
              if (reading.part().has(tenant) && !reading.holdings().containsKey(tenant)) {
                found.put(new TenantNumber(tenant), InstalledSlice.NOTHING);
              }
            });
    return found;
  }

  /** Takes the switch's word, and says whether that changed any digest that was asked for. */
  public boolean adopt(Map<TenantNumber, InstalledSlice> drift) {
    boolean changed = false;
    for (var entry : drift.entrySet()) {
      TenantNumber tenant = entry.getKey();
      changed |=
          summedUnder != null
              && of(tenant).digest(tenant, summedUnder)
                  != entry.getValue().digest(tenant, summedUnder);
      put(tenant, entry.getValue());
    }
    return changed;
  }

  /** For each shard, the sum of its slices' digests. */
  public List<Long> shardDigests(int shardCount, DigestKey key) {
    if (shardDigests.length != shardCount || !key.equals(summedUnder)) {
      summedUnder = key;
      shardDigests = new long[shardCount];
      digests(_ -> true, key)
          .forEach((tenant, digest) -> shardDigests[tenant.shard(shardCount)] += digest);
    }
    return Arrays.stream(shardDigests).boxed().toList();
  }

  public SortedMap<TenantNumber, Long> digests(Predicate<TenantNumber> wanted, DigestKey key) {
    var digests = new TreeMap<TenantNumber, Long>();
    for (var entry : holdings.int2ObjectEntrySet()) {
      var tenant = new TenantNumber(entry.getIntKey());
      if (wanted.test(tenant)) {
        digests.put(tenant, entry.getValue().digest(tenant, key));
      }
    }
    return digests;
  }

  /**
   * By port, the id of the interface that its attachment names. It is empty while two versions name
   * different ones. The map never changes: there is a new one.
   */
  public Map<Integer, String> interfaceIds() {
    return interfaceIds;
  }

  /** Whether the ports' entries may depend on which version some tenant stamps. */
  public boolean hasSuccessions() {
    return !withSuccessions.isEmpty() || hasIdAtTwoPorts;
  }

  /** Whether those ports are a {@link Succession}, and no other tenant uses the first. */
  public boolean areSuccessive(int other, int named) {
    int tenant = tenantAt(untaggedAt(named));
    return hasSuccessions()
        && holdings.get(tenant) instanceof InstalledSlice holding
        && Set.of(tenant).containsAll(tenantsAt(other))
        && Succession.isIn(holding.serving(), other, named);
  }

  /** Whether the version that is stamped has an untagged attachment there, as a named one is. */
  public boolean admitsUntagged(int port) {
    return admittingAt(untaggedAt(port)).isPresent();
  }

  /** Whether any live version has one. */
  public boolean hasUntagged(int port) {
    return tenantAt(untaggedAt(port)) != 0;
  }

  /** The number of the one that takes that place; 0 if none. */
  public int tenantAt(Attachment place) {
    return tenantByPlace.get(place.place());
  }

  private static Attachment untaggedAt(int port) {
    return new Attachment(port, Attachment.UNTAGGED, Attachment.NO_MAC);
  }

  /** Damaged entries go on forwarding, and may have lost those that show their ids. */
  private void noteInterfaceIds(InstalledSlice old, InstalledSlice next) {
    if (interfaceIds.isEmpty()
        && next.serving().rows().stream()
            .allMatch(row -> row.slice().attachmentsWithIds().findAny().isEmpty())) {
      return;
    }
    var ids = new HashMap<>(interfaceIds);
    for (Attachment claim : old.claims()) {
      if (claim.vlan() == Attachment.UNTAGGED
          && !(next instanceof InstalledSlice.Damaged
              && tenantByPlace.containsKey(claim.place()))) {
        ids.remove(claim.port());
      }
    }
    for (Attachment claim : next.claims()) {
      if (!claim.interfaceId().isEmpty()) {
        ids.merge(
            claim.port(),
            claim.interfaceId(),
            (one, other) -> one.equals(other) ? one : InterfaceIds.NONE);
      }
    }
    if (!ids.equals(interfaceIds)) {
      interfaceIds = Map.copyOf(ids);
      hasIdAtTwoPorts = new HashSet<>(ids.values()).size() < ids.size();
    }
  }
}
