package dev.hitless.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The packets of one policy that other switches send to one switch. They are told apart only by
 * their destination address, which no rule changes and all fragments share. So these answers may
 * find too many such packets, never too few.
 */
public final class Arrivals {
  private final Policy policy;
  private final Fabric.Switch at;
  private final Fabric fabric;

  /** Most questions are settled without reading the senders' rules. */
  private @Nullable Set<Prefix> destinations;

  public Arrivals(Policy policy, Fabric.Switch at, Fabric fabric) {
    this.policy = policy;
    this.at = at;
    this.fabric = fabric;
  }

  /** Whether that slice, in place of the policy's own, would treat each of them in the same way. */
  public boolean areTreatedAlikeBy(Slice other) {
    Slice own = policy.sliceOn(at.id());
    if (needsMoreTracking(own, other)) {
      return false;
    }
    Edit edit = Edit.between(other, own);
    Slice changed = edit.delete().with(edit.put());
    Set<Integer> hostPorts =
        Stream.concat(own.attachments().stream(), other.attachments().stream())
            .map(Attachment::port)
            .collect(Collectors.toSet());
    Predicate<Rule> isForAnyPort = rule -> !hostPorts.contains(rule.match().inPort());

    // A rule leads only to later stages, so one pass in their order finds all that are reached.
    var stages = new BitSet();
    stages.set(0);
    List<Rule> leadingOn = new ArrayList<>();
    for (Rule rule : own.rules()) {
      if (stageAfter(rule.action()) > 0 && isForAnyPort.test(rule)) {
        leadingOn.add(rule);
      }
    }
    for (int stage = 0; stage >= 0; stage = stages.nextSetBit(stage + 1)) {
      for (Rule rule : leadingOn) {
        if (!stages.get(stageAfter(rule.action())) && mayMeet(rule, stages)) {
          stages.set(stageAfter(rule.action()));
        }
      }
    }
    Stream<Rule> delivering =
        changed.attachmentCount() == 0
            ? Stream.empty()
            : own.rules().stream()
                .filter(
                    rule ->
                        rule.action() instanceof Action.Output to
                            && to.delivers()
                            && changed.hasAttachment(to.port(), to.vlan()));
    return Stream.concat(changed.rules().stream(), delivering)
        .filter(isForAnyPort)
        .noneMatch(rule -> mayMeet(rule, stages));
  }

  /** A switch that tracks connections also notes the packets that it delivers. */
  private static boolean needsMoreTracking(Slice own, Slice other) {
    return own.tracksConnections()
        && (!other.tracksConnections() || (own.hasIpv6Rules() && !other.hasIpv6Rules()));
  }

  /** Whether each of them has a destination for which that earlier policy sent packets here too. */
  public boolean areAmongThoseOf(Policy earlier) {
    List<Prefix> added = destinationsOf(earlier.switchesThatDifferFrom(policy), earlier).toList();
    if (added.isEmpty()) {
      return true;
    }
    Set<Prefix> before = new Arrivals(earlier, at, fabric).destinations();
    return added.stream()
        .allMatch(
            each -> before.contains(each) || before.stream().anyMatch(old -> old.contains(each)));
  }

  /** The stage at which the same switch looks the packet up again, or 0. */
  private static int stageAfter(Action action) {
    return switch (action) {
      case Action.NextStage next -> next.stage();
      case Action.Output to -> to.copies() ? Action.Output.COPY_STAGE : 0;
      case Action.Drop _, Action.Towards _, Action.ToLabel _ -> 0;
    };
  }

  private boolean mayMeet(Rule rule, BitSet stages) {
    Match match = rule.match();
    return (match.stage() == Match.ANY || stages.get(match.stage()))
        && destinations().stream().anyMatch(match.ipDst()::overlaps);
  }

  private Set<Prefix> destinations() {
    if (destinations == null) {
      destinations = destinationsOf(policy.switches(), Policy.NONE).collect(Collectors.toSet());
    }
    return destinations;
  }

  /** Of the rules on those switches that send here, and that the other policy lacks. */
  private Stream<Prefix> destinationsOf(List<SwitchId> senders, Policy without) {
    Set<Port> ways =
        at.links().values().stream().map(Fabric.LinkEnd::peer).collect(Collectors.toSet());
    Set<SwitchId> neighbours = ways.stream().map(Port::switchId).collect(Collectors.toSet());
    int label = fabric.labels().of(at.id());
    return senders.stream()
        .filter(from -> neighbours.contains(from) || policy.sliceOn(from).isWide())
        .flatMap(
            from ->
                policy
                    .sliceOn(from)
                    .minus(without.sliceOn(from))
                    .rulesThatSend(port -> ways.contains(new Port(from, port)), label))
        .map(rule -> rule.match().ipDst());
  }
}
