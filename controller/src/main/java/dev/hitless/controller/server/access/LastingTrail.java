package dev.hitless.controller.server.access;

import com.google.protobuf.util.Timestamps;
import dev.hitless.wire.api.AuditEntry;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Entries that the ledger lacks, and that must outlast the replacement of one disk after another.
 *
 * @param recovered apart, since they come late, and only the end of a file is read
 */
public record LastingTrail(AuditQueue own, AuditQueue recovered) {
  /** Newest first. */
  public List<AuditEntry> latest(int limit) {
    return AuditLog.newest(queues().flatMap(each -> each.latest(limit).stream()), limit);
  }

  /** Writes what it lacks of the others' {@link #latest}. False if the disk fails. */
  public boolean recover(List<AuditEntry> theirs, int limit) {
    Set<AuditEntry> held = Set.copyOf(latest(limit));
    List<AuditEntry> lacking =
        AuditLog.newest(Stream.concat(held.stream(), theirs.stream()), limit).reversed().stream()
            .filter(entry -> !held.contains(entry))
            .toList();
    if (lacking.isEmpty()) {
      return true;
    }
    // Newer copies are written once more, so that the file still ends with the newest.
    Stream<AuditEntry> newer =
        recovered.latest(limit).stream()
            .filter(each -> Timestamps.compare(each.getTime(), lacking.getFirst().getTime()) > 0);
    return recovered.write(
        AuditLog.newest(Stream.concat(lacking.stream(), newer), limit).reversed());
  }

  Stream<AuditQueue> queues() {
    return Stream.of(own, recovered);
  }
}
