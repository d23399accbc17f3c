package dev.hitless.controller.server.service;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.isolation.StatedEvictions;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Release;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.ledger.OwnershipRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Moves the cluster to a higher format level, once every controller and agent understands it. */
record LevelRaise(ServiceContext parts) {
  /** Takes 0 for the newest level. */
  void raise(int to) {
    int level = to == 0 ? FormatLevel.SUPPORTED : to;
    int current = parts.coreQueries().read(Ledger::ownership).level();
    if (level < current || level > FormatLevel.SUPPORTED) {
      throw ProblemException.invalid(
          "can't go to format level %d: the cluster is at %d, which never falls, and %s knows none above %d"
              .formatted(level, current, parts.self(), FormatLevel.SUPPORTED));
    }
    OwnershipEdits.amend(
        parts, ownership -> ownership.level() >= level, ownership -> raised(ownership, level));
  }

  private OwnershipRecord.Builder raised(Ownership ownership, int level) {
    var older = new TreeSet<String>();
    Stream.concat(ownership.members().keySet().stream(), parts.peers().others().stream())
        .filter(id -> ownership.supportedBy(id) < level)
        .forEach(id -> older.add(id.value()));
    Set<SwitchId> evicted = parts.coreQueries().read(StatedEvictions::in);
    // An absent agent was found to understand it when it was raised the first time.
    int ofAbsent = parts.coreQueries().peek(Controller::lostLevel).orElse(0);
    if (ofAbsent < level) {
      older.addAll(notOnThisRelease());
    }
    for (Fabric.Switch each : parts.coreQueries().read(Ledger::fabric).switches()) {
      if (!evicted.contains(each.id())
          && parts.agents().find(each.id()).map(AgentConnection::level).orElse(ofAbsent) < level) {
        older.add("the agent of " + each.id());
      }
    }
    parts.agents().newestHubs().stream()
        .filter(hub -> hub.state().getLevel() < level)
        .forEach(hub -> older.add("hub " + hub.name()));
    if (!older.isEmpty()) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "not known to understand format level %d: %.400s. Upgrade and start those, or remove or evict them"
              .formatted(level, String.join(", ", older)));
    }
    return ownership.raisedTo(level);
  }

  /** The map has the level that each joined with, and one may have gone back a release since. */
  private List<String> notOnThisRelease() {
    return CoreQueries.await(parts.log().members(), ClusterHandler.ROLL_CALL_PATIENCE).stream()
        .filter(each -> !each.reachable() || !each.release().equals(Release.NAME))
        .map(each -> each.member().name())
        .toList();
  }
}
