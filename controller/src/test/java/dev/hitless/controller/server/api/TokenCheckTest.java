package dev.hitless.controller.server.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.ledger.raft.ClockSample;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Secrets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenCheckTest {
  @Test
  void aTokenThatWasRevokedDuringASuspendIsRefusedOnWaking(@TempDir Path folder) {
    AdminToken.create(folder);
    var tokens = new Tokens(new AdminToken(folder));
    var ledger = new TreeMap<String, ByteString>();
    var clock = new AtomicReference<>(new ClockSample(0, 0));
    var check = new TokenCheck(tokens, () -> tokens.follow(ledger), clock::get);
    ledger.put(Tokens.keyOf("secret"), ByteString.EMPTY);
    check.tryCatchUp();
    String hash = Secrets.hash("secret");
    var caller = new CallExecutor.Caller(check.find(hash).orElseThrow(), hash, "");
    check.requireRecent(caller, Duration.ofMinutes(1));

    ledger.clear();
    clock.set(new ClockSample(0, 60_000));

    assertThatThrownBy(() -> check.requireRecent(caller, Duration.ofMinutes(1)))
        .hasMessageContaining("revoked");
  }
}
