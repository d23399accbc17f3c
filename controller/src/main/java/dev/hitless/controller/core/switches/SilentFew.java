package dev.hitless.controller.core.switches;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Hello;
import java.util.Map;
import java.util.Set;

/**
 * The switches that keep the hold of an unproven start on. To wait for them leaves the blank
 * switches empty. To give them up closes their links, which may be carrying packets.
 */
record SilentFew(Set<SwitchId> silent, Map<SwitchId, AgentSession> lines, Ledger ledger) {
  /**
   * Whether more switches are empty than would lose a link. Most agents must agree with the ledger
   * too: they keep a {@link RecentMark}, so they would have shown disks that are seconds old.
   */
  boolean costMoreToAwait() {
    long agreeing = lines.values().stream().filter(line -> line.open).count();
    return agreeing > silent.size() && emptyCount() > linkedCount();
  }

  private long emptyCount() {
    return lines.values().stream()
        .filter(line -> line.open && isEmpty(line.hello))
        .filter(line -> !ledger.tenantsOn(line.switchId).isEmpty() || carriesRoutes())
        .count();
  }

  private boolean carriesRoutes() {
    return !ledger.fabric().labels().isEmpty();
  }

  private static boolean isEmpty(Hello hello) {
    return hello.hasHighest()
        && hello.getHighest().getVersion() == 0
        && hello.getLinkPortsCount() == 0;
  }

  private long linkedCount() {
    return silent.stream()
        .flatMap(id -> ledger.fabric().require(id).links().values().stream())
        .map(Fabric.LinkEnd::peer)
        .filter(this::isOpen)
        .map(Port::switchId)
        .distinct()
        .count();
  }

  /** A silent neighbour may be forwarding as well. */
  private boolean isOpen(Port end) {
    return lines.get(end.switchId()) instanceof AgentSession line
        ? line.hello.getLinkPortsList().contains(end.number())
        : silent.contains(end.switchId());
  }
}
