package dev.hitless.agent.server.device;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The revalidators are paused, so only flips change the cache's limit. */
@Timeout(120)
class CacheEmptierTest {
  private static final Duration FOR_EVER = Duration.ofHours(1);

  private final PrivateOvs ovs;
  private final Ovsdb database;
  private final CompletableFuture<Void> firstMayEnd = new CompletableFuture<>();
  private final CompletableFuture<Void> first;

  CacheEmptierTest(@TempDir Path folder) throws IOException {
    ovs = PrivateOvs.start(folder);
    database = new Ovsdb(folder.resolve("db.sock"));
    ovs.appctl("revalidator/pause");
    ovs.appctl("upcall/set-flow-limit", "7000");
    var begun = new CompletableFuture<Void>();
    first =
        flip(
            FOR_EVER,
            () -> {
              begun.complete(null);
              firstMayEnd.join();
            });
    CompletableFuture.anyOf(begun, first).join();
  }

  @AfterEach
  void stop() {
    firstMayEnd.complete(null);
    ovs.close();
  }

  @Test
  void theEndOfOneFlipGivesNoCacheToAnother() {
    var duringSecond = new CompletableFuture<String>();
    // On a slow machine this only shows less.
    var _ = firstMayEnd.completeOnTimeout(null, 1, TimeUnit.SECONDS);

    flip(
            FOR_EVER,
            () -> {
              first.join();
              duringSecond.complete(limit());
            })
        .join();

    assertThat(duringSecond.join()).contains("(limit 0)");
    assertThat(limit()).contains("(limit 7000)");
  }

  @Test
  void anAgentThatIsPausedInItsFlipStopsNoOther() {
    var made = new CompletableFuture<Void>();

    flip(Duration.ofMillis(10), () -> made.complete(null)).join();

    assertThat(made).isDone();
  }

  private CompletableFuture<Void> flip(Duration patience, Runnable change) {
    return CompletableFuture.runAsync(
        () -> {
          try (var control = new JsonRpc(ovs.controlSocket())) {
            new CacheEmptier(control, "dummy@ovs-dummy")
                .keepEmptyFor(change, new DatabaseLock(database, "flip", patience));
          } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private String limit() {
    try {
      return ovs.appctl("upcall/show");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
