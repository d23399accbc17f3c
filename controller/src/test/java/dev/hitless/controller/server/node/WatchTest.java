package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.controller.server.service.ServiceContext;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Quarantine;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A watch never passes over a commit without saying so. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class WatchTest {
  @TempDir private Path folder;

  @Test
  void commitsThatTheHistoryHasDroppedAreMissed() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      String cursor = api.get("/v1/watch").ok().get("cursor").asText();
      // Three bytes a character, and 64 MiB of history.
      String change = "{'wait': 'COMMITTED', 'source': '%s'}".formatted("€".repeat(1_000_000));
      for (int i = 0; i < 24; i++) {
        api.commit("wordy", change).ok();
      }

      JsonNode batch = api.get("/v1/watch?cursor=" + cursor).ok();

      assertThat(batch.get("commits").size()).isLessThan(24);
      assertThat(batch.get("missedSome").asBoolean()).isTrue();
    }
  }

  @Test
  void aCursorFromBeforeARestoreHasMissedSome() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      api.commit("acme", "{}").ok();
      String cursor = api.get("/v1/watch").ok().get("cursor").asText();
      api.send("POST", "/v1/cluster/hold", "{}").ok();
      api.send(
              "POST",
              "/v1/restore",
              "{'confirm': true, 'withoutSwitches': ['leaf-1', 'leaf-2', 'dead']}")
          .ok();
      await().atMost(TestCluster.PATIENCE).until(() -> !api.get("/v1/cluster").ok().has("hold"));

      JsonNode batch = api.get("/v1/watch?timeoutMs=1&cursor=" + cursor).ok();
      assertThat(batch.get("missedSome").asBoolean()).isTrue();

      api.commit("bolt", "{}").ok();
      JsonNode next = api.get("/v1/watch?cursor=" + batch.get("cursor").asText()).ok();
      assertThat(next.get("missedSome").asBoolean()).isFalse();
      assertThat(next.findValuesAsText("tenant")).containsExactly("bolt");
    }
  }

  @Test
  void aCursorThatIsAheadOfTheLedgerHasMissedSome() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      JsonNode batch = cluster.api(0).get("/v1/watch?timeoutMs=1&cursor=6").ok();

      assertThat(batch.get("missedSome").asBoolean()).isTrue();
    }
  }

  @Test
  void aCursorFromBeforeASwitchShowedLostCommitsHasMissedSome() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      api.commit("acme", "{}").ok();
      String cursor = api.get("/v1/watch").ok().get("cursor").asText();
      ServiceContext parts = cluster.node(0).parts;
      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () -> {
                parts.log().append(parts.coreQueries().read(WatchTest::quarantineForLostCommits));
                return parts.coreQueries().read(Ledger::skippedToVersion).value() > 0;
              });

      JsonNode batch = api.get("/v1/watch?timeoutMs=1&cursor=" + cursor).ok();

      assertThat(batch.get("missedSome").asBoolean()).isTrue();
      assertThat(api.get("/v1/fabric").ok().get("revision").asInt())
          .as("the fabric's revision, which has skipped those of lost edits too")
          .isGreaterThan(10_000);
    }
  }

  private static byte[] quarantineForLostCommits(Ledger ledger) {
    var record = LedgerRecord.newBuilder().setAuthor("c1").setLevel(FormatLevel.SUPPORTED);
    record
        .getAdminBuilder()
        .setReadRevision(ledger.adminRevision())
        .getQuarantineBuilder()
        .addSwitchesBuilder()
        .setSwitch("dead")
        .setReason(Quarantine.Reason.UNKNOWN_MARK)
        .setHighestVersion(6);
    return record.build().toByteArray();
  }
}
