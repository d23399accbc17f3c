package dev.hitless.controller.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.loop.CoreLoop;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.DigestKey;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.QueueQuery;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LocalQueueListingTest {
  @Test
  @SuppressWarnings("NullAway") // A plain listing doesn't read the log.
  void commitsInABusyControllersLinesAreListedForThoseWhoMaySeeThem() {
    var core = new Controller(new ControllerId("c1"), 1, new DigestKey(1, 1), CoreSettings.DEFAULT);
    try (var coreLoop = new CoreLoop(core, Throwable::printStackTrace)) {
      coreLoop.post(new Event.Restored(new MemoryStore()));
      var busy = new CompletableFuture<Boolean>();
      var release = new CompletableFuture<Boolean>();
      coreLoop.execute(
          () -> {
            busy.complete(true);
            release.join();
          });
      busy.join();
      offer(coreLoop, Call.Kind.COMMIT, "acme", "second", "ci");
      offer(coreLoop, Call.Kind.COMMIT, "acme", "first", "ci");
      offer(coreLoop, Call.Kind.COMMIT, "acme", "another token's", "ops");
      offer(coreLoop, Call.Kind.COMMIT, "hidden", "another tenant's", "ci");
      offer(coreLoop, Call.Kind.VALIDATE, "acme", "dry run", "ci");
      int waiting = coreLoop.backlog();
      var query = QueueQuery.newBuilder().addVisible("acme").setToken("ci").setLimit(10).build();
      var listing = new LocalQueueListing(new CoreQueries(coreLoop, null));

      var page = CompletableFuture.supplyAsync(() -> listing.list(query));
      await().atMost(Duration.ofMinutes(1)).until(() -> coreLoop.backlog() > waiting);
      release.complete(true);

      assertThat(page.join().getCommitsList())
          .extracting(QueuedCommit::getRequestId, QueuedCommit::getPhase)
          .containsExactly(
              tuple("first", CommitPhase.RECEIVING), tuple("second", CommitPhase.RECEIVING));
    }
  }

  private static void offer(
      CoreLoop coreLoop, Call.Kind kind, String tenant, String requestId, String token) {
    Call.Builder call = Call.newBuilder().setKind(kind).setTenant(tenant).setRequestId(requestId);
    call.setProvenance(Provenance.newBuilder().setAuthor(token));
    assertThat(coreLoop.offer(call.build(), requestId, () -> {})).isTrue();
  }
}
