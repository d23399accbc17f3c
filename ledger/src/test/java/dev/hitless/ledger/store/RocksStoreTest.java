package dev.hitless.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
  private static final byte[] FIRST = {};
  private static final byte[] PAST_LAST = {-1, -1, -1};

  @TempDir Path root;

  @Test
  void readsAgreeWithTheMemoryStoreWhetherOrNotTheBatchHasEnded() {
    var random = new Random(1);
    var expected = new MemoryStore();
    try (var store = RocksStore.open(root.resolve("store"))) {
      for (int step = 0; step < 20_000; step++) {
        byte[] key = someBytes(random);
        byte[] other = someBytes(random);
        switch (random.nextInt(8)) {
          case 0, 1, 2 -> List.of(store, expected).forEach(each -> each.put(key, other));
          case 3, 4 -> List.of(store, expected).forEach(each -> each.delete(key));
          case 5 -> store.endBatch();
          case 6 -> assertThat(store.get(key)).isEqualTo(expected.get(key));
          default -> {
            int limit = 1 + random.nextInt(20);
            assertThat(scan(store, key, other, limit)).isEqualTo(scan(expected, key, other, limit));
          }
        }
      }
    }
  }

  @Test
  void aCheckpointHoldsOnlyWholeBatches() {
    try (var store = RocksStore.open(root.resolve("store"))) {
      store.put(new byte[] {1}, new byte[] {1});
      store.endBatch();
      store.put(new byte[] {2}, new byte[] {2});
      store.delete(new byte[] {1});

      store.checkpoint(root.resolve("checkpoint"));
    }
    try (var taken = RocksStore.inspect(root.resolve("checkpoint"))) {
      assertThat(scan(taken, FIRST, PAST_LAST, 10)).containsExactly("01=01");
    }
  }

  @Test
  void aClosedStoreThrowsInsteadOfCrashing() {
    var store = RocksStore.open(root.resolve("store"));
    store.close();

    assertThatThrownBy(() -> store.get(FIRST)).hasMessageContaining("is closed");
  }

  /** Few enough to collide, and on both sides of the sign bit. */
  private static byte[] someBytes(Random random) {
    byte[] bytes = new byte[random.nextInt(3)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (50 * random.nextInt(6));
    }
    return bytes;
  }

  private static List<String> scan(Store store, byte[] from, byte[] until, int limit) {
    List<String> seen = new ArrayList<>();
    var hex = HexFormat.of();
    store.scan(
        from,
        until,
        (key, value) ->
            seen.add(hex.formatHex(key) + "=" + hex.formatHex(value)) && seen.size() < limit);
    return seen;
  }
}
