package dev.hitless.agent.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.agent.core.HubChannels.Heard;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Carried;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HubChannelsTest implements HubChannels.Outside {
  private static final long A = 101;
  private static final long B = 102;

  private final List<String> done = new ArrayList<>();
  private long lastNumber;
  private final HubChannels channels = new HubChannels(() -> ++lastNumber, this);

  @Override
  public void send(long link, Carried step) {
    done.add("%s %d to %s".formatted(step.getStepCase(), step.getChannel(), link == A ? "A" : "B"));
  }

  @Override
  public void onOpened(long channel, String controller, long link) {
    done.add("opened " + channel);
  }

  @Override
  public void onEnded(long channel) {
    done.add("ended " + channel);
  }

  @BeforeEach
  void openChannelOneThroughA() {
    channels.onOffer(A, List.of("c1"), 0);
    channels.onOffer(B, List.of("c1"), 0);
    check(1, 0, 1);
    assertThat(done).containsExactly("START 1 to A", "opened 1");
    done.clear();
  }

  private void check(long heardAMs, long heardBMs, long nowMs) {
    channels.check(List.of(new Heard(A, heardAMs), new Heard(B, heardBMs)), nowMs);
  }

  private boolean takes(long link, long channel) {
    return channels.take(link, ChannelSteps.content(channel, ByteString.EMPTY), 0);
  }

  @Test
  void aChannelLeavesASilentHubAndWhatWaitedThereIsNotTaken() {
    check(1_000, 2_000, 2_000);
    assertThat(done).isEmpty();
    assertThat(takes(A, 1)).isTrue();

    check(1_000, 3_000, 3_000);

    assertThat(done).containsExactly("END 1 to A", "ended 1", "START 2 to B", "opened 2");
    assertThat(takes(A, 1)).isFalse();
    assertThat(takes(A, 2)).isFalse();
    assertThat(takes(B, 2)).isTrue();
  }

  @Test
  void aStallOfTheAgentOrOfBothHubsMovesNothing() {
    check(1_000, 1_900, 60_000);

    assertThat(done).isEmpty();
  }

  @Test
  void whenAStreamEndsItsChannelsGoToTheOtherHubAtOnce() {
    channels.onLinkEnded(A);
    channels.check(List.of(new Heard(B, 500)), 1_000);

    assertThat(done).containsExactly("ended 1", "START 2 to B", "opened 2");
  }

  @Test
  void aHubThatIsNoLongerObeyedIsLeft() {
    channels.check(List.of(new Heard(B, 500)), 1_000);

    assertThat(done).contains("END 1 to A", "START 2 to B");
  }

  @Test
  void aChannelMovesIfOnlyItsOwnHubHasLostTheController() {
    channels.onOffer(A, List.of(), 1_000);
    check(1_000, 900, 1_000);
    assertThat(done).isEmpty();

    check(1_000, 900, 1_500);

    assertThat(done).contains("START 2 to B");
  }

  @Test
  void aControllerThatPausesKeepsItsChannels() {
    channels.onOffer(A, List.of(), 1_000);
    check(1_000, 900, 1_000);
    channels.onOffer(B, List.of(), 1_100);
    check(5_000, 5_000, 5_000);
    channels.onOffer(A, List.of("c1"), 6_000);
    channels.onOffer(B, List.of("c1"), 6_000);
    check(7_000, 7_000, 7_000);

    assertThat(done).isEmpty();
  }

  @Test
  void afterARefusalItWaitsBeforeItTriesAgain() {
    channels.take(A, ChannelSteps.refusal(1, "another hall"), 1_000);
    check(2_000, 2_000, 2_000);
    assertThat(done).containsExactly("ended 1");

    check(3_000, 3_000, 3_000);

    assertThat(done).contains("opened 2");
  }
}
