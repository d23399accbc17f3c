package dev.hitless.controller.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Carried;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChannelQueuesTest {
  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final List<List<Long>> messages = new ArrayList<>();
  private int room = Integer.MAX_VALUE;
  private final ChannelQueues queues =
      new ChannelQueues(
          () -> messages.size() < room,
          orders ->
              messages.add(
                  orders.getOrdersList().stream()
                      .map(each -> each.getCarried().getChannel())
                      .toList()));

  private static List<Carried> pieces(long channel, int count, int bytes) {
    return Collections.nCopies(
        count, ChannelSteps.content(channel, ByteString.copyFrom(new byte[bytes])));
  }

  @Test
  void theWritesOfAWideCommitShareOneMessage() {
    queues.beginGathering();
    for (long channel = 1; channel <= 500; channel++) {
      queues.add(new ChannelQueues.Backlog(), pieces(channel, 1, 200), NO_LIMIT);
    }
    queues.endGathering();

    assertThat(messages).singleElement().satisfies(channels -> assertThat(channels).hasSize(500));
  }

  @Test
  void aSmallWriteDoesNotWaitForAnotherSwitchsLargeOne() {
    room = 1;
    queues.add(new ChannelQueues.Backlog(), pieces(1, 1_000, 16 << 10), NO_LIMIT);
    queues.add(new ChannelQueues.Backlog(), pieces(2, 1, 200), NO_LIMIT);

    room = 2;
    queues.flush();

    assertThat(messages.getLast()).contains(2L);
  }

  @Test
  void aChannelThatIsTooFarBehindTakesNoMoreAndItsEndDropsWhatWaits() {
    room = 0;
    var backlog = new ChannelQueues.Backlog();
    assertThat(queues.add(backlog, pieces(1, 3, 1_000), 2_000)).isTrue();
    assertThat(queues.add(backlog, pieces(1, 1, 1), 2_000)).isFalse();

    room = 9;
    queues.end(backlog, ChannelSteps.end(1));

    assertThat(queues.add(backlog, pieces(1, 1, 1), NO_LIMIT)).isFalse();
    assertThat(messages).containsExactly(List.of(1L));
  }
}
