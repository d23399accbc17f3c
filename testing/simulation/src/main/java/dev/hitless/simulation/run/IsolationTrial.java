package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.ledger.state.Ownership;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.RouteWalks;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.fault.Starvation;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.workload.Administrator;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Switches go dark or are taken out, miss commits, and come back in every way. Test packets pass
 * through a dark switch all the same, so a link that is open too early shows.
 */
final class IsolationTrial {
  private static final long LONGEST_PAUSE_MICROS = 10 * SECOND;
  private static final long NOTICED_MICROS = 15 * SECOND;
  private static final long RETURN_MICROS = 5 * SECOND;
  private static final int BATCHES_TO_RETURN = 20;

  /** How a switch comes back. */
  private enum Return {
    BLANK,
    WITH_SAVED_FLOWS,
    INTACT,
    INTACT_BEFORE_ITS_AGENT
  }

  private final Cluster cluster;
  private final Referee referee;
  private final Operators operators;
  private final Administrator administrator;
  private final Settling settling;
  private final Engine engine;
  private final Dice dice;
  private int rules;

  IsolationTrial(
      Cluster cluster,
      Referee referee,
      Operators operators,
      Administrator administrator,
      Settling settling) {
    this.cluster = cluster;
    this.referee = referee;
    this.operators = operators;
    this.administrator = administrator;
    this.settling = settling;
    engine = cluster.engine();
    dice = engine.dice();
  }

  /** Returns how long after the storm's end that may last. */
  long strikeDuringTheStorm() {
    long stormMicros = cluster.scenario().stormMicros();
    for (int left = cluster.scenario().isCalm() ? 0 : dice.between(1, 4); left > 0; left--) {
      SwitchNode target = dice.oneOf(cluster.sites());
      long micros = dice.spread(SECOND / 2, 6 * SECOND);
      Runnable fault =
          dice.percent(50) ? () -> darken(target, true, micros) : () -> takeOut(target, micros);
      engine.after(stormMicros * dice.between(0, 80) / 100, fault);
    }
    return 8 * SECOND;
  }

  private void takeOut(SwitchNode target, long micros) {
    cluster.markTroubled(target);
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    engine.after(micros, () -> administrator.isolate(target.id(), Isolation.Stage.IN));
  }

  /** An operator's word may have been lost in the storm. */
  void endTakingOut() {
    BooleanSupplier isOver = () -> awaitingOperator().isEmpty();
    for (int attempt = 0; attempt < 20 && !isOver.getAsBoolean(); attempt++) {
      awaitingOperator().forEach(id -> administrator.isolate(id, Isolation.Stage.IN));
      engine.runUntil(isOver, SECOND);
    }
  }

  private List<SwitchId> awaitingOperator() {
    return cluster.scenario().switchIds().stream()
        .filter(
            id ->
                stageOf(id) == Isolation.Stage.LEAVING
                    || stageOf(id) == Isolation.Stage.AWAITING_REBOOT)
        .toList();
  }

  void play(long turn) {
    List<SwitchNode> used =
        cluster.sites().stream().filter(each -> !tenantsAt(each).isEmpty()).toList();
    SwitchNode target = dice.oneOf(used.isEmpty() ? cluster.sites() : used);
    cluster.markTroubled(target);
    takeOutBesideAMuteNeighbour(target);
    settling.await("after " + target + " was taken out beside a mute neighbour");
    returnOverASlowPath(target);
    settling.await("after " + target + " returned over a slow path");
    for (int left = 2; left > 0; left--) {
      returnBesideACommit(target);
      settling.await("after " + target + " returned beside a commit");
    }
    returnBlankBesideACommit(target);
    settling.await("after " + target + " returned blank beside a commit");
    returnBesideAMuteNeighbour(target);
    settling.await("after " + target + " returned beside a mute neighbour");
    switch ((int) (turn % 4)) {
      case 0 -> pauseAMuteSwitch(target);
      case 1 -> rebootAsPlanned(target);
      case 2 -> startUnprovenBeside(target);
      default -> {
        returnBesideAnOpenWave(target);
        settling.await("after " + target + " returned beside an open wave");
        rebootUnderOverload(target);
      }
    }
    settling.await("before " + target + " went dark");
    if (turn % 4 != 2) {
      goOnWithout(target);
      settling.await("after " + target + " came back");
    }
  }

  /** Those whose packets can get there. */
  private List<TenantHistory> tenantsAt(SwitchNode site) {
    return referee.histories().stream()
        .filter(tenant -> tenant.reaches(tenant.latest(), site.id()))
        .toList();
  }

  /** That link stays open, so commits whose packets could take it must not go on. */
  private void takeOutBesideAMuteNeighbour(SwitchNode target) {
    var links = List.copyOf(cluster.scenario().cabling().require(target.id()).links().values());
    for (SwitchNode mute : List.of(target, cluster.site(dice.oneOf(links).peer().switchId()))) {
      mute.unattended().lastFor(8 * SECOND);
      mute.killAgents();
    }
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    engine.runUntil(() -> isIsolated(target), 6 * SECOND);
    for (TenantHistory tenant : tenantsAt(target)) {
      operators.submitWithin(tenant, Operators.nextRule(target.id(), rules++), 500);
    }
    engine.runUntil(() -> !target.unattended().isOn(), 8 * SECOND);
    endTakingOut();
  }

  /** Its digests are then always a little old, while commits go on without it. */
  private void returnOverASlowPath(SwitchNode target) {
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    requireShutOut(target, 2 * SECOND);
    target.host().slow().lastFor(3 * SECOND);
    administrator.isolate(target.id(), Isolation.Stage.IN);
    for (int left = 30; left > 0 && isIsolated(target); left--) {
      tenantsAt(target).stream().findFirst().ifPresent(tenant -> change(tenant, target));
      engine.runFor(SECOND / 10);
    }
  }

  /** The record of its return may come just before that of a commit which goes on without it. */
  private void returnBesideACommit(SwitchNode target) {
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    requireShutOut(target, 2 * SECOND);
    engine.runFor(SECOND / 2);
    TenantHistory tenant = dice.oneOf(referee.histories());
    Ownership ownership = referee.ledger().ownership();
    ControllerNode owner =
        cluster.controller(ownership.owners().get(ownership.shardOf(tenant.id())));
    cluster.network().cut(owner.host(), target.host()).lastFor(2 * SECOND);
    change(tenant, target);
    engine.runFor(SECOND / 50);
    owner.proposalsStray().lastFor(SECOND / 5);
    administrator.isolate(target.id(), Isolation.Stage.IN);
    engine.runFor(2 * SECOND);
  }

  /** A commit goes on without it after it was found blank, and before a link has answered it. */
  private void returnBlankBesideACommit(SwitchNode target) {
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    requireShutOut(target, 2 * SECOND);
    darken(target, false, SECOND, Return.BLANK);
    target.unplugAllCables(SECOND + dice.between(80, 120) * MILLISECOND);
    engine.runFor(SECOND + SECOND / 20);
    cluster
        .controllers()
        .forEach(node -> cluster.network().cut(node.host(), target.host()).lastFor(SECOND));
    tenantsAt(target).forEach(tenant -> change(tenant, target));
    engine.runFor(3 * SECOND);
  }

  /** That neighbour has closed its link, and can't open it. The underlay must not count on it. */
  private void returnBesideAMuteNeighbour(SwitchNode target) {
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    requireShutOut(target, 2 * SECOND);
    Fabric cabling = cluster.scenario().cabling();
    SwitchNode mute =
        cluster.site(
            dice.oneOf(List.copyOf(cabling.require(target.id()).links().values()))
                .peer()
                .switchId());
    cluster.markTroubled(mute);
    mute.unattended().lastFor(3 * RETURN_MICROS);
    mute.killAgents();
    if (dice.percent(50)) {
      darken(target, false, SECOND, Return.BLANK);
    } else {
      administrator.isolate(target.id(), Isolation.Stage.IN);
    }
    engine.runFor(2 * RETURN_MICROS);
    Check.SETTLES.require(
        !isIsolated(target), () -> mute + " is mute, and keeps " + target + " out");
    SwitchLabels labels = referee.ledger().fabric().labels();
    var walks = new RouteWalks(cluster, labels);
    Fabric rest = cabling.toBuilder().remove(mute.id()).build();
    for (Fabric.Switch from : rest.switches()) {
      for (Fabric.Switch to : rest.switches()) {
        Check.UNDERLAY_CARRIES.require(
            from.id().equals(to.id())
                || !labels.isTarget(to.id())
                || !rest.joins(from.id(), to.id())
                || !rest.joins(from.id(), target.id())
                || walks.walk(from.id(), to.id()).isPresent(),
            () ->
                "%s has no way to %s, though only %s is mute".formatted(from.id(), to.id(), mute));
      }
    }
    engine.runUntil(() -> !mute.unattended().isOn(), 3 * RETURN_MICROS);
  }

  private void change(TenantHistory tenant, SwitchNode target) {
    operators.submitWithin(tenant, Operators.nextRule(target.id(), rules++), 5_000);
  }

  /** Its neighbours' agents may be new, and so ask more often than usual. */
  private void pauseAMuteSwitch(SwitchNode target) {
    long muteMicros = 2 * NOTICED_MICROS + LONGEST_PAUSE_MICROS;
    target.unattended().lastFor(muteMicros);
    target.killAgents();
    engine.after(
        NOTICED_MICROS + dice.between(0, 2_400) * MILLISECOND,
        () -> {
          if (dice.percent(50)) {
            cluster.sites().stream().filter(each -> each != target).forEach(SwitchNode::startAgent);
          }
          target.frozen().lastFor(LONGEST_PAUSE_MICROS);
        });
    Check.ONLY_THE_DARK_ARE_ISOLATED.require(
        !engine.runUntil(() -> !referee.ledger().isolations().all().isEmpty(), muteMicros),
        () -> target + " was only mute and paused, yet " + referee.ledger().isolations().all());
  }

  private void rebootAsPlanned(SwitchNode target) {
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    requireShutOut(target, 2 * SECOND);
    engine.runFor(SECOND);
    Check.COMMITS_PASS_THE_ISOLATED.require(
        isIsolated(target), () -> target + " is back before its reboot");
    long offMicros = 3 * SECOND;
    darken(target, dice.percent(50), offMicros, Return.BLANK);
    requireMadeAtOnce(target);
    engine.runUntil(() -> !target.frozen().isOn(), offMicros);
    requireReturn(target);
  }

  /** A wave that changes it waits for another switch, for as long as a return may take. */
  private void returnBesideAnOpenWave(SwitchNode target) {
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    requireShutOut(target, 2 * SECOND);
    SwitchNode late = dice.oneOf(cluster.sites().stream().filter(each -> each != target).toList());
    cluster.markTroubled(late);
    late.frozen().lastFor(RETURN_MICROS + SECOND);
    var both = new ArrayList<>(Operators.addingRule(target.id(), rules++).put());
    both.addAll(Operators.addingRule(late.id(), rules++).put());
    operators.submitWithin(dice.oneOf(referee.histories()), Amendment.putting(both), 10_000);
    engine.runFor(SECOND / 10);
    administrator.isolate(target.id(), Isolation.Stage.IN);
    Check.OVERLOAD_KEEPS_NO_SWITCH_OUT.require(
        engine.runUntil(() -> !isIsolated(target), RETURN_MICROS),
        () -> target + " is right, and a wave that waits for " + late + " keeps it out");
    engine.runUntil(() -> !late.frozen().isOn(), 2 * RETURN_MICROS);
  }

  /** Every pass through a controller takes long, and some wave that changes it is always open. */
  private void rebootUnderOverload(SwitchNode target) {
    administrator.isolate(target.id(), Isolation.Stage.LEAVING);
    requireShutOut(target, 2 * SECOND);
    long offMicros = 2 * SECOND;
    darken(target, dice.percent(50), offMicros, Return.BLANK);
    int batchMs = dice.oneOf(500, 1_000);
    long allowedMicros = offMicros + BATCHES_TO_RETURN * batchMs * MILLISECOND;
    long endMicros = engine.nowMicros() + allowedMicros;
    Starvation.ofDeciders(cluster, allowedMicros, batchMs / 4);
    cluster
        .controllers()
        .forEach(node -> node.slowSyncs().lastFor(allowedMicros, batchMs * MILLISECOND / 2));
    while (isIsolated(target) && engine.nowMicros() < endMicros) {
      referee.histories().forEach(tenant -> change(tenant, target));
      engine.runFor(batchMs * MILLISECOND);
    }
    Check.OVERLOAD_KEEPS_NO_SWITCH_OUT.require(
        !isIsolated(target), () -> target + " has rebooted, and is still isolated");
    engine.runUntil(() -> engine.nowMicros() > endMicros + SECOND, allowedMicros);
  }

  private void startUnprovenBeside(SwitchNode target) {
    long offMicros = 2 * NOTICED_MICROS;
    darken(target, dice.percent(50), offMicros);
    cluster.controllers().forEach(ControllerNode::crash);
    if (dice.percent(50)) {
      // The whole site has lost its power.
      for (SwitchNode other : cluster.sites()) {
        if (other != target) {
          cluster.markTroubled(other);
          other.killAgents();
          other.reboot();
          other.startAgent();
        }
      }
    }
    cluster.log().recordUnprovenStart();
    cluster.controllers().forEach(ControllerNode::start);
    // The time counts from when its neighbours' agents have dialled again.
    engine.runFor(SECOND / 2);
    engine.runUntil(
        () ->
            cluster.runningControllers().stream()
                .allMatch(each -> each.core().switchesAwaitedByHold().size() <= 1),
        10 * SECOND);
    Check.COMMITS_PASS_THE_ISOLATED.require(
        engine.runUntil(() -> !referee.ledger().quarantines().isHeld(), NOTICED_MICROS),
        () -> target + " is dark, and the hold goes on");
    Check.STALE_SWITCH_IS_CUT_OFF.require(
        referee.ledger().distrusts(target.id()), () -> target + " is unheard, and trusted");
    engine.runUntil(() -> !target.frozen().isOn(), offMicros);
  }

  private void goOnWithout(SwitchNode target) {
    long offMicros = NOTICED_MICROS + 5 * SECOND;
    darken(target, dice.percent(50), offMicros);
    requireShutOut(target, NOTICED_MICROS);
    for (int left = dice.between(1, 3); left > 0; left--) {
      requireMadeAtOnce(target);
    }
    // Some of these are refused, and some take attachments from one tenant to another.
    for (int left = dice.between(0, 12); left > 0; left--) {
      operators.submitAny(dice.oneOf(referee.histories()));
      engine.runFor(dice.spread(MILLISECOND, SECOND / 4));
    }
    engine.runUntil(() -> !target.frozen().isOn() && !target.unattended().isOn(), 2 * offMicros);
    requireReturn(target);
  }

  /** One tenant keeps changing it meanwhile, so that it is a leftover at any moment. */
  private void requireReturn(SwitchNode target) {
    TenantHistory tenant = dice.oneOf(referee.histories());
    boolean isBusy = dice.percent(50);
    long endMicros = engine.nowMicros() + RETURN_MICROS;
    while (isIsolated(target) && engine.nowMicros() < endMicros) {
      if (isBusy && operators.unansweredCount() < 4) {
        change(tenant, target);
      }
      engine.runFor(2 * MILLISECOND);
    }
    // It may have been dark in the storm too, and is then held out for longer.
    Check.SETTLES.require(
        engine.runUntil(() -> !isIsolated(target), cluster.scenario().isCalm() ? 0 : 16 * SECOND),
        () -> target + " is back, and still isolated");
  }

  /** The time counts from when the path to it is no longer slow, since routes take many rounds. */
  private void requireShutOut(SwitchNode target, long withinMicros) {
    Check.COMMITS_PASS_THE_ISOLATED.require(
        engine.runUntil(
            () -> isIsolated(target) && referee.ledger().isolatedSwitches().closing().isEmpty(),
            withinMicros + target.host().slow().remainingMicros()),
        () -> target + " is not isolated");
  }

  /** Tables may be full. */
  private void requireMadeAtOnce(SwitchNode target) {
    Conversation commit =
        operators.submitWithin(
            dice.oneOf(referee.histories()), Operators.addingRule(target.id(), rules++), 2_000);
    engine.runUntil(() -> commit.answer().isPresent(), 3 * SECOND);
    Answer answer = commit.answer().orElse(Answer.getDefaultInstance());
    Check.COMMITS_PASS_THE_ISOLATED.require(
        answer.hasCommitted() || answer.getRefused().getReason() == Refusal.Reason.TABLE_FULL,
        () -> target + " is isolated, and " + commit + " was answered with " + answer);
  }

  private void darken(SwitchNode target, boolean losesCarriers, long micros) {
    darken(target, losesCarriers, micros, dice.oneOf(List.of(Return.values())));
  }

  private void darken(SwitchNode target, boolean losesCarriers, long micros, Return how) {
    engine.note(
        "FAULT", () -> "%s goes dark for %d us, and returns %s".formatted(target, micros, how));
    cluster.markTroubled(target);
    List<Flow> saved = target.flows();
    target.killAgents();
    target.frozen().lastFor(micros);
    target.unattended().lastFor(micros + (how == Return.INTACT_BEFORE_ITS_AGENT ? SECOND : 0));
    if (losesCarriers) {
      target.unplugAllCables(micros);
    }
    if (how == Return.BLANK || how == Return.WITH_SAVED_FLOWS) {
      engine.after(
          micros - 1,
          () -> {
            target.reboot();
            if (how == Return.WITH_SAVED_FLOWS) {
              target.stranger().restore(saved);
            }
          });
    }
  }

  private boolean isIsolated(SwitchNode target) {
    return referee.ledger().isolatedSwitches().contains(target.id());
  }

  private Isolation.Stage stageOf(SwitchId id) {
    return referee.ledger().isolations().stageOf(id);
  }
}
