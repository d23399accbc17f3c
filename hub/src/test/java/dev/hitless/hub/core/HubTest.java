package dev.hitless.hub.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.ChannelStart;
import dev.hitless.wire.agent.HubOffer;
import dev.hitless.wire.agent.OfferedController;
import dev.hitless.wire.agent.Order;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HubTest implements Hub.Outside {
  private static final long LEAF = 1;
  private static final long SPINE = 2;
  private static final long C1 = 11;
  private static final long C2 = 12;

  private final Hub hub = new Hub(this);
  private final List<String> done = new ArrayList<>();
  private HubOffer offer = HubOffer.getDefaultInstance();

  @Override
  public void toAgent(long link, Order order) {
    if (order.hasHubOffer()) {
      offer = order.getHubOffer();
    } else {
      done.add(describe(link, order.getCarried()));
    }
  }

  @Override
  public void toController(long trunk, Carried step) {
    done.add(describe(trunk, step));
  }

  @Override
  public void endTrunk(long trunk) {
    done.add("ends " + trunk);
  }

  private static String describe(long stream, Carried step) {
    String detail =
        step.getStart().getSwitch() + step.getContent().toStringUtf8() + step.getEnd().getRefusal();
    return "%d/%d %s %s".formatted(stream, step.getChannel(), step.getStepCase(), detail).strip();
  }

  @BeforeEach
  void joinTwoAgentsToOneController() {
    hub.onTrunkOpened(C1, "c1");
    vouch(C1, "a", "b");
    hub.onHeard(List.of(new Hub.Heard(C1, "01", true), new Hub.Heard(C2, "02", true)));
    hub.onLinkOpened(LEAF, ChannelStart.newBuilder().setSwitch("leaf").build());
    hub.onLinkOpened(SPINE, ChannelStart.newBuilder().setSwitch("spine").build());
    start(LEAF, 7, "c1");
    start(SPINE, 7, "c1");
    assertThat(done).containsExactly("11/1 START leaf", "11/2 START spine");
    done.clear();
  }

  /** The agent claims another's switch, which must count for nothing. */
  private void start(long link, long channel, String controller) {
    var start = ChannelStart.newBuilder().setController(controller).setSwitch("somebody-else");
    hub.fromAgent(link, ChannelSteps.start(channel, start.build()));
  }

  private void vouch(long trunk, String... serials) {
    hub.fromController(
        trunk,
        Order.newBuilder()
            .setHubOffer(HubOffer.newBuilder().addAllUnrevoked(List.of(serials)))
            .build());
  }

  private void order(long trunk, long channel, String text) {
    hub.fromController(
        trunk, ChannelSteps.asOrder(ChannelSteps.content(channel, ByteString.copyFromUtf8(text))));
  }

  @Test
  void eachChannelLeadsToItsOwnAgentThoughTheirNumbersAreTheSame() {
    order(C1, 2, "write");
    hub.fromAgent(LEAF, ChannelSteps.content(7, ByteString.copyFromUtf8("hello")));

    assertThat(done).containsExactly("2/7 CONTENT write", "11/1 CONTENT hello");
  }

  @Test
  void anOrderForAChannelThatHasEndedDoesNotReachTheNext() {
    hub.fromAgent(LEAF, ChannelSteps.end(7));
    start(LEAF, 8, "c1");
    order(C1, 1, "old write");

    assertThat(done).containsExactly("11/1 END", "11/3 START leaf");
  }

  @Test
  void aNewTrunkEndsTheOldOneAndItsChannels() {
    hub.onTrunkOpened(13, "c1");
    order(C1, 1, "old write");
    order(13, 1, "stray write");

    assertThat(done).containsExactly("ends 11", "1/7 END", "2/7 END");
    assertThat(offer.getControllersList()).isEmpty();
  }

  @Test
  void theControllersHearOfAnAgentThatHasGone() {
    hub.onLinkEnded(SPINE);

    assertThat(done).containsExactly("11/2 END");
  }

  @Test
  void aRefusalIsPassedOnAndAnUnknownControllerEndsTheChannel() {
    hub.fromController(C1, ChannelSteps.asOrder(ChannelSteps.refusal(1, "another hall")));
    start(LEAF, 8, "c9");

    assertThat(done).containsExactly("1/7 END another hall", "1/8 END");
  }

  @Test
  void itVouchesForAHubOnlyWhileEveryControllerThatWouldKnowDoes() {
    hub.onTrunkOpened(C2, "c2");
    vouch(C2, "a");
    assertThat(offer.getUnrevokedList()).containsExactly("a");

    hub.onHeard(List.of(new Hub.Heard(C1, "01", false)));

    assertThat(offer.getUnrevokedList()).isEmpty();
    assertThat(offer.getControllersList()).map(OfferedController::getName).containsExactly("c1");
  }
}
