package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Prefix;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The IP fragments that the tracker doesn't get: all of a zone's, or those of one sender there. */
public record FragmentBan(int zone, Optional<Prefix> sender) {
  public static FragmentBan ofZone(int zone) {
    return new FragmentBan(zone, Optional.empty());
  }

  static FragmentBan of(Flow flow) {
    FlowMatch match = flow.match();
    return new FragmentBan(
        (int) match.value(TrackerFlows.ZONE),
        Optional.of(sourceOf(flow))
            .filter(match::has)
            .map(field -> RuleFlows.prefix(match, field)));
  }

  /** Those entries, for these fragments only. */
  Stream<Flow> narrow(List<Flow> flows) {
    return flows.stream()
        .filter(flow -> sender.isEmpty() || sender.get().isIpv6() == Ipv6Matches.isIpv6(flow))
        .map(
            flow -> {
              FlowMatch inZone = flow.match().with(TrackerFlows.ZONE, zone);
              return flow.withMatch(
                  sender.map(one -> RuleFlows.narrow(inZone, sourceOf(flow), one)).orElse(inZone));
            });
  }

  private static Field sourceOf(Flow flow) {
    return Ipv6Matches.isIpv6(flow) ? Field.IPV6_SRC : Field.IPV4_SRC;
  }
}
