package dev.hitless.ledger.state;

import com.google.common.collect.Sets;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.StoredAdmin;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The switches that have yet to confirm that links of theirs are open. */
final class UnreadySwitches {
  private final SortedSet<SwitchId> switches;

  /** Any port of a switch that is not among these may be closed. */
  private final SortedMap<SwitchId, SortedSet<Integer>> onlyAt = new TreeMap<>();

  UnreadySwitches(StoredAdmin stored) {
    switches = Tenant.idsOf(stored.getUnreadyList());
    stored
        .getUnreadyPortsList()
        .forEach(
            each -> onlyAt.put(new SwitchId(each.getSwitch()), new TreeSet<>(each.getPortsList())));
  }

  SortedSet<SwitchId> switches() {
    return Collections.unmodifiableSortedSet(switches);
  }

  boolean mayBeClosed(SwitchId id, int port) {
    SortedSet<Integer> ports = onlyAt.get(id);
    return ports == null ? switches.contains(id) : ports.contains(port);
  }

  /**
   * @param copy of {@link #switches}, which the result may share
   */
  ClosedLinks links(Set<SwitchId> copy, Fabric fabric) {
    var ends = new HashSet<Port>();
    onlyAt.forEach(
        (id, ports) ->
            ports.stream()
                .filter(fabric.require(id).links()::containsKey)
                .forEach(port -> ends.add(new Port(id, port))));
    return new ClosedLinks(
        onlyAt.isEmpty() ? copy : Sets.difference(copy, onlyAt.keySet()).immutableCopy(), ends);
  }

  void addWhole(Collection<SwitchId> added) {
    switches.addAll(added);
    added.forEach(onlyAt::remove);
  }

  void addPorts(SwitchId id, Collection<Integer> ports, int level) {
    boolean wasReady = switches.add(id);
    if (EarlierRules.UNREADY_PORTS.isOnAt(level) && (wasReady || onlyAt.containsKey(id))) {
      onlyAt.computeIfAbsent(id, _ -> new TreeSet<>()).addAll(ports);
    } else {
      onlyAt.remove(id);
    }
  }

  void removeAll(Collection<SwitchId> done) {
    done.forEach(switches::remove);
    done.forEach(onlyAt::remove);
  }

  void addTo(StoredAdmin.Builder stored) {
    switches.forEach(each -> stored.addUnready(each.value()));
    onlyAt.forEach(
        (id, ports) -> stored.addUnreadyPortsBuilder().setSwitch(id.value()).addAllPorts(ports));
  }
}
