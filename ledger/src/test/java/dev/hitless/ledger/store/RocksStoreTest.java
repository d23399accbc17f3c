package dev.hitless.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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
  void aValueThatAnotherThreadReadsAheadIsNeverOutOfDate() {
    try (var store = RocksStore.open(root.resolve("store"))) {
      byte[] key = {1};
      var reads =
          CompletableFuture.runAsync(
              () -> IntStream.range(0, 500_000).forEach(_ -> store.readAhead(key)));
      for (int count = 0; count < 100 || !reads.isDone(); count++) {
        byte[] value = count % 3 == 0 ? null : Ints.toByteArray(count);
        store.readAhead(key);
        if (value == null) {
          store.delete(key);
        } else {
          store.put(key, value);
        }
        store.endBatch();
        assertThat(store.get(key)).isEqualTo(value);
      }
      reads.join();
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

  /**
   * Each batch moves one count to a new key, so a reader that misses or repeats a write sees it.
   */
  @Test
  void nothingIsMissedWhileOtherThreadsWriteAndTakeCheckpoints() {
    try (var store = RocksStore.open(root.resolve("store"))) {
      var ended = new AtomicInteger();
      store.put(Ints.toByteArray(0), Ints.toByteArray(0));
      store.endBatch();
      var checkpoints =
          CompletableFuture.runAsync(
              () -> {
                for (int number = 0; number < 10; number++) {
                  int before = ended.get();
                  store.checkpoint(root.resolve("checkpoint" + number));
                  try (var taken = RocksStore.inspect(root.resolve("checkpoint" + number))) {
                    List<String> all = scan(taken, FIRST, PAST_LAST, 10);
                    assertThat(all).hasSize(1);
                    assertThat(HexFormat.fromHexDigits(all.getFirst(), 0, 8))
                        .isGreaterThanOrEqualTo(before);
                  }
                }
              });
      for (int count = 1; !checkpoints.isDone(); count++) {
        byte[] old = Ints.toByteArray(count - 1);
        byte[] key = Ints.toByteArray(count);
        assertThat(store.get(old)).isEqualTo(old);
        store.delete(old);
        store.putLazily(key, () -> key);
        store.endBatch();
        ended.set(count);
        assertThat(store.get(old)).isNull();
        assertThat(scan(store, old, PAST_LAST, 10)).hasSize(1);
      }
      checkpoints.join();
    }
  }

  @Test
  void aFailureOfTheWriterEndsALaterBatch() {
    try (var store = RocksStore.open(root.resolve("store"))) {
      store.putLazily(
          FIRST,
          () -> {
            throw new IllegalStateException("no value");
          });

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> assertThatThrownBy(store::endBatch).isInstanceOf(StoreFailure.class));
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
