package dev.hitless.ledger.state;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.GuardSet;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.BindingRecord;
import dev.hitless.wire.ledger.ClosedPort;
import dev.hitless.wire.ledger.FabricPatch;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.IsolateSwitches;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.QuarantineSwitches;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Reinstatement;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.ledger.ReplaceHardware;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.ledger.StoredAdmin;
import dev.hitless.wire.ledger.SwitchesReady;
import dev.hitless.wire.ledger.Vouch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What administrators decide: the fabric, evictions and settings. */
final class AdminState {
  /** For lost commits that only clients or silent switches saw. A restore's margin covers it. */
  private static final int VERSION_MARGIN = 10_000;

  /** For lost edits of the fabric, whose revisions a client may still name as its base. */
  private static final int REVISION_MARGIN = 10_000;

  /** Up to so many more are drawn, so that two starts from the same disks go on from far apart. */
  private static final int MAX_REVISIONS_DRAWN = 100_000;

  private static final int MAX_REVISION_SKIPPED_FROM = Integer.MAX_VALUE / 2;

  /** One agent's word must not use up the versions. */
  private static final int MAX_VERSIONS_BELIEVED = 10_000_000;

  private static final int MAX_VERSION_SKIPPED_TO = Integer.MAX_VALUE / 2;

  /** Agents hear of one within a second, unless they are away or the cluster is held. */
  private static final int MAX_REINSTATEMENTS = 1_000;

  private final Store store;
  private final IntSupplier currentLevel;
  private final Quarantines quarantines;
  private final SwitchBindings bindings;
  private final PoweredOffSwitches poweredOff = new PoweredOffSwitches();
  private final Guards guards;
  private final IsolatedSwitches isolatedSwitches;
  private final WrongSwitches wrongSwitches;
  private final SurveyRevisions surveyRevisions;
  private long revision;
  private long fabricRevision;
  private Version skippedToVersion;
  private TenantNumber skippedToNumber;
  private Fabric fabric;
  private final SortedSet<SwitchId> evicted;
  private final SortedSet<SwitchId> evictedAtRaise;
  private final UnreadySwitches unready;
  private final SortedSet<SwitchId> distrusted;
  private final Set<Port> keptClosed = new LinkedHashSet<>();
  private final SortedMap<String, ByteString> settings = new TreeMap<>();
  private final List<Reinstatement> reinstatements;

  // Every commit asks for these. Each is made at most once after a change.
  private @Nullable Set<SwitchId> evictedCopy;
  private @Nullable Set<SwitchId> unreadyCopy;

  AdminState(Store store, IntSupplier level) {
    this.store = store;
    currentLevel = level;
    quarantines = new Quarantines(store);
    bindings = new SwitchBindings(store);
    wrongSwitches = new WrongSwitches(store);
    StoredAdmin stored = Keys.parse(StoredAdmin.parser(), store.get(Keys.ADMIN));
    revision = stored.getRevision();
    fabricRevision = stored.getFabricRevision();
    evicted = Tenant.idsOf(stored.getEvictedList());
    evictedAtRaise = Tenant.idsOf(stored.getEvictedAtRaiseList());
    unready = new UnreadySwitches(stored);
    distrusted = Tenant.idsOf(stored.getDistrustedList());
    keepClosed(stored.getKeptClosedList());
    poweredOff.load(stored.getPoweredOffList());
    isolatedSwitches = new IsolatedSwitches(stored, level);
    reinstatements = new ArrayList<>(stored.getReinstatementsList());
    surveyRevisions = new SurveyRevisions(store, stored, level);
    guards = new Guards(store, surveyRevisions::raiseAtAll);
    skippedToVersion = new Version(stored.getSkippedToVersion());
    skippedToNumber = new TenantNumber(stored.getSkippedToTenantNumber());
    fabric = StoredFabric.load(store);
    store.scan(
        Keys.SETTINGS,
        Keys.end(Keys.SETTINGS),
        (key, value) -> {
          settings.put(Keys.rest(key), ByteString.copyFrom(value));
          return true;
        });
  }

  long revision() {
    return revision;
  }

  List<Guard> removedGuards() {
    return guards.removed();
  }

  GuardSet guards() {
    return guards.all();
  }

  void expireGuards(long ageMs) {
    if (!quarantines.isHeldOnRecord() && guards.expire(ageMs)) {
      save();
    }
  }

  PoweredOffSwitches poweredOff() {
    return poweredOff;
  }

  SwitchBindings bindings() {
    return bindings;
  }

  long fabricRevision() {
    return fabricRevision;
  }

  SurveyRevisions surveyRevisions() {
    return surveyRevisions;
  }

  Version skippedToVersion() {
    return skippedToVersion;
  }

  TenantNumber skippedToNumber() {
    return skippedToNumber;
  }

  SortedSet<SwitchId> distrusted() {
    return distrusted;
  }

  boolean keepsClosed(Port port) {
    return keptClosed.contains(port);
  }

  Fabric fabric() {
    return fabric;
  }

  SortedSet<SwitchId> evicted() {
    return evicted;
  }

  Set<SwitchId> evictedCopy() {
    if (evictedCopy == null) {
      evictedCopy = ImmutableSet.copyOf(evicted);
    }
    return evictedCopy;
  }

  Set<SwitchId> unreadyCopy() {
    if (unreadyCopy == null) {
      unreadyCopy = ImmutableSet.copyOf(unready.switches());
    }
    return unreadyCopy;
  }

  ClosedLinks unreadyLinks() {
    return unready.links(unreadyCopy(), fabric);
  }

  /** Whether the level was raised without a look at its mark, which it has not shown since. */
  boolean wasEvictedAtRaise(SwitchId id) {
    return evictedAtRaise.contains(id);
  }

  void onSealsBegun() {
    if (evictedAtRaise.addAll(evicted)) {
      save();
    }
  }

  UnreadySwitches unready() {
    return unready;
  }

  SortedMap<String, ByteString> settings() {
    return settings;
  }

  Set<String> settingKeysUnder(String prefix) {
    return settings.subMap(prefix, prefix + Character.MAX_VALUE).keySet();
  }

  List<Reinstatement> reinstatements() {
    return List.copyOf(reinstatements);
  }

  Quarantines quarantines() {
    return quarantines;
  }

  IsolatedSwitches isolatedSwitches() {
    return isolatedSwitches;
  }

  WrongSwitches wrongSwitches() {
    return wrongSwitches;
  }

  Version versionAfter(Version version) {
    return version.plus(1).max(skippedToVersion);
  }

  SortedSet<SwitchId> inTheWayOf(Tenant tenant) {
    return isolatedSwitches.inTheWayOf(tenant, versionAfter(tenant.version()), fabric);
  }

  boolean isInTheWay(SwitchId id, Tenants tenants) {
    return wrongSwitches.switches().contains(id)
        || tenants.unfinished().stream()
            .anyMatch(tenant -> inTheWayOf(tenant).contains(id) || leadsToWrongSwitch(id, tenant));
  }

  private boolean leadsToWrongSwitch(SwitchId id, Tenant tenant) {
    return isolatedSwitches.closing().contains(id)
        && wrongSwitches.switches().stream()
            .filter(isolatedSwitches::contains)
            .anyMatch(
                wrong ->
                    isolatedSwitches.openWaysTo(wrong, tenant.committed(), fabric).contains(id));
  }

  Applied apply(LedgerRecord envelope, Tenants tenants, Ledger ledger) {
    AdminRecord record = envelope.getAdmin();
    long timeMs = envelope.getTimeMs();
    // It is the same on every replica, and another after each start of its author.
    long random = envelope.getIncarnation();
    int level = ledger.ownership().level();
    if (record.getReadRevision() != revision) {
      return new Applied.Stale();
    }
    // Even a refused record uses up its revision, so that a copy of it can't succeed later.
    revision++;
    Optional<Blocker> obstacle = Optional.empty();
    try {
      switch (record.getKindCase()) {
        case PUT_FABRIC -> obstacle = put(record.getPutFabric(), tenants, level);
        case EVICT -> evict(fabric.require(new SwitchId(record.getEvict())), tenants, level);
        case SWITCHES_READY -> admit(record.getSwitchesReady(), tenants, level);
        case SETTING -> put(record.getSetting(), level);
        case QUARANTINE -> quarantine(record.getQuarantine(), tenants, timeMs, random);
        case RELEASE -> obstacle = release(record.getRelease());
        case HOLD -> quarantines.hold(record.getHold(), timeMs);
        case RESUME -> obstacle = resume();
        case VOUCH -> vouch(record.getVouch(), tenants, random, level);
        case ACCEPT_LEDGER -> {
          accept(record.getAcceptLedger(), timeMs, random, level);
          guards.lift(record.getAcceptLedger().getLiftedGuardsList());
          guards.takeBack(record.getAcceptLedger().getFoundGuardsList());
          guards.retime(
              record.getAcceptLedger().getFoundGuardsList(), envelope.getAgreedTimeMs(), ledger);
        }
        case ADD_GUARD ->
            obstacle = guards.add(record.getAddGuard(), timeMs, envelope.getAgreedTimeMs(), ledger);
        case REMOVE_GUARD -> obstacle = guards.remove(record.getRemoveGuard(), ledger);
        case REPLACE_HARDWARE -> obstacle = replace(record.getReplaceHardware());
        case ROUTE_TO -> routeTo(Tenant.idsOf(record.getRouteTo().getSwitchesList()), ledger);
        case ISOLATE -> isolate(record.getIsolate(), timeMs, level);
        case KIND_NOT_SET -> {}
      }
    } catch (InvalidPolicyException invalid) {
      obstacle = Optional.of(Blocker.lasting(Refusal.Reason.INVALID, invalid.reason()));
    }
    if (!quarantines.isHeldOnRecord()) {
      quarantines.current().values().forEach(this::cutOffIfUnknown);
    }
    save();
    return new Applied.Administered(obstacle.map(Blocker::refusal));
  }

  Applied bind(BindingRecord record, int level) {
    var before = new TreeMap<SwitchId, Long>();
    if (Feature.BLANK_RETURNS.isOnAt(level)) {
      isolatedSwitches.all().forEach(id -> before.put(id, bindings.of(id).instance()));
    }
    Applied applied = bindings.apply(record, fabric, fabricRevision);
    before.entrySet().removeIf(was -> was.getValue() == bindings.of(was.getKey()).instance());
    if (!before.isEmpty()) {
      before.keySet().forEach(isolatedSwitches.isolations()::noteUnwritten);
      save();
    }
    return applied;
  }

  private void routeTo(Set<SwitchId> targets, Ledger ledger) {
    if (ledger.has(EarlierRules.TURNED_BFD) && fabric.labels().isEmpty()) {
      surveyRevisions.raiseAtAll();
    }
    setFabric(
        fabric.labelled(fabric.labelled(fabric.labels()).labels().targeting(targets, fabric)));
  }

  private void setFabric(Fabric next) {
    if (next.labels() != fabric.labels()) {
      StoredFabric.save(store, next.labels());
    }
    fabric = next;
  }

  private void save() {
    evictedCopy = null;
    unreadyCopy = null;
    var stored = StoredAdmin.newBuilder().setRevision(revision).setFabricRevision(fabricRevision);
    evicted.forEach(each -> stored.addEvicted(each.value()));
    evictedAtRaise.forEach(each -> stored.addEvictedAtRaise(each.value()));
    unready.addTo(stored);
    distrusted.forEach(each -> stored.addDistrusted(each.value()));
    for (Port port : keptClosed) {
      stored.addKeptClosedBuilder().setSwitch(port.switchId().value()).setPort(port.number());
    }
    isolatedSwitches.addTo(stored);
    stored.addAllReinstatements(reinstatements);
    stored.addAllPoweredOff(poweredOff.stored());
    surveyRevisions.addTo(stored);
    stored.setSkippedToVersion(skippedToVersion.value());
    stored.setSkippedToTenantNumber(skippedToNumber.value());
    store.put(Keys.ADMIN, stored.build().toByteArray());
  }

  private void evict(Fabric.Switch target, Tenants tenants, int level) {
    evicted.add(target.id());
    if (EarlierRules.CUT_OFFS.isOnAt(level) && isInTheWay(target.id(), tenants)) {
      isolatedSwitches.add(target, _ -> true);
      distrust(List.of(target.id()));
    } else if (quarantines.isUnprovenOnRecord()) {
      // It may hold commits that the ledger has lost, so it is compared before it is trusted.
      distrust(List.of(target.id()));
    }
  }

  void noteAdded(Wave wave, Policy before) {
    if (isolatedSwitches.isolations().noteAdded(wave, before)) {
      save();
    }
  }

  private void isolate(IsolateSwitches record, long timeMs, int level) {
    if (!Feature.ISOLATION.isOnAt(level)) {
      return;
    }
    record.getStepsList().forEach(step -> fabric.require(new SwitchId(step.getSwitch())));
    for (Isolation step : record.getStepsList()) {
      var id = new SwitchId(step.getSwitch());
      Isolation.Builder wanted =
          step.toBuilder().setInstance(bindings.of(id).instance()).setSinceMs(timeMs);
      // An eviction distrusts a switch too, and loses no commit. But once there has been a restore,
      // nothing says whether that left the evicted switch out.
      wanted.setMayHoldLostHistory(
          distrusted.contains(id)
              && (!isolatedSwitches.contains(id)
                  || !quarantines.acceptedEpoch().equals(Epoch.NONE)));
      if (isolatedSwitches.isolations().move(wanted.build(), isolatedSwitches.contains(id))) {
        evicted.add(id);
        // A neighbour that has never had an agent has no open link, and would never confirm.
        isolatedSwitches.add(fabric.require(id), bindings::hasServed);
        distrust(List.of(id));
      }
    }
  }

  /** Commits may go on around a switch that shows lost ones, and must not take their versions. */
  private void quarantine(QuarantineSwitches record, Tenants tenants, long timeMs, long random) {
    List<Quarantine> found = record.getSwitchesList();
    OptionalLong shown =
        found.stream()
            .filter(each -> each.hasHighestVersion() && quarantines.isGraver(each))
            .mapToLong(each -> Integer.toUnsignedLong(each.getHighestVersion()))
            .max();
    if (shown.isPresent() && !quarantines.awaitsRestore()) {
      skipVersions(shown.getAsLong(), tenants, random);
    }
    quarantines.add(found, record.getAgreeing(), fabric, timeMs);
  }

  /** Versions are gapless, unless nobody can say that the unheard switches hold no later ones. */
  private void vouch(Vouch vouch, Tenants tenants, long random, int level) {
    if (!quarantines.awaitsVouch()) {
      return;
    }
    List<Fabric.Switch> unheard =
        Tenant.idsOf(vouch.getUnheardList()).stream()
            .filter(quarantines::wasInUseAtStart)
            .flatMap(id -> fabric.find(id).stream())
            .toList();
    for (Fabric.Switch each : unheard) {
      if (!distrusted.contains(each.id())) {
        evict(each, tenants, level);
      }
    }
    if (!unheard.isEmpty() && vouch.getLacksWitness()) {
      skipVersions(0, tenants, random);
    }
    quarantines.endUnprovenStart(unheard.stream().map(Fabric.Switch::id).toList());
    surveyRevisions.raiseAtAll();
  }

  private void skipVersions(long shown, Tenants tenants, long random) {
    long known = tenants.highestVersion().max(skippedToVersion).value();
    long lost = Math.clamp(shown, known, known + MAX_VERSIONS_BELIEVED);
    long target = Math.min(lost + VERSION_MARGIN, MAX_VERSION_SKIPPED_TO);
    skippedToVersion = skippedToVersion.max(new Version((int) target));
    skipFabricRevisions(random);
  }

  private void skipFabricRevisions(long random) {
    if (fabricRevision < MAX_REVISION_SKIPPED_FROM) {
      fabricRevision +=
          REVISION_MARGIN + (random * 0x9e3779b97f4a7c15L >>> 1) % MAX_REVISIONS_DRAWN;
    }
  }

  /** Repairs were dropped during the hold, so every switch is surveyed again. */
  private Optional<Blocker> resume() {
    surveyRevisions.raiseAtAll();
    return quarantines.resume();
  }

  private void accept(AcceptLedger accept, long timeMs, long random, int level) {
    Set<SwitchId> without = Tenant.idsOf(accept.getWithoutList());
    without.forEach(fabric::require);
    if (accept.hasRevokeUnder()) {
      Set<String> kept = Set.copyOf(accept.getKeptTokensList());
      List.copyOf(settingKeysUnder(accept.getRevokeUnder())).stream()
          .filter(key -> !kept.contains(key))
          .forEach(key -> put(Setting.newBuilder().setKey(key).build(), level));
    }
    distrusted.removeAll(Tenant.idsOf(accept.getTrustedAgainList()));
    Set<SwitchId> returned = Tenant.idsOf(accept.getReturnedList());
    evicted.removeAll(returned);
    isolatedSwitches.endIsolations(returned);
    keepClosed(accept.getKeptClosedList());
    distrust(without);
    isolatedSwitches.isolations().noteLostHistory(isolatedSwitches.isolations().all().keySet());
    quarantines.accept(new Epoch(accept.getEpoch()), distrusted, accept.getShutOutList(), timeMs);
    skippedToVersion = new Version(accept.getVersion());
    skippedToNumber = new TenantNumber(accept.getTenantNumber());
    // Quarantines may have skipped further than the restore does.
    fabricRevision = Math.max(fabricRevision, accept.getRevision());
    if (EarlierRules.SAFE_RESTORE.isOnAt(level)) {
      skipFabricRevisions(random);
    }
    surveyRevisions.skipTo(accept.getRevision());
  }

  private void keepClosed(List<ClosedPort> ports) {
    keptClosed.addAll(portsOf(ports));
  }

  private static List<Port> portsOf(List<ClosedPort> ports) {
    return ports.stream()
        .map(each -> new Port(new SwitchId(each.getSwitch()), each.getPort()))
        .toList();
  }

  void holdAfterForcedStart(long timeMs) {
    revision++;
    quarantines.hold(Hold.Cause.FORCED_START, timeMs);
    save();
  }

  void holdAfterUnprovenStart(long timeMs) {
    var givenUp = new TreeSet<SwitchId>();
    if (Feature.UNHEARD_SWITCHES.isOnAt(currentLevel.getAsInt())) {
      givenUp.addAll(evicted);
      givenUp.addAll(distrusted);
    }
    quarantines.beginUnprovenStart(++revision, timeMs, givenUp);
    save();
  }

  /** So that each switch keeps the mark of the record that has just applied. */
  void surveyAll() {
    surveyRevisions.raiseAtAll();
    save();
  }

  void finishRestore(int level) {
    revision++;
    surveyRevisions.raiseAtAll();
    quarantines.finishRestore();
    keptClosed.stream()
        .filter(port -> fabric.find(port.switchId()).isPresent())
        .forEach(port -> unready.addPorts(port.switchId(), List.of(port.number()), level));
    keptClosed.clear();
    save();
  }

  /** Closes the links to these switches until they are reconciled. */
  private void distrust(Collection<SwitchId> switches) {
    distrusted.addAll(switches);
    unready.addWhole(switches);
    surveyRevisions.raiseAt(fabric.withNeighbours(switches));
  }

  /** For a record after which an unproven start must hear more switches than before. */
  private List<SwitchId> witnessesBeside(Collection<SwitchId> newlyAwaited) {
    Set<SwitchId> others = Set.copyOf(newlyAwaited);
    return others.isEmpty()
        ? List.of()
        : surveyRevisions.witnesses(
            fabric,
            id -> !evicted.contains(id) && !distrusted.contains(id) && !others.contains(id));
  }

  private Optional<Blocker> put(PutFabric put, Tenants tenants, int level) {
    if (quarantines.isRestoring()) {
      return Optional.of(
          Blocker.lasting(
              Refusal.Reason.CONFLICT,
              "a restore is under way. Change the fabric once it has finished: hitless cluster status"));
    } else if (put.hasBaseRevision() && put.getBaseRevision() != fabricRevision) {
      return Optional.of(
          Blocker.lasting(
              Refusal.Reason.CONFLICT,
              "the fabric is at revision "
                  + fabricRevision
                  + ", not "
                  + put.getBaseRevision()
                  + ". Read it again"));
    }
    FabricPatch patch = FabricChange.patchOf(fabric, put);
    var change = FabricChange.of(fabric, patch, tenants);
    // The lost history may have removed a link, and no tenant can be moved off it until the
    // restore.
    boolean mayCut = EarlierRules.SAFE_RESTORE.isOnAt(level) && quarantines.showsLossOnRecord();
    Optional<Blocker> obstacle = change.obstacle(mayCut);
    if (EarlierRules.ROLLBACK_RESERVATIONS.isOnAt(level)) {
      obstacle = obstacle.or(() -> change.obstacleOfRollbacks(mayCut));
    }
    if (EarlierRules.COUNTED_TWINS.isOnAt(level)) {
      obstacle = obstacle.or(change::obstacleOfTwins);
    }
    if (put.getKeepsLastPaths() && !mayCut) {
      obstacle =
          obstacle
              .or(change::obstacleOfLastPaths)
              .or(() -> change.obstacleOfWorkingPaths(() -> unusableLinksOf(put)));
    }
    if (EarlierRules.REMOVAL_NEEDS_POWER_OFF.isOnAt(level) && !put.getPoweredOff()) {
      obstacle = obstacle.or(change::obstacleOfPins);
    }
    if (obstacle.isEmpty()) {
      Set<SwitchId> removed = change.removed();
      if (EarlierRules.CUT_OFFS.isOnAt(level)) {
        isolatedSwitches.addClosing(change.unlinked());
        for (Port closed : change.takenFrom(distrusted)) {
          unready.addPorts(closed.switchId(), List.of(closed.number()), level);
        }
      }
      if (!removed.isEmpty()) {
        List.copyOf(tenants.unfinished())
            .forEach(
                tenant ->
                    tenants.save(
                        tenant.forgetting(
                            removed,
                            isolatedSwitches.closing(),
                            mayCarryFrom(removed, tenant, level))));
      }
      poweredOff.forgetReturned(bindings);
      if (put.getPoweredOff() && EarlierRules.REMEMBERED_REMOVALS.isOnAt(level)) {
        poweredOff.add(removed, bindings, quarantines);
      }
      evicted.removeAll(removed);
      evictedAtRaise.removeAll(removed);
      unready.removeAll(removed);
      removed.forEach(quarantines::forget);
      distrusted.removeAll(removed);
      isolatedSwitches.removeAll(removed);
      isolatedSwitches.isolations().removeAll(removed);
      if (!tenants.all().isEmpty() || skippedToNumber.value() > 0) {
        change.rewired().forEach((id, ports) -> unready.addPorts(id, ports, level));
        distrust(change.entered());
      }
      setFabric(change.after());
      var concerned = new LinkedHashSet<>(change.touched());
      concerned.addAll(fabric.withNeighbours(bindings.follow(fabric, change.touched())));
      concerned.addAll(witnessesBeside(change.entered()));
      wrongSwitches.follow(fabric);
      fabricRevision++;
      surveyRevisions.raiseAt(concerned);
      StoredFabric.save(store, patch);
    }
    return obstacle;
  }

  private List<ClosedLinks> unusableLinksOf(PutFabric put) {
    return put.getUnusableList().stream()
        .map(each -> unreadyLinks().and(portsOf(each.getPortsList())))
        .toList();
  }

  /**
   * Whether the underlay may carry the tenant's packets away from those switches. An evicted one
   * may stamp a version that the ledger no longer has.
   */
  private boolean mayCarryFrom(Set<SwitchId> removed, Tenant tenant, int level) {
    return EarlierRules.CARRIED_WAYS.isOnAt(level)
        && !fabric.labels().isEmpty()
        && (tenant.live().stream().anyMatch(Policy::usesUnderlay)
            || removed.stream()
                .anyMatch(id -> evicted.contains(id) || tenant.unclosed().contains(id)));
  }

  private Optional<Blocker> release(ReleaseSwitches release) {
    Optional<Blocker> obstacle = quarantines.release(release);
    if (obstacle.isEmpty()) {
      Tenant.idsOf(release.getSwitchesList())
          .forEach(id -> quarantines.released(id).ifPresent(this::cutOffIfUnknown));
    }
    return obstacle;
  }

  /**
   * Commits go on around a quarantined switch, and may use the numbers and versions again that its
   * rows of a lost history serve. During a hold none do, so its traffic is left alone.
   */
  private void cutOffIfUnknown(Quarantine quarantine) {
    var id = new SwitchId(quarantine.getSwitch());
    if (Quarantines.holdsUnknownRules(quarantine)) {
      isolatedSwitches.isolations().noteLostHistory(List.of(id));
    }
    if (Quarantines.holdsUnknownRules(quarantine) && !distrusted.contains(id)) {
      distrust(List.of(id));
    }
  }

  private Optional<Blocker> replace(ReplaceHardware replace) {
    Fabric.Switch target = fabric.require(new SwitchId(replace.getSwitch()));
    boolean wasDisputed = bindings.of(target.id()).disputed();
    DatapathId former = bindings.of(target.id()).datapath();
    Optional<Blocker> obstacle = bindings.replace(target, new DatapathId(replace.getDatapathId()));
    if (obstacle.isEmpty()) {
      poweredOff.forget(target.id(), former);
    }
    if (obstacle.isEmpty() && wasDisputed) {
      // The one that stays has missed whatever was written to the other.
      distrust(List.of(target.id()));
    }
    return obstacle;
  }

  private void admit(SwitchesReady ready, Tenants tenants, int level) {
    if (ready.getSurveyRevision() == surveyRevisions.newest()) {
      Set<SwitchId> switches = Tenant.idsOf(ready.getSwitchesList());
      // Commits may be going on without it, and its digests may be older than an aborted wave.
      switches.removeIf(id -> mayHaveMissedCommits(id, tenants));
      switches.removeIf(
          id -> isolatedSwitches.isolations().stageOf(id) == Isolation.Stage.AWAITING_REBOOT);
      switches.addAll(returnBlank(ready));
      isolatedSwitches.removeAll(switches);
      List.copyOf(tenants.unfinished()).stream()
          .filter(tenant -> tenant.unclosed().stream().anyMatch(switches::contains))
          .forEach(tenant -> tenants.save(tenant.closedAt(switches)));
      unready.removeAll(switches);
      List<SwitchId> witnesses =
          witnessesBeside(
              switches.stream()
                  .filter(id -> evicted.contains(id) || distrusted.contains(id))
                  .toList());
      if (evicted.removeAll(switches) && Feature.UNPROVEN_STARTS.isOnAt(level)) {
        surveyRevisions.raiseAt(witnesses);
      }
      evictedAtRaise.removeAll(switches);
      List<SwitchId> reconciled = switches.stream().filter(distrusted::contains).toList();
      if (!reconciled.isEmpty()) {
        trust(reconciled, witnesses, level);
      }
    }
  }

  /** One that holds no slice is as safe as any that reboots, so no commit that it missed counts. */
  private List<SwitchId> returnBlank(SwitchesReady ready) {
    Isolations isolations = isolatedSwitches.isolations();
    isolations.removeAll(
        isolations.inStage(Isolation.Stage.REFILLING).stream()
            .filter(id -> ready.getRefilledList().contains(id.value()))
            .toList());
    List<SwitchId> blank =
        isolatedSwitches.all().stream()
            .filter(id -> isolations.isUnwritten(id) && ready.containsBlank(id.value()))
            .filter(id -> ready.getBlankOrThrow(id.value()) == bindings.of(id).instance())
            .toList();
    blank.forEach(isolatedSwitches::removeBlank);
    return blank;
  }

  boolean mayHaveMissedCommits(SwitchId id, Tenants tenants) {
    return isolatedSwitches.contains(id)
        && tenants.unfinished().stream().anyMatch(tenant -> tenant.mayHaveGoneOnWithout(id));
  }

  /** Opens the links to these switches. Commits that would use one wait until its end has heard. */
  private void trust(List<SwitchId> reconciled, List<SwitchId> witnesses, int level) {
    for (SwitchId id : reconciled) {
      distrusted.remove(id);
      quarantines.noLongerAwait(id);
      for (Fabric.LinkEnd link : fabric.require(id).links().values()) {
        unready.addPorts(link.peer().switchId(), List.of(link.peer().number()), level);
      }
    }
    Set<SwitchId> concerned = fabric.withNeighbours(reconciled);
    concerned.addAll(witnesses);
    surveyRevisions.raiseAt(concerned);
  }

  private void put(Setting setting, int level) {
    reinstatements.removeIf(each -> each.getKey().equals(setting.getKey()));
    if (setting.getReinstates() && EarlierRules.REVOCATION_RECEIPTS.isOnAt(level)) {
      if (reinstatements.size() == MAX_REINSTATEMENTS) {
        reinstatements.removeFirst();
      }
      reinstatements.add(
          Reinstatement.newBuilder().setKey(setting.getKey()).setRevision(revision).build());
    }
    if (setting.hasValue()) {
      settings.put(setting.getKey(), setting.getValue());
      store.put(Keys.setting(setting.getKey()), setting.getValue().toByteArray());
    } else {
      settings.remove(setting.getKey());
      store.delete(Keys.setting(setting.getKey()));
    }
  }
}
