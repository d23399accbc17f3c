package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.agent.LinkFinding.State;
import dev.hitless.wire.api.LinkStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What each agent has last said of its links, judged against the ledger as it is now. An agent's
 * word can put only its own links in doubt, and a neighbour that no other link vouches for.
 */
public final class CablingReports {
  private static final int MAX_ALARMS = 10;

  /** More than any switch has links. */
  private static final int MAX_FINDINGS_PER_SWITCH = 4_096;

  private record Fault(Port own, Port expected, LinkFinding finding) {}

  private final LedgerReplica replica;

  /** Only the findings that are faults. They outlast the agent's stream. */
  private final SortedMap<SwitchId, List<LinkFinding>> findings = new TreeMap<>();

  private final Set<SwitchId> answered = new HashSet<>();

  /** By switch and port, the instance that has answered there. They outlast the stream too. */
  private final Map<SwitchId, Map<Integer, Long>> proven = new HashMap<>();

  private final SortedSet<SwitchId> awaitingProof = new TreeSet<>();

  /** Those of them that wait for as long as it takes. */
  private final Set<SwitchId> unplaced = new HashSet<>();

  /** By switch, the ports of its links that are closed for want of an answer. */
  private final Map<SwitchId, Set<Integer>> unproven = new HashMap<>();

  /** Both ends of each link that is wrong, or that leads to another instance. */
  private final Map<SwitchId, Set<Integer>> doubtedPorts = new TreeMap<>();

  private final Set<SwitchId> misplaced = new HashSet<>();

  /** Those in whose place some link, which stays open, leads to another machine. */
  private Set<SwitchId> impersonated = Set.of();

  private boolean stale;

  CablingReports(LedgerReplica replica) {
    this.replica = replica;
  }

  /** Returns whether a commit may have been waiting for this. */
  boolean onReport(SwitchId id, Cabling cabling) {
    var byPort = new TreeMap<Integer, LinkFinding>();
    List<LinkFinding> before = findings.getOrDefault(id, List.of());
    Set<Integer> ports =
        replica.ledger().fabric().find(id).map(spec -> spec.links().keySet()).orElse(Set.of());
    stale |= noteProven(id, cabling, ports) && !doubtedPorts.isEmpty();
    if (cabling.getEarly()) {
      // A new agent has yet to learn which instances to expect. Only the fabric bounds what stays.
      before.stream()
          .filter(each -> each.getState() == State.OTHER_INSTANCE && ports.contains(each.getPort()))
          .forEach(each -> byPort.put(each.getPort(), each));
    }
    cabling.getLinksList().stream()
        .limit(MAX_FINDINGS_PER_SWITCH)
        .forEach(each -> byPort.put(each.getPort(), each));
    List<LinkFinding> now = List.copyOf(byPort.values());
    findings.compute(id, (_, _) -> now.isEmpty() ? null : now);
    stale |= !now.equals(before);
    stale |= setMember(answered, id, cabling.getAnswered()) && !doubtedPorts.isEmpty();
    Set<Integer> wereClosed = unprovenAt(id);
    var closed = new HashSet<>(cabling.getUnprovenList());
    closed.retainAll(ports);
    unproven.compute(id, (_, _) -> closed.isEmpty() ? null : closed);
    boolean awaits =
        cabling.getUnplaced()
            || (cabling.getWasBlank() && cabling.getEarly() && !cabling.getAnswered());
    boolean changed = setMember(unplaced, id, cabling.getUnplaced());
    changed |= setMember(awaitingProof, id, awaits) && !awaits;
    return changed || !closed.containsAll(wereClosed);
  }

  /** The ports of the links that its agent knows to be closed, at either end, until they answer. */
  Set<Integer> unprovenAt(SwitchId id) {
    return unproven.getOrDefault(id, Set.of());
  }

  /**
   * The switches at which that change begins to send over an unproven link. One that the policy
   * uses already is a cut path, which holds up no commit.
   */
  public List<SwitchId> closedTo(Policy before, Change difference) {
    return unproven.isEmpty()
        ? List.of()
        : difference.edits().entrySet().stream()
            .filter(
                edit ->
                    beginsToUse(
                        edit.getKey(), before.sliceOn(edit.getKey()), edit.getValue().put()))
            .map(Map.Entry::getKey)
            .toList();
  }

  /**
   * Whether that slice sends over an unproven link which the one before it doesn't use. Nobody
   * waits for the links of an isolated switch.
   */
  public boolean beginsToUse(SwitchId id, Slice before, Slice after) {
    return unproven.containsKey(id)
        && !replica.ledger().goesOnWithout(id)
        && unprovenAt(id).stream()
            .filter(port -> after.sendsTo(port::equals) && !before.sendsTo(port::equals))
            .map(replica.ledger().fabric().require(id).links()::get)
            .anyMatch(
                link -> link == null || !replica.ledger().goesOnWithout(link.peer().switchId()));
  }

  /** Returns whether that is news. */
  private boolean noteProven(SwitchId id, Cabling cabling, Set<Integer> ports) {
    Map<Integer, Long> before = proven.getOrDefault(id, Map.of());
    var now = new HashMap<>(cabling.getEarly() ? before : Map.<Integer, Long>of());
    cabling.getLinksList().forEach(fault -> now.remove(fault.getPort()));
    now.putAll(cabling.getProvenMap());
    now.keySet().retainAll(ports);
    proven.put(id, Map.copyOf(now));
    return !now.equals(before);
  }

  private static boolean setMember(Set<SwitchId> set, SwitchId id, boolean member) {
    return member ? set.add(id) : set.remove(id);
  }

  /** Nobody is left to end that wait, and a silent switch holds up no commit that leaves it be. */
  void onLost(SwitchId id) {
    awaitingProof.remove(id);
    unplaced.remove(id);
    unproven.remove(id);
  }

  /** The fabric or a binding may have changed. */
  void onLedgerChanged() {
    stale |= !findings.isEmpty();
  }

  /** Brings the answers below up to date, and returns whether they have changed. */
  boolean judge() {
    if (!stale) {
      return false;
    }
    stale = false;
    Fabric fabric = replica.ledger().fabric();
    var portsBefore = new HashMap<>(doubtedPorts);
    var misplacedBefore = Set.copyOf(misplaced);
    doubtedPorts.clear();
    misplaced.clear();
    var placed = new HashSet<>(answered);
    var accused = new HashSet<SwitchId>();
    for (Fault fault : faults()) {
      SwitchId id = fault.own().switchId();
      if (fault.finding().getState() == State.SILENT) {
        continue;
      }
      for (Port end : List.of(fault.own(), fault.expected())) {
        doubtedPorts.computeIfAbsent(end.switchId(), _ -> new HashSet<>()).add(end.number());
      }
      boolean wrong = fault.finding().getState() == State.WRONG;
      if (wrong) {
        misplaced.add(id);
      } else {
        accused.add(fault.expected().switchId());
      }
      if (wrong && isNeighbour(fabric.require(id), fault.finding().getFarEnd())) {
        placed.add(id);
      }
    }
    boolean accusesOthers = !accused.equals(impersonated);
    impersonated = Set.copyOf(accused);
    accused.removeIf(this::isProvenByANeighbour);
    misplaced.addAll(accused);
    misplaced.removeAll(placed);
    return accusesOthers || !doubtedPorts.equals(portsBefore) || !misplaced.equals(misplacedBefore);
  }

  /** That places a switch which can't ask, as an answer does one that can. */
  private boolean isProvenByANeighbour(SwitchId id) {
    Long bound = replica.ledger().bindings().of(id).instance();
    return replica.ledger().fabric().require(id).links().values().stream()
        .map(Fabric.LinkEnd::peer)
        .anyMatch(
            peer ->
                bound.equals(proven.getOrDefault(peer.switchId(), Map.of()).get(peer.number())));
  }

  /** Then only two of its own cables are swapped. */
  private static boolean isNeighbour(Fabric.Switch of, long address) {
    return of.links().values().stream().anyMatch(link -> link.peer().address() == address);
  }

  private List<Fault> faults() {
    Ledger ledger = replica.ledger();
    var faults = new ArrayList<Fault>();
    findings.forEach(
        (id, all) -> {
          for (LinkFinding finding : all) {
            ledger
                .fabric()
                .find(id)
                .map(spec -> spec.links().get(finding.getPort()))
                .filter(link -> stillHolds(finding, link.peer(), ledger))
                .ifPresent(
                    link ->
                        faults.add(
                            new Fault(new Port(id, finding.getPort()), link.peer(), finding)));
          }
        });
    return faults;
  }

  private static boolean stillHolds(LinkFinding finding, Port expected, Ledger ledger) {
    return switch (finding.getState()) {
      case WRONG -> finding.getFarEnd() != expected.address();
      case OTHER_INSTANCE ->
          finding.getExpectedInstance() == ledger.bindings().of(expected.switchId()).instance();
      case SILENT -> true;
      case RIGHT, UNKNOWN, UNRECOGNIZED -> false;
    };
  }

  /**
   * Some link says that its agent has other hardware than what is cabled as this switch, and none
   * says that it has the right one.
   */
  public boolean isMisplaced(SwitchId id) {
    return misplaced.contains(id);
  }

  /**
   * Its agent takes that link for cut, or has closed it. One that is closed is never called silent,
   * even if its cable is pulled out.
   */
  boolean leadsNowhere(Port end) {
    return isUnproven(end)
        || findings.getOrDefault(end.switchId(), List.of()).stream()
            .filter(each -> each.getPort() == end.number())
            .anyMatch(each -> each.getState() == State.SILENT || each.getState() == State.WRONG);
  }

  /** It came blank, and no link has answered it since, so it may be another machine. */
  public boolean awaitsProof(SwitchId id) {
    return awaitingProof.contains(id);
  }

  /** Its agent has had an answer over a link, so it has the machine that is cabled there. */
  public boolean isPlaced(SwitchId id) {
    return answered.contains(id) && !awaitsProof(id) && !isMisplaced(id);
  }

  boolean isUnplaced(SwitchId id) {
    return unplaced.contains(id);
  }

  /** The switches at which that policy's packets may not be handled as it says. */
  public List<SwitchId> about(Policy policy) {
    if (doubtedPorts.isEmpty() && awaitingProof.isEmpty()) {
      return List.of();
    }
    var doubted = new ArrayList<SwitchId>();
    awaitingProof.stream().filter(id -> !policy.sliceOn(id).isEmpty()).forEach(doubted::add);
    doubtedPorts.forEach(
        (id, ports) -> {
          Slice slice = policy.sliceOn(id);
          if ((isMisplaced(id) ? !slice.isEmpty() : slice.sendsTo(ports::contains))
              || (impersonated.contains(id)
                  && policy.sendsTowards(id, replica.ledger().fabric()))) {
            doubted.add(id);
          }
        });
    return doubted;
  }

  /**
   * The worst first. Silence counts only if both ends tell of it, since one may be out of date, or
   * if it keeps a whole switch from counting.
   */
  List<String> alarms(Predicate<SwitchId> reaches) {
    var shown = new ArrayList<Fault>();
    var silent = new ArrayList<Fault>();
    var silentEnds = new HashSet<Port>();
    for (Fault fault : faults()) {
      if (fault.finding().getState() != State.SILENT) {
        shown.add(fault);
      } else if (reaches.test(fault.own().switchId())
          && silentEnds.add(fault.own())
          && (silentEnds.contains(fault.expected())
              || (isUnplaced(fault.own().switchId())
                  && !reaches.test(fault.expected().switchId())))) {
        silent.add(fault);
      }
    }
    shown.addAll(silent);
    var alarms = new ArrayList<String>();
    shown.stream().limit(MAX_ALARMS).map(this::describe).forEach(alarms::add);
    if (shown.size() > MAX_ALARMS) {
      alarms.add("%d more links are wrong or silent".formatted(shown.size() - MAX_ALARMS));
    }
    return alarms;
  }

  private String describe(Fault fault) {
    Port own = fault.own();
    Port expected = fault.expected();
    return switch (fault.finding().getState()) {
      case WRONG ->
          ("%s leads to %s, and the fabric says %s, so that link is closed. Move the cable, or"
                      + " correct the fabric. It opens by itself then")
                  .formatted(own, nameOf(fault.finding(), replica.ledger().fabric()), expected)
              + (isMisplaced(own.switchId())
                  ? (". Until then nothing is written to %s. If the cables are right, its agent has"
                          + " another switch's address: stop it, delete that switch's flows, and give"
                          + " each switch its datapathId in the fabric")
                      .formatted(own.switchId())
                  : "");
      case OTHER_INSTANCE ->
          ("%s leads to %s, but not to the machine whose agent serves as %s, which may be a clone."
                  + " Stop that agent, and start the one of the switch that is cabled; or move the"
                  + " cable")
              .formatted(own, expected, expected.switchId());
      default ->
          "nothing answers between %s and %s. The cable is cut, or leads to something else, %s. Mend it, or remove the link from the fabric%s"
              .formatted(
                  own,
                  expected,
                  isUnproven(own) ? "so that link is closed" : "whose frames would be believed",
                  Stream.of(own.switchId(), expected.switchId())
                      .filter(this::isUnplaced)
                      .map(
                          ". %s came blank, and takes no commit until one of its links answers"
                              ::formatted)
                      .collect(Collectors.joining()));
    };
  }

  public List<Port> unprovenPorts() {
    return unproven.keySet().stream()
        .flatMap(id -> unprovenAt(id).stream().map(port -> new Port(id, port)))
        .toList();
  }

  public boolean isUnproven(Port end) {
    return unprovenAt(end.switchId()).contains(end.number());
  }

  /** For {@code switch show}. */
  public static String describe(LinkFinding finding, Cabling of, Fabric fabric) {
    if (of.getNoCarrierList().contains(finding.getPort())) {
      return of.getUnprovenList().contains(finding.getPort())
          ? "closed: unproven, no carrier"
          : LinkFaults.describe(LinkStatus.State.NO_CARRIER);
    } else if (of.getAnswerWithoutBfdList().contains(finding.getPort())
        && !of.getUnprovenList().contains(finding.getPort())) {
      return LinkFaults.ANSWERS_WITHOUT_BFD;
    } else if (of.getBfdDownList().contains(finding.getPort())) {
      return LinkFaults.describe(LinkStatus.State.BFD_DOWN);
    } else if (of.getUnprovenList().contains(finding.getPort())) {
      return "closed: unproven";
    }
    return switch (finding.getState()) {
      case RIGHT -> "proven";
      case SILENT -> "silent";
      case WRONG -> "closed: leads to " + nameOf(finding, fabric);
      case OTHER_INSTANCE -> "other-instance";
      case UNKNOWN, UNRECOGNIZED -> "unknown";
    };
  }

  private static String nameOf(LinkFinding wrong, Fabric fabric) {
    int number = (char) wrong.getFarEnd();
    Optional<Port> known =
        fabric.switches().stream()
            .filter(each -> each.links().containsKey(number))
            .map(each -> new Port(each.id(), number))
            .filter(port -> port.address() == wrong.getFarEnd())
            .findFirst();
    return known.map(Port::toString).orElse("port " + number + " of an unknown switch");
  }
}
