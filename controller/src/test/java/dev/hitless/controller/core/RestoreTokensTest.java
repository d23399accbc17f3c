package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Event;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore revokes the ledger's tokens, but for those that are to be kept. */
class RestoreTokensTest extends ThreeSwitches {
  private static final int TOKENS = 20;

  @BeforeEach
  void makeTokensAndHold() {
    for (int each = 0; each < TOKENS; each++) {
      var token =
          Setting.newBuilder().setKey("token/" + each).setValue(ByteString.copyFromUtf8("x"));
      bench.await(bench.administer(AdminRecord.newBuilder().setSetting(token)));
    }
    bench.tellAll(new Event.StartedByForce());
    bench.run(1_000);
  }

  CallId confirm() {
    var accept = AcceptLedger.newBuilder().setRevokeUnder("token/").addKeptTokens("token/7");
    return bench.administer(AdminRecord.newBuilder().setAcceptLedger(accept));
  }

  Set<String> tokens() {
    return bench.ledger().settingKeysUnder("token/");
  }

  @Test
  void noTokenGoesBeforeTheLedgerIsAccepted() {
    CallId confirm = confirm();
    bench.runUntil(() -> tokens().size() < TOKENS);

    assertThat(bench.ledger().quarantines().isRestoring()).isTrue();
    assertThat(tokens()).containsExactly("token/7");
    bench.disconnect(WEST);
    assertThat(bench.await(confirm).hasDone()).isTrue();
  }

  @Test
  void aConfirmationThatIsRefusedRevokesNone() {
    bench.disconnect(WEST);

    assertThat(bench.await(confirm()).getRefused().getMessage())
        .contains("west")
        .doesNotContain("revoked");
    assertThat(tokens()).hasSize(TOKENS);
  }
}
