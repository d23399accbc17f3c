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
 * The members of a cluster that has changed, kept outside the data folder. It does for an old or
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
  void keep(RecalledVoters members, RemovedMembers removals) {
    boolean isKept =
        kept.getFolder().equals(folder)
            && withoutPosition(kept.getVoters()).equals(withoutPosition(members));
    boolean hasChanged = !addedAmong(members).isEmpty() || !removals.indexes().isEmpty();
    if (!isKept && (kept.hasVoters() || hasChanged)) {
      replaceBy(MemberNote.newBuilder().setFolder(folder).setVoters(members).build());
    }
  }

  /** The note may lack lists that are acknowledged from now on. Blocks. */
  void stopKeeping() {
    if (kept.getVoters().getIsLatest()) {
      replaceBy(kept.toBuilder().setVoters(kept.getVoters().toBuilder().clearIsLatest()).build());
    }
  }

  private static RecalledVoters withoutPosition(RecalledVoters members) {
    return members.toBuilder().clearTerm().clearIndex().build();
  }

  private void replaceBy(MemberNote next) {
    // Ratis may interrupt the caller, which would close the file.
    CompletableFuture.runAsync(() -> write(next), Thread::startVirtualThread).join();
    kept = next;
  }

  private void write(MemberNote next) {
    try {
      memory.writeAndSync(next);
    } catch (IOException e) {
      warn(e);
      // A full disk still lets it be deleted. It would deny a change that it has missed.
      var _ = memory.file().toFile().delete();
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
