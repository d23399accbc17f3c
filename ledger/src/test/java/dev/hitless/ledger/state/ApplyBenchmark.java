package dev.hitless.ledger.state;

import dev.hitless.ledger.store.RocksStore;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FabricPatches;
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
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.TenantRecord;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;

/**
 * The CPU time that the costliest records take of the thread that applies them, in a fabric of full
 * size. Takes a new folder, the number of tenants, and the number of rules in the large commit.
 */
public final class ApplyBenchmark {
  private static final int LEAVES = 2_300;
  private static final int SPINES = 100;
  private static final int UPLINKS = 8;
  private static final int REWIRED = 48;

  private final RocksStore store;
  final Ledger ledger;
  private long sequence;

  ApplyBenchmark(RocksStore store) {
    this.store = store;
    ledger = new Ledger(store);
  }

  public static void main(String[] arguments) throws IOException {
    try (var store = RocksStore.open(Path.of(arguments[0]))) {
      var benchmark = new ApplyBenchmark(store);
      benchmark.load(Integer.parseInt(arguments[1]));
      for (int round = 1; round <= 5; round++) {
        System.out.printf("rewiring %d ms; ", benchmark.apply(benchmark.fabric(round)));
        benchmark.commitLarge(round, Integer.parseInt(arguments[2]));
      }
    }
  }

  void found(int level, int shards) throws IOException {
    var map =
        OwnershipRecord.newBuilder()
            .setEpoch(1)
            .setFounding(
                Founding.newBuilder()
                    .setClusterId(1)
                    .setDigestKey(DigestKeys.write(new DigestKey(1, 2))))
            .addMembers(Member.newBuilder().setName("c1").setLevel(level))
            .addAllOwners(Collections.nCopies(shards, "c1"));
    apply(LedgerRecord.newBuilder().setOwnership(map));
  }

  private void load(int tenants) throws IOException {
    found(1, 1);
    apply(fabric(0));
    for (int each = 0; each < tenants; each++) {
      var tenant = new TenantId("t" + each);
      var change =
          new Change.Builder()
              .put(leaf(each % LEAVES), new Attachment(100, 1 + each / LEAVES, Attachment.NO_MAC))
              .put(spine(each % SPINES), new Rule(1, Match.ALL, Action.DROP));
      apply(begin(tenant, change.build(false)));
      apply(about(tenant, TenantRecord.newBuilder().setCommit(Commit.getDefaultInstance())));
    }
  }

  private LedgerRecord.Builder fabric(int round) {
    var fabric = new Fabric.Builder();
    for (int spine = 0; spine < SPINES; spine++) {
      fabric.add(spine(spine), 4_000_000, false);
    }
    for (int leaf = 0; leaf < LEAVES; leaf++) {
      fabric.add(leaf(leaf), 4_000_000, false);
      for (int up = 0; up < UPLINKS; up++) {
        int port = 1 + up + (leaf < REWIRED && up == 0 ? round * UPLINKS : 0);
        fabric.link(
            new Port(leaf(leaf), port), new Port(spine((leaf + up) % SPINES), 1 + leaf), false);
      }
    }
    return changeTo(fabric.build());
  }

  LedgerRecord.Builder changeTo(Fabric fabric) {
    return LedgerRecord.newBuilder()
        .setAdmin(
            AdminRecord.newBuilder()
                .setReadRevision(ledger.adminRevision())
                .setPutFabric(
                    PutFabric.newBuilder()
                        .setPatch(FabricPatches.between(ledger.fabric(), fabric))));
  }

  private void commitLarge(int round, int rules) throws IOException {
    var tenant = new TenantId("large" + round);
    var all = new Change.Builder();
    for (int host = 0; host < rules; host++) {
      var match = new Match(-1, Prefix.ANY, new Prefix(host, 32), -1, -1, -1, -1);
      all.put(leaf(round), new Rule(1, match, Action.DROP));
    }
    Change one =
        new Change.Builder().put(leaf(round), new Rule(2, Match.ALL, Action.DROP)).build(false);
    var commit = TenantRecord.newBuilder().setCommit(Commit.getDefaultInstance());
    var progress = TenantRecord.newBuilder().setProgress(Progress.getDefaultInstance());
    var collect = TenantRecord.newBuilder().setProgress(Progress.newBuilder().addCollect(1));
    System.out.printf(
        "large: begin %d, progress %d, commit %d; one more rule: begin %d, commit %d, collect %d%n",
        apply(begin(tenant, all.build(false))),
        apply(about(tenant, progress)),
        apply(about(tenant, commit)),
        apply(begin(tenant, one)),
        apply(about(tenant, commit)),
        apply(about(tenant, collect)));
  }

  LedgerRecord.Builder begin(TenantId tenant, Change difference) {
    var step =
        Step.newBuilder()
            .setRequestId("r" + ledger.tenantOrUnborn(tenant).revision())
            .setDifference(PackedChanges.pack(difference));
    var begin = Begin.newBuilder().setReadFabricRevision(ledger.fabricRevision()).addSteps(step);
    return about(tenant, TenantRecord.newBuilder().setBegin(begin));
  }

  LedgerRecord.Builder about(TenantId tenant, TenantRecord.Builder record) {
    record
        .setTenant(tenant.value())
        .setEpoch(1)
        .setReadRevision(ledger.tenantOrUnborn(tenant).revision());
    return LedgerRecord.newBuilder().setAuthor("c1").setSequence(++sequence).setTenant(record);
  }

  long apply(LedgerRecord.Builder record) throws IOException {
    byte[] bytes = record.build().toByteArray();
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Applied applied = ledger.apply(LedgerRecord.parseFrom(bytes));
    store.endBatch();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
    if (applied instanceof Applied.Stale
        || (applied instanceof Applied.Administered(var refusal) && refusal.isPresent())) {
      throw new IllegalStateException("a record came to " + applied);
    }
    return nanos / 1_000_000;
  }

  static SwitchId leaf(int number) {
    return new SwitchId("leaf-" + number);
  }

  static SwitchId spine(int number) {
    return new SwitchId("spine-" + number);
  }
}
