package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Slice;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Retention;
import org.junit.jupiter.api.Test;

class ArchiveTest extends OneSwitchLedger {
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
  void aShorterRetentionCounts() {
    for (int version = 1; version <= 10; version++) {
      commit(ACME, "r" + version, rules(version, version + 1));
      collect(ACME, version - 1);
    }
    var brief = Retention.newBuilder().setMs(60_000).setVersions(3);
    nowMs += 61_000;
    ledger.apply(record(BOLT, record -> record).toBuilder().setRetention(brief).build());

    Tenant acme = ledger.tenantOrUnborn(ACME);
    assertThat(ledger.archive().outcome(ACME, "r10")).isEmpty();
    assertThat(ledger.archive().policyAt(acme, new Version(6))).isEmpty();
    assertThat(ledger.archive().policyAt(acme, new Version(7))).isPresent();
  }
}
