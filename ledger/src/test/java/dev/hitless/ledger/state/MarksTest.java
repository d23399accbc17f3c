package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Epoch;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.LedgerRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarksTest {
  private static final int RECORDS = 16;
  private static final int EPOCHS = 8;

  private final MemoryStore store = new MemoryStore();
  private long sequence;

  @Test
  void everyMarkOfThisHistoryIsFoundHoweverOldInBoundedRoom() {
    var all = new ArrayList<Mark>();
    for (int epoch = 1; epoch <= 5 * EPOCHS; epoch++) {
      all.addAll(grow(store, epoch, 7));
      assertThat(all).allMatch(open(store)::includes);
    }
    var keys = new ArrayList<byte[]>();
    store.scan(new byte[0], new byte[] {-1}, (key, _) -> keys.add(key));
    assertThat(keys).hasSize(RECORDS + EPOCHS + 1);
  }

  @Test
  void aLostMarkIsNeverFoundWhileTheLedgerGrowsFarPastIt() {
    grow(store, 1, 5);
    MemoryStore old = store.copy();
    var lost = new ArrayList<>(grow(store, 1, 3));
    lost.addAll(grow(store, 2, 3));

    for (int epoch = 2; epoch <= EPOCHS; epoch++) {
      assertThat(lost).noneMatch(open(old)::includes);
      grow(old, epoch, RECORDS);
    }
  }

  @Test
  void historiesThatPartWithinAnEpochAreToldApart() {
    grow(store, 1, 5);
    MemoryStore old = store.copy();
    List<Mark> lost = grow(store, 1, 3);
    grow(old, 1, 6);

    assertThat(lost).noneMatch(open(old)::includes);
  }

  private static Marks open(MemoryStore store) {
    return new Marks(store, RECORDS, EPOCHS);
  }

  private List<Mark> grow(MemoryStore history, int epoch, int records) {
    Marks marks = open(history);
    var added = new ArrayList<Mark>();
    while (added.size() < records) {
      marks.add(LedgerRecord.newBuilder().setSequence(++sequence).build(), new Epoch(epoch));
      added.add(marks.newest());
    }
    return added;
  }
}
