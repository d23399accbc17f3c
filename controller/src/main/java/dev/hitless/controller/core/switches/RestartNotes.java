package dev.hitless.controller.core.switches;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Setting;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The announced restarts as settings of the ledger. A controller that starts during one learns of
 * it there, since its agent has no stream while the daemon is away.
 */
final class RestartNotes {
  private static final String PREFIX = "ovs-restart/";

  /** So that two controllers that hear different things can't fill the log. */
  private static final long EVERY_MS = 100;

  record Note(Cabling.Restart kind, long id) {}

  private final LedgerReplica replica;
  private long readRevision = -1;
  private boolean proposing;
  private long nextMs = Long.MIN_VALUE;

  RestartNotes(LedgerReplica replica) {
    this.replica = replica;
  }

  /** All of them, unless the ledger has had no administration since the last call. */
  Optional<SortedMap<SwitchId, Note>> readIfChanged() {
    if (readRevision == replica.ledger().adminRevision()) {
      return Optional.empty();
    }
    readRevision = replica.ledger().adminRevision();
    var notes = new TreeMap<SwitchId, Note>();
    replica
        .ledger()
        .settingsUnder(PREFIX)
        .forEach(
            (key, value) -> {
              String[] words = value.toStringUtf8().split(" ", 2);
              notes.put(
                  new SwitchId(key.substring(PREFIX.length())),
                  new Note(Cabling.Restart.valueOf(words[0]), Long.parseLong(words[1])));
            });
    return Optional.of(notes);
  }

  /** It may do nothing, so the caller asks until the ledger agrees. An empty note deletes. */
  void write(SwitchId id, Optional<Note> note, long nowMs) {
    if (proposing || nowMs < nextMs) {
      return;
    }
    proposing = true;
    nextMs = nowMs + EVERY_MS;
    var setting = Setting.newBuilder().setKey(PREFIX + id.value());
    note.ifPresent(it -> setting.setValue(ByteString.copyFromUtf8(it.kind() + " " + it.id())));
    replica.propose(
        LedgerRecord.newBuilder()
            .setAdmin(AdminRecord.newBuilder().setReadRevision(readRevision).setSetting(setting)),
        _ -> proposing = false);
  }
}
