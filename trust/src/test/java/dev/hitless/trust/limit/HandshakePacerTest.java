package dev.hitless.trust.limit;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HandshakePacerTest {
  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final HandshakePacer pacer = new HandshakePacer(clock.eventLoop(), Duration.ofHours(1));

  @Test
  void theFirstPassesAtOnceAndTheRestInTurnButForThoseThatGaveUp() {
    ByteBuf abandoned = Unpooled.buffer();
    EmbeddedChannel first = caller("first");
    caller(abandoned).close();
    EmbeddedChannel second = caller("second");
    EmbeddedChannel third = caller("third");
    assertThat(first.inboundMessages()).containsExactly("first");
    assertThat(second.inboundMessages()).isEmpty();
    assertThat(abandoned.refCnt()).isZero();

    nextTurn();
    assertThat(second.inboundMessages()).containsExactly("second");
    assertThat(third.inboundMessages()).isEmpty();

    nextTurn();
    nextTurn();
    assertThat(caller("later").inboundMessages()).containsExactly("later");
  }

  @Test
  void oneThatSendsMorePassesWithItsBytesInOrder() {
    caller("first");
    EmbeddedChannel eager = caller("a");
    eager.writeInbound("b", "c");

    assertThat(eager.inboundMessages()).containsExactly("a", "b", "c");
  }

  private EmbeddedChannel caller(Object hello) {
    var channel = new EmbeddedChannel(pacer.newHandler());
    channel.writeInbound(hello);
    return channel;
  }

  private void nextTurn() {
    clock.advanceTimeBy(1, TimeUnit.HOURS);
    clock.runScheduledPendingTasks();
  }
}
