package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.CallNote;
import dev.hitless.wire.ledger.CallState;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.ledger.StoredCallQueue;
import org.junit.jupiter.api.Test;

class AdminCallOutcomesTest extends OneSwitchLedger {
  private static final int MIB = 1 << 20;

  @Test
  void aChangeIsMadeOnceUnderOneKeyWhateverRevisionItNames() {
    apply(AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR).setCall(note("hold", 1)));
    apply(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance()));

    apply(AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR).setCall(note("hold", 2)));

    assertThat(ledger.quarantines().isHeld()).isFalse();
    assertThat(new Ledger(store).calls().find(key("hold")).getAnswer().size()).isEqualTo(1);
  }

  @Test
  void aRefusedChangeLeavesNoAnswer() {
    apply(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance()).setCall(note("no", 1)));

    assertThat(isKept("no")).isFalse();
  }

  @Test
  void theOldestAreForgottenOnlyAfterADayAndOperatorsPushOutOnlyTheirOwn() {
    apply(AdminRecord.newBuilder().setCall(note("admin", 1)));
    long fitting = AdminCallOutcomes.MAX_BYTES / MIB - 1;
    for (int call = 0; call <= fitting; call++) {
      apply(AdminRecord.newBuilder().setCall(note("op-" + call, MIB).setByOperator(true)));
    }

    assertThat(isKept("op-0")).isTrue();
    age(Archive.USUAL_RETENTION.getMs(), Archive.USUAL_RETENTION);
    apply(AdminRecord.newBuilder().setCall(note("later", 1).setByOperator(true)));

    assertThat(isKept("op-0")).isFalse();
    assertThat(isKept("op-1")).isTrue();
    assertThat(isKept("admin")).isTrue();
  }

  @Test
  void theRoomOfADayIsFullUntilItsOldestCallExpires() {
    apply(AdminRecord.newBuilder().setCall(note("first", 1)));
    assertThat(ledger.calls().isFull(false)).isFalse();
    byte[] queue = Keys.callQueue(false);
    store.put(
        queue,
        Keys.parse(StoredCallQueue.parser(), store.get(queue)).toBuilder()
            .setBytes(AdminCallOutcomes.MAX_BYTES_OF_A_DAY + 1)
            .build()
            .toByteArray());

    assertThat(ledger.calls().isFull(false)).isTrue();
    assertThat(ledger.calls().isFull(true)).isFalse();
    age(Archive.USUAL_RETENTION.getMs(), Archive.USUAL_RETENTION);
    assertThat(ledger.calls().isFull(false)).isFalse();
  }

  private boolean isKept(String id) {
    return ledger.calls().find(key(id)).getRevision() > 0;
  }

  private void apply(AdminRecord.Builder record) {
    ledger.apply(
        LedgerRecord.newBuilder().setAdmin(record.setReadRevision(ledger.adminRevision())).build());
  }

  private static CallNote.Builder note(String id, int answerBytes) {
    return CallNote.newBuilder()
        .setKey(key(id))
        .setState(CallState.newBuilder().setAnswer(ByteString.copyFrom(new byte[answerBytes])));
  }

  private static ByteString key(String id) {
    return ByteString.copyFromUtf8(id);
  }
}
