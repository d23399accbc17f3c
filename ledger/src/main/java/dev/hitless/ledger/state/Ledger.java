package dev.hitless.ledger.state;

import com.google.protobuf.ByteString;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.GuardSet;
import dev.hitless.wire.agent.KnownPorts;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.api.TenantSummary;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.CallNote;
import dev.hitless.wire.ledger.DoubtRecord;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.OwnershipRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Reinstatement;
import dev.hitless.wire.ledger.RestoreRecord;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.StoredOwnership;
import dev.hitless.wire.ledger.TenantRecord;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state. Only {@link #apply} changes it, and every replica that applies the same
 * records has the same state. Confined to one thread; what it hands out is immutable unless said
 * otherwise.
 */
public final class Ledger {
  /** Its owner carries out a restore, for all shards. */
  public static final int RESTORING_SHARD = 0;

  private final Store store;
  private final LedgerClock ledgerClock;
  private final Archive archive;
  private final RecentCommits recentCommits;
  private final AbandonedRollbacks abandonedRollbacks;
  private final AdminState administration;
  private final Tenants tenants;
  private final Marks marks;
  private final OutcomeTrail madeCommits;
  private final OutcomeTrail refusedCommits;
  private final AdminCallOutcomes calls;
  private Ownership ownership;

  // Every order carries both seals. They are worked out once after each record.
  private @Nullable Mark sealedMark;
  private long ownEpochSeal;

  /** Takes up the state that the store holds. */
  public Ledger(Store store) {
    this.store = store;
    ledgerClock = new LedgerClock(store);
    archive = new Archive(store);
    recentCommits = new RecentCommits(store);
    abandonedRollbacks = new AbandonedRollbacks(store);
    madeCommits = new OutcomeTrail(store, false);
    refusedCommits = new OutcomeTrail(store, true);
    administration = new AdminState(store, () -> ownership().level());
    calls = new AdminCallOutcomes(store, ledgerClock);
    marks = new Marks(store, Marks.MAX_RECORDS, Marks.MAX_EPOCHS);
    byte[] map = store.get(Keys.OWNERSHIP);
    ownership =
        map == null ? Ownership.NONE : new Ownership(Keys.parse(StoredOwnership.parser(), map));
    requireUnderstood(ownership.level());
    tenants = new Tenants(store, archive, administration::fabric);
    tenants.found(ownership);
    if (marks.isIndexed()) {
      tenants.load();
    } else {
      tenants.recountAll();
      marks.setIndexed(true);
    }
  }

  /**
   * Works the sums out afresh from every policy, and names one that is otherwise. It takes long and
   * spoils the store, so it is for a copy.
   */
  public Optional<String> findWrongSum() {
    var afresh = new Tenants(store, archive, administration::fabric);
    afresh.found(ownership);
    afresh.recountAll();
    return afresh.sums.differenceFrom(tenants.sums);
  }

  /** Only under such keys do the stores of two replicas differ. */
  public static boolean holdsSums(byte[] key) {
    return Keys.startsWith(key, Keys.WHOLE_SUMS) || Keys.startsWith(key, Keys.LISTED_SUMS);
  }

  /** Has the next start work the sums out afresh. */
  public void distrustSums() {
    marks.setIndexed(false);
  }

  public Applied apply(LedgerRecord record) {
    Applied applied = beginApplying(record, Optional.empty());
    finishApplying();
    return applied;
  }

  /**
   * The first half of {@link #apply}. Every question then gets the answer that it would get after
   * the second, but the store lacks part of the record.
   *
   * @param drafted what the record's wave makes of the committed policy, if its author is this
   *     replica's controller, which has worked that out already
   */
  public Applied beginApplying(LedgerRecord record, Optional<Policy> drafted) {
    Applied applied = carryOut(record, drafted);
    sealedMark = null;
    ownEpochSeal = 0;
    if (!(applied instanceof Applied.Stale) && !changesOnlyTheNote(record)) {
      marks.add(record, ownership.epoch());
    }
    return applied;
  }

  /** How many switches' sums {@link #finishApplying} would have to count. */
  public int uncountedSwitches() {
    return tenants.uncountedSwitches();
  }

  public void finishApplying() {
    tenants.endRecord();
  }

  /** Earlier releases find such a record stale, and all replicas must have the same marks. */
  private boolean changesOnlyTheNote(LedgerRecord record) {
    return record.hasNotedStartVouch()
        || (record.hasUnprovenStart() && !has(Feature.UNPROVEN_STARTS));
  }

  private Applied carryOut(LedgerRecord record, Optional<Policy> drafted) {
    requireUnderstood(record.getLevel());
    return switch (record.getKindCase()) {
      case OWNERSHIP -> reassign(record.getOwnership());
      case TENANT ->
          quarantines().awaitsRestore() || quarantines().isUnprovenOnRecord()
              ? new Applied.Stale()
              : advance(record, drafted);
      case ADMIN ->
          record.getAdmin().hasCall() && has(EarlierRules.ADMIN_REQUEST_IDS)
              ? administerOnce(record)
              : administer(record);
      case RESTORE -> restore(record);
      case TICK -> tick(record);
      case BINDINGS -> administration.bind(record.getBindings(), ownership().level());
      case DOUBTS -> noteDoubts(record);
      case FORCED_START -> holdAfterForcedStart(record);
      case UNPROVEN_START -> holdAfterUnprovenStart(record);
      case BEGUN -> {
        refusedCommits.add(record.getBegun());
        yield new Applied.Noted();
      }
      case NOTED_START_VOUCH ->
          quarantines().vouchForNotedStart(record.getNotedStartVouch().getRevision())
              ? new Applied.Administered(Optional.empty())
              : new Applied.Stale();
      case KIND_NOT_SET -> new Applied.Stale();
    };
  }

  private static void requireUnderstood(int level) {
    if (level > FormatLevel.SUPPORTED) {
      throw new IllegalStateException(
          "the ledger is at format level "
              + level
              + " and this release understands "
              + FormatLevel.SUPPORTED
              + ". Upgrade this controller");
    }
  }

  private Applied reassign(OwnershipRecord record) {
    Optional<Ownership> next = ownership.after(record);
    if (next.isEmpty()) {
      return new Applied.Stale();
    }
    if (quarantines().hasNotedStart() && admitsAnEarlierRelease(record)) {
      quarantines().forgetNotedStart();
    }
    boolean sealed = has(EarlierRules.SEALED_MARKS);
    ownership = next.get();
    if (!sealed && has(EarlierRules.SEALED_MARKS)) {
      administration.onSealsBegun();
    }
    tenants.found(ownership);
    store.put(Keys.OWNERSHIP, ownership.stored().toByteArray());
    return new Applied.Reassigned();
  }

  /**
   * Such a controller serves at once, so a note would protect nothing. And an upgrade, which
   * replays the starts of that release, must not be held by them.
   */
  private boolean admitsAnEarlierRelease(OwnershipRecord record) {
    return record.getMembersList().stream()
        .filter(member -> member.getSupportedLevel() < FormatLevel.EIGHTH_RELEASE)
        .anyMatch(
            member ->
                !ownership.includes(new ControllerId(member.getName()), member.getIncarnation()));
  }

  private Applied holdAfterForcedStart(LedgerRecord record) {
    if (!has(EarlierRules.AUTOMATIC_HOLD)) {
      return new Applied.Stale();
    }
    administration.holdAfterForcedStart(record.getTimeMs());
    return new Applied.Administered(Optional.empty());
  }

  private Applied holdAfterUnprovenStart(LedgerRecord record) {
    if (!has(EarlierRules.NOTED_STARTS)
        || fabric().switches().isEmpty()
        || quarantines().awaitsAcceptance()) {
      return new Applied.Stale();
    } else if (has(Feature.UNPROVEN_STARTS)) {
      administration.holdAfterUnprovenStart(record.getTimeMs());
    } else {
      quarantines().noteUnprovenStart(marks.newest().getPosition(), record.getTimeMs());
    }
    return new Applied.Administered(Optional.empty());
  }

  /** Fenced as rule 10 has it, for each shard that it names. */
  private Applied noteDoubts(LedgerRecord envelope) {
    DoubtRecord record = envelope.getDoubts();
    var author = new ControllerId(envelope.getAuthor());
    boolean owned =
        Stream.concat(record.getWrongList().stream(), record.getRightList().stream())
            .flatMap(each -> each.getShardsList().stream())
            .distinct()
            .allMatch(
                shard ->
                    ownership.gives(shard, author, envelope.getIncarnation())
                        && record.getEpoch() >= ownership.since(shard).value());
    return owned ? wrongSwitches().apply(record, fabric()) : new Applied.Stale();
  }

  private Applied tick(LedgerRecord record) {
    Applied applied = ledgerClock.tick(record, ownership);
    if (applied instanceof Applied.Ticked) {
      trim(record);
      if (has(Feature.RELEASED_DELETIONS)) {
        new DeletedHistories(tenants, archive).makeRoom(ledgerClock.ms(), retentionOf(record));
      }
      administration.expireGuards(ledgerClock.ms());
    }
    return applied;
  }

  /** A refused change leaves nothing for its request id, since its author may try another way. */
  private Applied administerOnce(LedgerRecord record) {
    CallNote note = record.getAdmin().getCall();
    if (!calls.isAsRead(note)) {
      return new Applied.Noted();
    } else if (record.getAdmin().getKindCase() == AdminRecord.KindCase.KIND_NOT_SET) {
      calls.keep(note, has(Feature.CALLS_KEPT_A_DAY));
      return new Applied.Noted();
    }
    Applied applied = administer(record);
    if (note.hasState()
        && applied instanceof Applied.Administered(Optional<Refusal> refusal)
        && refusal.isEmpty()) {
      calls.keep(note, has(Feature.CALLS_KEPT_A_DAY));
    }
    return applied;
  }

  private Applied administer(LedgerRecord record) {
    Applied applied = administration.apply(record, tenants, this);
    if (record.getAdmin().getSetting().getRevokes()
        && applied instanceof Applied.Administered
        && has(EarlierRules.REVOCATION_RECEIPTS)) {
      administration.surveyAll();
    }
    Epoch least = quarantines().leastEpoch(record.getAdmin().getRelease(), ownership.epoch());
    if (ownership.epoch().isBefore(least)) {
      ownership = ownership.skippedTo(least);
      store.put(Keys.OWNERSHIP, ownership.stored().toByteArray());
    }
    return applied;
  }

  /** Fenced as rule 10 has it. Applying one twice does no harm, so it names no revision. */
  private Applied restore(LedgerRecord envelope) {
    RestoreRecord record = envelope.getRestore();
    if (!quarantines().isRestoring()
        || !ownership.gives(
            RESTORING_SHARD, new ControllerId(envelope.getAuthor()), envelope.getIncarnation())
        || record.getEpoch() < ownership.since(RESTORING_SHARD).value()) {
      return new Applied.Stale();
    }
    new RestoreTransition(this, tenants, envelope.getTimeMs()).apply(record);
    if (record.getFinished()) {
      administration.finishRestore(ownership.level());
    }
    return new Applied.Administered(Optional.empty());
  }

  private void trim(LedgerRecord record) {
    archive
        .trim(ledgerClock.ms(), retentionOf(record))
        .forEach(
            (id, expired) ->
                tenants.trimHistory(id, expired, retentionOf(record), ownership.level()));
  }

  static Retention retentionOf(LedgerRecord record) {
    return record.hasRetention() ? record.getRetention() : Archive.USUAL_RETENTION;
  }

  private Applied advance(LedgerRecord envelope, Optional<Policy> drafted) {
    TenantRecord record = envelope.getTenant();
    var id = new TenantId(record.getTenant());
    int shard = ownership.shardOf(id);
    Tenant tenant = tenants.find(id).orElseGet(() -> newTenant(id, shard, envelope));
    // Rule 10: the author has owned the shard ever since it read the tenant, and read it as it is.
    if (!ownership.gives(shard, new ControllerId(envelope.getAuthor()), envelope.getIncarnation())
        || record.getEpoch() < ownership.since(shard).value()
        || record.getReadRevision() != tenant.revision()) {
      return new Applied.Stale();
    }
    // Its author had not applied the raise, so it has checked no token's bounds.
    if (record.hasBegin()
        && envelope.getLevel() == FormatLevel.FIRST_RELEASE
        && has(EarlierRules.TOKEN_BOUNDS)) {
      return new Applied.Stale();
    }
    // Its author may not have applied the revocation yet.
    if (record.hasCommit() && tenant.open().filter(this::hasRevokedToken).isPresent()) {
      return new Applied.Stale();
    }
    long ageMs = ledgerClock.ms();
    var transition = new TenantTransition(this, tenants, envelope, ageMs);
    Tenant next = transition.apply(tenant, record, drafted);
    // A refusal alone doesn't make a tenant, or mistyped names would pile up.
    if (tenant.revision() > 0 || record.hasBegin()) {
      tenants.save(next);
    }
    if (record.hasCommit()) {
      tenants.trimHistory(id, Version.NONE, retentionOf(envelope), ownership.level());
    }
    trim(envelope);
    return new Applied.Advanced(id, transition.outcomes());
  }

  /**
   * Each start of a controller draws its incarnation at random, so no two histories share one. But
   * a guard that has outlived its tenant in a restore must cover that tenant's first packet.
   */
  private Tenant newTenant(TenantId id, int shard, LedgerRecord envelope) {
    Optional<TenantNumber> guarded =
        GuardSpecs.numberOf(id, guards()).filter(number -> nameOf(number).isEmpty());
    if (guarded.isPresent() && has(EarlierRules.NAMES_IN_GUARDS)) {
      return new Tenant(id, guarded.get());
    }
    return !has(EarlierRules.SAFE_RESTORE)
        ? tenants.create(id, shard, skippedToNumber())
        : tenants.draw(
            id,
            shard,
            HashCommon.murmurHash3(envelope.getIncarnation()) ^ envelope.getSequence() << 20);
  }

  /** An owner judges more strictly than the ledger of level 12, whose rules can't change. */
  boolean stops(Tenant tenant, Wave wave) {
    boolean wholePorts = has(Feature.WHOLE_PORTS);
    return obstacleTo(tenant, wave.result(), wave.touched(), wholePorts).isPresent()
        || (wholePorts && stopsEarlierSteps(tenant, wave))
        || leavesItsRollbackNoRoom(tenant, wave);
  }

  private boolean leavesItsRollbackNoRoom(Tenant tenant, Wave wave) {
    if (!wave.keepsWindow() || wave.steps().stream().noneMatch(Step::hasReserves)) {
      return false;
    }
    Reserved reserved = tenant.forRollback().after(wave.steps());
    return obstacleToReserving(tenant, wave.result(), reserved, reserved.slices().keySet())
        .isPresent();
  }

  /** What keeps those switches from having room for that policy and for its rollback. */
  public Optional<Blocker> obstacleToReserving(
      Tenant tenant, Policy result, Reserved reserved, Collection<SwitchId> switches) {
    var obstacles = new ArrayList<Blocker>();
    for (SwitchId each : tenant.rollback().isEmpty() ? List.<SwitchId>of() : switches) {
      SwitchTotals totals = tenants.on(each);
      TableCounts kept = totals.reservations.roomKeptFrom(tenant);
      totals
          .tableUsage
          .admitWithRollback(fabric().require(each), tenant, result, reserved.on(each), kept)
          .ifPresent(obstacles::add);
    }
    return obstacles.stream().min(Comparator.comparing(Blocker::passing));
  }

  /** A later step may give up what one puts, and each still becomes a version. */
  private boolean stopsEarlierSteps(Tenant tenant, Wave wave) {
    return wave.steps().subList(0, wave.steps().size() - 1).stream()
        .flatMap(step -> step.getDifference().getEditsList().stream())
        .anyMatch(
            edit ->
                !claimsOf(tenant, new SwitchId(edit.getSwitch()), true)
                    .obstaclesTo(PackedChanges.unpack(edit.getPut()))
                    .isEmpty());
  }

  private AttachmentClaims claimsOf(Tenant tenant, SwitchId on, boolean wholePorts) {
    return new AttachmentClaims(on, tenant, tenants, ownership.level(), wholePorts);
  }

  /**
   * What keeps a tenant from preparing a policy that differs on those switches: too little room, or
   * another tenant's attachment. A lasting obstacle is preferred to a passing one.
   */
  public Optional<Blocker> obstacleTo(Tenant tenant, Policy result, Collection<SwitchId> switches) {
    return obstacleTo(tenant, result, switches, true);
  }

  private Optional<Blocker> obstacleTo(
      Tenant tenant, Policy result, Collection<SwitchId> switches, boolean wholePorts) {
    int level = ownership.level();
    boolean reserving = EarlierRules.ROLLBACK_RESERVATIONS.isOnAt(level);
    var obstacles = new ArrayList<Blocker>();
    for (SwitchId each : switches) {
      SwitchTotals switchTotals = tenants.on(each);
      obstacles.addAll(claimsOf(tenant, each, wholePorts).obstaclesTo(result.sliceOn(each)));
      TableCounts kept =
          reserving ? switchTotals.reservations.roomKeptFrom(tenant) : new TableCounts();
      Fabric.Switch on = fabric().require(each);
      switchTotals.tableUsage.admit(on, tenant, result, kept).ifPresent(obstacles::add);
      if (EarlierRules.COUNTED_TWINS.isOnAt(level)) {
        new TwinUsage(each, tenants)
            .admit(on.capacity(), tenant, result, kept)
            .ifPresent(obstacles::add);
      }
    }
    return obstacles.stream().min(Comparator.comparing(Blocker::passing));
  }

  /** The other tenants that have that policy's attachments there, in a live or open version. */
  public List<Tenant> holdersOf(Tenant tenant, Policy result, Collection<SwitchId> switches) {
    return switches.stream()
        .flatMap(on -> claimsOf(tenant, on, true).holdersOf(result.sliceOn(on)))
        .filter(number -> !number.equals(tenant.number()))
        .distinct()
        .flatMap(number -> tenants.find(number).stream())
        .toList();
  }

  /** Rises whenever room or attachments on that switch may have been freed or taken. */
  public long useRevision(SwitchId switchId) {
    return tenants.on(switchId).revision;
  }

  /**
   * Whether that policy would have room there if all old versions went but those of some tenants.
   */
  public boolean wouldFit(
      Tenant tenant, Policy result, SwitchId switchId, Predicate<Tenant> keepsOldVersions) {
    SwitchTotals switchTotals = tenants.on(switchId);
    TableCounts kept = switchTotals.reservations.roomKeptFrom(tenant);
    tenants
        .untidyOn(switchId)
        .filter(keepsOldVersions)
        .forEach(other -> kept.add(TableUsage.ofOldVersions(switchId, other), 1));
    return switchTotals.tableUsage.admit(fabric().require(switchId), tenant, result, kept).stream()
        .allMatch(Blocker::passing);
  }

  /** Which of a token's bounds that policy would exceed. Without a token there are none. */
  public Optional<Blocker> boundExceeded(
      String token,
      Tenant tenant,
      Policy result,
      Collection<SwitchId> switches,
      boolean deletesTenant,
      Retention limits) {
    if (token.isEmpty()) {
      return Optional.empty();
    }
    TokenUse use = tenants.useOf(token);
    Tenant counted = tenantOrUnborn(tenant.id());
    return obstacleToCreating(token, tenant, limits)
        .or(
            () ->
                use.obstacleToStoring(limits)
                    .filter(_ -> !onlyDeletes(tenant, result, switches, deletesTenant)))
        .or(
            () ->
                switches.stream()
                    .map(fabric()::require)
                    .flatMap(
                        on ->
                            Stream.concat(
                                use.obstacleOn(on, counted, tenant, result, limits).stream(),
                                has(Feature.TWINS_IN_SHARES)
                                    ? use
                                        .obstacleOfTwins(
                                            new TwinUsage(on.id(), tenants),
                                            on,
                                            counted,
                                            tenant,
                                            result,
                                            limits)
                                        .stream()
                                    : Stream.empty()))
                    .min(Comparator.comparing(Blocker::passing)));
  }

  /** Each takes something away, so they can't go on for ever. */
  private boolean onlyDeletes(
      Tenant tenant, Policy result, Collection<SwitchId> switches, boolean deletesTenant) {
    return has(EarlierRules.DELETES_AT_THE_BOUND)
        && (!switches.isEmpty()
            || (deletesTenant && !tenant.isDeleted() && !tenant.version().equals(Version.NONE)))
        && switches.stream()
            .allMatch(id -> result.sliceOn(id).minus(tenant.committed().sliceOn(id)).isEmpty());
  }

  Optional<Blocker> obstacleToCreating(String token, Tenant tenant, Retention limits) {
    return tenants
        .useOf(token)
        .obstacleToCreating(
            tenant,
            () ->
                has(EarlierRules.RETURNING_TENANTS)
                    ? tenants.returningBeside(tenant.id(), token)
                    : 0,
            limits);
  }

  /** The ports that the policy would give to interfaces, though they serve others. */
  public List<Port> portsTakenFrom(Tenant tenant, Policy result, Collection<SwitchId> switches) {
    return switches.stream()
        .flatMap(on -> claimsOf(tenant, on, true).portsTakenIn(result.sliceOn(on)))
        .toList();
  }

  /** A live view. */
  public PortUsers portUsers() {
    return new PortUsers(tenants);
  }

  /** A live view. */
  public PeerConsents peerConsents() {
    return new PeerConsents(store, tenants);
  }

  /** {@link ClusterId#NONE} until the first controller has joined. */
  public ClusterId clusterId() {
    return new ClusterId(ownership.stored().getFounding().getClusterId());
  }

  /** See {@link LedgerClock}. */
  public long ageMs() {
    return ledgerClock.ms();
  }

  public Ownership ownership() {
    return ownership;
  }

  /** A live view. */
  public RecentCommits recentCommits() {
    return recentCommits;
  }

  public RolledBackTenants rolledBackTenants() {
    return new RolledBackTenants(store);
  }

  /** A live view. */
  public Marks marks() {
    return marks;
  }

  /** The newest mark, as switches are given it. */
  public Mark markForSwitches() {
    Mark newest = marks.newest();
    if (sealedMark == null) {
      sealedMark =
          has(EarlierRules.SEALED_MARKS)
              ? newest.toBuilder().setSeal(sealOf(newest, ownership.level())).build()
              : newest;
    }
    return sealedMark;
  }

  public long sealOfOwnEpoch() {
    ownEpochSeal = ownEpochSeal == 0 ? sealOfEpoch(ownership.epoch()) : ownEpochSeal;
    return ownEpochSeal;
  }

  /**
   * Whether a mark that this ledger lacks is shown by its seal to be made up. Every history of a
   * cluster has the same key, and whatever was lost after this state was sealed if this state is.
   * Marks from before that were looked up when the level was raised, but for those of the switches
   * that were evicted then.
   */
  public boolean disowns(Mark mark, SwitchId shownBy) {
    return has(EarlierRules.SEALED_MARKS)
        && levelThatSealed(mark) == 0
        && !administration.wasEvictedAtRaise(shownBy);
  }

  /** The same, for an epoch that it has not reached. */
  public boolean disowns(Epoch epoch, long seal) {
    return has(EarlierRules.SEALED_MARKS) && seal != sealOfEpoch(epoch);
  }

  /** 0, which stands for none, below format level 5. */
  public long sealOfEpoch(Epoch epoch) {
    return has(EarlierRules.SEALED_MARKS)
        ? ownership.digestKey().seal("epoch " + epoch.value()) | 1
        : 0;
  }

  /** The level to which, by this mark's seal, a history that this ledger has lost was raised. */
  public OptionalInt lostLevelOf(Mark mark) {
    int level = levelThatSealed(mark);
    return level > ownership.level() && !quarantines().isGivenUp(mark)
        ? OptionalInt.of(level)
        : OptionalInt.empty();
  }

  /** 0 if the seal is not this cluster's. */
  private int levelThatSealed(Mark mark) {
    for (int level = FormatLevel.SUPPORTED; EarlierRules.SEALED_MARKS.isOnAt(level); level--) {
      if (mark.getSeal() != 0 && mark.getSeal() == sealOf(mark, level)) {
        return level;
      }
    }
    return 0;
  }

  /** Below its lowest level this build only replays what earlier releases decided. */
  public boolean isTooOldToCommit() {
    return FormatLevel.isTooOld(ownership.level());
  }

  /** Whether each replica holds the cluster after a forced start, with no record proposed. */
  public boolean holdsByItself() {
    return has(EarlierRules.AUTOMATIC_HOLD);
  }

  boolean has(EarlierRules rule) {
    return rule.isOnAt(ownership.level());
  }

  /** The level that this ledger has reached decides, and never the newest that this build knows. */
  public boolean has(Feature feature) {
    return feature.isOnAt(ownership.level());
  }

  /** It fits an Ethernet address, and is never 0, which stands for none. */
  private long sealOf(Mark mark, int level) {
    long hashes = (long) mark.getEpochHash() << 32 | Integer.toUnsignedLong(mark.getRecordHash());
    long seal = ownership.digestKey().seal(mark.getEpoch(), mark.getPosition(), hashes);
    if (EarlierRules.LEVEL_IN_SEALS.isOnAt(level)) {
      seal = ownership.digestKey().seal("level " + level + " of " + seal);
    }
    return seal >>> 16 | 1;
  }

  /** A live view. */
  public Quarantines quarantines() {
    return administration.quarantines();
  }

  /** A live view. */
  public AdminCallOutcomes calls() {
    return calls;
  }

  /** A live view. */
  public AbandonedRollbacks abandonedRollbacks() {
    return abandonedRollbacks;
  }

  public OutcomeTrail madeCommits() {
    return madeCommits;
  }

  public OutcomeTrail refusedCommits() {
    return refusedCommits;
  }

  public Archive archive() {
    return archive;
  }

  public ReadAhead readAhead() {
    return tenants.readAhead();
  }

  public Optional<Tenant> tenant(TenantId id) {
    return tenants.find(id);
  }

  public Optional<Tenant> tenant(TenantNumber number) {
    return tenants.find(number);
  }

  /**
   * As {@link #tenant}, but a finished tenant that is not in memory comes with its slice on that
   * switch alone, and is not kept. So it is good only for saying what that switch should hold.
   */
  public Optional<Tenant> tenantAsOn(TenantId id, SwitchId on) {
    return tenants.findAsOn(id, on);
  }

  public Tenant tenantOrUnborn(TenantId id) {
    return tenants.find(id).orElseGet(() -> Tenant.unborn(id));
  }

  /**
   * A live view, in the order of their names. Going through it reads every policy from the store.
   */
  public Collection<Tenant> tenants() {
    return tenants.all();
  }

  /** Without the deleted ones. */
  public int tenantCount() {
    return tenants.countWithoutDeleted();
  }

  /** In the order of their names. It reads no policy. */
  public List<TenantSummary> tenantsAfter(Optional<TenantId> id, int most) {
    return tenants.stored.summariesAfter(id, most);
  }

  /** Any thread may ask. */
  public Optional<TenantId> nameOf(TenantNumber number) {
    return tenants.stored.nameOf(number);
  }

  public Optional<Tenant> unfinishedTenant(TenantNumber number) {
    return tenants.findUnfinished(number);
  }

  public Version highestVersion() {
    return tenants.highestVersion();
  }

  public TenantNumber highestCountedNumber() {
    return tenants.highestCountedNumber();
  }

  /** That of all that the tenant should have on the switch; 0 for nothing. */
  public long digest(SwitchId switchId, TenantNumber tenant) {
    return tenants.on(switchId).digest(tenant);
  }

  /** For the agent there, if the tenant's open wave adds an attachment on that switch. */
  public Optional<KnownPorts> portsBeside(Tenant tenant, SwitchId on) {
    return AttachedPorts.beside(tenant, on, this, tenants);
  }

  /** Whether no live or open version, and no rollback, has a rule or an attachment there. */
  public boolean isUnused(SwitchId id) {
    SwitchTotals totals = tenants.on(id);
    return use(id).heldRules() + use(id).attachments() == 0
        && totals.reservations.room().mostHeld() == 0;
  }

  /** The labels towards which the committed rules of that switch send. */
  public BitSet targetsOf(SwitchId id) {
    return tenants.on(id).liveLabels(id, tenants.untidyOn(id));
  }

  /** Reads that slice alone. Any thread may. */
  public Slice committedSlice(TenantId tenant, SwitchId on) {
    return tenants.stored.committedSlice(tenant, on);
  }

  /** The tenants that should have a slice on a switch, in order. */
  public List<TenantNumber> tenantsOn(SwitchId switchId) {
    return tenants.on(switchId).tenants();
  }

  /** A live view of the tenants whose owners have something left to do. */
  public Collection<Tenant> unfinishedTenants() {
    return tenants.unfinished();
  }

  /** The shards whose tenants' commits have yet to finish with that switch. */
  public Set<Integer> untidyShardsOn(SwitchId switchId) {
    return tenants
        .untidyOn(switchId)
        .map(tenant -> tenant.number().shard(ownership.shardCount()))
        .collect(Collectors.toSet());
  }

  /** The sum of the digests of the slices that a shard should have on a switch. */
  public long digest(SwitchId switchId, int shard) {
    return tenants.on(switchId).digest(shard);
  }

  /** The key that all histories of this cluster share, and no agent has. Empty until founded. */
  public Optional<DigestKey> sealingKey() {
    return clusterId().equals(ClusterId.NONE)
        ? Optional.empty()
        : Optional.of(ownership.digestKey());
  }

  /**
   * Tells a version from one of a lost history that has its number and another policy. It shows
   * nothing of the digests. Empty before the first version, and below format level 6.
   */
  public String tagOf(TenantId tenant, Policy policy) {
    if (!has(EarlierRules.VERSION_TAGS) || policy.version().equals(Version.NONE)) {
      return "";
    }
    Slice.digestAhead(policy.switches(), policy::sliceOn, this::digestKey);
    long sum = 0;
    for (SwitchId id : policy.switches()) {
      sum += policy.sliceOn(id).digest(digestKey(id));
    }
    String version = "version " + policy.version() + " of " + tenant + " is " + sum;
    return HexFormat.of().toHexDigits(ownership.digestKey().seal(version));
  }

  /** The key of that switch's digests. */
  public DigestKey digestKey(SwitchId switchId) {
    return tenants.keyOf(switchId);
  }

  public TableUsage.Use use(SwitchId switchId) {
    return tenants.on(switchId).tableUsage.use();
  }

  /** In the fullest of its tables. */
  public int freeEntries(SwitchId switchId) {
    return fabric().find(switchId).map(Fabric.Switch::capacity).orElse(0)
        - tenants.on(switchId).tableUsage.fullest();
  }

  /** Whether old versions take more room in one of its tables than is left there. */
  public boolean isShortOfRoom(SwitchId switchId) {
    return fabric()
        .find(switchId)
        .filter(on -> tenants.on(switchId).tableUsage.isShortOfRoom(on.capacity()))
        .isPresent();
  }

  /** The switches at which that edit would now be refused for what tenants have there. */
  public List<SwitchId> switchesAgainst(PutFabric edit) {
    return changeBy(edit).map(FabricChange::obstructed).orElse(List.of());
  }

  /**
   * Present if that edit would leave a rule with {@code towards} no path, or none that works.
   *
   * @param unusable a path must remain without each of these in turn, if there is one now
   */
  public Optional<Blocker> lastPathTakenBy(PutFabric edit, Supplier<List<ClosedLinks>> unusable) {
    return !edit.hasPatch()
            || edit.getBaseRevision() != fabricRevision()
            || fabric().labels().isEmpty()
            || (quarantines().mayHaveLostRecords() && !quarantines().mayProveCurrent())
        ? Optional.empty()
        : changeBy(edit)
            .flatMap(
                change ->
                    change
                        .obstacleOfLastPaths()
                        .or(() -> change.obstacleOfWorkingPaths(unusable))
                        .map(last -> change.obstacle(false).orElse(last)));
  }

  /**
   * Present if that edit takes a link that is in use, while an unproven start may still end by
   * itself. The record would be let through, as for a restore.
   */
  public Optional<Blocker> usedLinkTakenBy(PutFabric edit) {
    return edit.hasPatch()
            && edit.getBaseRevision() == fabricRevision()
            && quarantines().mayProveCurrent()
        ? changeBy(edit)
            .flatMap(change -> change.obstacle(false).or(() -> change.obstacleOfRollbacks(false)))
        : Optional.empty();
  }

  /**
   * The switches that send towards another, and have no path there without those links, if the
   * links that are {@code down} count for none.
   */
  public List<SwitchId> sendersThatNeed(List<Port> ends, List<Port> down) {
    Fabric working = unlinked(fabric(), down);
    return new FabricChange(working, unlinked(working, ends), Map.of(), tenants).strandedSenders();
  }

  private static Fabric unlinked(Fabric fabric, List<Port> ends) {
    Fabric.Builder without = fabric.toBuilder();
    ends.stream().filter(end -> fabric.find(end.switchId()).isPresent()).forEach(without::unlink);
    return ends.isEmpty() ? fabric : without.build();
  }

  private Optional<FabricChange> changeBy(PutFabric edit) {
    try {
      return Optional.of(FabricChange.of(fabric(), FabricChange.patchOf(fabric(), edit), tenants));
    } catch (InvalidPolicyException refusedWhateverTenantsHave) {
      return Optional.empty();
    }
  }

  public Fabric fabric() {
    return administration.fabric();
  }

  /** A live view. */
  public SwitchBindings bindings() {
    return administration.bindings();
  }

  /** A live view. */
  public Isolations isolations() {
    return administration.isolatedSwitches().isolations();
  }

  /** Whether it is isolated and some tenant's leftover, so that its links can't open yet. */
  public boolean mayHaveMissedCommits(SwitchId id) {
    return administration.mayHaveMissedCommits(id, tenants);
  }

  void noteAdded(Wave wave, Policy before) {
    administration.noteAdded(wave, before);
  }

  /** Tells the agent of an isolated switch which of the tenant's ports it may have missed. */
  public void addLatePorts(Tenant tenant, SwitchId on, Write.Builder write) {
    if (isolations().all().get(on) instanceof Isolation isolation) {
      AttachedPorts.addLate(tenant.committed().sliceOn(on), isolation, tenants.on(on), write);
    }
  }

  public PoweredOffSwitches poweredOff() {
    return administration.poweredOff();
  }

  /** The same object for as long as they don't change. */
  public GuardSet guards() {
    return administration.guards();
  }

  /** See {@link Guards#removed}. */
  public List<Guard> removedGuards() {
    return administration.removedGuards();
  }

  /** The entries that all guards together may take there. They share a table with the stamps. */
  public int roomForGuards(Fabric.Switch on) {
    return Math.max(0, on.capacity() - use(on.id()).tenants());
  }

  public long fabricRevision() {
    return administration.fabricRevision();
  }

  /** Rises whenever what a survey tells some switch may have changed, such as its links. */
  public long surveyRevision() {
    return surveyRevisions().newest();
  }

  /** A live view. */
  public SurveyRevisions surveyRevisions() {
    return administration.surveyRevisions();
  }

  /**
   * Whether the switch may still hold slices from before it was entered, or from before a restore.
   * Its neighbours neither send to it nor accept from it until it is reconciled, and it is unready.
   */
  public boolean distrusts(SwitchId switchId) {
    return administration.distrusted().contains(switchId);
  }

  /** Whether that end's switch is to send nothing over its link, and take nothing from it. */
  public boolean closes(Port end, Fabric.LinkEnd link) {
    return distrusts(link.peer().switchId()) || keepsClosed(end);
  }

  /** Whether a quarantine has closed this end of a link, and the restore is yet to finish. */
  public boolean keepsClosed(Port port) {
    return administration.keepsClosed(port);
  }

  /**
   * Where the last restore, or a sign of lost commits, skipped to. No version that is made from
   * then on is lower.
   */
  public Version skippedToVersion() {
    return administration.skippedToVersion();
  }

  /** Likewise for the tenant numbers that are counted, and not drawn. */
  public TenantNumber skippedToNumber() {
    return administration.skippedToNumber();
  }

  /** The version that a commit makes of that one. */
  public Version versionAfter(Version version) {
    return administration.versionAfter(version);
  }

  /** Whether its versions have been skipped since it was planned. It can't begin or commit then. */
  public boolean missesSkip(Tenant tenant, Begin begin) {
    return has(EarlierRules.SAFE_RESTORE)
        && tenant.version().plus(1 + begin.getSteps(0).getSkipped()).isBefore(skippedToVersion());
  }

  public long adminRevision() {
    return administration.revision();
  }

  /** Switches whose pins keep no version live, until they are heard from again. */
  public Set<SwitchId> evicted() {
    return administration.evictedCopy();
  }

  /** A live view. */
  public IsolatedSwitches isolatedSwitches() {
    return administration.isolatedSwitches();
  }

  /** A live view. Empty below format level 5. */
  public WrongSwitches wrongSwitches() {
    return administration.wrongSwitches();
  }

  /**
   * @param result the policy of the tenant's open wave, or one that would follow the committed one
   * @param touched the switches on which that differs from the committed policy
   */
  public NeededSwitches neededFor(Tenant tenant, Policy result, Collection<SwitchId> touched) {
    return isolatedSwitches().neededFor(tenant, result, touched, fabric());
  }

  /** As {@link IsolatedSwitches#isPassedOver}. */
  public boolean goesOnWithout(SwitchId id) {
    return isolatedSwitches().isPassedOver(id);
  }

  /** The switches that its commits need though they don't change them (rule 2). */
  public SortedSet<SwitchId> inTheWayOf(Tenant tenant) {
    return administration.inTheWayOf(tenant);
  }

  /**
   * Whether that goes for any tenant, or it keeps versions from coming into force because it is
   * wrong or may still send to one that is. An eviction then closes its links, from format level 5.
   */
  public boolean isInTheWay(SwitchId switchId) {
    return administration.isInTheWay(switchId, tenants);
  }

  /** Switches that have not yet confirmed their new links. Commits that would use them wait. */
  public Set<SwitchId> unready() {
    return administration.unreadyCopy();
  }

  /** Includes those that are among these switches or their neighbours, and costs no more. */
  public Collection<SwitchId> unreadyAround(Collection<SwitchId> switches) {
    Set<SwitchId> unready = unready();
    return unready.size() <= switches.size()
        ? unready
        : fabric().withNeighbours(switches).stream().filter(unready::contains).toList();
  }

  public boolean isUnready(SwitchId switchId) {
    return administration.unready().switches().contains(switchId);
  }

  /** Whether that end of a link is one that its switch has yet to confirm. */
  public boolean isUnready(SwitchId switchId, int port) {
    return administration.unready().mayBeClosed(switchId, port);
  }

  public ClosedLinks unreadyLinks() {
    return administration.unreadyLinks();
  }

  public Optional<ByteString> setting(String key) {
    return Optional.ofNullable(administration.settings().get(key));
  }

  /** A live view. */
  public Set<String> settingKeysUnder(String prefix) {
    return Collections.unmodifiableSet(administration.settingKeysUnder(prefix));
  }

  /** The latest revocations that were taken back, from format level 5. */
  public List<Reinstatement> reinstatements() {
    return administration.reinstatements();
  }

  /** The token has been revoked, or is newer than this copy of the ledger. */
  public boolean lacksToken(String tokenKey) {
    return !tokenKey.isEmpty() && setting(tokenKey).isEmpty();
  }

  public boolean hasRevokedToken(Wave wave) {
    return wave.steps().stream().anyMatch(step -> lacksToken(step.getTokenKey()));
  }

  public SortedMap<String, ByteString> settings() {
    return new TreeMap<>(administration.settings());
  }

  /** Those whose keys begin so. */
  public SortedMap<String, ByteString> settingsUnder(String prefix) {
    return new TreeMap<>(administration.settings().subMap(prefix, prefix + Character.MAX_VALUE));
  }
}
