package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A start takes the sums from the store, and policies come when they are asked for. */
class StoredIndexTest extends OneSwitchLedger {
  /** Many more than the cache has room for. */
  private static final int OTHERS = 50;

  @BeforeEach
  void addTenants() {
    putFabric(new Fabric.Builder().add(LEAF, 1_000, false));
    settle(ACME, rules(1, 4).with(Slice.of(HOST)));
    settleOthers(2);
  }

  @Test
  void aStartReadsNoPolicyOfAFinishedTenant() {
    MemoryStore disk = store.copy();
    ledger.tenants().forEach(each -> disk.put(Keys.slice(each.id(), LEAF), new byte[1]));

    var started = new Ledger(disk);

    assertSameSums(started);
    assertThat(started.tenantsAfter(Optional.empty(), 1).getFirst().getRuleCount()).isEqualTo(3);
    assertThat(started.tenantsAfter(Optional.of(ACME), 100)).hasSize(OTHERS);
  }

  @Test
  void onlyTheTenantsAtPortsOfInterfacesAreSearchedForPeerings() {
    settle(
        BOLT,
        Slice.of(new Attachment(InterfaceIds.FIRST_PORT, Attachment.UNTAGGED, Attachment.NO_MAC)));

    assertThat(ledger.portUsers().withInterfacesOn(LEAF)).containsExactly(BOLT);
  }

  @Test
  void anIndexThatAnOlderReleaseLeftBehindIsMadeAfresh() {
    MemoryStore before = store.copy();
    settle(BOLT, rules(1, 9));
    settleOthers(3);
    MemoryStore disk = withIndexOf(before);
    byte[] mark = Objects.requireNonNull(disk.get(Keys.NEWEST_MARK));
    disk.put(Keys.NEWEST_MARK, Arrays.copyOf(mark, mark.length - 1));

    var upgraded = new Ledger(disk);
    assertSameSums(upgraded);

    upgraded.apply(tick("c1").build());
    assertSameSums(new Ledger(disk));
  }

  @Test
  void aWrongSumIsFoundAndTheNextStartMendsIt() {
    MemoryStore before = store.copy();
    assertThat(new Ledger(before.copy()).findWrongSum()).isEmpty();
    settleOthers(3);
    MemoryStore disk = withIndexOf(before);
    assertThat(new Ledger(disk.copy()).findWrongSum()).isPresent();

    var running = new Ledger(disk);
    running.distrustSums();
    running.apply(tick("c1").build());

    assertSameSums(new Ledger(disk));
  }

  @Test
  void aPolicyThatIsInUseIsTheSameObjectAfterItHasLeftTheCache() {
    Tenant cached = ledger.tenantOrUnborn(ACME);
    Policy inUse = cached.committed();
    settleOthers(3);

    assertThat(ledger.tenantOrUnborn(ACME)).isNotSameAs(cached);
    assertThat(ledger.tenantOrUnborn(ACME).committed()).isSameAs(inUse);

    settle(ACME, rules(5, 6));
    settleOthers(4);
    assertThat(ledger.tenantOrUnborn(ACME).committed().sliceOn(LEAF))
        .isEqualTo(rules(5, 6))
        .isNotEqualTo(inUse.sliceOn(LEAF));
  }

  private MemoryStore withIndexOf(MemoryStore other) {
    MemoryStore disk = store.copy();
    store.scan(
        Keys.INDEX,
        Keys.end(Keys.INDEX),
        (key, _) -> {
          disk.delete(key);
          return true;
        });
    other.scan(
        Keys.INDEX,
        Keys.end(Keys.INDEX),
        (key, value) -> {
          disk.put(key, value);
          return true;
        });
    return disk;
  }

  private void assertSameSums(Ledger other) {
    assertThat(other.use(LEAF)).isEqualTo(ledger.use(LEAF));
    assertThat(other.digest(LEAF, 0)).isEqualTo(ledger.digest(LEAF, 0));
    assertThat(other.tenantsOn(LEAF)).isEqualTo(ledger.tenantsOn(LEAF));
    assertThat(other.tenants().size()).isEqualTo(ledger.tenants().size());
    assertThat(other.highestVersion()).isEqualTo(ledger.highestVersion());
  }

  private void settleOthers(int until) {
    for (int each = 0; each < OTHERS; each++) {
      settle(new TenantId("other-" + each), rules(1, until));
    }
  }
}
