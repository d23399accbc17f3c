package dev.hitless.ledger.raft;

import dev.hitless.wire.replication.Parcel;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps a leader that is cut off believing that it leads, as a pause would: Ratis looks for its
 * majority only when it has nothing to write.
 */
final class Zombie implements AutoCloseable {
  private final AtomicInteger acknowledged = new AtomicInteger();
  private final Thread writer;

  Zombie(Node leader) {
    LocalRaft raft = leader.log.raftAssembly.raft;
    long term = raft.term();
    writer =
        Thread.ofPlatform()
            .start(
                () -> {
                  try {
                    for (long sequence = 1; raft.term() == term; sequence++) {
                      raft.append(
                              Parcel.newBuilder().setOrigin("zombie").setSequence(sequence).build())
                          .thenRun(() -> acknowledged.addAndGet(raft.term() == term ? 1 : 0));
                      Thread.sleep(20);
                    }
                  } catch (InterruptedException _) {
                    // The test is over.
                  }
                });
  }

  /** How many of its writes it has managed to commit in its old term. */
  int acknowledged() {
    return acknowledged.get();
  }

  @Override
  public void close() throws InterruptedException {
    writer.interrupt();
    writer.join();
  }
}
