package dev.hitless.controller.server.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.peer.Call;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The new calls that the deciding thread has yet to take. They wait apart from its {@link Inbox},
 * so that they hold up no work that is under way. Tokens take turns, and so do each token's
 * tenants. See journal/decisions/new-calls-wait-apart.md. Thread-safe.
 */
final class CallLines {
  /** A quarter of the usual time-out, which is as much as a commit may lose. */
  static final Duration MAX_WAIT = Duration.ofMillis(2_500);

  /** As many as an owner's own queue holds. */
  static final int MAX_CALLS = 6_000;

  /**
   * A tenant's commits that are taken together share a wave, and cost little more than one. A round
   * may take seconds, and a busy tenant's line must not grow from one to the next.
   */
  static final int MAX_COMMITS_PER_TURN = 256;

  /** These share nothing. */
  private static final int MAX_LOOKUPS_PER_TURN = 32;

  /** A token's lookups have a line of their own, since it may poll far more than it commits. */
  record Name(String token, boolean ofLookups) {}

  private record Waiting(Call call, Runnable delivery, long sinceNanos) {}

  private static final class TenantLine {
    final SequencedMap<Object, Waiting> calls = new LinkedHashMap<>();
    long lastTurnNanos;

    TenantLine(long nowNanos) {
      lastTurnNanos = nowNanos;
    }
  }

  private static final class Line {
    final SequencedMap<String, TenantLine> tenants = new LinkedHashMap<>();
    int size;

    /** So that one tenant's flood fills no line for the token's other tenants. */
    boolean isFullFor(int ownCalls) {
      return tenants.size() >= MAX_CALLS || (size >= MAX_CALLS && ownCalls > 0);
    }
  }

  private final LongSupplier nanoTime;
  private final SequencedMap<Name, Line> lines = new LinkedHashMap<>();
  private volatile int size;

  CallLines(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /**
   * Returns false, and adds nothing, if it would wait too long.
   *
   * @param identity a call that equals a waiting one in this is a repeat, and takes no place
   */
  synchronized boolean offer(Name name, Call call, Object identity, Runnable delivery) {
    String tenant = call.getTenant();
    long nowNanos = nanoTime.getAsLong();
    Line line = lines.get(name);
    TenantLine own = line == null ? null : line.tenants.get(tenant);
    if (own != null && own.calls.containsKey(identity)) {
      return true;
    } else if (line != null && line.isFullFor(own == null ? 0 : own.calls.size())) {
      return false;
    } else if (own != null
        && !name.ofLookups()
        && isTooLongSince(own.calls.firstEntry().getValue().sinceNanos())) {
      return false;
    }
    line = lines.computeIfAbsent(name, _ -> new Line());
    line.tenants
        .computeIfAbsent(tenant, _ -> new TenantLine(nowNanos))
        .calls
        .put(identity, new Waiting(call, delivery, nowNanos));
    line.size++;
    size = size + 1;
    return true;
  }

  /** Whether a commit of that token would wait too long, whichever its tenant is. */
  synchronized boolean isTooLong(String token) {
    Line line = lines.get(new Name(token, false));
    return line != null
        && (line.isFullFor(0)
            || isTooLongSince(line.tenants.firstEntry().getValue().lastTurnNanos));
  }

  private boolean isTooLongSince(long nanos) {
    return nanoTime.getAsLong() - nanos > MAX_WAIT.toNanos();
  }

  /** The calls of the tenant whose turn it is, in their order; none if no call waits. */
  synchronized List<Runnable> takeTurn() {
    return lines.isEmpty() ? List.of() : takeTurnOf(lines.firstEntry().getKey());
  }

  /** The same, but the lines of lookups are passed over, and keep their places. */
  synchronized List<Runnable> takeTurnOfCommits() {
    for (Name name : lines.keySet()) {
      if (!name.ofLookups()) {
        return takeTurnOf(name);
      }
    }
    return List.of();
  }

  private List<Runnable> takeTurnOf(Name name) {
    Line line = Objects.requireNonNull(lines.remove(name));
    Map.Entry<String, TenantLine> served = Objects.requireNonNull(line.tenants.pollFirstEntry());
    SequencedMap<Object, Waiting> calls = served.getValue().calls;
    List<Runnable> taken =
        Stream.generate(calls::pollFirstEntry)
            .limit(
                Math.min(
                    calls.size(), name.ofLookups() ? MAX_LOOKUPS_PER_TURN : MAX_COMMITS_PER_TURN))
            .map(each -> each.getValue().delivery())
            .toList();
    line.size -= taken.size();
    size = size - taken.size();
    if (!calls.isEmpty()) {
      served.getValue().lastTurnNanos = nanoTime.getAsLong();
      line.tenants.putLast(served.getKey(), served.getValue());
    }
    if (line.size > 0) {
      lines.putLast(name, line);
    }
    return taken;
  }

  /** The commits that wait and have brought their change. Some may have their outcome already. */
  List<QueuedCommit> commits() {
    long nowNanos = nanoTime.getAsLong();
    return inLinesOfCommits().stream()
        .filter(each -> each.call().getKind() == Call.Kind.COMMIT && !each.call().getById())
        .map(each -> describe(each.call(), NANOSECONDS.toMillis(nowNanos - each.sinceNanos())))
        .toList();
  }

  private synchronized List<Waiting> inLinesOfCommits() {
    return lines.entrySet().stream()
        .filter(line -> !line.getKey().ofLookups())
        .flatMap(line -> line.getValue().tenants.values().stream())
        .flatMap(tenant -> tenant.calls.values().stream())
        .toList();
  }

  private static QueuedCommit describe(Call call, long waitedMs) {
    long leftMs = Integer.toUnsignedLong(call.getTimeoutMs()) - waitedMs;
    return QueuedCommit.newBuilder()
        .setTenant(call.getTenant())
        .setRequestId(call.getRequestId())
        .setToken(call.getProvenance().getAuthor())
        .setPhase(CommitPhase.RECEIVING)
        .setAgeMs((int) (call.getTimeoutUsedMs() + waitedMs))
        .setRemainingMs(Math.clamp(leftMs, 0, Integer.MAX_VALUE))
        .build();
  }

  int size() {
    return size;
  }
}
