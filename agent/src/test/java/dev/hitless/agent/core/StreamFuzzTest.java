package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.SHARDS;
import static dev.hitless.agent.Examples.survey;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.agent.Examples;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.wire.agent.ListSlices;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.provider.MethodSource;

class StreamFuzzTest {
  /** Damages sound orders, because random bytes would hardly ever get past the parser. */
  @Property(tries = 400, seed = "1")
  void everyOrderGetsOneAnswerAndTheAgentStillKnowsItsTables(@ForAll long seed) {
    var random = new Random(seed);
    var orders = Orders.newBuilder();
    for (int count = 0; count < 40; count++) {
      damage(sound(random).build().toByteArray(), random).ifPresent(orders::addOrders);
    }
    assertSurvives(orders.getOrdersList(), random);
  }

  static Stream<byte[]> soundOrders() {
    var random = new Random(1);
    return Stream.generate(
            () -> Orders.newBuilder().addOrders(sound(random)).addOrders(sound(random)).build())
        .limit(30)
        .map(Orders::toByteArray);
  }

  @MethodSource("soundOrders")
  @FuzzTest
  void anyOrdersAreAnswered(byte[] bytes) {
    try {
      assertSurvives(Orders.parseFrom(bytes).getOrdersList(), new Random(bytes.length));
    } catch (InvalidProtocolBufferException _) {
      // The stream ends, and the core hears of nothing else.
    }
  }

  /** Epochs count from the agent's own, or one that is damaged would fence all that follow. */
  private static void assertSurvives(List<Order> orders, Random random) {
    var rig = new Rig();
    Rig.Running agent = rig.serving();
    agent.reports.clear();
    var sent = new ArrayList<Long>();
    for (Order order : orders) {
      sent.add(agent.send(1, order.toBuilder().setEpoch(rig.storedEpoch + order.getEpoch() - 1)));
      if (random.nextInt(4) == 0 || order.hasRelease()) {
        agent.settle();
      }
      if (order.hasRelease() && agent.seen.removeIf(Effect.EndStream.class::isInstance)) {
        // A release that is carried out ends the stream in place of an answer.
        sent.removeLast();
        agent.tell(new Event.StreamOpened(1, "c1"));
        agent.settle();
        assertThat(agent.reports.removeLast().hasHello()).isTrue();
      }
    }
    agent.settle();
    Set<Flow> flows = rig.flows();
    agent.rereadAll();

    assertThat(agent.reports).map(Report::getId).isEqualTo(sent);
    assertThat(rig.flows()).isEqualTo(flows);
    assertThat(agent.digests()).isEqualTo(rig.serving().digests());
  }

  private static Order.Builder sound(Random random) {
    long epoch = 1;
    int tenant = 1 + random.nextInt(3);
    var list =
        ListSlices.newBuilder()
            .setShardCount(SHARDS)
            .addShards(1)
            .setDigestKey(DigestKeys.write(Examples.KEY));
    return switch (random.nextInt(8)) {
      case 0 -> survey(epoch, Rig.CAPACITY);
      case 1 -> Order.newBuilder().setEpoch(epoch).setListSlices(list);
      default -> write(epoch, tenant, Examples.randomLive(random, tenant, List.of()));
    };
  }

  private static Optional<Order> damage(byte[] bytes, Random random) {
    for (int flips = random.nextInt(4); flips > 0; flips--) {
      int reach = random.nextBoolean() ? bytes.length : Math.min(bytes.length, 32);
      bytes[random.nextInt(reach)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    try {
      return Optional.of(Order.parseFrom(bytes));
    } catch (InvalidProtocolBufferException endsTheStream) {
      return Optional.empty();
    }
  }
}
