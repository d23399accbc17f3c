package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The entries of no tenant that IPv6 needs, by what a switch can do. See journal/decisions/ipv6.md.
 */
public enum Ipv6Fixtures {
  /** The switch knows no IPv6. */
  NONE,
  /** It answers a neighbour solicitation with an advertisement. */
  ADVERTISING,
  /** It can write none, and so solicits the host in turn, which tells it the same address. */
  SOLICITING;

  /** Marks a solicitation that is to be answered. No stage has this number. */
  static final int TO_ANSWER = 0x101;

  // Above all that send a frame to an edge port.
  private static final int MALFORMED = 40;
  private static final int ANSWERING = 41;
  private static final int WITHOUT_OPTION = 42;

  /** Those fixtures with these. They guard IPv6 just as the others guard IPv4. */
  public List<Flow> addTo(List<Flow> fixtures) {
    if (this == NONE) {
      return fixtures;
    }
    var own = new ArrayList<>(answers());
    BaseFlows.malformed().forEach(flow -> own.add(Ipv6Matches.twinOf(flow)));
    if (fixtures.contains(SavedFlowsGuard.OPEN)) {
      own.add(Ipv6Matches.twinOf(SavedFlowsGuard.OPEN));
    }
    own.removeIf(fixtures::contains);
    return Stream.concat(fixtures.stream(), own.stream()).toList();
  }

  public boolean areAmong(List<Flow> fixtures) {
    return this != NONE && fixtures.containsAll(answers());
  }

  /** Those entries, with a twin for each that is about all of IPv4. */
  public List<Flow> withTwins(List<Flow> flows) {
    if (this == NONE) {
      return flows;
    }
    Stream<Flow> twins =
        flows.stream()
            .filter(flow -> flow.match().guarantees(Field.IPV4_SRC))
            .filter(
                flow ->
                    flow.actions().stream()
                        .noneMatch(FlowAction.SampleConnection.class::isInstance))
            .map(Ipv6Matches::twinOf);
    return Stream.concat(flows.stream(), twins).toList();
  }

  /** The answer takes the place of the asker's Ethernet address, so without that there is none. */
  private List<Flow> answers() {
    FlowMatch marked =
        FlowMatch.ANY.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV6).with(Field.REG2, TO_ANSWER);
    FlowMatch asking =
        marked
            .with(Field.IP_PROTO, Field.IP_PROTO_ICMPV6)
            .with(Field.IP_FRAG, 0)
            .with(Field.ICMP_TYPE, Field.NEIGHBOUR_SOLICITATION)
            .with(Field.ICMP_CODE, 0);
    var flows = new ArrayList<Flow>();
    flows.add(new Flow(PipelineLayout.EGRESS, MALFORMED, 0, marked, List.of()));
    flows.add(
        new Flow(
            PipelineLayout.EGRESS, WITHOUT_OPTION, 0, asking.with(Field.ND_SLL, 0), List.of()));
    var turn = new FlowAction.AnswerSolicitation(this == ADVERTISING);
    var done = new FlowAction.SetField(Field.REG2, 0);
    if (this == ADVERTISING) {
      flows.add(step(asking, turn));
      flows.add(
          step(
              asking.with(Field.ICMP_TYPE, Field.NEIGHBOUR_ADVERTISEMENT),
              gatewayIn(Field.ND_TLL),
              gatewayIn(Field.ETH_SRC),
              done));
    } else {
      flows.add(step(asking, turn, gatewayIn(Field.ND_SLL), gatewayIn(Field.ETH_SRC), done));
    }
    return flows;
  }

  private static FlowAction gatewayIn(Field field) {
    return new FlowAction.SetField(field, PipelineLayout.GATEWAY_ADDRESS);
  }

  private static Flow step(FlowMatch match, FlowAction... actions) {
    var all = new ArrayList<>(List.of(actions));
    all.add(new FlowAction.Resubmit(PipelineLayout.EGRESS));
    return new Flow(PipelineLayout.EGRESS, ANSWERING, 0, match, all);
  }
}
