package dev.hitless.cli.agreement;

import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Groups;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A policy as somebody's own compiler might write it, with every field and action in any mixture.
 */
final class RandomRules {
  private static final int VLAN = 7;
  private static final Addressing ADDRESSES =
      Addressing.of(
          Prefix.parse("10.1.1.0/25"), Prefix.parse("10.2.0.1"), Prefix.parse("a01:104::/65"));

  private RandomRules() {}

  /** Each rule has a priority of its own, so none is ambiguous. */
  static Change of(Draw draw) {
    var policy = new Change.Builder();
    for (Fabric.Switch on : Judges.FABRIC.switches()) {
      IntStream.rangeClosed(1, Judges.EDGE_PORTS)
          .forEach(
              port ->
                  policy.put(
                      on.id(),
                      new Attachment(
                          port, vlanAt(port), port, port == 1 ? ADDRESSES : Addressing.NONE)));
      for (int priority = 1; priority <= 40; priority++) {
        Match match = match(draw);
        policy.put(on.id(), new Rule(priority, match, action(draw, on, match)));
      }
    }
    return policy.build(true);
  }

  static Sending sending(Draw draw) {
    int port = edgePort(draw);
    Prefix from = draw.of(draw.prefixes());
    return new Sending(
        new Port(new SwitchId(draw.of(Draw.LEAVES)), port),
        vlanAt(port),
        draw.packet(
            from,
            draw.of(draw.prefixes().stream().filter(from.version().any()::contains).toList())));
  }

  private static int vlanAt(int port) {
    return port == 2 ? Attachment.UNTAGGED : VLAN;
  }

  private static int edgePort(Draw draw) {
    return draw.random().nextInt(1, Judges.EDGE_PORTS + 1);
  }

  private static Match match(Draw draw) {
    Match match = Match.ALL.in(draw.withIpv6() && draw.oneIn(2) ? IpVersion.V6 : IpVersion.V4);
    for (MatchField field : MatchField.ALL) {
      if ((field == MatchField.CONNECTION_PROTO && match.valueOf(MatchField.RELATED) != 1)
          || (field == MatchField.CONNECTION_END
              && (match.valueOf(MatchField.RELATED) != 1
                  || match.valueOf(MatchField.REPLY) == Match.ANY
                  || match.ipSrc().length() > 0))
          || (field == MatchField.CONNECTION_PORT
              && !Match.hasPorts(match.valueOf(MatchField.CONNECTION_PROTO)))) {
        continue;
      }
      try {
        match =
            draw.oneIn(field == MatchField.STAGE || field == MatchField.IP_PROTO ? 2 : 4)
                ? match.and(List.of(condition(draw, field, match.version())))
                : match;
      } catch (InvalidPolicyException _) {
        // It doesn't go with the fields so far.
      }
    }
    return match;
  }

  private static Condition condition(Draw draw, MatchField field, IpVersion version) {
    return switch (field) {
      case IN_PORT -> Condition.of(field, draw.of(List.of(1, 2, 49, 50)));
      case IP_SRC, IP_DST, CONNECTION_END ->
          Condition.of(
              field, draw.of(draw.prefixes().stream().filter(version.any()::contains).toList()));
      case IP_PROTO, CONNECTION_PROTO ->
          Condition.of(field, draw.oneIn(7) ? version.icmp() : draw.of(Draw.PROTOCOLS));
      case SRC_PORT, DST_PORT, CONNECTION_PORT ->
          new Condition(field, draw.of(Draw.PORTS), draw.of(Draw.PORTS));
      case ICMP_TYPE ->
          Condition.of(
              field, draw.of(version == IpVersion.V4 ? Draw.ICMP_TYPES : List.of(0, 2, 129)));
      case ICMP_CODE -> Condition.of(field, draw.of(Draw.ICMP_CODES));
      case STAGE -> Condition.of(field, draw.of(List.of(0, 0, 1, 2)));
      case SRC_GROUP, DST_GROUP -> Condition.of(field, draw.of(List.of(0, 63, 64, 127)));
      default -> Condition.of(field, draw.of(List.of(0, 1)));
    };
  }

  private static Action action(Draw draw, Fabric.Switch on, Match match) {
    if (match.stage() != Match.ANY && !draw.oneIn(3)) {
      List<Groups> groups =
          List.of(
              Action.NextStage.KEEP,
              Groups.of(0, 63),
              Groups.of(64, 127),
              Groups.of(32),
              new Groups(-1, -1));
      return new Action.NextStage(
          match.stage() + draw.of(List.of(1, 1, 2)), draw.of(groups), draw.of(groups));
    }
    int dscp = draw.of(List.of(Action.Output.KEEP_DSCP, 0, 1));
    int port = edgePort(draw);
    Action output =
        draw.oneIn(2)
            ? new Action.Output(port, vlanAt(port), dscp)
            : new Action.Output(
                draw.of(List.copyOf(on.links().keySet())), Action.Output.NO_VLAN, dscp);
    if (draw.oneIn(5)) {
      return new Action.Towards(
          draw.of(
              Judges.FABRIC.labels().names().stream().filter(id -> !id.equals(on.id())).toList()),
          dscp);
    }
    return draw.oneIn(5) ? Action.DROP : output;
  }
}
