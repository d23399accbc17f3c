package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.agent.Tenure;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.Progress;
import dev.hitless.wire.ledger.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissedTenuresTest extends OneSwitchLedger {
  private static final Attachment GUEST = new Attachment(2, 10, Attachment.NO_MAC);
  private static final Commit LAGGING = Commit.newBuilder().addLagging(LEAF.value()).build();

  private int requests;

  @Override
  int foundingLevel() {
    return FormatLevel.NINTH_RELEASE;
  }

  @Test
  void anAttachmentThatOneWaveAddsAndRemovesIsNamedOnlyWhenItComesBack() {
    begin();
    long position = ledger.marks().newest().getPosition();
    wave(Commit.getDefaultInstance(), adding(), removing());
    confirm();
    assertThat(missed()).isEmpty();

    wave(Commit.getDefaultInstance(), rollingBack());

    assertThat(missed()).extracting(Tenure::getPlace).containsExactly(GUEST.place());
    assertThat(missed().getFirst().getPosition()).isEqualTo(position + 1);
    assertThat(new Ledger(store).tenantOrUnborn(ACME).missedTenuresOn(LEAF)).isEqualTo(missed());
  }

  @Test
  void oneThatAWaveRemovesAndAddsIsNamedUntilTheSwitchHasConfirmedThat() {
    begin();
    wave(Commit.getDefaultInstance(), adding());
    assertThat(missed()).isEmpty();

    wave(Commit.getDefaultInstance(), removing(), adding());
    assertThat(missed()).hasSize(1);

    confirm();
    assertThat(missed()).isEmpty();
  }

  @Test
  void oneThatIsAddedWhileItsSwitchLagsIsNamedButNotOneThatIsRolledBack() {
    begin();
    wave(Commit.getDefaultInstance(), adding());
    wave(LAGGING, removing());
    wave(LAGGING, rollingBack());
    assertThat(missed()).isEmpty();

    wave(LAGGING, removing());
    wave(LAGGING, adding());

    assertThat(missed()).extracting(Tenure::getPlace).containsExactly(GUEST.place());
  }

  @Test
  void nothingIsNotedBeforeTheRaise() {
    commit(ACME, "first", Slice.of(HOST, GUEST));

    wave(Commit.getDefaultInstance(), removing(), adding());

    assertThat(missed()).isEmpty();
  }

  private void begin() {
    raiseLevel(FormatLevel.TENTH_RELEASE);
    commit(ACME, "first", Slice.of(HOST));
  }

  private List<Tenure> missed() {
    return ledger.tenantOrUnborn(ACME).missedTenuresOn(LEAF);
  }

  private Step.Builder adding() {
    return step(new Change.Builder().put(LEAF, GUEST));
  }

  private Step.Builder removing() {
    return step(new Change.Builder().delete(LEAF, GUEST));
  }

  private Step.Builder rollingBack() {
    Step.Builder step = adding();
    step.getProvenanceBuilder().setRollbackTo(2);
    return step;
  }

  private Step.Builder step(Change.Builder change) {
    return Step.newBuilder()
        .setRequestId("r" + ++requests)
        .setDifference(PackedChanges.pack(change.build(false)));
  }

  private void wave(Commit commit, Step.Builder... steps) {
    int before = ledger.tenantOrUnborn(ACME).version().value();
    var begin = Begin.newBuilder().setReadFabricRevision(ledger.fabricRevision());
    List.of(steps).forEach(begin::addSteps);
    ledger.apply(record(ACME, record -> record.setBegin(begin)));
    ledger.apply(record(ACME, record -> record.setCommit(commit)));
    assertThat(ledger.tenantOrUnborn(ACME).version().value()).isEqualTo(before + steps.length);
  }

  private void confirm() {
    var progress =
        Progress.newBuilder()
            .addConfirmed(LEAF.value())
            .setInForce(ledger.tenantOrUnborn(ACME).version().value());
    ledger.apply(record(ACME, record -> record.setProgress(progress)));
  }
}
