package dev.hitless.controller.core.isolation;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.links.LinkEvidence;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.underlay.Underlay;
import dev.hitless.ledger.state.ClosedLinks;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.IsolateSwitches;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Isolation.Stage;
import dev.hitless.wire.ledger.LedgerRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Isolates the dark switches, and takes each isolated one through its stages. The owner of shard 0
 * proposes, and the others watch, so that any of them can carry on. No promise but the delivery of
 * packets rests on what it decides: the ledger opens no link to a switch that has missed a commit.
 */
public final class Isolator {
  private static final long LOOK_EVERY_MS = 100;

  /** So looking takes about a tenth of the deciding thread at most. */
  private static final int SWITCHES_EXAMINED_PER_MS = 8;

  /** Routes that can't be moved by then are no reason to keep an operator waiting. */
  private static final long MAX_LEAVING_MS = 5_000;

  /** A switch whose tables are right is back by then, unless commits keep changing it. */
  private static final long UNAIDED_RETURN_MS = 400;

  /** Commits wait no longer for one that is returning, and then not again for a while. */
  private static final long MAX_RETURNING_MS = 2_000;

  /** Through a busy controller's inbox: an open wave's answers and records, a survey, a record. */
  private static final int PASSES_TO_RETURN = 6;

  private static final long BETWEEN_RETURNS_MS = 10_000;

  /** One that has not returned blank by then is refilled behind its closed links. */
  private static final long MAX_UNWRITTEN_MS = 3_000;

  /** To find that a switch is a last way takes a search of the whole fabric. */
  private static final long BETWEEN_WAY_LOOKS_MS = 1_000;

  /** What this controller has seen of a switch in its present stage. */
  private static final class Visit {
    final Stage stage;
    final long sinceMs;
    final long mayReturnAtMs;

    /** Since when its tables have been right, or the routes have avoided it. */
    long readySinceMs = Long.MAX_VALUE;

    /** Since when no silent neighbour has kept the routes from being moved. */
    long movableSinceMs;

    long nextWayLookMs;

    Visit(Stage stage, long sinceMs, long mayReturnAtMs) {
      movableSinceMs = sinceMs;
      this.stage = stage;
      this.sinceMs = sinceMs;
      this.mayReturnAtMs = mayReturnAtMs;
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final Underlay underlay;
  private final ReturnDamper returnDamper = new ReturnDamper();
  private final Map<SwitchId, Visit> visits = new HashMap<>();
  private DarkSwitches darkSwitches = DarkSwitches.NONE;
  private LedgerReplica.@Nullable Proposal proposal;
  private long nextLookMs;
  private long nextWayLookMs;

  public Isolator(LedgerReplica replica, AgentSessions sessions, Outbox out, Underlay underlay) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.underlay = underlay;
  }

  /** The dark switches that are not isolated, because too many of their hall are already. */
  public List<SwitchId> beyondLimit() {
    return List.copyOf(darkSwitches.beyondLimit());
  }

  /** Whether the switch's links stay closed for now, even if its tables are right. */
  public boolean holdsOut(SwitchId id) {
    return replica.ledger().isolations().stageOf(id) == Stage.AWAITING_REBOOT
        || evidence().heardForMs(id) < returnDamper.holdMs(id);
  }

  /** Why an operator's change of an isolation can't be made now. */
  public Optional<String> objectionTo(IsolateSwitches change) {
    if (!replica.ledger().has(Feature.ISOLATION)) {
      return Optional.of(
          "isolation needs format level %d. Raise the level first: hitless cluster raise-level"
              .formatted(Feature.ISOLATION.since()));
    } else if (isHeld()) {
      return Optional.of(
          "the cluster is held, so no link can be closed or opened. See: hitless cluster status");
    }
    return change.getStepsList().stream()
        .filter(step -> step.getStage() == Stage.LEAVING)
        .map(step -> new SwitchId(step.getSwitch()))
        .filter(id -> replica.ledger().fabric().find(id).isPresent())
        .filter(replica.ledger().isolations()::isInUse)
        .flatMap(id -> objectionToClosing(id).stream())
        .findFirst();
  }

  /** An operator may cut the hosts apart that the fabric gives no other way at all. */
  private Optional<String> objectionToClosing(SwitchId id) {
    if (!carriesPackets(id)) {
      return Optional.empty();
    }
    var lastWay = new LastWay(id, Set.of(), replica.ledger());
    return lastWay
        .withAnotherWay(lastWay.edgesJoined(unusableLinks()))
        .map(
            edges ->
                ("%s is the last way that works between the hosts on %s and those on %s. Wait until"
                        + " another is back. See: hitless switch list --isolated, and hitless link list --down")
                    .formatted(id, edges.getFirst(), edges.getLast()))
        .or(
            () ->
                lastWay
                    .peeringApartFrom(Set.of())
                    .map(
                        peering ->
                            ("%s has the peering of %s and %s, which is the only way between their"
                                    + " hosts. Move it to another switch first")
                                .formatted(id, peering.tenant(), peering.peer())));
  }

  /** A tenant may cut its own peerings, since that is how it denies a peer beside a mute switch. */
  private boolean mayCloseForCallers(SwitchId id, Set<SwitchId> along) {
    var lastWay = new LastWay(id, along, replica.ledger());
    return !carriesPackets(id)
        || (lastWay.edgesJoined(unusableLinks()).isEmpty()
            && lastWay.peeringApartFrom(sessions.wantedIsolations().tenantsAsking(id)).isEmpty());
  }

  /** A silent switch does too, for as long as one of its links works. */
  private boolean carriesPackets(SwitchId id) {
    return sessions.isUp(id)
        || !sessions.linkStates().down().keySet().containsAll(sessions.linkStates().linksOf(id));
  }

  private ClosedLinks unusableLinks() {
    return replica.ledger().unreadyLinks().and(sessions.linkStates().down().keySet());
  }

  /** The hold of an unproven start may be waiting for just the switch that is to be isolated. */
  private boolean isHeld() {
    return sessions.quarantines().isHeld() && !replica.ledger().quarantines().awaitsSwitches();
  }

  /** A survey has found its tables right, but for commits that are under way. */
  public void onReconciled(SwitchId id) {
    if (visits.get(id) instanceof Visit visit && visit.stage == Stage.OUT && !holdsOut(id)) {
      visit.readySinceMs = Math.min(visit.readySinceMs, out.nowMs());
    }
  }

  /** A snapshot may hide that the record on its way has applied. */
  public void onRestored() {
    if (proposal != null) {
      proposal.abandon();
      proposal = null;
    }
  }

  public void flush() {
    Ledger ledger = replica.ledger();
    if (out.nowMs() < nextLookMs || !ledger.has(Feature.ISOLATION)) {
      return;
    }
    int examined = DarkSwitches.examinedCount(ledger, evidence());
    nextLookMs = out.nowMs() + Math.max(LOOK_EVERY_MS, examined / SWITCHES_EXAMINED_PER_MS);
    follow(ledger.isolations().all());
    boolean mayJudge = replica.isInTouch() && !sessions.awaitsAgents() && !isHeld();
    darkSwitches = mayJudge ? DarkSwitches.find(ledger, sessions) : DarkSwitches.NONE;
    sessions.wantedIsolations().retain(this::isStillWanted, out.nowMs());
    if (mayJudge && proposal == null && replica.hasJoined()) {
      IsolateSwitches steps =
          replica.owns(0) ? stepsFor(ledger) : IsolateSwitches.getDefaultInstance();
      propose(steps.getStepsCount() > 0 ? steps : stepsForCallers(ledger));
      if (proposal == null && replica.owns(0)) {
        toEvict(ledger).ifPresent(id -> propose(AdminRecord.newBuilder().setEvict(id.value())));
      }
    }
  }

  /**
   * A dark switch beyond the limit keeps its links, and commits that need it are refused. But its
   * pins must not stop those that don't, and no packet that it stamps gets to another switch.
   */
  private Optional<SwitchId> toEvict(Ledger ledger) {
    if (darkSwitches.beyondLimit().isEmpty() || sessions.quarantines().isHeld()) {
      return Optional.empty();
    }
    return ledger.unfinishedTenants().stream()
        .filter(tenant -> tenant.live().size() >= LiveSlice.MAX_ROWS)
        .flatMap(tenant -> darkSwitches.beyondLimit().stream().filter(tenant.pins()::containsKey))
        .filter(id -> !ledger.evicted().contains(id) && !ledger.isInTheWay(id))
        .findFirst();
  }

  private boolean isStillWanted(SwitchId id) {
    return replica.ledger().fabric().find(id).isPresent()
        && !sessions.isUp(id)
        && !replica.ledger().isolatedSwitches().contains(id);
  }

  /**
   * The limit holds for these too, since a wide tenant's caller may not know how many are silent.
   * Nor may it know that they are the last ways between other tenants' hosts.
   */
  private IsolateSwitches stepsForCallers(Ledger ledger) {
    List<SwitchId> silent =
        sessions.wantedIsolations().switches().stream()
            .filter(id -> DarkSwitches.isSilent(id, sessions) && out.nowMs() >= nextWayLookMs)
            .toList();
    var steps = IsolateSwitches.newBuilder();
    var along = new HashSet<SwitchId>();
    for (SwitchId id : DarkSwitches.withinLimits(silent, ledger).toIsolate()) {
      if (!mayCloseForCallers(id, along)) {
        nextWayLookMs = out.nowMs() + BETWEEN_WAY_LOOKS_MS;
        continue;
      }
      along.add(id);
      steps
          .addStepsBuilder()
          .setSwitch(id.value())
          .setStage(Stage.OUT)
          .setCause(Isolation.Cause.COMMIT);
    }
    return steps.build();
  }

  private void follow(Map<SwitchId, Isolation> isolations) {
    returnDamper.follow(isolations, out.nowMs());
    visits.keySet().retainAll(isolations.keySet());
    isolations.forEach(
        (id, isolation) -> {
          Visit before = visits.get(id);
          if (before == null || before.stage != isolation.getStage()) {
            boolean failedToReturn = before != null && before.stage == Stage.RETURNING;
            long mayReturnAtMs = out.nowMs() + (failedToReturn ? BETWEEN_RETURNS_MS : 0);
            visits.put(id, new Visit(isolation.getStage(), out.nowMs(), mayReturnAtMs));
          } else if (before.stage == Stage.OUT && !evidence().hears(id)) {
            before.readySinceMs = Long.MAX_VALUE;
          }
        });
  }

  private IsolateSwitches stepsFor(Ledger ledger) {
    var steps = IsolateSwitches.newBuilder();
    for (SwitchId id : darkSwitches.toIsolate()) {
      steps
          .addStepsBuilder()
          .setSwitch(id.value())
          .setStage(Stage.OUT)
          .setCause(Isolation.Cause.DARK);
    }
    for (SwitchId id : ledger.isolatedSwitches().all()) {
      boolean isCutOffByAnEviction = ledger.isolations().isInUse(id);
      if (isCutOffByAnEviction || isUnwrittenInVain(id)) {
        steps.addStepsBuilder().setSwitch(id.value()).setStage(Stage.OUT);
      }
    }
    ledger
        .isolations()
        .all()
        .forEach(
            (id, isolation) -> {
              Stage next =
                  visits.get(id) instanceof Visit visit ? next(id, isolation, visit) : Stage.IN;
              if (next != isolation.getStage()) {
                steps.addStepsBuilder().setSwitch(id.value()).setStage(next);
              }
            });
    return steps.build();
  }

  /** It is not blank, or flaps, or no link answers it. Its own hosts need their rules even so. */
  private boolean isUnwrittenInVain(SwitchId id) {
    return replica.ledger().isolations().isUnwritten(id)
        && evidence().heardForMs(id) >= MAX_UNWRITTEN_MS + PASSES_TO_RETURN * replica.lagMs();
  }

  private Stage next(SwitchId id, Isolation isolation, Visit visit) {
    long nowMs = out.nowMs();
    return switch (visit.stage) {
      case LEAVING -> {
        // The packets on the old routes get until the next look.
        boolean isClear = visit.readySinceMs < nowMs;
        boolean isStuck = underlay.isUsedBySilentNeighbour(id);
        visit.readySinceMs = !isStuck && underlay.hasGoneAround(id) ? nowMs : Long.MAX_VALUE;
        visit.movableSinceMs = isStuck ? nowMs : visit.movableSinceMs;
        isClear |= nowMs >= visit.movableSinceMs + MAX_LEAVING_MS;
        // To close the links after the reboot would only cut its hosts off a second time.
        yield hasRebooted(id, isolation)
            ? Stage.IN
            : isClear && mayCloseNow(id, visit) ? Stage.AWAITING_REBOOT : Stage.LEAVING;
      }
      case AWAITING_REBOOT -> hasGone(id, isolation) ? Stage.OUT : Stage.AWAITING_REBOOT;
      case OUT ->
          nowMs - UNAIDED_RETURN_MS - PASSES_TO_RETURN * replica.lagMs() >= visit.readySinceMs
                  && nowMs >= visit.mayReturnAtMs
              ? Stage.RETURNING
              : Stage.OUT;
      case RETURNING ->
          !sessions.isUp(id)
                  || nowMs >= visit.sinceMs + MAX_RETURNING_MS + PASSES_TO_RETURN * replica.lagMs()
              ? Stage.OUT
              : Stage.RETURNING;
      case IN, REFILLING, UNRECOGNIZED -> visit.stage;
    };
  }

  /** The other ways may have failed since the operator asked. */
  private boolean mayCloseNow(SwitchId id, Visit visit) {
    if (out.nowMs() < visit.nextWayLookMs) {
      return false;
    }
    boolean mayClose = objectionToClosing(id).isEmpty();
    visit.nextWayLookMs = out.nowMs() + (mayClose ? 0 : BETWEEN_WAY_LOOKS_MS);
    return mayClose;
  }

  private boolean hasGone(SwitchId id, Isolation isolation) {
    return hasRebooted(id, isolation)
        || (evidence().silentForMs(id) >= LOOK_EVERY_MS && !sessions.isUp(id));
  }

  /** A switch that comes blank has a new instance, which shows a reboot that nobody watched. */
  private boolean hasRebooted(SwitchId id, Isolation isolation) {
    return replica.ledger().bindings().of(id).instance() != isolation.getInstance();
  }

  private void propose(IsolateSwitches steps) {
    if (steps.getStepsCount() > 0) {
      propose(AdminRecord.newBuilder().setIsolate(steps));
    }
  }

  private void propose(AdminRecord.Builder record) {
    record.setReadRevision(replica.ledger().adminRevision());
    proposal = replica.propose(LedgerRecord.newBuilder().setAdmin(record), _ -> proposal = null);
  }

  private LinkEvidence evidence() {
    return sessions.linkStates().evidence();
  }
}
