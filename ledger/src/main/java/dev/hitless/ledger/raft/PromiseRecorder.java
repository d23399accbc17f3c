package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.Promises;
import dev.hitless.ledger.gate.StartGate;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link PromiseMemory} up to date, and at a start compares the disk with it.
 * Thread-safe.
 */
final class PromiseRecorder {
  private final LocalRaft raft;
  private final LocalMemberState standing;
  private final ReplicatedState state;
  private @Nullable PromiseMemory memory;

  PromiseRecorder(LocalRaft raft, LocalMemberState standing, ReplicatedState state) {
    this.raft = raft;
    this.standing = standing;
    this.state = state;
  }

  /** Once the disk is open and locked, and before the first roll call. */
  synchronized void open(LogSettings settings) {
    long nowMs = System.currentTimeMillis();
    try {
      memory =
          PromiseMemory.open(
              PromiseMemory.SHARED_MEMORY,
              settings.self(),
              RatisSettings.storage(settings.directory()),
              nowMs);
    } catch (IOException e) {
      standing
          .logger()
          .warn(
              "without shared memory, a restart needs a majority of the others: {}", e.toString());
      return;
    }
    if (memory.read(nowMs).filter(left -> left.areKeptBy(raft.term(), raft::stores)).isPresent()) {
      standing.logger().info("the disk holds all that the last process promised");
      standing.updateGate(StartGate::onIntactDisk);
      standing.startRecordingPromises();
    } else {
      memory.clear();
    }
  }

  /** To be called before anybody learns of a vote, an acknowledgement or a commit. */
  synchronized void record() {
    if (memory == null) {
      return;
    }
    if (!standing.recordsPromises() && standing.gate().isTrusted() && state.mayRecordPromises()) {
      standing.startRecordingPromises();
    }
    if (standing.recordsPromises()) {
      memory.write(new Promises(raft.term(), raft.lastOnDisk()), System.currentTimeMillis());
    }
  }
}
