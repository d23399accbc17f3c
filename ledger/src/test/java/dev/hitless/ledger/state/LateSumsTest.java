package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Slice;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.LedgerRecord;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A controller acts on a record before the ledger has counted its sums. */
class LateSumsTest extends OneSwitchLedger {
  @Test
  void aQuestionInTheMiddleOfARecordGetsTheAnswerOfItsEnd() {
    assertAnsweredAlike(1, each -> each.use(LEAF));
    assertAnsweredAlike(2, each -> each.digest(LEAF, 0));
    assertAnsweredAlike(3, each -> each.freeEntries(LEAF));
  }

  @Test
  void makingAWriteCountsNothing() {
    commit(ACME, "first", rules(1, 2).with(Slice.of(HOST)));
    ledger.beginApplying(begin(ACME, "r", rules(2, 3).with(Slice.of(HOST))), Optional.empty());
    ledger.digestKey(LEAF);
    ledger.portsBeside(ledger.tenantOrUnborn(ACME), LEAF);

    assertThat(ledger.uncountedSwitches()).isOne();
    ledger.finishApplying();
    assertThat(ledger.uncountedSwitches()).isZero();
    assertThat(new Ledger(store.copy()).findWrongSum()).isEmpty();
  }

  private void assertAnsweredAlike(int rule, Function<Ledger, Object> question) {
    assertAnsweredAlike(
        begin(ACME, "r" + rule, rules(rule, rule + 1).with(Slice.of(HOST))), question);
    assertAnsweredAlike(
        record(ACME, each -> each.setCommit(Commit.getDefaultInstance())), question);
  }

  private void assertAnsweredAlike(LedgerRecord record, Function<Ledger, Object> question) {
    MemoryStore disk = store.copy();
    var other = new Ledger(disk);
    ledger.apply(record);

    other.beginApplying(record, Optional.empty());
    assertThat(question.apply(other)).isEqualTo(question.apply(ledger));
    other.finishApplying();
    assertThat(question.apply(new Ledger(disk))).isEqualTo(question.apply(ledger));
  }
}
