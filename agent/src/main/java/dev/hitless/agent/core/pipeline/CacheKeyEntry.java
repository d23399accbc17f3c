package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fixture that puts a packet's whole stamp into the key of its cached flow. Open vSwitch keys a
 * flow by the bits that its lookups examined, and every packet is compared with this entry. So no
 * flow that is cached can catch a packet of a new version. It drops only frames that come from the
 * broadcast address, which no valid frame does.
 */
public final class CacheKeyEntry {
  /** A lookup skips the entries below the one that matches. */
  private static final int PRIORITY = 0xffff;

  private static final Flow FLOW =
      new Flow(
          PipelineLayout.PORTS,
          PRIORITY,
          0,
          FlowMatch.ANY.with(Field.ETH_SRC, PipelineLayout.BROADCAST_ADDRESS),
          List.of());

  private CacheKeyEntry() {}

  public static boolean isAmong(List<Flow> fixtures) {
    return fixtures.contains(FLOW);
  }

  public static List<Flow> addTo(List<Flow> fixtures) {
    return Stream.concat(fixtures.stream(), Stream.of(FLOW)).distinct().toList();
  }
}
