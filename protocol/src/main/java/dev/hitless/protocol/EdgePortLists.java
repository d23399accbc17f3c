package dev.hitless.protocol;

import com.google.protobuf.CodedOutputStream;
import dev.hitless.wire.agent.EdgePortList;
import dev.hitless.wire.api.PortStatus;
import java.util.List;
import java.util.stream.Stream;

/**
 * Fits the states of a switch's ports into one report. Those that it has no room to describe take
 * three bytes each, so no tenant's ports push out another's.
 */
public final class EdgePortLists {
  /** Half of what a controller takes. The brief ones fit in the rest. */
  private static final int MAX_DESCRIBED_BYTES = 128 << 10;

  private static final int MAX_DESCRIBED = 8_192;
  private static final int MAX_BRIEF = 36_000;
  private static final int STATE_BITS = 4;

  private EdgePortLists() {}

  /** The first are described. */
  public static EdgePortList of(List<PortStatus> ports) {
    var list = EdgePortList.newBuilder();
    int bytes = 0;
    for (PortStatus port : ports) {
      bytes += CodedOutputStream.computeMessageSize(EdgePortList.PORTS_FIELD_NUMBER, port);
      if (bytes <= MAX_DESCRIBED_BYTES && list.getPortsCount() < MAX_DESCRIBED) {
        list.addPorts(port);
      } else if (list.getBriefCount() < MAX_BRIEF) {
        list.addBrief(port.getPort() << STATE_BITS | port.getStateValue());
      }
    }
    return list.build();
  }

  /** It takes no more than an honest agent sends. */
  static Stream<PortStatus> portsIn(EdgePortList list) {
    return Stream.concat(
        list.getPortsList().stream().limit(MAX_DESCRIBED),
        list.getBriefList().stream().limit(MAX_BRIEF).map(EdgePortLists::spelledOut));
  }

  private static PortStatus spelledOut(int brief) {
    return PortStatus.newBuilder()
        .setPort(brief >>> STATE_BITS)
        .setStateValue(brief & ((1 << STATE_BITS) - 1))
        .setInterface("(not listed)")
        .build();
  }
}
