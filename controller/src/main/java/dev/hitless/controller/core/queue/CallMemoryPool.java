package dev.hitless.controller.core.queue;

import dev.hitless.wire.peer.Call;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The memory that calls may hold while they wait. Anybody may use what is free. When it runs out,
 * the token that holds most gives way, with the newest call of its largest tenant. So only a caller
 * that has its full share is ever turned away.
 */
public final class CallMemoryPool {
  /** A call counts once for each of these that it holds. */
  private static final int CALL_BYTES = 16 << 10;

  /** And once for each of these of its draft, which is not on its way through the network too. */
  private static final int DRAFT_BYTES = 64 << 10;

  /** Everybody, one token, or one tenant of a token. */
  private static final class Holder {
    final @Nullable Holder parent;
    final String name;
    final Map<String, Holder> members = new HashMap<>();
    final TreeSet<Holder> smallestFirst =
        new TreeSet<>(
            Comparator.<Holder>comparingLong(holder -> holder.held)
                .thenComparingLong(holder -> holder.changed));
    final SequencedSet<Claim> claims = new LinkedHashSet<>();
    long held;
    long changed;

    Holder(@Nullable Holder parent, String name) {
      this.parent = parent;
      this.name = name;
    }

    Holder member(String key) {
      return members.computeIfAbsent(key, _ -> new Holder(this, key));
    }

    void add(long amount, long change) {
      if (parent != null) {
        parent.smallestFirst.remove(this);
      }
      held += amount;
      changed = change;
      if (parent != null) {
        if (held > 0) {
          parent.smallestFirst.add(this);
        } else {
          parent.members.remove(name);
        }
        parent.add(amount, change);
      }
    }
  }

  /** The room of one call. */
  public static final class Claim {
    private final String token;
    private final String tenant;
    private final int calls;
    private final Runnable onEvicted;
    private @Nullable CallMemoryPool callMemoryPool;
    private long draftCalls;
    private long size;
    private boolean evicted;

    /** {@code onEvicted} may run within any call of {@link #moveTo}, also this claim's own. */
    public Claim(Call call, int bytes, Runnable onEvicted) {
      token = tokenOf(call);
      tenant = call.getTenant();
      calls = 1 + bytes / CALL_BYTES;
      this.onEvicted = onEvicted;
    }

    /** Its call must be turned away. */
    public boolean isEvicted() {
      return evicted;
    }

    public void moveTo(CallMemoryPool other) {
      // The largest draft leaves room for the repeats of its own call.
      long draft = Math.min(draftCalls, other.maxPerTenant * 3L / 4);
      long needed = Math.min(calls + draft, other.maxPerTenant);
      if ((callMemoryPool != other || size != needed) && !evicted) {
        release();
        callMemoryPool = other;
        size = needed;
        other.add(this);
      }
    }

    /** What has been worked out for the call, and is kept while it waits, counts too. */
    public void moveTo(CallMemoryPool other, long draftBytes) {
      draftCalls = draftBytes / DRAFT_BYTES;
      moveTo(other);
    }

    /** The same, in the budget that it is in. */
    public void holdDraft(long draftBytes) {
      if (callMemoryPool != null) {
        moveTo(callMemoryPool, draftBytes);
      }
    }

    public void release() {
      if (callMemoryPool != null) {
        callMemoryPool.remove(this);
        callMemoryPool = null;
      }
    }

    private void evict() {
      release();
      evicted = true;
      onEvicted.run();
    }
  }

  private final int capacity;
  private final int maxPerTenant;
  private final Holder all = new Holder(null, "");
  private long changes;

  /** Both are in small calls. */
  public CallMemoryPool(int capacity, int maxPerTenant) {
    this.capacity = capacity;
    this.maxPerTenant = Math.min(capacity, maxPerTenant);
  }

  /** Whom a call counts for. The first token of a cluster is in no ledger, and so has no key. */
  public static String tokenOf(Call call) {
    return call.getTokenKey().isEmpty() ? call.getProvenance().getAuthor() : call.getTokenKey();
  }

  boolean isUnused() {
    return all.held == 0;
  }

  private void add(Claim claim) {
    Holder tenant = all.member(claim.token).member(claim.tenant);
    tenant.claims.add(claim);
    tenant.add(claim.size, ++changes);
    if (tenant.held > maxPerTenant) {
      claim.evict();
    }
    while (all.held > capacity) {
      all.smallestFirst.last().smallestFirst.last().claims.getLast().evict();
    }
  }

  private void remove(Claim claim) {
    Holder tenant = all.member(claim.token).member(claim.tenant);
    tenant.claims.remove(claim);
    tenant.add(-claim.size, ++changes);
  }
}
