package dev.hitless.simulation.check;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.engine.Check;
import dev.hitless.softswitch.pipeline.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Sends frames of no tenant from every switch towards every other, all within one instant. They are
 * labelled apart from the agent's own code.
 */
public record RouteWalks(Cluster cluster, SwitchLabels labels) {
  private static final int MAX_HOPS = 32;

  /** The ports that it left by, if it arrived. It must not come anywhere twice in the same form. */
  public Optional<List<Port>> walk(SwitchId from, SwitchId to) {
    Fabric cabling = cluster.scenario().cabling();
    byte[] frame = frameTowards(to);
    var path = new ArrayList<Port>();
    var seen = new HashSet<List<Object>>();
    Port in = entranceOf(from, frame);
    while (true) {
      Bits headers = Headers.of(frame);
      Check.UNDERLAY_CARRIES.require(
          seen.add(List.of(in.switchId(), headers.get(Field.ETH_DST), headers.get(Field.ETH_SRC)))
              && path.size() < MAX_HOPS,
          () -> "a frame towards %s loops: %s".formatted(to, path));
      Verdict verdict = cluster.site(in.switchId()).forward(in.number(), frame);
      if (verdict.departures().isEmpty()) {
        boolean arrived =
            in.switchId().equals(to)
                && verdict.hits().stream()
                    .anyMatch(
                        hit -> hit.actions().contains(new FlowAction.Resubmit(Flows.VERSIONS)));
        return arrived ? Optional.of(path) : Optional.empty();
      }
      Verdict.Departure left = verdict.departures().getFirst();
      path.add(new Port(in.switchId(), left.port()));
      in = Objects.requireNonNull(cabling.require(in.switchId()).links().get(left.port())).peer();
      frame = left.frame();
    }
  }

  /** Any link that lets it in. */
  private Port entranceOf(SwitchId on, byte[] frame) {
    SortedMap<Integer, Fabric.LinkEnd> links = cluster.scenario().cabling().require(on).links();
    return new Port(
        on,
        links.keySet().stream()
            .filter(port -> cluster.site(on).forward(port, frame).lastTable() != Flows.PORTS)
            .findFirst()
            .orElse(links.firstKey()));
  }

  private byte[] frameTowards(SwitchId to) {
    long label = labels.of(to);
    byte[] tagged =
        new Probe(0, -1, 1, 1, 2, Match.TCP, cluster.engine().dice().between(1, 60_000), 80)
            .toFrame(Probe.Part.WHOLE);
    byte[] frame = Arrays.copyOfRange(tagged, Headers.TAG_BYTES, tagged.length);
    Headers.write(frame, 0, 6, (label & 0x1ff) << 31 | label >>> 9 << 42 | 1L << 41);
    Headers.write(frame, 6, 6, 1);
    return frame;
  }
}
