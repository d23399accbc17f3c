package dev.hitless.ledger.state;

import dev.hitless.ledger.state.StoredTenants.StoredSlice;
import dev.hitless.ledger.store.EarlyReads;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.StoredTenant;
import dev.hitless.wire.ledger.TenantRecord;
import java.util.List;
import java.util.Optional;

/**
 * Lets other threads read from the store what a commit is about to need, so that the ledger's own
 * thread needn't. It changes no answer of the ledger. See journal/decisions/reading-ahead.md.
 */
public final class ReadAhead {
  private static final int BYTES_PER_SLICE = 150;

  /** Of the room for the tenants that were used last. */
  private static final int SHARE_OF_CACHE = 4;

  /**
   * @param header empty if there is no such tenant
   */
  record Read(Optional<StoredTenant> header, List<StoredSlice> slices) {
    private long byteCount() {
      return slices.stream().mapToLong(each -> BYTES_PER_SLICE + each.slice().byteCount()).sum();
    }
  }

  private final StoredTenants stored;
  private final EarlyReads<TenantId, Read, TenantNumber> reads;

  ReadAhead(StoredTenants stored) {
    this.stored = stored;
    reads = new EarlyReads<>(Read::byteCount, stored.store().cacheBytes() / SHARE_OF_CACHE);
  }

  /** For a record that is about to be applied. Any thread. */
  public void forRecord(TenantRecord record) {
    for (Step step : record.getBegin().getStepsList()) {
      forCommit(new TenantId(record.getTenant()), step.getRequestId());
    }
  }

  /** Any thread. */
  public void forCommit(TenantId id, String requestId) {
    reads.read(id, () -> read(id));
    find(id)
        .flatMap(Read::header)
        .map(header -> new TenantNumber(header.getNumber()))
        .or(() -> reads.noteOn(id))
        .ifPresent(number -> stored.store().readAhead(Keys.historyUsage(number)));
    stored.store().readAhead(Keys.requestIdUsage(id.value()));
    stored.store().readAhead(Keys.outcome(id, requestId));
  }

  /** For a tenant that is about to be repaired. Returns its name. Any thread. */
  public Optional<TenantId> forTenant(TenantNumber number) {
    Optional<TenantId> name = stored.nameOf(number);
    name.ifPresent(id -> reads.read(id, () -> read(id)));
    return name;
  }

  private Read read(TenantId id) {
    Optional<StoredTenant> header = stored.header(id);
    return new Read(header, header.isPresent() ? stored.slices(id) : List.of());
  }

  /** What the store has of a tenant that is not in memory, if that has been read. */
  Optional<Read> find(TenantId id) {
    return reads.find(id);
  }

  void onTakenIntoMemory(Tenant tenant) {
    reads.onHeld(tenant.id(), tenant.number());
  }

  void onDropped(TenantId id) {
    reads.onDropped(id);
  }
}
