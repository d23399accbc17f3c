package dev.hitless.controller.node;

import dev.hitless.controller.decider.Decider;
import dev.hitless.controller.event.Event;
import dev.hitless.controller.link.ControllerAddresses;
import dev.hitless.controller.service.Parts;
import dev.hitless.ledger.log.LogStatus;
import dev.hitless.ledger.log.Member;
import dev.hitless.ledger.state.ControllerId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Tells the core, the peer streams and the agents who the log's members are. */
final class MemberWatch {
  private final Decider decider;
  private final Parts parts;
  private final List<ControllerAddresses> configured;
  private List<Member> known = List.of();

  MemberWatch(Decider decider, Parts parts, List<ControllerAddresses> configured) {
    this.decider = decider;
    this.parts = parts;
    this.configured = configured;
  }

  /** Only lets the members ask, for a controller that takes no other part yet. */
  synchronized void admit() {
    parts.peers().listenTo(members(), parts.self());
  }

  private List<Member> members() {
    LogStatus status = parts.log().status();
    return Stream.concat(status.voters().stream(), status.listeners().stream()).toList();
  }

  /** On the thread that checks the peer streams. */
  synchronized void check() {
    List<Member> members = members();
    if (members.isEmpty() || members.equals(known)) {
      return;
    }
    known = members;
    var all = new TreeMap<ControllerId, ControllerAddresses>();
    members.forEach(each -> all.put(new ControllerId(each.name()), ControllerAddresses.of(each)));
    parts.peers().listenTo(members, parts.self());
    for (ControllerAddresses given : configured) {
      all.computeIfPresent(
          new ControllerId(given.name()),
          (_, logged) -> logged.addedAt() > given.addedAt() ? logged : given);
    }
    decider.post(new Event.MembersChanged(Set.copyOf(all.keySet())));

    var peers = new TreeMap<ControllerId, String>();
    all.forEach((id, addresses) -> peers.put(id, addresses.peer()));
    peers.remove(parts.self());
    parts.peers().connectTo(peers);

    List<String> forAgents =
        all.values().stream().map(ControllerAddresses::agents).flatMap(Optional::stream).toList();
    // A partial list would make agents drop the controllers that it leaves out.
    parts.agents().announce(forAgents.size() == all.size() ? forAgents : List.of());
  }
}
