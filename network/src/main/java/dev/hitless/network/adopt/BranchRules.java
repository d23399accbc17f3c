package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldVerdicts.Walk;
import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Says what the flows of one branch ask of a packet, in the terms of a rule. */
final class BranchRules {
  static final FieldBits OPENING =
      new FieldBits(HeaderField.TCP_FLAGS, HeaderField.SYN, HeaderField.SYN | HeaderField.ACK);

  private static final List<HeaderField> OF_IP =
      List.of(HeaderField.IP_SRC, HeaderField.IP_DST, HeaderField.IP_PROTO, HeaderField.DSCP);
  private static final List<HeaderField> OF_TRANSPORT =
      List.of(HeaderField.SRC_PORT, HeaderField.DST_PORT, HeaderField.TCP_FLAGS);

  private final Header asked;
  private final Map<HeaderField, OldFlow> lastToAsk = new EnumMap<>(HeaderField.class);

  BranchRules(Walk walk, Branch branch) {
    var all = new ArrayList<FieldBits>();
    for (OldWalk.Hit hit : branch.hits()) {
      for (FieldBits bits : hit.flow().match()) {
        if (!hit.header().knows(bits.field(), bits.mask())) {
          all.add(hit.header().unknownPartOf(bits));
          lastToAsk.put(bits.field(), hit.flow());
        }
      }
    }
    asked = walk.header().with(all);
  }

  /** The flows that ask for bits which no rule can, by field. */
  Map<HeaderField, OldFlow> inexpressible() {
    var flows = new EnumMap<>(lastToAsk);
    flows
        .keySet()
        .removeIf(
            field ->
                field == HeaderField.LATER_FRAGMENT
                    || field == HeaderField.ETH_DST
                    || condition(field).isPresent());
    return flows;
  }

  /** They leave out what is {@link #inexpressible}, and so match more. */
  List<List<Condition>> matches(boolean hasLaterFragments) {
    List<Condition> ip = conditions(OF_IP);
    List<Condition> transport = conditions(OF_TRANSPORT);
    boolean namesFragments = asked.known(HeaderField.LATER_FRAGMENT) != 0;
    if (transport.isEmpty() && !namesFragments) {
      return List.of(ip);
    }
    var matches = new ArrayList<List<Condition>>();
    if (asked.value(HeaderField.LATER_FRAGMENT) == 0) {
      matches.add(joined(ip, Match.NOT_LATER, transport));
    }
    // To a flow a later fragment has ports of zero, and to a rule it has none.
    if (hasLaterFragments) {
      matches.add(joined(ip, Match.LATER, List.of()));
    }
    return matches;
  }

  private static List<Condition> joined(
      List<Condition> ip, int fragment, List<Condition> transport) {
    var all = new ArrayList<>(ip);
    all.add(Condition.of(MatchField.LATER_FRAGMENT, fragment));
    all.addAll(transport);
    return all;
  }

  private List<Condition> conditions(List<HeaderField> fields) {
    var all = new ArrayList<Condition>();
    fields.forEach(field -> condition(field).ifPresent(all::add));
    return all;
  }

  private Optional<Condition> condition(HeaderField field) {
    var bits = new FieldBits(field, asked.value(field), asked.known(field));
    if (field == HeaderField.TCP_FLAGS) {
      return Optional.of(Condition.of(MatchField.OPENS_CONNECTION, 1))
          .filter(_ -> bits.equals(OPENING) && protocol() == Match.TCP);
    }
    boolean isIcmp = protocol() == Match.ICMP;
    MatchField ours =
        switch (field) {
          case IP_SRC -> MatchField.IP_SRC;
          case IP_DST -> MatchField.IP_DST;
          case IP_PROTO -> MatchField.IP_PROTO;
          case DSCP -> MatchField.DSCP;
          case SRC_PORT -> isIcmp ? MatchField.ICMP_TYPE : MatchField.SRC_PORT;
          case DST_PORT -> isIcmp ? MatchField.ICMP_CODE : MatchField.DST_PORT;
          default -> throw new IllegalArgumentException("no rule matches " + field);
        };
    boolean fits =
        ours.form() == MatchField.Form.NUMBER ? bits.mask() == field.fullMask() : bits.isPrefix();
    boolean hasHeader = !OF_TRANSPORT.contains(field) || isIcmp || Match.hasPorts(protocol());
    return bits.mask() != 0 && fits && hasHeader
        ? Optional.of(new Condition(ours, bits.value(), bits.last()))
        : Optional.empty();
  }

  private int protocol() {
    return asked.knows(HeaderField.IP_PROTO, HeaderField.IP_PROTO.fullMask())
        ? (int) asked.value(HeaderField.IP_PROTO)
        : Match.ANY;
  }
}
