package dev.hitless.controller.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.NettyChannelBuilder;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeerLaneTest {
  @Test
  void aDialThatThrowsIsTriedAgainAndStopsNothing() {
    var dials = new AtomicInteger();
    try (var lane =
        new PeerLane(
            () -> {
              dials.incrementAndGet();
              return NettyChannelBuilder.forTarget("dns:///127.0..1:7102").build();
            })) {
      lane.check();
      lane.check();

      assertThat(dials).hasValue(2);
      assertThat(lane.channel()).isEmpty();
    }
  }
}
