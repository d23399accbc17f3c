package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.SwitchState;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.NeededSwitches;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.source.Growth;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.policy.Version;
import dev.hitless.policy.WorkBudget;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.peer.Call;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges whether one change can begin, given the tenant, the fabric and the room on the switches.
 */
final class Admission {
  private static final int MAX_NAMED = 8;

  /** What is to be done with a change. */
  sealed interface Judgement {}

  record Go(ResolvedChange.Edits edits) implements Judgement {}

  /** It is too large to be judged at once. */
  record Pending() implements Judgement {}

  /** It could begin, but those switches have only just been asked whether they still answer. */
  record Unheard(List<SwitchId> switches) implements Judgement {}

  /** It can't begin now; the obstacle says whether it ever can. */
  record Stop(Blocker obstacle, List<SwitchId> unreachable) implements Judgement {
    Stop(Blocker obstacle) {
      this(obstacle, List.of());
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final CoreSettings coreSettings;

  Admission(LedgerReplica replica, AgentSessions sessions, CoreSettings coreSettings) {
    this.replica = replica;
    this.sessions = sessions;
    this.coreSettings = coreSettings;
  }

  /** Judges it as the next step after {@code base}: the committed policy, or a wave's so far. */
  Judgement judge(PendingCommit pendingCommit, Tenant tenant, Policy base, WorkBudget budget) {
    Optional<Blocker> obstacle = obstacleToCall(pendingCommit.call(), tenant, base);
    if (obstacle.isPresent()) {
      return new Stop(obstacle.get());
    }
    return switch (pendingCommit.changeResolver().draft(tenant, base, budget).orElse(null)) {
      case null -> new Pending();
      case ResolvedChange.Invalid invalid -> new Stop(invalid.obstacle());
      case ResolvedChange.Edits edits
          when pendingCommit.changeResolver().dropsForTakenPorts(tenant, edits)
              || pendingCommit.changeResolver().dropsForIsolations(edits) ->
          judge(pendingCommit, tenant, base, budget);
      case ResolvedChange.Edits edits -> judge(pendingCommit, tenant, edits, budget);
    };
  }

  private Judgement judge(
      PendingCommit pendingCommit, Tenant tenant, ResolvedChange.Edits edits, WorkBudget budget) {
    ChangeResolver resolver = pendingCommit.changeResolver();
    Optional<Blocker> obstacle =
        obstacleToEdits(pendingCommit.call(), tenant, edits, resolver.growthOf(edits))
            .map(each -> asMetBy(pendingCommit, tenant, each));
    if (seeksRelief(obstacle, pendingCommit.call(), tenant, edits, resolver)) {
      return new Pending();
    }
    // Room is no use to a change that has to wait for a switch, so none is asked or held for it.
    Optional<Stop> stop =
        obstacle
            .filter(each -> !each.passing())
            .map(Stop::new)
            .or(() -> stopForUnreachable(pendingCommit.call(), tenant, edits))
            .or(() -> stopForMissingLinks(edits))
            .or(() -> stopForUnderlay(edits))
            .or(() -> stopForClosedEnds(tenant, edits).filter(_ -> !pendingCommit.isAutomatic()))
            .or(() -> obstacle.or(() -> obstacleOfPins(tenant)).map(Stop::new));
    if (stop.isPresent() && cannotFit(stop.get().obstacle())) {
      return stop.get();
    }
    return switch (pendingCommit.changeResolver().examine(edits, budget).orElse(null)) {
      case ResolvedChange.Invalid invalid -> new Stop(invalid.obstacle());
      case ResolvedChange.Edits valid -> stop.isPresent() ? stop.get() : new Go(valid);
      case null -> {
        // One that is waiting anyway isn't examined again for each commit that passes it.
        if (stop.isPresent() && stop.get().obstacle().passing() && pendingCommit.isBlocked()) {
          yield stop.get();
        }
        pendingCommit.changeResolver().examineOnWorker(tenant, edits);
        yield new Pending();
      }
    };
  }

  private static Blocker asMetBy(PendingCommit pendingCommit, Tenant tenant, Blocker obstacle) {
    return tenant
        .rollback()
        .filter(rollback -> rollback.isAttemptedBy(pendingCommit.id()))
        .map(_ -> Rollback.waitingOut(obstacle.refusal()))
        .orElse(obstacle);
  }

  /** Such a change is refused before its rules are examined. */
  static boolean cannotFit(Blocker obstacle) {
    return !obstacle.passing() && obstacle.refusal().getReason() == Refusal.Reason.TABLE_FULL;
  }

  /** Whether that obstacle has sent the draft to a worker for a second look. */
  boolean seeksRelief(
      Optional<Blocker> obstacle,
      Call call,
      Tenant tenant,
      ResolvedChange.Edits edits,
      ChangeResolver resolver) {
    return obstacle.filter(it -> Relief.mayLift(it, call)).isPresent()
        && resolver.seeksRelief(
            tenant,
            edits,
            () ->
                obstacleToEdits(call, tenant, edits, Relief.onlyOfTables(coreSettings.retention()))
                    .isPresent());
  }

  /** On the switches, or else in the bounds for that growth. A lasting one is preferred. */
  Optional<Blocker> obstacleToEdits(
      Call call, Tenant tenant, ResolvedChange.Edits edits, Growth growth) {
    Retention limits = Relief.stretch(coreSettings.retention(), growth);
    return obstacleOfIds(call, tenant, limits)
        .or(() -> obstacleToEdits(call, tenant, edits, limits));
  }

  private Optional<Blocker> obstacleToEdits(
      Call call, Tenant tenant, ResolvedChange.Edits edits, Retention limits) {
    Ledger ledger = replica.ledger();
    Set<SwitchId> switches = edits.difference().edits().keySet();
    Optional<TokenReach> reach = TokenReach.of(call, tenant, edits, ledger);
    Optional<Blocker> shared =
        reach
            .flatMap(TokenReach::obstacleOfItsPorts)
            .or(new InheritedPeers(call, tenant, edits, ledger)::obstacle)
            .or(() -> obstacleOfSize(edits))
            .or(() -> edits.obstacleOn(edits.switchesWithNeeds(), tenant, ledger));
    return shared
        .filter(obstacle -> !obstacle.passing())
        .or(() -> reach.flatMap(TokenReach::obstacleOfNeighbours))
        .or(
            () ->
                ledger
                    .boundExceeded(
                        chargedTo(call, tenant),
                        tenant,
                        edits.result(),
                        switches,
                        call.getProvenance().getDeletes(),
                        limits)
                    .filter(bound -> shared.isEmpty() || !bound.passing()))
        .or(() -> shared);
  }

  /** The name of the token whose bounds that call must keep to; empty if it has none. */
  String chargedTo(Call call, Tenant tenant) {
    if (!call.getBounded() || isConfirmation(call, tenant)) {
      return "";
    }
    boolean isFree = tenant.isDeleted() && replica.ledger().has(Feature.RELEASED_DELETIONS);
    return tenant.chargedTo().isEmpty() || tenant.wasNeverMade() || isFree
        ? call.getProvenance().getAuthor()
        : tenant.chargedTo();
  }

  /** Whether it ends a confirm window and does nothing else. No bound stops that. */
  static boolean isConfirmation(Call call, Tenant tenant) {
    return tenant.rollback().isPresent() && isEmpty(call);
  }

  /** Any request may be the repeat of one that is older than that version, so it has to say. */
  static boolean mayConfirm(Call call, Version unconfirmed, Ledger ledger) {
    if (call.hasBaseVersion() || !ledger.has(Feature.STATED_CONFIRMATIONS)) {
      return true;
    }
    return ledger.has(Feature.ONLY_STATED_CONFIRMATIONS)
        ? Integer.toUnsignedLong(call.getConfirmsUpTo()) >= unconfirmed.value()
        : call.getConfirmWithinMs() != 0 || isEmpty(call);
  }

  static boolean isEmpty(Call call) {
    return call.getChange().getEditsCount() == 0
        && !call.getChange().getReplace()
        && !call.hasRollbackTo()
        && !call.hasCompile()
        && call.getConfirmWithinMs() == 0;
  }

  /** A slice that is too large already may still be changed, as long as it doesn't grow. */
  static Optional<Blocker> obstacleOfSize(ResolvedChange.Edits edits) {
    for (SwitchId id : edits.difference().edits().keySet()) {
      Slice flows = edits.result().sliceOn(id).asFlows();
      if (flows.byteCount() > SliceWrites.MAX_BYTES
          && flows.byteCount() > edits.basis().policy().sliceOn(id).asFlows().byteCount()) {
        return Optional.of(
            Blocker.lasting(
                Refusal.Reason.TABLE_FULL,
                ("the tenant would have %d rules and attachments on %s, of %d bytes. It may have %d bytes on one"
                        + " switch, or they couldn't be sent again after a reboot. Split the tenant")
                    .formatted(flows.size(), id, flows.byteCount(), SliceWrites.MAX_BYTES)));
      }
    }
    return Optional.empty();
  }

  /** What can be said against a call without looking at its change. */
  Optional<Blocker> obstacleToCall(Call call, Tenant tenant, Policy base) {
    if (!call.getMalformed().isEmpty()) {
      return Optional.of(Blocker.lasting(Refusal.Reason.INVALID, call.getMalformed()));
    }
    boolean endsItsWindow = endsWindowOfItsBase(call, tenant);
    if (call.hasBaseVersion()
        && call.getBaseVersion() != base.version().value()
        && !endsItsWindow) {
      return Optional.of(
          Blocker.lasting(
              Refusal.Reason.CONFLICT,
              "tenant "
                  + tenant.id()
                  + " is at version "
                  + base.version()
                  + ", not at baseVersion "
                  + Integer.toUnsignedString(call.getBaseVersion())
                  + ". Read it again, and redo the change"));
    }
    if (!call.getBaseTag().isEmpty()
        && !endsItsWindow
        && !call.getBaseTag().equals(replica.ledger().tagOf(tenant.id(), base))) {
      return Optional.of(
          Blocker.lasting(
              Refusal.Reason.CONFLICT,
              ("version %s of tenant %s is not the one that baseTag came with, so the cluster may"
                      + " have lost commits. Read it again, and redo the change")
                  .formatted(base.version(), tenant.id())));
    }
    if (call.getKind() == Call.Kind.COMMIT
        && isConfirmation(call, tenant)
        && !mayConfirm(call, tenant.rollback().orElseThrow().unconfirmed(), replica.ledger())) {
      return Optional.of(
          Blocker.lasting(
              Refusal.Reason.CONFLICT,
              ("version %s awaits confirmation, and this empty commit doesn't name it. Give it as"
                      + " baseVersion, or run: hitless confirm %s")
                  .formatted(tenant.version(), tenant.id())));
    }
    return Optional.empty();
  }

  private Optional<Blocker> obstacleOfIds(Call call, Tenant tenant, Retention limits) {
    return isConfirmation(call, tenant)
        ? Optional.empty()
        : new RequestIdQuota(replica.ledger().archive(), limits)
            .obstacleToCommit(tenant, call.getRequestId());
  }

  /** Whether it confirms or undoes the version that it names, which only machines have followed. */
  private static boolean endsWindowOfItsBase(Call call, Tenant tenant) {
    return tenant.rollback().orElse(null) instanceof Rollback due
        && (isEmpty(call) || due.isAttemptedBy(call.getRequestId()))
        && due.unconfirmed().value() <= call.getBaseVersion()
        && call.getBaseVersion() < tenant.version().value();
  }

  /** A switch has rows for only so many live versions, and a wave would need another. */
  static Optional<Blocker> obstacleOfPins(Tenant tenant) {
    if (tenant.live().size() < LiveSlice.MAX_ROWS || tenant.pins().isEmpty()) {
      return Optional.empty();
    }
    List<SwitchId> edges = List.copyOf(tenant.pins().keySet());
    return Optional.of(
        Blocker.passing(
            Refusal.Reason.SWITCH_UNREACHABLE,
            ("tenant %s can take no commit: it has %d live versions, since %s may still stamp old"
                    + " ones. Bring those edges back, or give up the packets that enter there:"
                    + " hitless switch evict %s")
                .formatted(tenant.id(), LiveSlice.MAX_ROWS, named(edges), edges.getFirst())));
  }

  /** Its rules get their labels when it is worked out again, against the fabric that has them. */
  private Optional<Stop> stopForUnderlay(ResolvedChange.Edits edits) {
    var unrouted = new TreeSet<SwitchId>();
    for (Edit edit : edits.difference().edits().values()) {
      if (edit.put().isWide() && edit.put().labels().get(SwitchLabels.UNLABELLED)) {
        for (Rule rule : edit.put().rules()) {
          if (rule.action() instanceof Action.Towards to && to.label() == SwitchLabels.UNLABELLED) {
            unrouted.add(to.target());
          }
        }
      }
    }
    if (unrouted.isEmpty()) {
      return Optional.empty();
    }
    sessions.wantedTargets().addAll(unrouted);
    return Optional.of(
        new Stop(
            Blocker.passing(
                Refusal.Reason.TIMED_OUT,
                "the underlay got no routes to "
                    + named(List.copyOf(unrouted))
                    + " in time. Try again")));
  }

  /** Its prepare would be declined until its deadline, and hold up the tenant's other commits. */
  private Optional<Stop> stopForMissingLinks(ResolvedChange.Edits edits) {
    Fabric fabric = replica.ledger().fabric();
    for (var each : edits.difference().edits().entrySet()) {
      SwitchId from = each.getKey();
      if (!each.getValue().put().isWide()) {
        continue;
      }
      for (int label : each.getValue().put().labels().stream().toArray()) {
        SwitchId to =
            label == SwitchLabels.UNLABELLED ? from : fabric.labels().names().get(label - 1);
        if (!fabric.joins(from, to) && !edits.basis().policy().sliceOn(from).labels().get(label)) {
          return Optional.of(
              new Stop(
                  Blocker.passing(
                      Refusal.Reason.TIMED_OUT,
                      "%s sends towards %s, and no links of the fabric lead there. Add them first"
                          .formatted(from, to))));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Routes stay when no way is left, so a rule that begins to send towards a switch needs an open
   * link at both ends of its way. One that sends there already has a cut path.
   */
  private Optional<Stop> stopForClosedEnds(Tenant tenant, ResolvedChange.Edits edits) {
    SwitchLabels labels = replica.ledger().fabric().labels();
    var closed = new TreeSet<SwitchId>();
    for (var each : edits.difference().edits().entrySet()) {
      SwitchId from = each.getKey();
      if (each.getValue().put().isWide() && !replica.ledger().goesOnWithout(from)) {
        BitSet targets = each.getValue().put().labels();
        targets.clear(SwitchLabels.UNLABELLED);
        if (targets.stream()
            .anyMatch(to -> hasOnlyClosedLinks(from) || hasOnlyClosedLinks(labels.nameOf(to)))) {
          // It reads the whole slice.
          targets.andNot(tenant.committed().sliceOn(from).labels());
        }
        targets.stream()
            .mapToObj(labels::nameOf)
            .filter(
                to -> !edits.result().sliceOn(to).isEmpty() && !replica.ledger().goesOnWithout(to))
            .flatMap(to -> Stream.of(from, to))
            .filter(this::hasOnlyClosedLinks)
            .forEach(closed::add);
      }
    }
    return stopFor(List.copyOf(closed), tenant);
  }

  private boolean hasOnlyClosedLinks(SwitchId id) {
    Map<Integer, Fabric.LinkEnd> links = replica.ledger().fabric().require(id).links();
    return !links.isEmpty()
        && links.entrySet().stream()
            .allMatch(
                link ->
                    mayBeClosed(new Port(id, link.getKey()))
                        || mayBeClosed(link.getValue().peer()));
  }

  private boolean mayBeClosed(Port end) {
    return sessions.cablingReports().isUnproven(end)
        || replica.ledger().isUnready(end.switchId(), end.number());
  }

  /** A begin makes a leftover of every switch that it names (rule 2), so it waits for dead ones. */
  private Optional<Stop> stopForUnreachable(Call call, Tenant tenant, ResolvedChange.Edits edits) {
    return stopFor(unreachable(call, tenant, edits), tenant);
  }

  private Optional<Stop> stopFor(List<SwitchId> switches, Tenant tenant) {
    return switches.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Stop(unreachableObstacle(switches, tenant, sessions, replica.ledger()), switches));
  }

  /** What the wave needs if these edits are its last step. */
  static NeededSwitches neededFor(
      Call call, Tenant tenant, ResolvedChange.Edits edits, Ledger ledger) {
    Policy base = edits.basis().policy();
    Collection<SwitchId> touched =
        base.version().equals(tenant.version())
            ? edits.difference().edits().keySet()
            : tenant.committed().switchesThatDifferFrom(edits.result());
    return ledger
        .neededFor(tenant, edits.result(), touched)
        .keepingAWayBackTo(() -> Optional.of(base).filter(_ -> call.getConfirmWithinMs() != 0));
  }

  private List<SwitchId> unreachable(Call call, Tenant tenant, ResolvedChange.Edits edits) {
    Change difference = edits.difference();
    Policy result = edits.result();
    Fabric fabric = replica.ledger().fabric();
    NeededSwitches needs = neededFor(call, tenant, edits, replica.ledger());
    SortedSet<SwitchId> needed = needs.awaited(sessions::isAbsent);
    needed.removeIf(sessions::isUp);
    needed.addAll(sessions.restartingUnder(result));
    needed.addAll(sessions.cablingReports().closedTo(tenant.committed(), difference));
    needed.addAll(sessions.witnesses().awaitedFor(tenant));
    for (SwitchId unready : replica.ledger().unreadyAround(difference.edits().keySet())) {
      if (replica.ledger().goesOnWithout(unready)) {
        continue;
      }
      Edit edit = difference.edits().get(unready);
      IntPredicate mayBeClosed = port -> replica.ledger().isUnready(unready, port);
      // A packet that comes in by an open port is lost too, if it is to leave by a closed one.
      boolean sendsOn = result.sliceOn(unready).sendsTo(mayBeClosed);
      boolean sentTo =
          fabric.require(unready).links().entrySet().stream()
              .filter(link -> sendsOn || mayBeClosed.test(link.getKey()))
              .map(link -> link.getValue().peer())
              .anyMatch(
                  peer -> {
                    Edit there = difference.edits().get(peer.switchId());
                    return there != null && there.put().sendsTo(port -> port == peer.number());
                  });
      // Packets to a switch that has no rule for them are dropped, whether or not it is cut off.
      boolean losesNothing =
          replica.ledger().isolatedSwitches().contains(unready)
              && result.sliceOn(unready).isEmpty();
      // An absent edge is surveyed, and so opens its links, before it gets the new stamp.
      boolean getsRules =
          edit != null
              && !edit.put().isEmpty()
              && !(sessions.isAbsent(unready) && needs.of(unready) == NeededSwitches.Need.MAY_LAG);
      if ((sentTo && !losesNothing) || getsRules) {
        needed.add(unready);
      }
    }
    return List.copyOf(needed);
  }

  static Blocker unreachableObstacle(
      List<SwitchId> switches, Tenant tenant, AgentSessions sessions, Ledger ledger) {
    String wayOut = BlockedSwitchAdvice.past(switches, tenant, ledger);
    Optional<String> why = SwitchState.explain(switches.stream().map(sessions::stateOf).toList());
    if (why.isPresent()) {
      return Blocker.passing(
          Refusal.Reason.SWITCH_UNREACHABLE,
          "this change needs " + named(switches) + ", but " + why.get() + wayOut);
    }
    List<SwitchId> witnesses = sessions.witnesses().awaitedFor(tenant);
    if (witnesses.stream().anyMatch(switches::contains)) {
      return Blocker.passing(
          Refusal.Reason.SWITCH_UNREACHABLE,
          ("this change needs %s. Too few switches have shown their tables since all controllers started, and if"
                  + " their disks were old, tenant %s may have had later commits. Bring one back, or, if the disks were current: hitless switch evict %s")
              .formatted(named(switches), tenant.id(), witnesses.getFirst()));
    }
    List<SwitchId> silent =
        switches.stream().filter(id -> !sessions.isUp(id) || !ledger.isUnready(id)).toList();
    if (silent.isEmpty()) {
      return Blocker.passing(
          Refusal.Reason.TIMED_OUT,
          "this change needs links of "
              + named(switches)
              + ", which answers, but has yet to open them again. See: hitless switch show "
              + switches.getFirst()
              + wayOut);
    }
    return Blocker.passing(
        Refusal.Reason.SWITCH_UNREACHABLE,
        "this change needs "
            + named(silent)
            + ", which could not be reached in time. Try again later, or move the tenant off: hitless switch show "
            + silent.getFirst()
            + wayOut);
  }

  static String named(List<SwitchId> switches) {
    String first =
        switches.stream().limit(MAX_NAMED).map(SwitchId::value).collect(Collectors.joining(", "));
    return switches.size() > MAX_NAMED
        ? first + " and " + (switches.size() - MAX_NAMED) + " more"
        : first;
  }
}
