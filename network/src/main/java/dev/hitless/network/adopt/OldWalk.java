package dev.hitless.network.adopt;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows a set of packets through the old flows, from switch to switch, dividing it as they do.
 */
final class OldWalk {
  private static final int MAX_HOPS = 32;
  private static final int MAX_STEPS_OF_A_PACKET = 400;
  private static final int MAX_WORK = 2_000_000;

  /**
   * The packets that take one way. Of a walk's branches, the first whose flows all match a packet
   * is that packet's. Later ones have it too only where a switch has a choice.
   *
   * @param header what the flows have made of theirs
   * @param file the dump of the switch where the way ends
   * @param decider the flow that sealed their fate; null after a miss
   */
  record Branch(
      int packets,
      Header header,
      Fate fate,
      String file,
      @Nullable OldFlow decider,
      @Nullable Hit last) {
    /** In the order in which they were met. */
    List<Hit> hits() {
      var hits = new ArrayList<Hit>();
      for (Hit hit = last; hit != null; hit = hit.before()) {
        hits.add(hit);
      }
      return hits.reversed();
    }
  }

  /** A flow that matched, and the header that it was given. */
  record Hit(OldFlow flow, Header header, @Nullable Hit before) {}

  /** The actions that are left, of a flow and of those that led to it. */
  private record Todo(OldFlow flow, List<OldAction> actions, int next, @Nullable Todo then) {}

  private record Sent(OldFlow flow, int port, Header header, int setDscp) {}

  /** The packets of one branch, part of the way along it. */
  private static final class Position {
    final SwitchId at;
    final FlowDump dump;
    Header header;
    int packets;
    int setDscp = Action.Output.KEEP_DSCP;
    int hops;
    int steps;
    boolean missed;
    @Nullable Hit last;
    @Nullable Sent sent;

    Position(SwitchId at, FlowDump dump, Header header, int packets) {
      this.at = at;
      this.dump = dump;
      this.header = header;
      this.packets = packets;
    }

    int inPort() {
      return (int) header.value(HeaderField.IN_PORT);
    }

    Position hitting(OldFlow flow, int some) {
      Position next = narrowedTo(some);
      next.last = new Hit(flow, header, last);
      next.header = header.with(flow.match());
      return next;
    }

    Position narrowedTo(int some) {
      var next = new Position(at, dump, header, some);
      next.setDscp = setDscp;
      next.hops = hops;
      next.steps = steps + 1;
      next.last = last;
      next.sent = sent;
      return next;
    }
  }

  private record Arrival(SwitchId at, Header header, int packets, int setDscp, int hops) {}

  private final OldFabric old;
  private final PacketSets sets;
  private final List<Branch> branches = new ArrayList<>();
  private final Set<Arrival> arrivals = new HashSet<>();
  private final Queue<Position> arrivedCopies = new ArrayDeque<>();
  private int work;

  /** The edge ports that count in a flood. Null if a walk ends where a flow makes copies. */
  private final @Nullable Function<SwitchId, Set<Integer>> edgePorts;

  private OldWalk(
      OldFabric old, PacketSets sets, @Nullable Function<SwitchId, Set<Integer>> edgePorts) {
    this.edgePorts = edgePorts;
    this.old = old;
    this.sets = sets;
  }

  static List<Branch> of(
      OldFabric old, PacketSets sets, SwitchId entry, Header header, int packets) {
    return new OldWalk(old, sets, null).from(entry, header, packets);
  }

  /**
   * The same, with a branch for each copy, and for each flow that may apply. Of a flood's copies,
   * only links and those ports get one.
   */
  static List<Branch> ofAllCopies(
      OldFabric old,
      PacketSets sets,
      SwitchId entry,
      Header header,
      int packets,
      Function<SwitchId, Set<Integer>> edgePorts) {
    return new OldWalk(old, sets, edgePorts).from(entry, header, packets);
  }

  private List<Branch> from(SwitchId entry, Header header, int packets) {
    enter(new Position(entry, old.dumpOf(entry), header, packets));
    while (!arrivedCopies.isEmpty()) {
      enter(arrivedCopies.remove());
    }
    return branches;
  }

  private void enter(Position here) {
    if (here.dump.ports().receives(here.inPort())) {
      lookUp(here, 0, null);
    } else {
      end(here, Fate.DROPPED, null);
    }
  }

  private void lookUp(Position from, int table, @Nullable Todo then) {
    int left = from.packets;
    int leftForThisPriority = left;
    var samePriority = new ArrayList<OldFlow>();
    for (OldFlow flow : from.dump.candidates(table, from.header)) {
      spend(1);
      if (!samePriority.isEmpty() && samePriority.getFirst().priority() != flow.priority()) {
        samePriority.clear();
        leftForThisPriority = left;
      }
      if (leftForThisPriority == PacketSets.NONE) {
        break;
      }
      int matching = matching(flow, from.header, leftForThisPriority);
      if (matching == PacketSets.NONE) {
        continue;
      }
      int taken = sets.and(matching, left);
      if (taken != matching && edgePorts == null) {
        reportRivals(from, flow, matching, samePriority);
      }
      if (!flow.unreadField().isEmpty()) {
        // It may match none of them, so later flows get them too.
        Position hit = from.hitting(flow, matching);
        if (edgePorts == null) {
          giveUp(hit, flow, "matches " + flow.unreadField() + ", which no rule does");
        } else {
          run(hit, new Todo(flow, flow.actions(), 0, then));
        }
        continue;
      }
      samePriority.add(flow);
      int followed = edgePorts == null ? taken : matching;
      if (followed != PacketSets.NONE) {
        left = sets.minus(left, taken);
        run(from.hitting(flow, followed), new Todo(flow, flow.actions(), 0, then));
      }
    }
    if (left != PacketSets.NONE) {
      Position next = from.narrowedTo(left);
      next.missed = true;
      run(next, then);
    }
  }

  private int matching(OldFlow flow, Header header, int among) {
    int asked = PacketSets.ALL;
    for (FieldBits bits : flow.match()) {
      if (header.contradicts(bits)) {
        return PacketSets.NONE;
      }
    }
    for (FieldBits bits : flow.match().reversed()) {
      asked = sets.and(sets.of(header, bits), asked);
    }
    return sets.and(asked, among);
  }

  /** OpenFlow leaves it open which of two flows of one priority applies. */
  private void reportRivals(Position from, OldFlow flow, int matching, List<OldFlow> rivals) {
    spend(rivals.size());
    for (OldFlow rival : rivals) {
      int both =
          rival.actions().equals(flow.actions())
              ? PacketSets.NONE
              : matching(rival, from.header, matching);
      if (both != PacketSets.NONE) {
        giveUp(
            from.narrowedTo(both),
            flow,
            "has the priority of the one on line %d, so either may apply".formatted(rival.line()));
      }
    }
  }

  private void run(Position here, @Nullable Todo first) {
    for (Todo todo = first; todo != null; todo = todo.then()) {
      if (here.steps > MAX_STEPS_OF_A_PACKET) {
        giveUp(here, todo.flow(), "seems to be part of a loop");
        return;
      }
      for (int index = todo.next(); index < todo.actions().size(); index++) {
        spend(1);
        var rest = new Todo(todo.flow(), todo.actions(), index + 1, todo.then());
        if (!take(here, todo.actions().get(index), rest)) {
          return;
        }
      }
    }
    leave(here);
  }

  /** Returns whether the caller is to go on with the rest. */
  private boolean take(Position here, OldAction action, Todo rest) {
    OldFlow flow = rest.flow();
    int inPort = here.inPort();
    switch (action) {
      case OldAction.Write(FieldBits bits) -> {
        here.header = here.header.with(bits);
        here.setDscp = bits.field() == HeaderField.DSCP ? (int) bits.value() : here.setDscp;
        return true;
      }
      case OldAction.Output(int port) -> {
        return port == inPort || port == 0 || send(here, flow, port);
      }
      case OldAction.TurnBack() -> {
        return send(here, flow, inPort);
      }
      case OldAction.Copy(var from, var to) when here.header.knows(from.field(), from.mask()) -> {
        return take(here, new OldAction.Write(to.is(from.valueIn(here.header))), rest);
      }
      case OldAction.OutputTo(var from) when here.header.knows(from.field(), from.mask()) -> {
        return take(
            here, ActionText.outputTo(Math.clamp(from.valueIn(here.header), 0, 0xffff)), rest);
      }
      case OldAction.PushVlan() when vlanOf(here.header) == Attachment.UNTAGGED -> {
        return take(here, new OldAction.Write(MatchText.taggedWith(0)), rest);
      }
      case OldAction.Flood() when edgePorts != null -> {
        var ports = new TreeSet<>(edgePorts.apply(here.at));
        ports.addAll(old.fabric().require(here.at).links().keySet());
        return ports.stream().allMatch(port -> take(here, new OldAction.Output(port), rest));
      }
      case OldAction.Copies(var buckets) when edgePorts != null -> {
        runEach(here, flow, buckets);
        return true;
      }
      case OldAction.Group(long id) when edgePorts != null -> {
        runEach(here, flow, here.dump.buckets(id));
        return true;
      }
      case OldAction.Flood() -> giveUp(here, flow, "floods, which no rule does");
      case OldAction.Copies _ -> giveUp(here, flow, "sends several copies by its group");
      case OldAction.Copy _, OldAction.OutputTo _ ->
          giveUp(here, flow, "copies from a header, which no rule does");
      case OldAction.PushVlan() -> giveUp(here, flow, "adds a second VLAN tag, which no rule does");
      case OldAction.Unsupported(String reason) -> giveUp(here, flow, reason);
      case OldAction.LookUp(int table) -> lookUp(here, table, rest);
      case OldAction.Group _ when hasActions(rest) ->
          giveUp(here, flow, "goes on after a group, which no rule does");
      case OldAction.Group(long id) -> runEach(here, flow, here.dump.buckets(id));
    }
    return false;
  }

  private void runEach(Position here, OldFlow flow, List<List<OldAction>> buckets) {
    buckets.forEach(bucket -> run(here.narrowedTo(here.packets), new Todo(flow, bucket, 0, null)));
  }

  private static boolean hasActions(@Nullable Todo todo) {
    return todo != null && (todo.next() < todo.actions().size() || hasActions(todo.then()));
  }

  private boolean send(Position here, OldFlow flow, int port) {
    if (!here.dump.ports().forwards(here.inPort(), port)) {
      return true;
    } else if (edgePorts != null) {
      // A copy goes its way at once, as a later action may be one that can't be followed.
      spend(1);
      if (port >= 1 && port <= Port.HIGHEST) {
        Position copy = here.narrowedTo(here.packets);
        copy.sent = new Sent(flow, port, here.header, here.setDscp);
        leave(copy);
      }
      return true;
    } else if (here.sent != null) {
      giveUp(here, flow, "sends several copies, which no rule does");
    } else if (port < 1 || port > Port.HIGHEST) {
      giveUp(here, flow, "outputs to a port that no attachment can have");
    } else {
      here.sent = new Sent(flow, port, here.header, here.setDscp);
      return true;
    }
    return false;
  }

  private void leave(Position here) {
    Sent sent = here.sent;
    if (sent == null) {
      boolean isOpen = here.missed && here.dump.mayAskControllerOnAMiss();
      end(
          here,
          isOpen
              ? new Fate.Unknown("no flow matches, and the old controller may add one on demand")
              : Fate.DROPPED,
          here.missed || here.last == null ? null : here.last.flow());
      return;
    }
    Fabric.LinkEnd link = old.fabric().require(here.at).links().get(sent.port());
    if (link == null) {
      var exit = new Port(here.at, sent.port());
      end(here, new Fate.Delivered(exit, vlanOf(sent.header()), sent.setDscp()), sent.flow());
    } else if (here.hops == MAX_HOPS) {
      giveUp(here, sent.flow(), "seems to be part of a loop");
    } else {
      cross(here, sent, link.peer());
    }
  }

  /** Ways that a choice has parted are followed as one where they meet again. */
  private void cross(Position from, Sent sent, Port peer) {
    Header header = sent.header().arrivingAt(peer.number());
    if (arrivals.add(
        new Arrival(peer.switchId(), header, from.packets, sent.setDscp(), from.hops))) {
      var next = new Position(peer.switchId(), old.dumpOf(peer.switchId()), header, from.packets);
      next.setDscp = sent.setDscp();
      next.last = from.last;
      if (edgePorts == null) {
        next.hops = from.hops + 1;
        next.steps = from.steps;
        enter(next);
      } else {
        // Copies count no hops, so a flood round a loop ends where it has been before.
        arrivedCopies.add(next);
      }
    }
  }

  static int vlanOf(Header header) {
    long tag = header.value(HeaderField.VLAN_TCI);
    return (tag & HeaderField.VLAN_PRESENT) == 0
        ? Attachment.UNTAGGED
        : (int) tag & HeaderField.VLAN_ID;
  }

  private void giveUp(Position here, OldFlow flow, String reason) {
    end(here, new Fate.Unknown("this flow " + reason), flow);
  }

  private void end(Position here, Fate fate, @Nullable OldFlow decider) {
    Header header = here.sent == null ? here.header : here.sent.header();
    branches.add(new Branch(here.packets, header, fate, here.dump.file(), decider, here.last));
  }

  private void spend(int amount) {
    work += amount;
    if (work > MAX_WORK) {
      throw new TooManyCasesException();
    }
  }
}
