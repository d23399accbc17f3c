package dev.hitless.network.adopt;

import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Groups;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Follows a set of packets through a policy, dividing it as the rules do. */
final class PolicyWalk {
  private static final int MAX_HOPS = 32;
  private static final int CARRIED = 0;

  private record Unpacked(List<Condition> conditions, Action action) {}

  /** All but the packet that decides which rule applies. */
  private record Visit(
      SwitchId at, int inPort, int setDscp, int hops, int stage, Groups src, Groups dst) {
    Visit(SwitchId at, int inPort, int setDscp, int hops) {
      this(at, inPort, setDscp, hops, 0, Groups.NONE, Groups.NONE);
    }

    int dscpAfter(int written) {
      return written == Action.Output.KEEP_DSCP ? setDscp : written;
    }
  }

  private final Fabric fabric;
  private final Policy policy;
  private final PacketSets sets;
  private final Map<SwitchId, List<Unpacked>> rules = new HashMap<>();

  PolicyWalk(Fabric fabric, Policy policy, PacketSets sets) {
    this.fabric = fabric;
    this.policy = policy;
    this.sets = sets;
  }

  /** The packets that have each fate. */
  Map<Fate, Integer> fatesOf(Port entry, Header header, int packets) {
    var fates = new LinkedHashMap<Fate, Integer>();
    lookUp(entering(entry), header, packets, fates);
    return fates;
  }

  /** Those of the packets that match where they enter. */
  int matching(Match match, Port entry, Header header, int packets) {
    return meetingAll(match.conditions(), entering(entry), header, packets);
  }

  private static Visit entering(Port entry) {
    return new Visit(entry.switchId(), entry.number(), Action.Output.KEEP_DSCP, 0);
  }

  private void lookUp(Visit visit, Header header, int packets, Map<Fate, Integer> fates) {
    int left = packets;
    for (Unpacked rule : visit.hops() > MAX_HOPS ? List.<Unpacked>of() : rulesOn(visit.at())) {
      int taken = meetingAll(rule.conditions(), visit, header, left);
      if (taken != PacketSets.NONE) {
        take(rule.action(), visit, header, taken, fates);
        left = sets.minus(left, taken);
      }
      if (left == PacketSets.NONE) {
        return;
      }
    }
    fates.merge(Fate.DROPPED, left, sets::or);
  }

  private void take(
      Action action, Visit visit, Header header, int packets, Map<Fate, Integer> fates) {
    Fabric.LinkEnd link =
        action instanceof Action.Output to
            ? fabric.require(visit.at()).links().get(to.port())
            : null;
    Consumer<Visit> goOn = next -> lookUp(next, header, packets, fates);
    switch (action) {
      case Action.NextStage(int stage, Groups src, Groups dst, _) ->
          goOn.accept(
              new Visit(
                  visit.at(),
                  visit.inPort(),
                  visit.setDscp(),
                  visit.hops(),
                  stage,
                  src.isEmpty() ? visit.src() : src,
                  dst.isEmpty() ? visit.dst() : dst));
      case Action.Towards to ->
          goOn.accept(
              new Visit(to.target(), CARRIED, visit.dscpAfter(to.setDscp()), visit.hops() + 1));
      case Action.Output to when to.delivers() ->
          fates.merge(
              new Fate.Delivered(
                  new Port(visit.at(), to.port()), to.vlan(), visit.dscpAfter(to.setDscp())),
              packets,
              sets::or);
      case Action.Output to when link != null ->
          goOn.accept(
              new Visit(
                  link.peer().switchId(),
                  link.peer().number(),
                  visit.dscpAfter(to.setDscp()),
                  visit.hops() + 1));
      case Action.Output _, Action.Drop _, Action.ToLabel _ ->
          fates.merge(Fate.DROPPED, packets, sets::or);
    }
  }

  private int meetingAll(List<Condition> conditions, Visit visit, Header header, int packets) {
    int left = packets;
    for (int i = 0; left != PacketSets.NONE && i < conditions.size(); i++) {
      left = sets.and(left, meeting(conditions.get(i), visit, header));
    }
    return left;
  }

  private int meeting(Condition asked, Visit visit, Header header) {
    return switch (asked.field()) {
      case IN_PORT -> allIf(asked.admits(visit.inPort()));
      case IP_VERSION -> allIf(asked.admits(IpVersion.V4.number()));
      case STAGE -> allIf(asked.admits(visit.stage()));
      case SRC_GROUP -> allIf(visit.src().has((int) asked.first()));
      case DST_GROUP -> allIf(visit.dst().has((int) asked.first()));
      case IP_SRC -> inRange(asked, HeaderField.IP_SRC, header);
      case IP_DST -> inRange(asked, HeaderField.IP_DST, header);
      case IP_PROTO -> inRange(asked, HeaderField.IP_PROTO, header);
      case SRC_PORT, ICMP_TYPE -> inRange(asked, HeaderField.SRC_PORT, header);
      case DST_PORT, ICMP_CODE -> inRange(asked, HeaderField.DST_PORT, header);
      // No header says what an error quotes, so the walk takes it to be about an allowed
      // connection.
      case CONNECTION_PROTO, CONNECTION_PORT, CONNECTION_END -> allIf(true);
      case LATER_FRAGMENT -> inRange(asked, HeaderField.LATER_FRAGMENT, header);
      case OPENS_CONNECTION -> sets.of(BranchRules.OPENING);
      case DSCP ->
          visit.setDscp() == Action.Output.KEEP_DSCP
              ? inRange(asked, HeaderField.DSCP, header)
              : allIf(asked.admits(visit.setDscp()));
      case REPLY ->
          visit.hops() == 0 ? inRange(asked, HeaderField.REPLY, header) : allIf(asked.admits(0));
      case RELATED ->
          visit.hops() == 0 ? inRange(asked, HeaderField.RELATED, header) : allIf(asked.admits(0));
    };
  }

  private int inRange(Condition asked, HeaderField field, Header header) {
    if (header.knows(field, field.fullMask())) {
      return allIf(asked.admits(header.value(field)));
    }
    int packets = PacketSets.NONE;
    for (Condition block : asked.blocks()) {
      var bits = new FieldBits(field, block.first(), block.mask() & field.fullMask());
      packets = sets.or(packets, sets.of(header, bits));
    }
    return packets;
  }

  private static int allIf(boolean holds) {
    return holds ? PacketSets.ALL : PacketSets.NONE;
  }

  private List<Unpacked> rulesOn(SwitchId id) {
    return rules.computeIfAbsent(
        id,
        _ ->
            policy.sliceOn(id).rules().stream()
                .sorted(Comparator.comparingInt(Rule::priority).reversed())
                .map(rule -> new Unpacked(rule.match().conditions(), rule.action()))
                .toList());
  }
}
