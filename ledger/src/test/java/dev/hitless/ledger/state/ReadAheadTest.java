package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Progress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A second replica gets the records of the first, and has their tenants read ahead. */
class ReadAheadTest extends OneSwitchLedger {
  /** Many more than the cache has room for. */
  private static final int OTHERS = 30;

  private static final class WatchedStore implements Store {
    private final MemoryStore values;
    private final Set<String> known = new HashSet<>();

    /** The keys that were read, and had been neither read ahead nor written. */
    final List<String> coldReads = new ArrayList<>();

    Runnable afterNextScan = () -> {};

    WatchedStore(MemoryStore values) {
      this.values = values;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      noteRead(key);
      return values.get(key);
    }

    private void noteRead(byte[] key) {
      if (!known.contains(HexFormat.of().formatHex(key))) {
        coldReads.add(Keys.rest(key));
      }
    }

    @Override
    public void readAhead(byte[] key) {
      known.add(HexFormat.of().formatHex(key));
    }

    @Override
    public void put(byte[] key, byte[] value) {
      readAhead(key);
      values.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      values.delete(key);
    }

    @Override
    public long cacheBytes() {
      return values.cacheBytes();
    }

    @Override
    public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      noteRead(from);
      values.scan(from, until, visitor);
      Runnable next = afterNextScan;
      afterNextScan = () -> {};
      next.run();
    }
  }

  private WatchedStore disk;
  private Ledger replica;

  @BeforeEach
  void startReplica() {
    putFabric(new Fabric.Builder().add(LEAF, 1_000, false));
    settle(ACME, rules(1, 4));
    for (int each = 0; each < OTHERS; each++) {
      settle(other(each), rules(1, 2));
    }
    disk = new WatchedStore(store.copy());
    replica = new Ledger(disk);
  }

  @Test
  void aCommitOfAColdTenantThatWasReadAheadReadsNothingMore() {
    LedgerRecord begin = begin(ACME, "next", rules(5, 6));
    replica.readAhead().forRecord(begin.getTenant());
    disk.coldReads.clear();

    change(ACME, begin);

    assertThat(disk.coldReads).isEmpty();
    assertThat(replica.tenantOrUnborn(ACME).committed().sliceOn(LEAF)).isEqualTo(rules(5, 6));
  }

  @Test
  void aReadDuringWhichTheTenantChangesAndLeavesMemoryIsNotUsed() {
    disk.afterNextScan = () -> changeAndDrop(ACME);

    replica.readAhead().forCommit(ACME, "later");

    assertThat(replica.tenantOrUnborn(ACME).committed().sliceOn(LEAF)).isEqualTo(rules(5, 6));
  }

  @Test
  void aTenantThatWasReadAheadAsAbsentIsFoundOnceItIsMade() {
    replica.readAhead().forCommit(BOLT, "next");
    assertThat(replica.tenant(BOLT)).isEmpty();

    changeAndDrop(BOLT);

    assertThat(replica.tenantOrUnborn(BOLT).committed().sliceOn(LEAF)).isEqualTo(rules(5, 6));
  }

  @Test
  void readsThatNobodyTakesAreForgotten() {
    replica.readAhead().forCommit(ACME, "never");
    assertThat(replica.readAhead().find(ACME)).isPresent();

    for (int each = 0; each < OTHERS; each++) {
      replica.readAhead().forCommit(new TenantId("mistyped-" + each), "never");
    }

    assertThat(replica.readAhead().find(ACME)).isEmpty();
  }

  private void changeAndDrop(TenantId id) {
    change(id, begin(id, "next", rules(5, 6)));
    for (int each = 0; each < OTHERS; each++) {
      assertThat(replica.tenant(other(each))).isPresent();
    }
  }

  private void change(TenantId id, LedgerRecord begin) {
    int before = ledger.tenantOrUnborn(id).version().value();
    applyToBoth(begin);
    applyToBoth(record(id, record -> record.setCommit(Commit.getDefaultInstance())));
    applyToBoth(record(id, record -> record.setProgress(Progress.newBuilder().addCollect(before))));
    var done =
        Progress.newBuilder()
            .addConfirmed(LEAF.value())
            .setInForce(before + 1)
            .setCollected(before + 1);
    applyToBoth(record(id, record -> record.setProgress(done)));
    assertThat(replica.unfinishedTenants()).isEmpty();
  }

  private void applyToBoth(LedgerRecord record) {
    assertThat(replica.apply(record)).isEqualTo(ledger.apply(record));
  }

  private static TenantId other(int number) {
    return new TenantId("other-" + number);
  }
}
