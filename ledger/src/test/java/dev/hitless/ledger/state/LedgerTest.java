package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Abort;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.ledger.OwnershipRecord;
import dev.hitless.wire.ledger.Progress;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.TenantRecord;
import dev.hitless.wire.ledger.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final SwitchId LEAF = new SwitchId("leaf");
  private static final TenantId ACME = new TenantId("acme");
  private static final TenantId BOLT = new TenantId("bolt");
  private static final Attachment HOST = new Attachment(1, 10, Attachment.NO_MAC);

  private final MemoryStore store = new MemoryStore();
  private final Ledger ledger = new Ledger(store);
  private long nowMs = 1_800_000_000_000L;

  @BeforeEach
  void startCluster() {
    giveAllTo("c1");
    assertThat(putFabric(new Fabric.Builder().add(LEAF, 10, false))).isEmpty();
  }

  private void giveAllTo(String owner) {
    long epoch = ledger.ownership().epoch().value();
    ledger.apply(
        LedgerRecord.newBuilder()
            .setOwnership(
                OwnershipRecord.newBuilder()
                    .setReadEpoch(epoch)
                    .setEpoch(epoch + 1)
                    .addMembers(Member.newBuilder().setName(owner).setLevel(1))
                    .addOwners(owner))
            .build());
  }

  private Optional<Refusal> putFabric(Fabric.Builder fabric) {
    var put =
        AdminRecord.newBuilder()
            .setReadRevision(ledger.adminRevision())
            .setPutFabric(PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric.build())));
    return ((Applied.Administered) ledger.apply(LedgerRecord.newBuilder().setAdmin(put).build()))
        .refusal();
  }

  private LedgerRecord record(TenantId tenant, UnaryOperator<TenantRecord.Builder> fill) {
    var record =
        TenantRecord.newBuilder()
            .setTenant(tenant.value())
            .setEpoch(ledger.ownership().epoch().value())
            .setReadRevision(ledger.tenantOrUnborn(tenant).revision());
    return LedgerRecord.newBuilder()
        .setAuthor("c1")
        .setTimeMs(nowMs)
        .setTenant(fill.apply(record))
        .build();
  }

  private LedgerRecord begin(TenantId tenant, String requestId, Slice policy) {
    var change = new Change(new TreeMap<>(Map.of(LEAF, new Edit(Slice.EMPTY, policy))), true);
    var step =
        Step.newBuilder()
            .setRequestId(requestId)
            .setDifference(
                PackedChanges.pack(
                    ledger.tenantOrUnborn(tenant).committed().differenceMadeBy(change)));
    return record(
        tenant,
        record ->
            record.setBegin(
                Begin.newBuilder().setReadFabricRevision(ledger.fabricRevision()).addSteps(step)));
  }

  private void commit(TenantId tenant, String requestId, Slice policy) {
    ledger.apply(begin(tenant, requestId, policy));
    ledger.apply(record(tenant, record -> record.setCommit(Commit.getDefaultInstance())));
  }

  private void collect(TenantId tenant, int version) {
    ledger.apply(
        record(tenant, record -> record.setProgress(Progress.newBuilder().addCollect(version))));
  }

  private static Slice rules(int from, int until) {
    return Slice.of(
        IntStream.range(from, until)
            .mapToObj(priority -> new Rule(priority, Match.ALL, Action.DROP))
            .toList());
  }

  private Optional<Obstacle> obstacleTo(TenantId id, Slice slice) {
    Policy result = new Policy.Builder().add(LEAF, slice, new Version(99)).build(new Version(99));
    return ledger.obstacleTo(ledger.tenantOrUnborn(id), result, List.of(LEAF));
  }

  @Test
  void aZombiesRecordDoesNothingEvenIfTheShardHasComeBack() {
    LedgerRecord late = begin(ACME, "r1", rules(1, 3));
    giveAllTo("c2");
    assertThat(ledger.apply(late)).isInstanceOf(Applied.Stale.class);
    giveAllTo("c1");
    assertThat(ledger.apply(late)).isInstanceOf(Applied.Stale.class);
  }

  @Test
  void aRepeatedRecordDoesNothing() {
    LedgerRecord begin = begin(ACME, "r1", rules(1, 3));
    ledger.apply(begin);
    ledger.apply(record(ACME, record -> record.setAbort(Abort.getDefaultInstance())));

    assertThat(ledger.apply(begin)).isInstanceOf(Applied.Stale.class);
    assertThat(ledger.tenantOrUnborn(ACME).leftovers()).containsExactly(LEAF);
  }

  @Test
  void aRefusedRequestCanNeverBegin() {
    LedgerRecord late = begin(ACME, "r1", rules(1, 3));
    ledger.apply(
        record(
            ACME,
            record ->
                record.addRefusals(
                    Verdict.newBuilder()
                        .setRequestId("r1")
                        .setRefusal(Refusal.getDefaultInstance()))));
    ledger.apply(late);

    assertThat(ledger.tenantOrUnborn(ACME).open()).isEmpty();
  }

  @Test
  void ofTwoWavesThatRaceForRoomTheLaterHoldsNothing() {
    LedgerRecord later = begin(BOLT, "r2", rules(1, 7));
    ledger.apply(begin(ACME, "r1", rules(1, 7)));
    ledger.apply(later);

    assertThat(ledger.tenantOrUnborn(BOLT).open()).isEmpty();
    assertThat(ledger.use(LEAF).heldRules()).isEqualTo(6);
    assertThat(obstacleTo(BOLT, rules(1, 7))).map(Obstacle::passing).hasValue(true);
    ledger.apply(record(ACME, record -> record.setCommit(Commit.getDefaultInstance())));
    assertThat(obstacleTo(BOLT, rules(1, 7)))
        .hasValueSatisfying(
            obstacle -> {
              assertThat(obstacle.passing()).isFalse();
              assertThat(obstacle.refusal().getMessage())
                  .contains("leaf has room for 4 more rules and this change needs 6");
            });
  }

  @Test
  void aDeleteWorksOnAFullTableAndItsRoomComesWithCollection() {
    commit(ACME, "r1", rules(1, 11));
    commit(ACME, "r2", rules(1, 5));
    assertThat(obstacleTo(BOLT, rules(1, 7))).map(Obstacle::passing).hasValue(true);
    collect(ACME, 1);
    assertThat(obstacleTo(BOLT, rules(1, 7))).isEmpty();
  }

  @Test
  void theLastRowOfTheVersionsTableIsKeptForDeletes() {
    commit(ACME, "r1", rules(1, 2).with(Slice.of(HOST)));
    IntStream.range(0, 8).forEach(each -> commit(new TenantId("t" + each), "r1", rules(1, 2)));
    assertThat(obstacleTo(BOLT, rules(1, 2))).as("while older releases may be replicas").isEmpty();
    raiseLevel(2);

    assertThat(obstacleTo(BOLT, rules(1, 2))).map(Obstacle::passing).hasValue(false);
    assertThat(putFabric(new Fabric.Builder().add(LEAF, 9, false))).isPresent();
    assertThat(obstacleTo(ACME, Slice.of(HOST))).isEmpty();
  }

  @Test
  void tenantsOfOneRuleEachMayTakeEveryRow() {
    raiseLevel(2);
    IntStream.range(0, 9).forEach(each -> commit(new TenantId("t" + each), "r1", rules(1, 2)));
    assertThat(obstacleTo(ACME, rules(1, 2).with(Slice.of(HOST)))).isPresent();
    commit(ACME, "r1", rules(1, 2));

    assertThat(ledger.use(LEAF).tenants()).isEqualTo(10);
    assertThat(obstacleTo(ACME, Slice.EMPTY)).isEmpty();
  }

  @Test
  void anAttachmentIsFreeOnceNoLiveVersionUsesIt() {
    commit(ACME, "r1", Slice.of(HOST));
    assertThat(obstacleTo(BOLT, Slice.of(HOST))).map(Obstacle::passing).hasValue(false);
    commit(ACME, "r2", Slice.EMPTY);
    assertThat(obstacleTo(BOLT, Slice.of(HOST))).map(Obstacle::passing).hasValue(true);
    collect(ACME, 1);
    assertThat(obstacleTo(BOLT, Slice.of(HOST))).isEmpty();
  }

  @Test
  void theStoreHoldsLiveVersionsAndTheOpenWave() {
    commit(ACME, "r1", rules(1, 4).with(Slice.of(HOST)));
    commit(ACME, "r2", rules(2, 5).with(Slice.of(HOST)));
    commit(ACME, "r3", rules(3, 6).with(Slice.of(HOST)));
    collect(ACME, 2);
    ledger.apply(begin(ACME, "r4", rules(4, 7)));

    var restored = new Ledger(store.copy());

    assertThat(restored.tenantOrUnborn(ACME).sliceOn(LEAF))
        .isEqualTo(ledger.tenantOrUnborn(ACME).sliceOn(LEAF));
    assertThat(restored.digest(LEAF, 0)).isEqualTo(ledger.digest(LEAF, 0));
    assertThat(restored.use(LEAF)).isEqualTo(ledger.use(LEAF));
  }

  @Test
  void removingWhatAPolicyUsesIsRefusedByName() {
    commit(ACME, "r1", rules(1, 6));

    assertThat(putFabric(new Fabric.Builder()))
        .map(Refusal::getMessage)
        .get()
        .asString()
        .contains("leaf", "acme");
    assertThat(putFabric(new Fabric.Builder().add(LEAF, 4, false)))
        .map(Refusal::getMessage)
        .get()
        .asString()
        .contains("holds 5");
  }

  @Test
  void outcomesLastADayAndTheLatestVersionsLonger() {
    for (int version = 1; version <= 150; version++) {
      commit(ACME, "r" + version, rules(version, version + 1));
      collect(ACME, version - 1);
    }
    nowMs += 24 * 3_600_000L;
    commit(BOLT, "r1", Slice.EMPTY);
    assertThat(ledger.archive().outcome(ACME, "r1")).isPresent();

    nowMs += 2 * 3_600_000L;
    commit(BOLT, "r2", Slice.EMPTY);
    Tenant acme = ledger.tenantOrUnborn(ACME);
    assertThat(ledger.archive().outcome(ACME, "r150")).isEmpty();
    assertThat(ledger.archive().policyAt(acme, new Version(49))).isEmpty();
    assertThat(ledger.archive().policyAt(acme, new Version(50)).orElseThrow().sliceOn(LEAF))
        .containsExactlyElementsOf(rules(50, 51));
  }

  @Test
  void aShorterRetentionCountsOnceEveryReplicaUnderstandsIt() {
    for (int version = 1; version <= 10; version++) {
      commit(ACME, "r" + version, rules(version, version + 1));
      collect(ACME, version - 1);
    }
    var brief = Retention.newBuilder().setMs(60_000).setVersions(3);
    nowMs += 61_000;
    ledger.apply(record(BOLT, record -> record).toBuilder().setRetention(brief).build());
    assertThat(ledger.archive().outcome(ACME, "r1")).isPresent();

    raiseLevel(FormatLevel.RETENTION);
    nowMs += 1_000;
    ledger.apply(record(BOLT, record -> record).toBuilder().setRetention(brief).build());

    Tenant acme = ledger.tenantOrUnborn(ACME);
    assertThat(ledger.archive().outcome(ACME, "r10")).isEmpty();
    assertThat(ledger.archive().policyAt(acme, new Version(6))).isEmpty();
    assertThat(ledger.archive().policyAt(acme, new Version(7))).isPresent();
  }

  private void raiseLevel(int level) {
    OwnershipRecord.Builder raised = ledger.ownership().again(2);
    raised.getMembersBuilder(0).setLevel(level);
    ledger.apply(LedgerRecord.newBuilder().setOwnership(raised).build());
  }

  @Test
  void aRaisedLevelShutsOlderReleasesOut() {
    raiseLevel(2);

    giveAllTo("older");

    assertThat(ledger.ownership().members()).containsOnlyKeys(new ControllerId("c1"));
    assertThat(new Ledger(store).ownership().level()).isEqualTo(2);
    var newer = LedgerRecord.newBuilder().setLevel(FormatLevel.SUPPORTED + 1).build();
    assertThatThrownBy(() -> ledger.apply(newer)).hasMessageContaining("Upgrade this controller");
  }
}
