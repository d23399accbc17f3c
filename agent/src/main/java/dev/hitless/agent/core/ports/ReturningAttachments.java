package dev.hitless.agent.core.ports;

import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.policy.Attachment;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.KnownPorts;
import dev.hitless.wire.agent.Write;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Judges whether the numbered ports that a write gives its tenant have the interfaces that its
 * attachments were made for.
 *
 * @param held what the switch has of the tenant before the write
 */
public record ReturningAttachments(
    Write write,
    InstalledSlice held,
    InstalledSlice next,
    List<BridgeInterface> interfaces,
    StoredBindings stored,
    int level) {

  /** The numbered ports at which the tenant's packets enter after the write, and didn't before. */
  public SortedSet<Integer> entered() {
    var ports = new TreeSet<Integer>();
    next.claims().stream()
        .filter(claim -> claim.interfaceId().isEmpty())
        .filter(next::isCurrent)
        .forEach(claim -> ports.add(claim.port()));
    held.claims().stream().filter(held::isCurrent).forEach(claim -> ports.remove(claim.port()));
    return ports;
  }

  /**
   * Those whose interface only others have had. Where the switch has yet to note whose it is, the
   * ledger's word counts.
   */
  public SortedSet<Integer> enteredAsStranger() {
    SortedSet<Integer> ports = entered();
    List<Integer> passedOn = write.getKnownPorts().getPassedOnList();
    ports.removeIf(
        port ->
            (!isStranger(port) && (!passedOn.contains(port) || stored.keepsItsLast(port)))
                || wasTakenUnseenAsItIs(port));
    return ports;
  }

  /** Those of them that must not serve the tenant, since no commit has chosen their interface. */
  public Set<Integer> doubtful(SortedSet<Integer> strange) {
    var use = new PortUse(write, next.live());
    KnownPorts known = write.getKnownPorts();
    var ports = new TreeSet<>(strange);
    ports.removeIf(
        port ->
            known.getRolledBackList().contains(port)
                ? write.getRollsBack()
                    && (stored.mayBeUnchanged(port) || isOnlyForgotten(port))
                    && !known.getPassedOnList().contains(port)
                : (!use.isPutBack(port) && !(use.wasTakenUnseen(port) && keepsItsMachine(port)))
                    || (use.isRefilled(port) && stored.awaitsRefill(port, write.getTenant())));
    return ports;
  }

  /**
   * The ledger has kept the place throughout the window, and no other tenant is at the port. So on
   * a new database it waits for an interface that asks for it, as in a refill.
   */
  private boolean isOnlyForgotten(int port) {
    return !stored.last().containsKey(port) && !write.getKnownPorts().getUsedList().contains(port);
  }

  private boolean isStranger(int port) {
    return Feature.NOTED_PORT_TENANTS.isOnAt(level)
        ? stored.mayBeAnothers(port, write.getTenant())
        : stored.isAnothers(port, write.getTenant());
  }

  /**
   * Whether the switch doesn't know the tenant there only because it missed the commit that took
   * the port. That commit would have shared the interface with the port's tenants, or found a free
   * port. In the second case nobody has cleared the port for it.
   */
  private boolean wasTakenUnseenAsItIs(int port) {
    if (write.getMissedTenuresList().stream()
        .noneMatch(each -> Attachment.portOf(each.getPlace()) == port && stored.spans(each))) {
      return false;
    }
    var use = new PortUse(write, next.live());
    if (!stored.last().containsKey(port)) {
      // A database that was lost with a history can't show that the port was never bound.
      return use.arrivalAt(port) != PortUse.Arrival.RESTORED;
    }
    return use.isUsed(port) || !(keepsItsMachine(port) || hasLastElsewhere(port));
  }

  /**
   * Whether the port's last machine is still plugged into it. Nobody could unplug that while the
   * switch was isolated, so the commit that has passed the port on says nothing of it.
   */
  private boolean keepsItsMachine(int port) {
    return at(port).anyMatch(each -> stored.isLastMachineOf(port, each, isUntagged(port)));
  }

  private boolean hasLastElsewhere(int port) {
    String last = stored.lastOf(port);
    return interfaces.stream().anyMatch(each -> each.answersTo(last))
        && at(port).noneMatch(each -> each.answersTo(last));
  }

  /**
   * Whether a machine has the port's number or asks for it: an interface with an id, or one that
   * has served another port.
   */
  public boolean hasMachineAt(int port) {
    return at(port)
        .anyMatch(
            each ->
                !each.id().isEmpty()
                    || stored.last().keySet().stream()
                        .anyMatch(other -> other != port && each.answersTo(stored.lastOf(other))));
  }

  private boolean isUntagged(int port) {
    return next.isCurrent(new Attachment(port, Attachment.UNTAGGED, Attachment.NO_MAC));
  }

  private Stream<BridgeInterface> at(int number) {
    return interfaces.stream()
        .filter(each -> each.number() == number || each.requested() == number);
  }
}
