package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Slice;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.ledger.Retention;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveTest extends OneSwitchLedger {
  @Test
  void outcomesLastADayAndTheLatestVersionsLonger() {
    for (int version = 1; version <= 150; version++) {
      commit(ACME, "r" + version, rules(version, version + 1));
      collect(ACME, version - 1);
    }
    age(24 * 3_600_000L, Archive.USUAL_RETENTION);
    commit(BOLT, "r1", Slice.EMPTY);
    assertThat(ledger.archive().outcome(ACME, "r1")).isPresent();

    age(2 * 3_600_000L, Archive.USUAL_RETENTION);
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
    Retention brief = Archive.USUAL_RETENTION.toBuilder().setMs(60_000).setVersions(3).build();
    age(60_000, brief);
    assertThat(ledger.archive().outcome(ACME, "r1")).as("which may be 50 s old").isPresent();
    age(Age.TICK_MS, brief);

    Tenant acme = ledger.tenantOrUnborn(ACME);
    assertThat(ledger.archive().outcome(ACME, "r10")).isEmpty();
    assertThat(ledger.archive().policyAt(acme, new Version(6))).isEmpty();
    assertThat(ledger.archive().policyAt(acme, new Version(7))).isPresent();
  }

  @Test
  void oneControllerOfSeveralCannotAgeTheLedger() {
    ledger.apply(
        LedgerRecord.newBuilder()
            .setOwnership(
                ledger
                    .ownership()
                    .again(2)
                    .addMembers(
                        Member.newBuilder().setName("c2").setLevel(ledger.ownership().level())))
            .build());
    for (String author : List.of("c1", "c1", "stranger", "c1")) {
      ledger.apply(tick(author).build());
    }
    assertThat(ledger.ageMs()).isZero();

    LedgerRecord second = tick("c2").build();
    ledger.apply(second);
    ledger.apply(tick("c1").build());
    ledger.apply(second);

    assertThat(ledger.ageMs()).isEqualTo(Age.TICK_MS);
  }
}
