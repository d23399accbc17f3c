package dev.hitless.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
  private static final byte[] KEY = {1};

  private final PendingWrites pending = new PendingWrites();

  @Test
  void aWriteStaysVisibleThoughAnEarlierOneLikeItIsDrained() {
    pending.add(KEY, null);
    pending.endBatch();
    pending.add(KEY, null);

    pending.drain(writes -> assertThat(writes).hasSize(1));
    assertThat(pending.find(KEY)).isNotNull();

    pending.endBatch();
    pending.drain(writes -> assertThat(writes).hasSize(1));
    assertThat(pending.find(KEY)).isNull();
  }

  @Test
  void aBatchThatCouldNotBeWrittenIsNotSkipped() {
    pending.add(KEY, new byte[] {1});
    pending.endBatch();
    assertThatThrownBy(
            () ->
                pending.drain(
                    _ -> {
                      throw new IllegalStateException("the disk is full");
                    }))
        .hasMessage("the disk is full");
    pending.add(KEY, new byte[] {2});
    pending.endBatch();

    var values = new ArrayList<byte[]>();
    pending.drain(writes -> writes.forEach(write -> values.add(write.value)));
    assertThat(values).containsExactly(new byte[] {1}, new byte[] {2});
  }
}
