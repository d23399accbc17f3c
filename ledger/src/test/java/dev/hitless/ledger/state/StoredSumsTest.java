package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StoredSumsTest {
  private final MemoryStore store = new MemoryStore();

  @Test
  void everyStartFindsTheSumsAsTheyWereAndTheListsStayShorterThanThey() {
    var random = new Random(1);
    var sums = new StoredSums(store);
    for (int record = 1; record <= 20_000; record++) {
      for (int changes = random.nextInt(100) == 0 ? 300 : random.nextInt(5);
          changes > 0;
          changes--) {
        long value = random.nextInt(4) == 0 ? 0 : random.nextLong();
        sums.named("map " + random.nextInt(30)).set(random.nextInt(200), value);
      }
      sums.endRecord();
      if (random.nextInt(200) == 0) {
        var started = new StoredSums(store);
        started.load();
        assertThat(started.differenceFrom(sums)).isEmpty();
        sums = random.nextInt(20) == 0 ? started : sums;
      }
    }

    assertThat(bytesUnder(Keys.LISTED_SUMS)).isPositive().isLessThan(bytesUnder(Keys.WHOLE_SUMS));
  }

  private long bytesUnder(byte[] prefix) {
    var bytes = new AtomicLong();
    store.scan(prefix, Keys.end(prefix), (_, value) -> bytes.addAndGet(value.length) > 0);
    return bytes.get();
  }
}
