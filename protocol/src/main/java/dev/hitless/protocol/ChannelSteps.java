package dev.hitless.protocol;

import com.google.protobuf.ByteString;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.ChannelEnd;
import dev.hitless.wire.agent.ChannelStart;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.nio.ByteBuffer;
import java.util.List;

/** The steps of a channel, which a hub carries between an agent and a controller. */
public final class ChannelSteps {
  private ChannelSteps() {}

  public static Carried start(long channel, ChannelStart start) {
    return Carried.newBuilder().setChannel(channel).setStart(start).build();
  }

  public static Carried content(long channel, ByteString content) {
    return Carried.newBuilder().setChannel(channel).setContent(content).build();
  }

  public static Carried end(long channel) {
    return refusal(channel, "");
  }

  public static Carried refusal(long channel, String why) {
    return Carried.newBuilder()
        .setChannel(channel)
        .setEnd(ChannelEnd.newBuilder().setRefusal(why))
        .build();
  }

  /** What a controller signs for all the agents that have challenged a hub with these nonces. */
  public static ByteString digestOf(List<Long> nonces) {
    var bytes = ByteBuffer.allocate(Long.BYTES * nonces.size());
    nonces.forEach(bytes::putLong);
    return ByteString.copyFrom(Sha256.of(bytes.array()));
  }

  public static Order asOrder(Carried step) {
    return Order.newBuilder().setCarried(step).build();
  }

  public static Report asReport(Carried step) {
    return Report.newBuilder().setCarried(step).build();
  }
}
