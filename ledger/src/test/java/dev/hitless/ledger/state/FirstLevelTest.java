package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Slice;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.Abort;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.ForcedStart;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.RestoreRecord;
import org.junit.jupiter.api.Test;

/** Until the level is raised, a replica must decide as one of the first release does. */
class FirstLevelTest extends OneSwitchLedger {
  @Override
  int foundingLevel() {
    return FormatLevel.FIRST_RELEASE;
  }

  @Test
  void tenantsAreCountedFromWhereARestoreSkippedTo() {
    commit(ACME, "r", rules(1, 2));
    var accept = AcceptLedger.newBuilder().setEpoch(50).setTenantNumber(700);
    var admin = AdminRecord.newBuilder().setReadRevision(ledger.adminRevision());
    ledger.apply(LedgerRecord.newBuilder().setAdmin(admin.setAcceptLedger(accept)).build());
    var finished = RestoreRecord.newBuilder().setEpoch(50).setFinished(true);
    ledger.apply(LedgerRecord.newBuilder().setAuthor("c1").setRestore(finished).build());
    commit(BOLT, "r", rules(1, 2));

    assertThat(ledger.tenantOrUnborn(ACME).number().value()).isEqualTo(1);
    assertThat(ledger.tenantOrUnborn(BOLT).number().value()).isEqualTo(702);
  }

  @Test
  void whatIsKeptForARollbackStopsAWaveInTheLogOnlyOnceTheLevelIsRaised() {
    commit(ACME, "r1", rules(1, 7).with(Slice.of(HOST)));
    commitUnconfirmed(ACME, "r2", Slice.EMPTY);
    collect(ACME, 1);

    commit(BOLT, "r1", rules(1, 7).with(Slice.of(HOST)));
    raiseLevel(FormatLevel.SECOND_RELEASE);
    ledger.apply(begin(BOLT, "r2", rules(1, 8).with(Slice.of(HOST))));

    assertThat(ledger.tenantOrUnborn(BOLT).version().value()).isOne();
    assertThat(ledger.tenantOrUnborn(BOLT).open()).isEmpty();
  }

  @Test
  void anEvictionClosesNoLinkUntilTheLevelIsRaised() {
    commit(ACME, "r", rules(1, 2));
    for (int size = 3; size <= 4; size++) {
      ledger.apply(begin(ACME, "r" + size, rules(1, size)));
      ledger.apply(record(ACME, record -> record.setAbort(Abort.getDefaultInstance())));
    }

    evictLeaf();
    assertThat(ledger.distrusts(LEAF)).isFalse();

    raiseLevel(FormatLevel.SECOND_RELEASE);
    evictLeaf();
    assertThat(new Ledger(store.copy()).isolatedSwitches().contains(LEAF)).isTrue();
  }

  /** Its author has checked no token's bounds. */
  @Test
  void aWaveThatWasPlannedBeforeTheRaiseDoesNotBeginAfterIt() {
    LedgerRecord.Builder planned = begin(ACME, "r", rules(1, 2)).toBuilder();
    raiseLevel(FormatLevel.SECOND_RELEASE);

    assertThat(ledger.apply(planned.setLevel(FormatLevel.FIRST_RELEASE).build()))
        .isInstanceOf(Applied.Stale.class);
    assertThat(ledger.apply(planned.setLevel(FormatLevel.SECOND_RELEASE).build()))
        .isInstanceOf(Applied.Advanced.class);
  }

  private void evictLeaf() {
    var admin = AdminRecord.newBuilder().setReadRevision(ledger.adminRevision());
    ledger.apply(LedgerRecord.newBuilder().setAdmin(admin.setEvict(LEAF.value())).build());
  }

  @Test
  void aForcedStartHoldsNoReplicaByItself() {
    var forced = LedgerRecord.newBuilder().setForcedStart(ForcedStart.getDefaultInstance());

    assertThat(ledger.apply(forced.build())).isInstanceOf(Applied.Stale.class);
    assertThat(ledger.quarantines().isHeld()).isFalse();
  }

  @Test
  void marksHaveNoSealAndNeedNone() {
    Mark newest = ledger.marks().newest();

    assertThat(ledger.markForSwitches()).isEqualTo(newest);
    assertThat(ledger.disowns(newest.toBuilder().setPosition(999).build(), LEAF)).isFalse();
  }
}
