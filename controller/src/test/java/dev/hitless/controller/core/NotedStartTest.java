package dev.hitless.controller.core;

import static dev.hitless.controller.core.Bench.LEAF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.OwnershipRecord;
import dev.hitless.wire.ledger.UnprovenStart;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replay of a start without proofs at format level 9, which was only noted. */
class NotedStartTest {
  private static final LedgerRecord START =
      LedgerRecord.newBuilder().setUnprovenStart(UnprovenStart.getDefaultInstance()).build();

  private final Bench bench =
      new Bench(FormatLevel.SIXTH_RELEASE, Bench.oneSwitch(), CoreSettings.DEFAULT, 0, 0, 0);

  @Test
  void aReplicaWithoutTheNoteStaysInStep() {
    var noting = new Ledger(bench.copyLedger());
    var earlier = new Ledger(bench.copyLedger());
    var eviction =
        AdminRecord.newBuilder().setReadRevision(earlier.adminRevision()).setEvict(LEAF.value());

    noting.apply(START);
    List.of(noting, earlier)
        .forEach(each -> each.apply(LedgerRecord.newBuilder().setAdmin(eviction).build()));
    noting.apply(vouchFor(noting));

    assertThat(noting.quarantines().isHeld()).isFalse();
    assertThat(noting.marks().newest()).isEqualTo(earlier.marks().newest());
    assertThat(noting.adminRevision()).isEqualTo(earlier.adminRevision());
    assertThat(noting.distrusts(LEAF)).isEqualTo(earlier.distrusts(LEAF));
  }

  @Test
  void aLateVouchDoesNotEndTheNextHold() {
    var ledger = new Ledger(bench.copyLedger());
    ledger.apply(START);
    LedgerRecord late = vouchFor(ledger);

    ledger.apply(START);
    ledger.apply(late);

    assertThat(ledger.quarantines().isHeld()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.SIXTH_RELEASE, FormatLevel.SEVENTH_RELEASE})
  void anUpgradeThatReplaysAnEarlierReleasesStartIsNotHeld(int supported) {
    var ledger = new Ledger(bench.copyLedger());
    OwnershipRecord.Builder join = ledger.ownership().again(ledger.ownership().epoch().value() + 1);
    join.getMembersBuilder(0).setIncarnation(1_000).setSupportedLevel(supported);
    ledger.apply(START);
    assertThat(ledger.quarantines().isHeld()).isTrue();

    ledger.apply(LedgerRecord.newBuilder().setOwnership(join).build());

    assertThat(ledger.quarantines().isHeld()).isFalse();
  }

  private static LedgerRecord vouchFor(Ledger ledger) {
    LedgerRecord.Builder record = LedgerRecord.newBuilder();
    record.getNotedStartVouchBuilder().setRevision(ledger.quarantines().unprovenStartRevision());
    return record.build();
  }
}
