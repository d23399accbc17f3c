package dev.hitless.controller.core.switches;

import static dev.hitless.controller.core.switches.SwitchState.Consequence.AWAITS_SURVEY;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.BLOCKS_COMMITS;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.CONFIRMS_NOTHING;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.NO_ORDERS;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * How one switch stands, by the ledger and by what this controller hears. It is a live view, and
 * looks up only the conditions that bear on the question.
 */
public final class SwitchState {
  /** What a condition does. */
  public enum Consequence {
    /** It is sent nothing. */
    NO_ORDERS,
    /** A commit that needs it doesn't begin. */
    BLOCKS_COMMITS,
    /** It is written to, but its answers prove nothing. */
    CONFIRMS_NOTHING,
    /** The ledger is waiting to record that it has answered a survey. */
    AWAITS_SURVEY
  }

  /** A refusal gives the first that has an explanation. */
  public enum Condition {
    /** It has seen what the ledger has not. An operator ends that. */
    QUARANTINED(BLOCKS_COMMITS),
    /** Its links lead elsewhere, so its stream is kept shut until one is right. */
    MISPLACED(),
    /** It came blank, and may be a clone until a link answers. */
    UNPLACED(BLOCKS_COMMITS, CONFIRMS_NOTHING),
    /** A commit that begins to use one of those links waits until it answers. */
    LINKS_UNPROVEN(),
    /** Its Open vSwitch is being restarted. Commits of the tenants that cross it wait. */
    RESTARTING(),
    /** The whole cluster is, until an operator resumes or restores it. */
    HELD(NO_ORDERS, BLOCKS_COMMITS),
    /** The cluster's format level is too low for this release, until an operator raises it. */
    LEVEL_TOO_LOW(NO_ORDERS),
    /** No stream of its agent is open. */
    DISCONNECTED(NO_ORDERS, BLOCKS_COMMITS),
    /** Nor is one now, but a new agent has claimed it and will say hello in a moment. */
    AGENT_UPGRADING(NO_ORDERS),
    /** It has yet to confirm opening some links. A commit that would use them waits. */
    UNREADY(AWAITS_SURVEY),
    /** It has yet to confirm closing a link to a switch that was cut off or removed. */
    CLOSING_LINKS(AWAITS_SURVEY),
    /** Its pins keep no version live, until it has caught up. */
    EVICTED(AWAITS_SURVEY);

    private static final List<Condition> ALL = List.of(values());

    @SuppressWarnings("ImmutableEnumChecker")
    private final Set<Consequence> consequences;

    Condition(Consequence... consequences) {
      this.consequences = Set.of(consequences);
    }
  }

  /** By consequence. */
  private static final Condition[][] CAUSES =
      Stream.of(Consequence.values())
          .map(
              each ->
                  Condition.ALL.stream()
                      .filter(cause -> cause.consequences.contains(each))
                      .toArray(Condition[]::new))
          .toArray(Condition[][]::new);

  private final SwitchId id;
  private final AgentSessions sessions;
  private final Ledger ledger;

  SwitchState(SwitchId id, AgentSessions sessions, Ledger ledger) {
    this.id = id;
    this.sessions = sessions;
    this.ledger = ledger;
  }

  public boolean has(Consequence consequence) {
    for (Condition condition : CAUSES[consequence.ordinal()]) {
      if (is(condition)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it may be another switch than the ledger thinks, or hold what that doesn't know. */
  public boolean isDoubted() {
    return is(Condition.QUARANTINED) || is(Condition.MISPLACED) || is(Condition.UNPLACED);
  }

  public boolean is(Condition condition) {
    return switch (condition) {
      case QUARANTINED -> sessions.quarantines().find(id).isPresent();
      // A restore must get to every switch that it hears, and the fabric can't be corrected in one.
      case MISPLACED -> sessions.cablingReports().isMisplaced(id) && !ledger.quarantines().isHeld();
      case UNPLACED -> sessions.cablingReports().isUnplaced(id) && !ledger.quarantines().isHeld();
      case LINKS_UNPROVEN -> !sessions.cablingReports().unprovenAt(id).isEmpty();
      case RESTARTING -> sessions.announcedRestarts().includes(id);
      case HELD -> sessions.quarantines().isHeld();
      case LEVEL_TOO_LOW -> ledger.isTooOldToCommit();
      case DISCONNECTED -> !sessions.isOpen(id) && !sessions.upgrades().includes(id);
      case AGENT_UPGRADING -> !sessions.isOpen(id) && sessions.upgrades().includes(id);
      case UNREADY -> ledger.isUnready(id);
      case CLOSING_LINKS -> ledger.isolatedSwitches().closing().contains(id);
      case EVICTED -> ledger.evicted().contains(id);
    };
  }

  /**
   * For a refusal: the gravest reason why any of these is not used, unless that is only silence.
   */
  public static Optional<String> explain(List<SwitchState> switches) {
    return Condition.ALL.stream()
        .flatMap(
            condition ->
                switches.stream()
                    .filter(each -> each.is(condition))
                    .flatMap(each -> each.explain(condition).stream()))
        .findFirst();
  }

  private Optional<String> explain(Condition condition) {
    String advice =
        ". Check the cables, and that the switches at their far ends run: hitless switch show "
            + id;
    return switch (condition) {
      case QUARANTINED -> sessions.quarantines().find(id).map(QuarantineMessages::of);
      case MISPLACED ->
          Optional.of(
              "the agent of %s has a switch that is not cabled as the fabric says. See: hitless cluster status"
                  .formatted(id));
      case UNPLACED ->
          Optional.of(id + " came blank, and none of its links has answered since" + advice);
      case LINKS_UNPROVEN ->
          Optional.of(
              "nothing has answered on the links at ports %s of %s, which are closed%s"
                  .formatted(new TreeSet<>(sessions.cablingReports().unprovenAt(id)), id, advice));
      case RESTARTING ->
          Optional.of(
              "Open vSwitch is being restarted on %s, and would drop a new version's packets until that has ended. Try again"
                  .formatted(id));
      case HELD, LEVEL_TOO_LOW, DISCONNECTED, AGENT_UPGRADING, UNREADY, CLOSING_LINKS, EVICTED ->
          Optional.empty();
    };
  }
}
