package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest commits of all tenants, numbered from 1 in the log's order, for those who watch. Every
 * replica gives them the same numbers. Only the count survives a restart.
 */
public final class RecentCommits {
  private static final int KEPT = 10_000;

  /** A version of a tenant was committed. */
  public record Made(TenantId tenant, Version version) {}

  private final Store store;
  private final List<Made> ring = new ArrayList<>();
  private final long countAtStart;
  private long count;

  RecentCommits(Store store) {
    this.store = store;
    byte[] stored = store.get(Keys.COMMIT_COUNT);
    countAtStart = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
    count = countAtStart;
  }

  void add(TenantId tenant, Version version) {
    var made = new Made(tenant, version);
    if (ring.size() < KEPT) {
      ring.add(made);
    } else {
      ring.set(placeAfter(count), made);
    }
    store.put(Keys.COMMIT_COUNT, ByteBuffer.allocate(Long.BYTES).putLong(++count).array());
  }

  public long count() {
    return count;
  }

  /** The number of the last commit that is no longer here. */
  public long forgotten() {
    return count - ring.size();
  }

  /** Oldest first. The number must not be below {@link #forgotten}. */
  public List<Made> after(long number, int most) {
    var found = new ArrayList<Made>();
    for (long each = number; each < count && found.size() < most; each++) {
      found.add(ring.get(placeAfter(each)));
    }
    return found;
  }

  private int placeAfter(long number) {
    return (int) ((number - countAtStart) % KEPT);
  }
}
