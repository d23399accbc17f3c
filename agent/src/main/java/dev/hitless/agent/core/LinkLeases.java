package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.LeaseEntries;
import dev.hitless.agent.core.pipeline.OpenerBit;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Decides which links carry packets only under a {@linkplain LeaseEntries lease}, so that a cable
 * which is moved while no agent watches stops carrying them.
 *
 * <p>A link needs its lease only while this agent has seen its echoes work, so a neighbour that
 * sends none costs no packet. And the agent renews the lease itself for as long as it watches the
 * link's carrier, so silence closes nothing while it runs.
 */
final class LinkLeases {
  /** Several seconds' worth, in which an echo should have come each second. */
  private static final int MAX_ANSWERS_WITHOUT_AN_ECHO = 4;

  private static final class Lease {
    /** The right port has been heard, and the agent has watched the carrier ever since. */
    boolean isVouchedFor;

    /** The carrier has changed unseen, and nothing has been heard since. */
    boolean isInDoubt;

    boolean awaitsALook;
    int answersSinceEcho;
  }

  private final SwitchId id;
  private final Outbox outbox;
  private final IntPredicate isOpen;

  /** By port, of the open links that need one. */
  private final SortedMap<Integer, Lease> required = new TreeMap<>();

  private boolean switchLearns;
  private boolean isOn;
  private boolean sparesEchoes;
  private boolean hasAskedForTicks;

  LinkLeases(SwitchId id, Outbox outbox, IntPredicate isOpen) {
    this.isOpen = isOpen;
    this.id = id;
    this.outbox = outbox;
  }

  void enable() {
    switchLearns = true;
  }

  void recall(List<Flow> fixtures, Collection<Integer> links) {
    isOn = switchLearns && LeaseEntries.areAmong(fixtures);
    sparesEchoes = isOn && fixtures.stream().anyMatch(OpenerBit::sparesEchoes);
    links.stream()
        .filter(port -> isOn && fixtures.contains(LeaseEntries.requiringLease(port)))
        .forEach(port -> required.putIfAbsent(port, new Lease()));
  }

  void adopt(int level) {
    isOn = switchLearns && Feature.LINK_LEASES.isOnAt(level);
    sparesEchoes = isOn && Feature.UNALTERED_ECHOES.isOnAt(level);
    forgetClosedLinks();
  }

  /** Whatever leases came back with saved flows may expire before the first tick. */
  void onSwitchRestarted() {
    required.clear();
  }

  /** A link that has been closed needs no lease until its echoes have been heard again. */
  void forgetClosedLinks() {
    required.keySet().removeIf(port -> !isOn || !isOpen.test(port));
  }

  /** The news of a lost carrier may still be waiting for it. */
  void onAgentWoke() {
    required.values().forEach(lease -> lease.isVouchedFor = false);
  }

  /** For an open link. Returns whether its entries have changed. */
  boolean onEcho(int port) {
    if (!isOn) {
      return false;
    }
    var heard = new Lease();
    heard.isVouchedFor = true;
    return required.put(port, heard) == null;
  }

  /** Likewise, for the right port's answer to a question. */
  boolean onAnswer(int port) {
    Lease lease = required.get(port);
    if (lease == null) {
      return false;
    }
    lease.isVouchedFor = true;
    lease.isInDoubt = false;
    return ++lease.answersSinceEcho > MAX_ANSWERS_WITHOUT_AN_ECHO && required.remove(port) != null;
  }

  /**
   * The link's carrier went and came back unseen. Returns whether the link may stay open for now,
   * because its echoes will show whether it is whole.
   */
  boolean doubt(int port) {
    Lease lease = required.get(port);
    if (lease != null) {
      lease.isVouchedFor = false;
      lease.isInDoubt = true;
      lease.awaitsALook = true;
    }
    return lease != null;
  }

  /** A switch that is not heard may have told of a lost carrier in vain. */
  void onCheck(boolean switchWasHeard) {
    required.values().forEach(lease -> lease.awaitsALook = lease.isInDoubt);
    if (switchWasHeard) {
      renew();
    }
  }

  /** Returns the other updates. A stranger may have deleted a lease. */
  List<FlowUpdate> takeOwn(List<FlowUpdate> updates) {
    List<FlowUpdate> others =
        updates.stream().filter(update -> !isOfALearnedEntry(update)).toList();
    if (others.size() < updates.size()) {
      renew();
    }
    return others;
  }

  private static boolean isOfALearnedEntry(FlowUpdate update) {
    return update instanceof FlowUpdate.Changed changed
        && LeaseEntries.isLearned(changed.table(), changed.cookie());
  }

  private void renew() {
    forgetClosedLinks();
    List<Integer> ports =
        required.entrySet().stream()
            .filter(each -> each.getValue().isVouchedFor)
            .map(each -> each.getKey())
            .toList();
    if (!ports.isEmpty()) {
      outbox.emit(new Effect.RenewLeases(ports));
    }
  }

  /**
   * Looks whether a link in doubt has had an echo just now, and otherwise has it closed. Returns
   * whether it has started a request.
   */
  boolean takeTurn(boolean hasLinks, IntConsumer close) {
    if (isOn && hasLinks && !hasAskedForTicks) {
      hasAskedForTicks = true;
      outbox.emit(new Effect.RunTicks());
    }
    for (var each : required.entrySet()) {
      int port = each.getKey();
      Lease lease = each.getValue();
      if (lease.awaitsALook) {
        lease.awaitsALook = false;
        outbox.ask(
            new Effect.ReadFlows(LeaseEntries.pulseOf(port)),
            Event.FlowsRead.class,
            pulse -> {
              if (pulse.dump().size() == 0 && lease.isInDoubt && lease.equals(required.get(port))) {
                close.accept(port);
              }
            });
        return true;
      }
    }
    return false;
  }

  /** Any other fixture, as it must be for echoes to arrive with the far port's address. */
  Flow besideEchoes(Flow fixture) {
    return sparesEchoes ? OpenerBit.sparingEchoes(fixture) : fixture;
  }

  /**
   * @param fixtures they show which links the controllers have not closed. A lease outputs by
   *     itself, so no packet may get to that of another link
   */
  List<Flow> entriesFor(Collection<CablingCheck> links, List<Flow> fixtures, boolean turnsBfd) {
    if (!isOn) {
      return List.of();
    }
    var flows = new ArrayList<Flow>();
    var open = new ArrayList<Integer>();
    for (CablingCheck cablingCheck : links) {
      var own = new Port(id, cablingCheck.port);
      flows.addAll(LeaseEntries.of(own, cablingCheck.expected));
      if (cablingCheck.closedFor() == 0) {
        open.add(cablingCheck.port);
        if (turnsBfd) {
          flows.addAll(LeaseEntries.turningBfd(own, cablingCheck.expected));
        }
      }
    }
    open.stream()
        .filter(required::containsKey)
        .filter(BaseFlows.linkPortsAmong(fixtures)::contains)
        .map(LeaseEntries::requiringLease)
        .forEach(flows::add);
    flows.add(LeaseEntries.ticking(open));
    return flows;
  }
}
