package dev.hitless.ledger.raft;

import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.MemberNote;
import dev.hitless.wire.replication.RecalledVoters;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The members of a cluster that has grown, kept outside the data folder. It does for an old or
 * empty folder what an operator does who brings the settings up to date. Not thread-safe.
 */
final class LastingMembers {
  private static final Logger LOG = LoggerFactory.getLogger(LastingMembers.class);

  private final MemberMemory memory;
  private final String folder;
  private MemberNote kept = MemberNote.getDefaultInstance();

  LastingMembers(LogSettings settings) {
    memory = MemberMemory.of(MemberMemory.SYSTEM_DISK, settings.self());
    folder = settings.directory().toString();
    try {
      kept = memory.read();
      memory.dropAbandoned();
    } catch (IOException e) {
      warn(e);
    }
  }

  MemberNote note() {
    return kept;
  }

  /** Those that had been added to the cluster which last ran in this data folder. */
  List<MemberAddress> addedBefore() {
    return kept.getFolder().equals(folder) ? addedAmong(kept.getVoters()) : List.of();
  }

  /** Blocks, if there is news. */
  void keep(RecalledVoters members) {
    MemberNote next = MemberNote.newBuilder().setFolder(folder).setVoters(members).build();
    boolean isKept =
        kept.getFolder().equals(folder)
            && kept.getVoters().getClusterId() == members.getClusterId()
            && kept.getVoters().getVotersList().equals(members.getVotersList());
    if (!isKept && (kept.hasVoters() || !addedAmong(members).isEmpty())) {
      // Ratis may interrupt the caller, which would close the file.
      CompletableFuture.runAsync(() -> write(next), Thread::startVirtualThread).join();
      kept = next;
    }
  }

  private void write(MemberNote next) {
    try {
      memory.writeAndSync(next);
    } catch (IOException e) {
      warn(e);
    }
  }

  private void warn(IOException cause) {
    LOG.warn(
        "without {}, bring --member up to date before every change of members: {}",
        memory.file(),
        cause.toString());
  }

  private static List<MemberAddress> addedAmong(RecalledVoters members) {
    return members.getVotersList().stream()
        .filter(each -> each.getAddedAt() != Member.FOUNDING)
        .toList();
  }
}
