package dev.hitless.controller.server.access;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.util.Timestamps;
import dev.hitless.ledger.state.OutcomeTrail;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.trust.PrivateFiles;
import dev.hitless.wire.api.AuditEntry;
import dev.hitless.wire.ledger.Caller;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.TrailEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * Copies one of the ledger's trails to an audit file. How far it has got is noted after the file is
 * synced, so a crash can repeat lines and can't lose any. One thread at a time.
 */
final class OutcomeCopier {
  private static final int MAX_AT_ONCE = 10_000;

  private final AuditQueue file;
  private final Path note;
  private long copied;

  OutcomeCopier(AuditQueue file, Path note) throws IOException {
    this.file = file;
    this.note = note;
    byte[] noted = Files.exists(note) ? Files.readAllBytes(note) : new byte[0];
    copied = noted.length == Long.BYTES ? Longs.fromByteArray(noted) : 0;
  }

  /** The replica must have caught up. What the file doesn't take is tried again the next time. */
  void copyFrom(OutcomeTrail trail) throws IOException {
    long count = trail.count();
    // A ledger that was restored has fewer entries than were copied.
    while (copied != count) {
      long until = Math.min(count, copied + MAX_AT_ONCE);
      List<TrailEntry> entries = trail.between(copied, until);
      if (!entries.isEmpty() && !file.write(Lists.transform(entries, OutcomeCopier::shown))) {
        return;
      }
      copied = until;
      var options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      try (var channel = FileChannel.open(note, options, PrivateFiles.FILE)) {
        channel.write(ByteBuffer.wrap(Longs.toByteArray(copied)));
      }
    }
  }

  /** The entry that begins a commit, as the ledger keeps it. */
  static TrailEntry begun(AuditEntry entry) {
    // A tenant's name has no space.
    String[] subject = entry.getSubject().split(" ", 2);
    return TrailEntry.newBuilder()
        .setTimeMs(Timestamps.toMillis(entry.getTime()))
        .setTenant(subject[0])
        .setRequestId(subject.length > 1 ? subject[1] : "")
        .setAuthor(entry.getActor())
        .setCaller(
            Caller.newBuilder()
                .setController(entry.getController())
                .setAddress(entry.getAddress())
                .setCallId(HexFormat.fromHexDigitsToLong(entry.getCallId())))
        .build();
  }

  /** The same on every controller. */
  static AuditEntry shown(TrailEntry entry) {
    Outcome outcome = entry.getOutcome();
    long callId = entry.getCaller().getCallId();
    String undoes =
        Rollback.isReserved(entry.getRequestId()) ? " undoes one that was not confirmed" : "";
    String unmade = entry.hasOutcome() ? outcome.getRefusal().getReason().name() : AuditLog.BEGUN;
    return AuditEntry.newBuilder()
        .setTime(Timestamps.fromMillis(entry.getTimeMs()))
        .setController(entry.getCaller().getController())
        .setActor(entry.getAuthor())
        .setAddress(entry.getCaller().getAddress())
        .setCall("Commit")
        .setCallId(callId == 0 ? "" : HexFormat.of().toHexDigits(callId))
        .setSubject(entry.getTenant() + " " + entry.getRequestId())
        .setOutcome(outcome.hasVersion() ? "OK" : unmade)
        .setDetail(
            outcome.hasVersion()
                ? "version " + outcome.getVersion() + undoes
                : outcome.getRefusal().getMessage())
        .build();
  }
}
