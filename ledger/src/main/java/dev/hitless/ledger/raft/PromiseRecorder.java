package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Promises;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.wire.replication.Lineage;
import dev.hitless.wire.replication.MemberNote;
import dev.hitless.wire.replication.RecalledVoters;
import dev.hitless.wire.replication.RollCallAnswer;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link PromiseMemory} and the {@link MemberMemory} up to date, and at a start compares
 * the disk with them. Thread-safe.
 */
final class PromiseRecorder {
  private record Memory(PromiseMemory promises, MemberMemory members) {}

  private record ListOfCluster(RaftConfiguration list, long cluster, boolean isTrusted) {}

  private final LocalRaft raft;
  private final LocalMemberState localMemberState;
  private final ReplicatedState state;
  private final ClusterIdFile clusterIdFile;
  private final LastingMembers lasting;
  private @Nullable Memory memory;
  private volatile boolean hadProof;
  private volatile MemberNote note = MemberNote.getDefaultInstance();
  private Lineages lineages;
  private Optional<LogPosition> cutTo = Optional.empty();
  private @Nullable ListOfCluster noted;

  PromiseRecorder(
      LocalRaft raft,
      LocalMemberState localMemberState,
      ReplicatedState state,
      ClusterIdFile clusterIdFile,
      LastingMembers lasting) {
    this.lasting = lasting;
    this.raft = raft;
    this.localMemberState = localMemberState;
    this.state = state;
    this.clusterIdFile = clusterIdFile;
    lineages = new Lineages(raft.name(), List.of());
  }

  /** Once the disk is open and locked, and before the first roll call. */
  synchronized void open(LogSettings settings) {
    long nowMs = System.currentTimeMillis();
    try {
      var promises =
          PromiseMemory.open(
              PromiseMemory.SHARED_MEMORY,
              settings.self(),
              RatisSettings.storage(settings.directory()),
              nowMs);
      boolean intact =
          promises
              .read(nowMs)
              .filter(left -> left.areKeptBy(raft.term(), raft::stores))
              .isPresent();
      memory = new Memory(promises, MemberMemory.of(PromiseMemory.SHARED_MEMORY, settings.self()));
      if (!intact) {
        promises.clear();
      }
      inherit(memory, settings.directory().toString(), intact);
      if (intact) {
        hadProof = true;
        localMemberState.logger().info("the disk holds all that the last process promised");
        localMemberState.updateGate(StartGate::onIntactDisk);
        localMemberState.startRecordingPromises();
      }
    } catch (IOException e) {
      giveUp(e);
    }
  }

  private void inherit(Memory from, String folder, boolean intact) throws IOException {
    from.members().dropAbandoned();
    var left = from.members().read().toBuilder();
    if (!intact || !left.getProof().equals(from.promises().name())) {
      left.setProof(from.promises().name()).setLineage(ThreadLocalRandom.current().nextLong());
    }
    if (!left.hasVoters()) {
      left.mergeFrom(lasting.note());
    }
    if (left.getVoters().getClusterId() == 0 && !left.getFolder().equals(folder)) {
      // Nothing says that they are of this cluster.
      left.clearVoters();
    }
    note = left.setFolder(folder).build();
    lineages = new Lineages(raft.name(), note.getOthersLineagesList());
    from.members().write(note);
  }

  /** A proof also vouches for what the member was told of the others. */
  private void giveUp(IOException cause) {
    if (memory != null) {
      memory.promises().clear();
      memory = null;
    }
    lasting.stopKeeping();
    if (note.hasVoters()) {
      note = note.toBuilder().setVoters(note.getVoters().toBuilder().clearIsLatest()).build();
    }
    localMemberState
        .logger()
        .warn(
            "without shared memory, a restart needs a majority of the others: {}",
            cause.toString());
  }

  /** To be called before anybody learns of a vote, an acknowledgement or a commit. */
  synchronized void record() {
    if (memory != null) {
      recordVoters();
    }
    if (memory == null) {
      return;
    }
    if (!localMemberState.recordsPromises()
        && localMemberState.gate().isTrusted()
        && state.mayRecordPromises()) {
      localMemberState.startRecordingPromises();
    }
    if (localMemberState.recordsPromises()) {
      var promises = new Promises(raft.term(), cutTo.orElseGet(raft::lastOnDisk));
      memory.promises().write(promises, System.currentTimeMillis());
    }
  }

  /**
   * For a step in which a leader replaces what follows that entry. Those entries were never
   * committed, and a note that named one would void the proof of a process that dies just then.
   */
  <R> R whileCuttingTo(LogPosition kept, InboundRaftFilter.Step<R> step) throws IOException {
    setCutTo(Optional.of(kept));
    try {
      return step.take();
    } finally {
      setCutTo(Optional.empty());
    }
  }

  private synchronized void setCutTo(Optional<LogPosition> kept) {
    cutTo = kept;
    record();
  }

  private void recordVoters() {
    var current =
        new ListOfCluster(
            raft.division().getRaftConf(),
            clusterIdFile.cluster().value(),
            localMemberState.gate().isTrusted());
    if (current.equals(noted)) {
      return;
    }
    LogPosition last = raft.lastPosition();
    // A member that copies the log passes through every list that the cluster has had.
    boolean isNewest =
        localMemberState.gate().phase() == StartPhase.OPEN
            || !KnownVoters.positionOf(note.getVoters()).isAtLeast(last);
    if (isNewest && last.index() >= current.list().getLogEntryIndex()) {
      var voters =
          RecalledVoters.newBuilder()
              .setClusterId(current.cluster())
              .setTerm(last.term())
              .setIndex(last.index())
              .addAllListeners(MemberList.names(raft.listeners()))
              .setIsLatest(current.isTrusted() || staysLatestIn(current.cluster()));
      Stream.concat(raft.roster().all().stream(), raft.outgoingVoters().stream())
          .distinct()
          .forEach(each -> voters.addVoters(each.toWire()));
      keep(note.toBuilder().setVoters(voters).build());
      lasting.keep(voters.build(), raft.removals());
      noted = current;
    }
  }

  private boolean staysLatestIn(long cluster) {
    return note.getVoters().getIsLatest() && note.getVoters().getClusterId() == cluster;
  }

  Lineage lineage() {
    return Lineage.newBuilder()
        .setMember(raft.name())
        .setId(note.getLineage())
        .setResumes(hadProof && localMemberState.gate().phase() != StartPhase.OPEN)
        .build();
  }

  MemberNote note() {
    return note;
  }

  /** Before that member gets its answer. */
  synchronized void onStated(Lineage stated) {
    lineages.onStated(stated);
    keep(note.toBuilder().clearOthersLineages().addAllOthersLineages(lineages.all()).build());
  }

  synchronized void onAnswer(RollCallAnswer answer) {
    if (!localMemberState.gate().intact() && localMemberState.gate().phase() == StartPhase.SHUT) {
      lineages.onHearsay(answer.getOthersLineagesList());
    }
    if (answer.hasLineage()) {
      onStated(answer.getLineage());
    }
  }

  private void keep(MemberNote next) {
    try {
      if (memory != null && !next.equals(note)) {
        memory.members().write(next);
      }
    } catch (IOException e) {
      giveUp(e);
    }
    note = next;
  }
}
