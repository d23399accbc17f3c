package dev.hitless.ledger.raft;

import dev.hitless.ledger.store.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Has the state examine a copy of the latest snapshot once a day, since a start reads little of it.
 */
record StoreExaminer(
    SnapshotStore snapshotStore, ReplicatedState state, FatalErrorHandler fatalErrorHandler)
    implements Runnable {
  @Override
  public void run() {
    try {
      // Long after an upgrade, and not together with the other members.
      Thread.sleep(Duration.ofMinutes(ThreadLocalRandom.current().nextInt(90, 180)));
      while (true) {
        fatalErrorHandler.guard("examining its snapshot", this::examine);
        Thread.sleep(Duration.ofDays(1));
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  void examine() throws IOException {
    Path folder;
    try (RocksStore copy = snapshotStore.openCopy().orElse(null)) {
      if (copy == null) {
        return;
      }
      folder = copy.directory();
      copy.verify();
      state.examine(copy);
    }
    Folders.delete(folder);
  }
}
