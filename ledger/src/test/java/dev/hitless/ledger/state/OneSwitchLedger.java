package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.Founding;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.ledger.OwnershipRecord;
import dev.hitless.wire.ledger.Progress;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.TenantRecord;
import dev.hitless.wire.ledger.Tick;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** Each test starts with one shard, which c1 owns, and a switch that has room for ten rules. */
abstract class OneSwitchLedger {
  static final SwitchId LEAF = new SwitchId("leaf");
  static final TenantId ACME = new TenantId("acme");
  static final TenantId BOLT = new TenantId("bolt");
  static final Attachment HOST = new Attachment(1, 10, Attachment.NO_MAC);

  final MemoryStore store = new MemoryStore();
  final Ledger ledger = new Ledger(store);
  long nowMs = 1_800_000_000_000L;

  @BeforeEach
  void startCluster() {
    giveAllTo("c1");
    assertThat(putFabric(new Fabric.Builder().add(LEAF, 10, false))).isEmpty();
  }

  int foundingLevel() {
    return FormatLevel.SUPPORTED;
  }

  void giveAllTo(String owner) {
    long epoch = ledger.ownership().epoch().value();
    ledger.apply(
        LedgerRecord.newBuilder()
            .setOwnership(
                OwnershipRecord.newBuilder()
                    .setReadEpoch(epoch)
                    .setEpoch(epoch + 1)
                    .setFounding(
                        Founding.newBuilder()
                            .setClusterId(100 + epoch)
                            .setDigestKey(DigestKeys.write(new DigestKey(1, epoch))))
                    .addMembers(Member.newBuilder().setName(owner).setLevel(foundingLevel()))
                    .addOwners(owner))
            .build());
  }

  Optional<Refusal> putFabric(Fabric.Builder fabric) {
    var put =
        AdminRecord.newBuilder()
            .setReadRevision(ledger.adminRevision())
            .setPutFabric(PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric.build())));
    return ((Applied.Administered) ledger.apply(LedgerRecord.newBuilder().setAdmin(put).build()))
        .refusal();
  }

  LedgerRecord record(TenantId tenant, UnaryOperator<TenantRecord.Builder> fill) {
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

  LedgerRecord begin(TenantId tenant, String requestId, Slice policy) {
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

  void commit(TenantId tenant, String requestId, Slice policy) {
    ledger.apply(begin(tenant, requestId, policy));
    ledger.apply(record(tenant, record -> record.setCommit(Commit.getDefaultInstance())));
  }

  void commitUnconfirmed(TenantId tenant, String requestId, Slice policy) {
    LedgerRecord.Builder begin = begin(tenant, requestId, policy).toBuilder();
    begin.getTenantBuilder().getBeginBuilder().getStepsBuilder(0).setConfirmWithinMs(60_000);
    ledger.apply(begin.build());
    ledger.apply(record(tenant, record -> record.setCommit(Commit.getDefaultInstance())));
  }

  void collect(TenantId tenant, int version) {
    ledger.apply(
        record(tenant, record -> record.setProgress(Progress.newBuilder().addCollect(version))));
  }

  /** Commits that policy, and leaves its owner nothing to do. */
  void settle(TenantId id, Slice policy) {
    int before = ledger.tenantOrUnborn(id).version().value();
    commit(id, "r" + before, policy);
    collect(id, before);
    var done =
        Progress.newBuilder()
            .addConfirmed(LEAF.value())
            .setInForce(before + 1)
            .setCollected(before + 1);
    ledger.apply(record(id, record -> record.setProgress(done)));
    assertThat(ledger.unfinishedTenants()).isEmpty();
  }

  /** Has the ledger's one controller time that many ticks. */
  void age(long ms, Retention retention) {
    for (long until = ledger.ageMs() + ms; ledger.ageMs() < until; ) {
      ledger.apply(tick("c1").setRetention(retention).build());
    }
  }

  LedgerRecord.Builder tick(String author) {
    return LedgerRecord.newBuilder()
        .setAuthor(author)
        .setTick(Tick.newBuilder().setReadAgeMs(ledger.ageMs()));
  }

  static Slice rules(int from, int until) {
    return Slice.of(
        IntStream.range(from, until)
            .mapToObj(priority -> new Rule(priority, Match.ALL, Action.DROP))
            .toList());
  }

  void raiseLevel(int level) {
    OwnershipRecord.Builder raised = ledger.ownership().again(2);
    raised.getMembersBuilder(0).setLevel(level);
    ledger.apply(LedgerRecord.newBuilder().setOwnership(raised).build());
  }
}
