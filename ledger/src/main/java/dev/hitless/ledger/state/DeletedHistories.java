package dev.hitless.ledger.state;

import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.ledger.Retention;

/**
 * Drops the histories of deleted tenants, which would otherwise use their token up for good. One
 * goes only after its request ids, and only while that token has used half of its bytes.
 */
record DeletedHistories(Tenants tenants, Archive archive) {
  /** Of one token at one tick, which is half a million a day. */
  private static final int MOST_TENANTS_READ = 64;

  /** Of all tokens at one tick, since a history is read as it goes. */
  private static final long MOST_BYTES_DROPPED = 16 << 20;

  /** Each tick looks at other tenants, so it needn't remember how far the last has come. */
  void makeRoom(long ageMs, Retention limits) {
    long dropped = 0;
    for (TokenUse use : TokenUse.all(tenants.sums)) {
      int[] numbers = use.hasUsedHalfOfItsBytes(limits) ? use.tenants() : new int[0];
      long first = ageMs / LedgerClock.TICK_MS * MOST_TENANTS_READ;
      for (int read = 0;
          read < Math.min(numbers.length, MOST_TENANTS_READ)
              && dropped < MOST_BYTES_DROPPED
              && use.hasUsedHalfOfItsBytes(limits);
          read++) {
        dropped += drop(new TenantNumber(numbers[Math.floorMod(first + read, numbers.length)]));
      }
    }
  }

  /** Gives the bytes that this has freed. */
  private long drop(TenantNumber number) {
    if (!(tenants.findGone(number).orElse(null) instanceof Tenant tenant)
        || archive.usage(tenant.id().value()).getCommitBytes() > 0) {
      return 0;
    }
    long bytes = archive.storedBytes(tenant);
    archive.history().leaveOnlyRemnant(number, tenant.version());
    tenants.measure(tenant);
    return bytes;
  }
}
