package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.CallNote;
import dev.hitless.wire.ledger.CallState;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.ledger.StoredCallQueue;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

class AdminCallOutcomesTest extends OneSwitchLedger {
  private static final int MIB = 1 << 20;

  @Test
  void aChangeIsMadeOnceUnderOneKeyWhateverRevisionItNames() {
    apply(ledger, AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR).setCall(note("hold", 1)));
    apply(ledger, AdminRecord.newBuilder().setResume(Resume.getDefaultInstance()));

    apply(ledger, AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR).setCall(note("hold", 2)));

    assertThat(ledger.quarantines().isHeld()).isFalse();
    assertThat(new Ledger(store).calls().find(key("hold")).getAnswer().size()).isEqualTo(1);
  }

  @Test
  void aRefusedChangeLeavesNoAnswer() {
    apply(
        ledger,
        AdminRecord.newBuilder().setResume(Resume.getDefaultInstance()).setCall(note("no", 1)));

    assertThat(isKept(ledger, "no")).isFalse();
  }

  @Test
  void theOldestAreForgottenOnlyAfterADayAndOperatorsPushOutOnlyTheirOwn() {
    overfill(ledger);

    assertThat(isKept(ledger, "op-0")).isTrue();
    age(Archive.USUAL_RETENTION.getMs(), Archive.USUAL_RETENTION);
    apply(ledger, AdminRecord.newBuilder().setCall(note("later", 1).setByOperator(true)));

    assertThat(isKept(ledger, "op-0")).isFalse();
    assertThat(isKept(ledger, "op-1")).isTrue();
    assertThat(isKept(ledger, "admin")).isTrue();
  }

  @Nested
  class AtLevel9 extends OneSwitchLedger {
    @Override
    int foundingLevel() {
      return FormatLevel.SIXTH_RELEASE;
    }

    /** A replica of 0.6.0 forgets them, and all replicas must agree. */
    @Test
    void theOldestAreForgottenAtOnceAndOperatorsPushOutOnlyTheirOwn() {
      overfill(ledger);

      assertThat(List.of("op-0", "op-1", "admin"))
          .filteredOn(id -> isKept(ledger, id))
          .containsExactly("op-1", "admin");
    }
  }

  @Test
  void theRoomOfADayIsFullUntilItsOldestCallExpires() {
    apply(ledger, AdminRecord.newBuilder().setCall(note("first", 1)));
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

  private static void overfill(Ledger ledger) {
    apply(ledger, AdminRecord.newBuilder().setCall(note("admin", 1)));
    long fitting = AdminCallOutcomes.MAX_BYTES / MIB - 1;
    for (int call = 0; call <= fitting; call++) {
      apply(ledger, AdminRecord.newBuilder().setCall(note("op-" + call, MIB).setByOperator(true)));
    }
  }

  private static boolean isKept(Ledger ledger, String id) {
    return ledger.calls().find(key(id)).getRevision() > 0;
  }

  private static void apply(Ledger ledger, AdminRecord.Builder record) {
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
