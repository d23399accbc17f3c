package dev.hitless.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.wire.agent.Orders;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderPiecesTest {
  private final OrderPieces pieces = new OrderPieces();

  private static Orders batchOf(int bytes) {
    return Orders.newBuilder().addControllers("x".repeat(bytes)).build();
  }

  @Test
  void batchesOfAnySizeArriveWholeAndInOrder() throws IOException {
    List<Orders> sent =
        List.of(batchOf(1), batchOf(32_764), batchOf(65 << 20), batchOf(16_381), batchOf(16_382));
    var got = new ArrayList<Orders>();
    for (Orders batch : sent) {
      for (Orders message : OrderPieces.split(batch)) {
        assertThat(message.getSerializedSize()).isLessThan(17_000);
        pieces.join(message).ifPresent(got::add);
      }
    }
    assertThat(got.equals(sent)).isTrue();
  }

  @Test
  void aPieceOutOfTurnIsRefused() throws IOException {
    List<Orders> split = OrderPieces.split(batchOf(50_000));
    assertThatThrownBy(() -> pieces.join(split.getLast())).hasMessageContaining("out of turn");
    assertThat(pieces.join(split.getFirst())).isEmpty();
    assertThatThrownBy(() -> pieces.join(split.getFirst())).hasMessageContaining("out of turn");
  }
}
