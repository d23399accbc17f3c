package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.StoredAge;

/**
 * The ledger's own time: how long its cluster has run, at least. It rises by one tick when two
 * controllers have each timed one, so no clock that is wrong, steps or runs fast can hurry it. It
 * stands still while the cluster is off. A lone voter needs no second controller.
 */
public final class LedgerClock {
  public static final long TICK_MS = 10_000;

  private final Store store;
  private StoredAge age;

  LedgerClock(Store store) {
    this.store = store;
    age = Keys.parse(StoredAge.parser(), store.get(Keys.AGE));
  }

  long ms() {
    return age.getMs();
  }

  Applied tick(LedgerRecord record, Ownership ownership) {
    String author = record.getAuthor();
    boolean alone = ownership.members().size() == 1 || record.getTick().getOnlyVoter();
    if (record.getTick().getReadAgeMs() != ms()
        || !ownership.includes(new ControllerId(author), record.getIncarnation())
        || (author.equals(age.getTimedBy()) && !alone)) {
      return new Applied.Stale();
    }
    age =
        alone || !age.getTimedBy().isEmpty()
            ? StoredAge.newBuilder().setMs(ms() + TICK_MS).build()
            : age.toBuilder().setTimedBy(author).build();
    store.put(Keys.AGE, age.toByteArray());
    return new Applied.Ticked();
  }
}
