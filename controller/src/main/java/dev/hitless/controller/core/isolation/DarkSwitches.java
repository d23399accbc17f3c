package dev.hitless.controller.core.isolation;

import static dev.hitless.controller.core.switches.SwitchState.Condition.AGENT_UPGRADING;
import static dev.hitless.controller.core.switches.SwitchState.Condition.RESTARTING;

import dev.hitless.controller.core.links.LinkEvidence;
import dev.hitless.controller.core.links.LinkEvidence.Verdict;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.SwitchState;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Isolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The switches that are dark and not yet isolated: their agents are silent, and their neighbours
 * find their links dead. One link that answers shows that a switch is only mute.
 *
 * @param toIsolate those that their halls' limits have room for
 * @param beyondLimit the others, which need a person
 */
record DarkSwitches(List<SwitchId> toIsolate, List<SwitchId> beyondLimit) {
  static final DarkSwitches NONE = new DarkSwitches(List.of(), List.of());

  /** So many at once are more likely one fault, such as a cut between two parts that both work. */
  private static final int ONE_IN = 20;

  /** Even the smallest fabric goes on without a leaf and its spine. */
  private static final int LEAST_LIMIT = 2;

  /** An agent whose stream has only broken is back by then. */
  private static final long SILENT_MS = 1_000;

  /** Their links are fewer to look at than a large fabric's switches. */
  private static final int FEW_SWITCHES = 100;

  static DarkSwitches find(Ledger ledger, AgentSessions sessions) {
    LinkEvidence evidence = sessions.linkStates().evidence();
    var suspects = new TreeSet<SwitchId>();
    behindOverdueEnds(ledger, evidence).forEach(suspects::add);
    suspects.removeIf(
        id ->
            ledger.isolatedSwitches().contains(id)
                || !isSilent(id, sessions)
                || farEnds(id, ledger).anyMatch(end -> evidence.verdictAt(end) == Verdict.ANSWERS));
    List<SwitchId> dark =
        suspects.stream()
            .filter(
                id -> isInService(id, ledger) && areMostLinksDead(id, suspects, ledger, evidence))
            .toList();
    return withinLimits(dark, ledger);
  }

  /** How many switches' links {@link #find} has to look at. */
  static int examinedCount(Ledger ledger, LinkEvidence evidence) {
    return Math.min(evidence.complainingCount(), unheardCount(ledger, evidence));
  }

  private static int unheardCount(Ledger ledger, LinkEvidence evidence) {
    return ledger.fabric().switches().size() - evidence.heardCount();
  }

  /** It begins at the shorter side. While a fabric starts, every switch complains of every link. */
  private static Stream<SwitchId> behindOverdueEnds(Ledger ledger, LinkEvidence evidence) {
    if (evidence.complainingCount() <= Math.max(FEW_SWITCHES, unheardCount(ledger, evidence))) {
      return evidence.overdueEnds().flatMap(end -> farEndOf(end, ledger.fabric()));
    }
    return ledger.fabric().switches().stream()
        .map(Fabric.Switch::id)
        .filter(id -> !evidence.hears(id) && farEnds(id, ledger).anyMatch(evidence::isOverdue));
  }

  /** While Open vSwitch restarts it answers nobody, and its cached flows go on forwarding. */
  static boolean isSilent(SwitchId id, AgentSessions sessions) {
    SwitchState state = sessions.stateOf(id);
    return sessions.linkStates().evidence().silentForMs(id) >= SILENT_MS
        && !state.is(AGENT_UPGRADING)
        && !state.is(RESTARTING);
  }

  /**
   * No tenant is on a switch that has never had an agent, so it holds up only the commits that
   * begin to use it, and those are better refused. But it may keep the hold of an unproven start.
   */
  private static boolean isInService(SwitchId id, Ledger ledger) {
    return ledger.bindings().hasServed(id)
        || (ledger.quarantines().isUnproven() && !ledger.distrusts(id));
  }

  /**
   * A mute neighbour can't be asked, and its link may work. One of those must not protect a spine,
   * and one cut cable must not condemn a leaf.
   */
  private static boolean areMostLinksDead(
      SwitchId id, Set<SwitchId> suspects, Ledger ledger, LinkEvidence evidence) {
    int lead = 0;
    for (Port end : farEnds(id, ledger).toList()) {
      SwitchId neighbour = end.switchId();
      if (evidence.condemns(end, id)) {
        lead++;
      } else if (!suspects.contains(neighbour)
          && !ledger.isolatedSwitches().contains(neighbour)
          && ledger.bindings().hasServed(neighbour)) {
        lead--;
      }
    }
    return lead > 0;
  }

  static DarkSwitches withinLimits(List<SwitchId> dark, Ledger ledger) {
    if (dark.isEmpty()) {
      return NONE;
    }
    Map<String, Integer> room = roomByHall(ledger);
    var found = new DarkSwitches(new ArrayList<>(), new ArrayList<>());
    for (SwitchId id : dark) {
      boolean fits = room.merge(ledger.fabric().require(id).hall(), -1, Integer::sum) >= 0;
      (fits ? found.toIsolate() : found.beyondLimit()).add(id);
    }
    return found;
  }

  /** What an operator has isolated by name doesn't count. */
  private static Map<String, Integer> roomByHall(Ledger ledger) {
    var room = new HashMap<String, Integer>();
    ledger.fabric().switches().forEach(each -> room.merge(each.hall(), 1, Integer::sum));
    room.replaceAll((_, size) -> Math.max(LEAST_LIMIT, size / ONE_IN));
    ledger
        .isolations()
        .all()
        .forEach(
            (id, isolation) -> {
              if (!ledger.isolations().isInUse(id)
                  && (isolation.getCause() == Isolation.Cause.DARK
                      || isolation.getCause() == Isolation.Cause.COMMIT)) {
                room.merge(ledger.fabric().require(id).hall(), -1, Integer::sum);
              }
            });
    return room;
  }

  private static Stream<Port> farEnds(SwitchId id, Ledger ledger) {
    return ledger.fabric().require(id).links().values().stream().map(Fabric.LinkEnd::peer);
  }

  /** The report may be older than an edit of the fabric. */
  private static Stream<SwitchId> farEndOf(Port end, Fabric fabric) {
    return fabric.find(end.switchId()).map(on -> on.links().get(end.number())).stream()
        .map(link -> link.peer().switchId());
  }
}
