package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.PackedChange;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.RemovalQuery;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commits that callers have lately brought to this controller, and that may remove something.
 * Until the ledger has its outcome, such a commit may be anywhere: in a line, on its way to its
 * owner, or back with a caller who was told to send it again.
 */
public final class HeardCommits {
  /** Under overload a client paces its repeats, so they can come many seconds after a 503. */
  private static final long REMEMBER_MS = 20_000;

  private static final long MAX_BYTES = 32 << 20;

  /** A larger change is not kept, and so may give up anything. */
  private static final int MAX_CHANGE_BYTES = 64 << 10;

  private static final int BYTES_PER_COMMIT = 256;

  private static final class Heard {
    final String tenant;
    final String requestId;
    final @Nullable PackedChange change;
    final long atMs;
    boolean decided;

    Heard(Call call, long atMs) {
      tenant = call.getTenant();
      requestId = call.getRequestId();
      change =
          needsDraft(call) || call.getChange().getSerializedSize() > MAX_CHANGE_BYTES
              ? null
              : call.getChange();
      this.atMs = atMs;
    }

    int bytes() {
      return BYTES_PER_COMMIT + (change == null ? 0 : change.getSerializedSize());
    }
  }

  private record Unread(Predicate<TenantId> tenants, long atMs) {}

  private final LedgerReplica replica;
  private final Outbox out;
  private final Deque<Heard> inOrder = new ArrayDeque<>();
  private final Map<String, Deque<Heard>> byTenant = new HashMap<>();
  private final Map<String, Unread> unreadByToken = new HashMap<>();
  private long bytes;

  HeardCommits(LedgerReplica replica, Outbox out) {
    this.replica = replica;
    this.out = out;
  }

  /** Whether it is worth remembering. It unpacks nothing, and any thread may ask. */
  public static boolean mayRemove(Call call) {
    return call.getKind() == Call.Kind.COMMIT
        && (needsDraft(call)
            || call.getChange().getReplace()
            || call.getChange().getEditsList().stream()
                .anyMatch(each -> !each.getDelete().isEmpty()));
  }

  /** What a network file or a rollback gives up is not known until it has been drafted. */
  static boolean needsDraft(Call call) {
    return call.hasCompile() || call.hasRollbackTo();
  }

  public void onHeard(Call call) {
    var heard = new Heard(call, out.nowMs());
    inOrder.add(heard);
    byTenant.computeIfAbsent(heard.tenant, _ -> new ArrayDeque<>(1)).add(heard);
    bytes += heard.bytes();
    forgetOld();
  }

  public void onUnread(Event.CommitUnread unread) {
    unreadByToken.values().removeIf(each -> isOld(each.atMs()));
    unreadByToken.put(unread.token(), new Unread(unread.tenants(), out.nowMs()));
  }

  void forgetOld() {
    while (!inOrder.isEmpty() && (bytes > MAX_BYTES || isOld(inOrder.getFirst().atMs))) {
      Heard oldest = inOrder.removeFirst();
      bytes -= oldest.bytes();
      Deque<Heard> own = Objects.requireNonNull(byTenant.get(oldest.tenant));
      own.removeFirst();
      if (own.isEmpty()) {
        byTenant.remove(oldest.tenant);
      }
    }
  }

  private boolean isOld(long atMs) {
    return out.nowMs() - atMs > REMEMBER_MS;
  }

  /**
   * Whether one that the holder's owner has not judged may give that attachment up. One that might
   * give up anything counts only if it came before the first question, or a busy holder would keep
   * a true conflict from ever being reported.
   */
  boolean mayGiveUp(RemovalQuery query) {
    var held = HeldAttachment.of(query);
    if (unreadByToken.values().stream()
        .anyMatch(each -> !isOld(each.atMs()) && each.tenants().test(held.holder()))) {
      return true;
    }
    Deque<Heard> own = byTenant.get(query.getHolder());
    if (own == null) {
      return false;
    }
    Ledger ledger = replica.ledger();
    // If not, the removal has gone through since the holder's owner looked.
    boolean isKept = held.isKeptBy(ledger.tenantOrUnborn(held.holder()));
    long firstAskedMs = out.nowMs() - query.getWaitedMs();
    Set<Long> judged = Set.copyOf(query.getSearch().getJudgedList());
    for (Heard heard : own) {
      if (!(isKept && heard.decided)
          && (heard.change == null ? heard.atMs <= firstAskedMs : held.isGivenUpBy(heard.change))
          && !judged.contains(Rollback.hashOf(heard.requestId))) {
        heard.decided = ledger.archive().outcome(held.holder(), heard.requestId).isPresent();
        if (!(isKept && heard.decided)) {
          return true;
        }
      }
    }
    return false;
  }
}
