package dev.hitless.controller.server.node;

import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.loop.CoreLoop;
import dev.hitless.controller.server.service.ServiceContext;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.ledger.raft.LogStatus;
import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.state.ControllerId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the core, the peer streams and the agents who the log's members are. */
final class MemberWatch {
  private static final Logger LOG = LoggerFactory.getLogger(MemberWatch.class);

  private final CoreLoop coreLoop;
  private final ServiceContext parts;
  private final List<ControllerAddresses> configured;
  private List<Member> known = List.of();
  private Set<ControllerId> knownVoters = Set.of();

  MemberWatch(CoreLoop coreLoop, ServiceContext parts, List<ControllerAddresses> configured) {
    this.coreLoop = coreLoop;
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
    Set<ControllerId> voters =
        parts.log().status().voters().stream()
            .map(each -> new ControllerId(each.name()))
            .collect(Collectors.toUnmodifiableSet());
    if (members.isEmpty() || (members.equals(known) && voters.equals(knownVoters))) {
      return;
    }
    known = members;
    knownVoters = voters;
    SortedMap<ControllerId, ControllerAddresses> all = addresses(members, configured);
    parts.peers().listenTo(members, parts.self());
    coreLoop.post(new Event.MembersChanged(Set.copyOf(all.keySet()), voters));

    var peers = new TreeMap<ControllerId, String>();
    all.forEach((id, addresses) -> peers.put(id, addresses.peer()));
    peers.remove(parts.self());
    parts.peers().connectTo(peers);

    parts.agents().announce(forAgents(all, configured, parts.self()));
  }

  static SortedMap<ControllerId, ControllerAddresses> addresses(
      List<Member> members, List<ControllerAddresses> configured) {
    var all = new TreeMap<ControllerId, ControllerAddresses>();
    members.forEach(each -> all.put(new ControllerId(each.name()), ControllerAddresses.of(each)));
    for (ControllerAddresses given : configured) {
      all.computeIfPresent(
          new ControllerId(given.name()),
          (_, logged) -> logged.addedAt() > given.addedAt() ? logged : given);
    }
    return all;
  }

  static List<String> forAgents(
      SortedMap<ControllerId, ControllerAddresses> all,
      List<ControllerAddresses> configured,
      ControllerId self) {
    ControllerAddresses own = all.get(self);
    for (ControllerAddresses given : configured) {
      if (own != null
          && given.name().equals(own.name())
          && given.agents().isPresent()
          && !given.agents().equals(own.agents())) {
        LOG.warn(
            "{} names itself to agents as it was added, and not as its --member says. If it has moved, start it with --moved {}",
            self,
            self);
      }
    }
    List<String> named =
        all.values().stream().map(ControllerAddresses::agents).flatMap(Optional::stream).toList();
    // A partial list would make agents drop the controllers that it leaves out.
    return named.size() == all.size() ? named : List.of();
  }
}
