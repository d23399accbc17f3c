package dev.hitless.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.agent.Orders;
import io.grpc.stub.CallStreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutboundQueueTest {
  private static final Orders HUNDRED_BYTES =
      Orders.newBuilder().addControllers("x".repeat(98)).build();

  private final Reader reader = new Reader();
  private final OutboundQueue<Orders> outboundQueue = new OutboundQueue<>(reader, 1_000);

  @Test
  void readerThatKeepsUpTakesAnyAmountAndOneThatStallsOnlySoMuch() {
    assertThat(accepted(100)).isEqualTo(100);
    reader.keepsUp = false;
    assertThat(accepted(100)).isEqualTo(10);
    assertThat(reader.got).hasSize(110);
  }

  @Test
  void signOfLifeGoesOnlyToAReaderThatKeepsUp() {
    outboundQueue.send(HUNDRED_BYTES);
    outboundQueue.sendUnlessBehind(Orders.getDefaultInstance());
    reader.keepsUp = false;
    outboundQueue.sendUnlessBehind(Orders.getDefaultInstance());
    assertThat(reader.got).containsExactly(HUNDRED_BYTES, Orders.getDefaultInstance());
  }

  @Test
  void aBatchThatHasBeenBegunIsFinishedHoweverLargeItIs() {
    List<Orders> pieces =
        OrderPieces.split(Orders.newBuilder().addControllers("x".repeat(100_000)).build());
    reader.keepsUp = false;
    assertThat(outboundQueue.sendAll(pieces)).isTrue();
    assertThat(outboundQueue.sendAll(pieces)).isFalse();
    assertThat(reader.got).hasSizeGreaterThan(1).isEqualTo(pieces);
  }

  @Test
  void readerThatIsAlwaysBehindButNeverFarTakesAnyAmountInOrder() {
    OutboundQueue<Orders> paced = OutboundQueue.paced(reader, () -> 4 << 20);
    var sent = new ArrayList<Orders>();
    reader.keepsUp = false;
    for (int number = 0; number < 10; number++) {
      sent.add(Orders.newBuilder().addControllers(("" + number).repeat(1 << 20)).build());
      assertThat(paced.send(sent.getLast())).as("message %d", number).isTrue();
      if (number >= 2) {
        reader.finishOne();
      }
    }
    reader.finishOne();

    assertThat(reader.got.equals(sent)).as("all came, in order").isTrue();
    assertThat(paced.sendAll(sent)).as("once it stalls").isFalse();
  }

  private long accepted(int messages) {
    return IntStream.range(0, messages).filter(_ -> outboundQueue.send(HUNDRED_BYTES)).count();
  }

  private static final class Reader extends CallStreamObserver<Orders> {
    final List<Orders> got = new ArrayList<>();
    boolean keepsUp = true;
    private Runnable onReady = () -> {};
    private int finished = -1;

    void finishOne() {
      finished = Math.max(0, finished) + 1;
      if (isReady()) {
        onReady.run();
      }
    }

    @Override
    public boolean isReady() {
      return keepsUp || finished == got.size();
    }

    @Override
    public void onNext(Orders orders) {
      got.add(orders);
    }

    @Override
    public void setOnReadyHandler(Runnable handler) {
      onReady = handler;
    }

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void request(int count) {}

    @Override
    public void setMessageCompression(boolean enable) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}
