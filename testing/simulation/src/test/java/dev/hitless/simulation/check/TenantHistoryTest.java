package dev.hitless.simulation.check;

import static dev.hitless.simulation.engine.Engine.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.TenantId;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Request;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Version 1 has a confirm window of 10 s, and a commit is refused for it. */
class TenantHistoryTest {
  private final TenantHistory history = new TenantHistory(new TenantId("acme"), Fabric.EMPTY);

  @BeforeEach
  void openAWindow() {
    submit("risky", Call.newBuilder().setConfirmWithinMs(10_000));
    history.commit("risky", 0);
  }

  @Test
  void anOpenWindowExcusesTheRefusal() {
    assertThat(isExcusedAt(10 * SECOND)).isTrue();
  }

  @Test
  void aWindowThatNothingCouldConfirmIsNotExtended() {
    submit("bystander", Call.newBuilder());

    assertThat(isExcusedAt(11 * SECOND)).isFalse();
  }

  @Test
  void aConfirmationThatStillWaitsMayHaveExtendedIt() {
    submit("confirmation", Call.newBuilder().setConfirmsUpTo(1));

    assertThat(isExcusedAt(14 * SECOND)).isTrue();
  }

  @Test
  void noExtensionIsLongerThanFourSeconds() {
    submit("confirmation", Call.newBuilder().setConfirmsUpTo(1));

    assertThat(isExcusedAt(15 * SECOND)).isFalse();
  }

  @Test
  void aConfirmationThatWasRefusedLongBeforeTheEndExtendsNothing() {
    submit("confirmation", Call.newBuilder().setBaseVersion(1));
    history.recordRefusal("confirmation", Refusal.getDefaultInstance(), true, 7 * SECOND);

    assertThat(isExcusedAt(11 * SECOND)).isFalse();
  }

  @Test
  void aRestoreTakesBackALaterWindow() {
    TenantHistory.Saved backup = history.save();
    submit("longer", Call.newBuilder().setBaseVersion(1).setConfirmWithinMs(60_000));
    history.commit("longer", SECOND);

    history.goBackTo(backup);
    history.recordRefusal("longer", Refusal.getDefaultInstance(), true, 2 * SECOND);

    assertThat(isExcusedAt(30 * SECOND)).isFalse();
  }

  @Test
  void aRestoreTakesBackTheExcuseOfARefusalThatItLoses() {
    TenantHistory.Saved backup = history.save();
    assertThat(isExcusedAt(SECOND)).isTrue();

    history.goBackTo(backup);

    assertThat(history.wasBehindAWindow("waiting")).isFalse();
  }

  private boolean isExcusedAt(long micros) {
    submit("waiting", Call.newBuilder());
    var refusal =
        Refusal.newBuilder()
            .setReason(Refusal.Reason.TIMED_OUT)
            .setMessage("version 1 awaits confirmation");
    history.recordRefusal("waiting", refusal.build(), true, micros);
    return history.wasBehindAWindow("waiting");
  }

  private void submit(String requestId, Call.Builder call) {
    call.setRequestId(requestId).setFingerprint(ByteString.copyFromUtf8(requestId));
    history.submit(new Request(call.build(), Amendment.NOTHING));
    history.bind(requestId, call.getFingerprint());
  }
}
