package dev.hitless.controller.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.DigestKey;
import dev.hitless.wire.peer.Call;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class CoreLoopTest {
  private static final int CALLS = 1_000;

  private final List<String> done = new CopyOnWriteArrayList<>();

  @Test
  void workUnderWayAndACancellationPassAFloodOfNewCalls() {
    var core = new Controller(new ControllerId("c1"), 1, new DigestKey(1, 1), CoreSettings.DEFAULT);
    try (var coreLoop = new CoreLoop(core, failure -> done.add(failure.toString()))) {
      var release = new CompletableFuture<Boolean>();
      coreLoop.execute(release::join);
      for (int number = 0; number < CALLS; number++) {
        // Lookups are taken however long this loop takes.
        offer(coreLoop, Call.Kind.LOOKUP, "t" + number);
      }
      coreLoop.execute(() -> done.add("report"));
      offer(coreLoop, Call.Kind.CANCEL, "cancelled");

      release.complete(true);

      await().atMost(Duration.ofMinutes(1)).until(() -> done.size() == CALLS + 2);
      assertThat(done.subList(0, CALLS / 5)).contains("report", "cancelled");
    }
  }

  @Test
  void commitsThatTheCoreCanBeginAtOnceDoNotWaitForManyBatchesOrBehindLookups() {
    var core = new Controller(new ControllerId("c1"), 1, new DigestKey(1, 1), CoreSettings.DEFAULT);
    int room = core.roomForCommits();
    try (var coreLoop = new CoreLoop(core, failure -> done.add(failure.toString()))) {
      var begun = new CompletableFuture<Boolean>();
      var release = new CompletableFuture<Boolean>();
      coreLoop.execute(
          () -> {
            begun.complete(true);
            release.join();
          });
      begun.join();
      for (int number = 0; number < room; number++) {
        offer(coreLoop, Call.Kind.LOOKUP, "lookup" + number);
        offer(coreLoop, Call.Kind.COMMIT, "commit" + number);
      }

      release.complete(true);

      await().atMost(Duration.ofMinutes(1)).until(() -> done.size() == 2 * room);
      assertThat(done.subList(0, room)).hasSize(75).allMatch(each -> each.startsWith("commit"));
    }
  }

  private void offer(CoreLoop coreLoop, Call.Kind kind, String tenant) {
    Call call = Call.newBuilder().setKind(kind).setTenant(tenant).build();
    assertThat(coreLoop.offer(call, tenant, () -> done.add(tenant))).isTrue();
  }
}
