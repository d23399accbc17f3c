package dev.hitless.ledger.state;

import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.StoredTenant;
import dev.hitless.wire.ledger.TenantRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets other threads read from the store what a commit is about to need, so that the ledger's own
 * thread needn't. It changes no answer of the ledger. See journal/decisions/reading-ahead.md.
 *
 * <p>A tenant's keys change only together with the ledger's taking it into memory, or while it is
 * there. So a read is good if the tenant has not been in memory since before it began.
 */
public final class ReadAhead {
  private static final int BYTES_PER_READ = 300;
  private static final int BYTES_PER_SLICE = 150;

  /** Of the room for the tenants that were used last. */
  private static final int SHARE_OF_CACHE = 4;

  private sealed interface State {}

  private record InMemory(TenantNumber number) implements State {}

  /** Compared by identity. */
  static final class Read implements State {
    private final TenantId id;
    private Optional<StoredTenant> header = Optional.empty();
    private List<StoredTenants.StoredSlice> slices = List.of();
    private volatile boolean isDone;

    private Read(TenantId id) {
      this.id = id;
    }

    /** Empty if there is no such tenant. */
    Optional<StoredTenant> header() {
      return header;
    }

    List<StoredTenants.StoredSlice> slices() {
      return slices;
    }

    private long byteCount() {
      return BYTES_PER_READ
          + slices.stream().mapToLong(each -> BYTES_PER_SLICE + each.slice().byteCount()).sum();
    }
  }

  private final StoredTenants stored;
  private final Map<TenantId, State> states = new ConcurrentHashMap<>();

  // Under this object's lock, which the ledger's thread never takes.
  private final Deque<Read> oldestFirst = new ArrayDeque<>();
  private long bytes;

  ReadAhead(StoredTenants stored) {
    this.stored = stored;
  }

  /** For a record that is about to be applied. Any thread. */
  public void forRecord(TenantRecord record) {
    for (Step step : record.getBegin().getStepsList()) {
      forCommit(new TenantId(record.getTenant()), step.getRequestId());
    }
  }

  /** Any thread. */
  public void forCommit(TenantId id, String requestId) {
    numberOf(id).ifPresent(number -> stored.store().readAhead(Keys.historyUsage(number)));
    stored.store().readAhead(Keys.requestIdUsage(id.value()));
    stored.store().readAhead(Keys.outcome(id, requestId));
  }

  private Optional<TenantNumber> numberOf(TenantId id) {
    var fresh = new Read(id);
    return switch (states.computeIfAbsent(id, _ -> fresh)) {
      case InMemory(TenantNumber number) -> Optional.of(number);
      case Read read -> {
        if (read == fresh) {
          carryOut(fresh);
        }
        yield read.isDone
            ? read.header.map(header -> new TenantNumber(header.getNumber()))
            : Optional.empty();
      }
    };
  }

  private void carryOut(Read read) {
    try {
      read.header = stored.header(read.id);
      read.slices = read.header.isPresent() ? stored.slices(read.id) : List.of();
      read.isDone = true;
    } finally {
      keep(read);
    }
  }

  /** Not every call leads to a commit, so some reads are never taken. */
  private synchronized void keep(Read read) {
    oldestFirst.add(read);
    bytes += read.byteCount();
    while (bytes > stored.store().cacheBytes() / SHARE_OF_CACHE && oldestFirst.size() > 1) {
      Read oldest = oldestFirst.remove();
      bytes -= oldest.byteCount();
      states.remove(oldest.id, oldest);
    }
  }

  /** What the store has of a tenant that is not in memory, if that has been read. */
  Optional<Read> find(TenantId id) {
    return states.get(id) instanceof Read read && read.isDone
        ? Optional.of(read)
        : Optional.empty();
  }

  void onTakenIntoMemory(Tenant tenant) {
    states.put(tenant.id(), new InMemory(tenant.number()));
  }

  void onDropped(TenantId id) {
    states.remove(id);
  }
}
