package dev.hitless.controller.server.access;

import dev.hitless.wire.peer.AuditCopy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The audit entries of commits that are begun and not answered. A commit that waits in a queue is
 * in no record of the ledger, so its entry is sent to the other controllers. Most commits are
 * answered before that, and cost nothing. Thread-safe.
 */
final class UnansweredCommits {
  static final Duration PATIENCE = Duration.ofMillis(100);

  /** Under overload every commit waits, and the copies must not add much to that. */
  private static final int MAX_COPIED_AT_ONCE = 16;

  private record Begun(AuditCopy copy, long nanos) {}

  private final Map<String, Begun> byCallId = new ConcurrentHashMap<>();

  void add(AuditCopy copy) {
    byCallId.put(copy.getEntry().getCallId(), new Begun(copy, System.nanoTime()));
  }

  void remove(String callId) {
    byCallId.remove(callId);
  }

  /** Never blocks. An entry that no other controller takes is sent again. */
  void copyOverdue(Function<AuditCopy, List<CompletableFuture<Boolean>>> copyToPeers) {
    long nowNanos = System.nanoTime();
    byCallId.values().stream()
        .filter(each -> nowNanos - each.nanos() > PATIENCE.toNanos())
        .limit(MAX_COPIED_AT_ONCE)
        .forEach(each -> copy(each.copy(), copyToPeers));
  }

  private void copy(
      AuditCopy copy, Function<AuditCopy, List<CompletableFuture<Boolean>>> copyToPeers) {
    String callId = copy.getEntry().getCallId();
    // It is next overdue when this attempt has surely ended.
    byCallId.replace(callId, new Begun(copy, System.nanoTime() + AuditLog.MAX_WAIT.toNanos()));
    for (CompletableFuture<Boolean> result : copyToPeers.apply(copy)) {
      result.thenAccept(
          kept -> {
            if (kept) {
              remove(callId);
            }
          });
    }
  }
}
