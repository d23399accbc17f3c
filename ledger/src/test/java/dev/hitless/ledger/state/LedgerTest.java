package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.policy.ClusterId;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.Abort;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Verdict;
import org.junit.jupiter.api.Test;

class LedgerTest extends OneSwitchLedger {
  @Test
  void aZombiesRecordDoesNothingEvenIfTheShardHasComeBack() {
    LedgerRecord late = begin(ACME, "r1", rules(1, 3));
    giveAllTo("c2");
    assertThat(ledger.apply(late)).isInstanceOf(Applied.Stale.class);
    giveAllTo("c1");
    assertThat(ledger.apply(late)).isInstanceOf(Applied.Stale.class);
  }

  @Test
  void theFirstRecordFixesTheClusterIdAndTheStoreKeepsIt() {
    giveAllTo("c2");

    assertThat(ledger.clusterId()).isEqualTo(new ClusterId(100));
    assertThat(new Ledger(store.copy()).clusterId()).isEqualTo(new ClusterId(100));
  }

  @Test
  void eachSwitchHasADigestKeyOfItsOwnThatTheFirstRecordFixes() {
    DigestKey key = ledger.digestKey(LEAF);
    giveAllTo("c2");

    assertThat(new Ledger(store.copy()).digestKey(LEAF)).isEqualTo(key);
    assertThat(ledger.digestKey(new SwitchId("spine"))).isNotEqualTo(key);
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
  void aRaisedLevelShutsOlderReleasesOut() {
    raiseLevel(FormatLevel.SUPPORTED + 1);

    giveAllTo("older");

    assertThat(ledger.ownership().members()).containsOnlyKeys(new ControllerId("c1"));
    assertThatThrownBy(() -> new Ledger(store)).hasMessageContaining("Upgrade this controller");
    var newer = LedgerRecord.newBuilder().setLevel(FormatLevel.SUPPORTED + 1).build();
    assertThatThrownBy(() -> ledger.apply(newer)).hasMessageContaining("Upgrade this controller");
  }
}
