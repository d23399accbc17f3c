package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Terms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;

/**
 * Keeps a copy of a member's ledger before another history overwrites it. A start that was forced,
 * or made from old disks or a backup, may lack commits of which this member has the last copy.
 */
record ReplacedHistory(
    LogSettings settings, LocalRaft raft, SnapshotStore snapshotStore, Logger logger) {
  /** The caller holds back all writes to the log. */
  void beforeOverwritingFrom(TermIndex leaders) throws IOException {
    LogPosition own = raft.lastPosition();
    if (isOfALaterEra(leaders)
        || (Terms.haveASkipBetween(own.term(), leaders.getTerm())
            && own.isFarPast(leaders.getIndex() - 1))) {
      keep();
    }
  }

  /** A snapshot doesn't show where the histories parted, so this log may only be behind. */
  void beforeInstalling(TermIndex snapshot) throws IOException {
    LogPosition own = raft.lastPosition();
    if (isOfALaterEra(snapshot)
        || (!own.equals(LogPosition.EMPTY)
            && Terms.haveASkipBetween(own.term(), snapshot.getTerm()))) {
      keep();
    }
  }

  private boolean isOfALaterEra(TermIndex leaders) {
    LogPosition own = raft.lastPosition();
    return !own.equals(LogPosition.EMPTY) && leaders.getTerm() >= Terms.firstOfNextEra(own.term());
  }

  private void keep() throws IOException {
    LogPosition own = raft.lastPosition();
    Path copy = settings.directory().resolve("replaced-%d-%d".formatted(own.index(), own.term()));
    if (Files.exists(copy)) {
      return;
    }
    Path draft = settings.directory().resolve("replaced.tmp");
    Path log = RatisSettings.logFolder(settings);
    Folders.delete(draft);
    // The log first: a snapshot that is taken meanwhile reaches further, and so leaves no gap.
    Folders.copyStore(log, draft.resolve(settings.directory().relativize(log)));
    snapshotStore.linkLatestInto(draft);
    Folders.syncAll(draft);
    Folders.syncWithParents(Files.move(draft, copy));
    logger.error(
        "This controller may hold commits that the cluster has lost, since it was started without"
            + " this disk. Its ledger is kept in {}. Delete that once you are sure of the cluster's",
        copy);
  }
}
