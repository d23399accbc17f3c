package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Abort;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.LedgerRecord;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with acme at version 1, and an aborted wave that the switch may still hold. */
class LeftoversTest extends OneSwitchLedger {
  private LiveSlice prepared = LiveSlice.ABSENT;

  @BeforeEach
  void abortAWave() {
    commit(ACME, "r1", rules(1, 3));
    ledger.apply(begin(ACME, "r2", rules(1, 4)));
    prepared = acme().sliceOn(LEAF);
    abort();
  }

  @Test
  void theAbortedWaveShowsLaterStampsTheCommittedSlice() {
    beginUnchanged(0);
    assertThat(needed()).isEmpty();
    ledger.apply(record(ACME, record -> record.setCommit(Commit.getDefaultInstance())));

    assertThat(acme().version()).isEqualTo(new Version(2));
    assertThat(prepared.seenBy(acme().stamp())).isEqualTo(rules(1, 3));
    assertThat(new Ledger(store.copy()).tenantOrUnborn(ACME).stamp()).isEqualTo(acme().stamp());
  }

  @Test
  void aSecondAbortedWaveOnTheSameSwitchMakesItNeeded() {
    ledger.apply(begin(ACME, "r3", rules(1, 5)));
    abort();
    beginUnchanged(0);

    assertThat(needed()).containsExactly(LEAF);
  }

  @Test
  void aSwitchThatIsNeededStaysSoAfterAWaveThatBeginsASeries() {
    for (int size = 5; size <= 6; size++) {
      ledger.apply(begin(ACME, "r" + size, rules(1, size)));
      abort();
    }
    beginUnchanged(0);

    assertThat(needed()).containsExactly(LEAF);
  }

  @Test
  void aRestoreKeepsWhatPacketsSeeAndNotTheAbortedRow() {
    var stamp = new Stamp(new Version(2), new Version(1));

    assertThat(LiveSlice.ABSENT.keeping(prepared, List.of(stamp), false).seenBy(stamp))
        .isEqualTo(rules(1, 3));
  }

  @Test
  void aSeriesEndsWhereItsBitsInThePacketDo() {
    int last = (1 << Stamp.SERIES_BITS) - 1;
    beginUnchanged(last - 2);
    assertThat(needed()).isEmpty();
    abort();

    beginUnchanged(last - 1);
    assertThat(needed()).containsExactly(LEAF);
    ledger.apply(record(ACME, record -> record.setCommit(Commit.getDefaultInstance())));
    assertThat(acme().stamp()).isEqualTo(Stamp.firstOf(new Version(last + 1)));
  }

  private void beginUnchanged(int skipped) {
    LedgerRecord.Builder record = begin(ACME, "later", rules(1, 3)).toBuilder();
    record.getTenantBuilder().getBeginBuilder().getStepsBuilder(0).setSkipped(skipped);
    ledger.apply(record.build());
  }

  private void abort() {
    ledger.apply(record(ACME, record -> record.setAbort(Abort.getDefaultInstance())));
  }

  private Set<SwitchId> needed() {
    Wave wave = acme().open().orElseThrow();
    return ledger.neededFor(acme(), wave.result(), wave.touched()).concerned();
  }

  private Tenant acme() {
    return ledger.tenantOrUnborn(ACME);
  }
}
