package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Quarantines;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.OwnershipRecord;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.ledger.UnprovenStart;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most controllers start without a proof at format level 9, which has no record for that. */
class NotedStartTest extends ThreeSwitches {
  private static final LedgerRecord START =
      LedgerRecord.newBuilder().setUnprovenStart(UnprovenStart.getDefaultInstance()).build();

  private int priority = 1;

  @Override
  int level() {
    return FormatLevel.SIXTH_RELEASE;
  }

  @Test
  void theHoldOutlastsARestartAndEndsOnceTheLastSwitchHasBeenHeard() {
    startFrom(bench.copyLedger(), WEST, EAST);
    bench.startFrom(bench.copyLedger());
    connect(WEST, EAST);
    assertThat(commitOn(WEST).getUndecided().getMessage()).contains("ends by itself");
    assertThat(resume().getRefused().getMessage()).contains("ends by itself");

    connect(CORE);

    assertThat(commitOn(WEST).getCommitted().getVersion()).isEqualTo(2);
    assertSettles();
  }

  @Test
  void anEvictionEndsIt() {
    startFrom(bench.copyLedger(), WEST, EAST);
    assertThat(quarantines().isHeld()).isTrue();

    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(CORE.value())));

    bench.runUntil(() -> !quarantines().isHeld());
    assertThat(commitOn(WEST).hasCommitted()).isTrue();
  }

  @Test
  void oneSealedMarkBringsAHoldThatEarlierReleasesObeyToo() {
    MemoryStore old = bench.copyLedger();
    bench.agent(CORE).mark = bench.markOfALostRecord();

    startFrom(old, WEST, CORE, EAST);

    assertThat(quarantines().isHeldOnRecord()).isTrue();
    assertThat(quarantines().hold().map(Hold::getCause)).contains(Hold.Cause.SWITCHES_AHEAD);
    assertThat(bench.ledger().distrusts(CORE)).isFalse();
    assertThat(resume().hasDone()).isTrue();
    bench.runUntil(() -> !quarantines().isHeld());
  }

  @Test
  void aReplicaWithoutTheNoteStaysInStep() {
    var noting = new Ledger(bench.copyLedger());
    var earlier = new Ledger(bench.copyLedger());
    var eviction =
        AdminRecord.newBuilder().setReadRevision(earlier.adminRevision()).setEvict(CORE.value());

    noting.apply(START);
    List.of(noting, earlier)
        .forEach(each -> each.apply(LedgerRecord.newBuilder().setAdmin(eviction).build()));
    noting.apply(vouchFor(noting));

    assertThat(noting.quarantines().isHeld()).isFalse();
    assertThat(noting.marks().newest()).isEqualTo(earlier.marks().newest());
    assertThat(noting.adminRevision()).isEqualTo(earlier.adminRevision());
    assertThat(noting.distrusts(CORE)).isEqualTo(earlier.distrusts(CORE));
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

  private void startFrom(MemoryStore ledger, SwitchId... heard) {
    bench.startFrom(ledger);
    bench.recordUnprovenStart();
    connect(heard);
  }

  private void connect(SwitchId... switches) {
    List.of(switches).forEach(bench::connect);
    bench.run(5_000);
  }

  private Answer commitOn(SwitchId id) {
    return commit(new Change.Builder().put(id, rule(++priority)), Stage.COMMITTED);
  }

  private Answer resume() {
    return bench.await(
        bench.administer(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance())));
  }

  private Quarantines quarantines() {
    return bench.ledger().quarantines();
  }
}
