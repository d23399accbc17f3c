package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.Rest;
import dev.hitless.simulation.check.RestoreWatch;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.AgentProcess;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.cluster.Host;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Intent;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.workload.Administrator;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.Optional;

/** One last trial of a settled cluster. */
record Finale(
    Cluster cluster,
    Referee referee,
    Operators operators,
    Administrator administrator,
    Settling settling,
    RestoreWatch.Backup backup) {
  enum Kind {
    IDLE,
    RESTART_CONTROLLER,
    RESTART_AGENTS,
    UPGRADE_AGENTS,
    UPGRADE_AGENTS_UNDER_WIDE_COMMITS,
    REDIAL_UNDER_COMMITS,
    REBOOT_UNDER_TRAFFIC,
    REBOOT,
    RESTART_WITH_NO_CONTROLLER,
    CLONE,
    UNCABLED_LINK,
    RESTORE_SWAPPED_ATTACHMENTS,
    FILL_A_TABLE,
    OUTRUN_COLLECTION,
    DEAD_SWITCH,
    HUNG_SWITCH,
    FAILED_COMMITS,
    PARTIAL_CUT,
    HEALTH,
    STALLED_TRANSIT_SWITCH,
    ONE_STRAY_EPOCH,
    OLD_DISKS,
    OLD_DISKS_AND_SILENT_EDGES,
    FORCED_START,
    RESTORE_BACKUP,
    EMPTY_EVERY_TENANT
  }

  /** Longer than any stream's end takes to be noticed. */
  private static final long AFTERMATH_MICROS = 6 * SECOND;

  private static final long DEAD_MICROS = 7 * SECOND;

  /** A seed that would have drawn the chosen kind runs as it does without the choice. */
  void play(Optional<Kind> chosen) {
    Engine engine = cluster.engine();
    Kind kind = chosen.orElse(engine.dice().oneOf(List.of(Kind.values())));
    engine.note("scenario", () -> "finale " + kind);
    engine.coverage().add(kind, 1);
    SwitchNode switchNode = engine.dice().oneOf(cluster.sites());
    var rollback = new LedgerRollback(cluster, referee, operators, administrator);
    administrator.stopWatching();
    switch (kind) {
      case IDLE -> idle();
      case RESTART_CONTROLLER -> hold(Rest.Demand.QUIET_HANDOVER, this::restartController);
      case RESTART_AGENTS ->
          hold(Rest.Demand.QUIET_HANDOVER, () -> cluster.sites().forEach(SwitchNode::killAgents));
      case UPGRADE_AGENTS ->
          hold(Rest.Demand.QUIET_HANDOVER, () -> cluster.sites().forEach(SwitchNode::startAgent));
      case UPGRADE_AGENTS_UNDER_WIDE_COMMITS -> {
        emptyEveryTenant();
        cluster.engine().runFor(AFTERMATH_MICROS);
        new RollingAgentUpgrade(cluster, operators).play(engine.dice().oneOf(referee.histories()));
        settling.await("after the agents' upgrades");
      }
      case REDIAL_UNDER_COMMITS ->
          new RepeatedFaults(this, cluster)
              .redialUnderCommits(engine.dice().oneOf(referee.histories()));
      case REBOOT_UNDER_TRAFFIC -> new RepeatedFaults(this, cluster).rebootUnderTraffic();
      case REBOOT -> reboot(switchNode);
      case RESTART_WITH_NO_CONTROLLER -> restartWithNoController(switchNode);
      case CLONE -> outlastClone(switchNode);
      case UNCABLED_LINK -> new UncabledLink(this, cluster).play(switchNode);
      case RESTORE_SWAPPED_ATTACHMENTS -> restoreSwappedAttachments(switchNode);
      case FILL_A_TABLE -> fillAndPassOn(switchNode, engine.dice().oneOf(referee.histories()));
      case OUTRUN_COLLECTION -> outrunCollection(engine.dice().oneOf(referee.histories()));
      case DEAD_SWITCH -> workAround(switchNode);
      case FAILED_COMMITS -> {
        engine.runFor(AFTERMATH_MICROS);
        new FailedCommits(this).play();
      }
      case PARTIAL_CUT -> new PartialCut(this, cluster).play();
      case HUNG_SWITCH -> new HungSwitch(this, cluster).play(switchNode);
      case HEALTH -> new HealthTrial(this).play();
      case STALLED_TRANSIT_SWITCH -> new StalledTransit(this, cluster).play();
      case ONE_STRAY_EPOCH -> quarantine(switchNode);
      case OLD_DISKS -> rollback.fromOldDisks();
      case OLD_DISKS_AND_SILENT_EDGES -> loseACommitThatOnlyEdgesSaw(rollback, switchNode);
      case FORCED_START -> rollback.byForcedStart();
      case RESTORE_BACKUP -> new BackupRestore(this).play();
      case EMPTY_EVERY_TENANT -> emptyEveryTenant();
    }
  }

  private void loseACommitThatOnlyEdgesSaw(LedgerRollback rollback, SwitchNode edge) {
    TenantHistory tenant = cluster.engine().dice().oneOf(referee.histories());
    emptyEveryTenant();
    attachEveryTenant(edge, List.of(tenant));
    int kept = cluster.log().size();
    requireCollected(operators.submit(tenant, Amendment.NOTHING, Stage.COLLECTED));
    rollback.besideASilentEdge(kept, tenant.id(), edge);
  }

  /** Shards still come back after a probation, which may list and write nothing. */
  private void idle() {
    hold(Rest.Demand.QUIET_HANDOVER, () -> new HealthTrial(this).awaitBalance(() -> {}));
    hold(Rest.Demand.IDLE, () -> {});
  }

  private void hold(Rest.Demand demand, Runnable disturbance) {
    cluster.engine().runFor(AFTERMATH_MICROS);
    referee.rest().demand(demand);
    disturbance.run();
    cluster.engine().runFor(2 * SECOND);
    settling.await("after the finale");
  }

  private void restartController() {
    ControllerNode node = cluster.engine().dice().oneOf(cluster.controllers());
    node.crash();
    cluster.engine().after(cluster.engine().dice().spread(1_000, SECOND), node::start);
  }

  private void restartAllControllers() {
    cluster.controllers().forEach(ControllerNode::crash);
    cluster.controllers().forEach(ControllerNode::start);
  }

  /** Tables that many writes have shaped must equal those that one rebuild makes. */
  private void reboot(SwitchNode switchNode) {
    cluster.engine().runFor(AFTERMATH_MICROS);
    List<String> before = Rest.canonical(switchNode.flows());
    switchNode.loseDisk().reboot();
    cluster.engine().runFor(SECOND);
    settling.await("and one more after " + switchNode + " rebooted", 4 * SECOND);
    List<String> after = Rest.canonical(switchNode.flows());
    Check.INCREMENTAL_EQUALS_RECOMPUTED.require(
        before.equals(after),
        () ->
            "a rebuild of %s lacks %s and adds %s"
                .formatted(switchNode, without(before, after), without(after, before)));
  }

  /** An agent that outlives its switch's tables puts them back by itself. */
  void restartWithNoController(SwitchNode switchNode) {
    cluster.engine().runFor(AFTERMATH_MICROS);
    List<String> before = Rest.canonical(switchNode.flows());
    for (ControllerNode controller : cluster.controllers()) {
      cluster.network().cut(controller.host(), switchNode.host()).lastFor(3 * SECOND);
    }
    switchNode.reboot();
    cluster.engine().runFor(2 * SECOND);
    List<String> after = Rest.canonical(switchNode.flows());
    Check.FOREIGN_WRITE_MENDED.require(
        before.equals(after),
        () -> "2 s after a restart, %s lacks %s".formatted(switchNode, without(before, after)));
    settling.await("after " + switchNode + " restarted with no controller in reach");
  }

  /** A new agent finds an older state, in which each tenant has the place that is now another's. */
  private void restoreSwappedAttachments(SwitchNode switchNode) {
    emptyEveryTenant();
    attachEveryTenant(switchNode, referee.histories());
    List<Flow> saved = switchNode.flows();
    emptyEveryTenant();
    attachEveryTenant(switchNode, referee.histories().reversed());
    switchNode.killAgents();
    switchNode.stranger().restore(saved);
    settling.await("after " + switchNode + " went back to its saved flows");
  }

  private void attachEveryTenant(SwitchNode switchNode, List<TenantHistory> tenants) {
    for (int i = 0; i < tenants.size(); i++) {
      var item = new Item(switchNode.id(), new Attachment(1, 1 + i, Attachment.NO_MAC));
      requireCollected(
          operators.submit(
              tenants.get(i), Amendment.replacingWith(List.of(item)), Stage.COLLECTED));
    }
  }

  private static List<String> without(List<String> flows, List<String> others) {
    return flows.stream().filter(flow -> !others.contains(flow)).toList();
  }

  /**
   * A blank switch with the same certificate and datapath id comes, at times to the one controller
   * that the original doesn't reach. Then the original's agent is down for a while. The clone must
   * come first: while the original is silent, nothing tells it from the original rebooted.
   */
  private void outlastClone(SwitchNode original) {
    Engine engine = cluster.engine();
    engine.runFor(AFTERMATH_MICROS);
    SwitchNode clone = original.twin();
    if (cluster.controllers().size() > 1 && engine.dice().percent(50)) {
      ControllerNode only = engine.dice().oneOf(cluster.controllers());
      for (ControllerNode each : cluster.controllers()) {
        Host cutOff = each == only ? original.host() : clone.host();
        cluster.network().cut(cutOff, each.host()).lastFor(3 * SECOND);
        cluster.network().cut(each.host(), cutOff).lastFor(3 * SECOND);
      }
    }
    AgentProcess impostor = clone.startAgentOf(original.id());
    engine.runFor(2 * SECOND);
    original.unattended().lastFor(3 * SECOND);
    original.killAgents();
    engine.runFor(3 * SECOND);
    settling.await("beside a clone of " + original);
    impostor.die();
  }

  /** With rules of one tenant, which stamps packets, so that its rules can't simply be replaced. */
  void fillEveryTable(TenantHistory tenant) {
    emptyEveryTenant();
    attachEveryTenant(cluster.sites().getFirst(), List.of(tenant));
    cluster.sites().forEach(switchNode -> fill(switchNode, tenant));
  }

  /** No room has leaked: one rule too many is refused, and exactly what is free can be had. */
  private int fill(SwitchNode switchNode, TenantHistory tenant) {
    int free = referee.ledger().fabric().require(switchNode.id()).capacity();
    for (TenantHistory each : referee.histories()) {
      free -= each.at(each.latest()).ruleCountOn(switchNode.id());
    }
    Answer tooMany =
        answerTo(
            operators.submit(
                tenant, Operators.filling(switchNode.id(), free + 1), Stage.COLLECTED));
    Check.TABLE_BOUNDS.require(
        isTableFull(tooMany),
        () -> "one rule more than " + switchNode + " has room for was answered with " + tooMany);
    requireCollected(
        operators.submit(tenant, Operators.filling(switchNode.id(), free), Stage.COLLECTED));
    return free;
  }

  /** Room that one tenant has just given up is waited for by the next, who gets it. */
  private void fillAndPassOn(SwitchNode switchNode, TenantHistory tenant) {
    Amendment filling = Operators.filling(switchNode.id(), fill(switchNode, tenant));
    Conversation emptying =
        operators.submit(tenant, Amendment.deleting(filling.put()), Stage.COMMITTED);
    // Not until all has settled, when the room would be free already.
    for (int ms = 0; ms < 10_000 && emptying.answer().isEmpty(); ms++) {
      cluster.engine().runFor(Engine.MILLISECOND);
    }
    TenantHistory next = cluster.engine().dice().oneOf(referee.histories());
    Answer answer = answerTo(operators.submit(next, filling, Stage.COLLECTED));
    Check.RIGHT_VERDICT.require(
        !answer.getRefused().getMessage().contains("did not make way in time"),
        () -> "nothing had failed, and a commit that waited for room was answered with " + answer);
  }

  /** Each new owner starts the grace period afresh, so live versions pile up to their bound. */
  private void outrunCollection(TenantHistory tenant) {
    for (int commit = 1; commit <= 2 * LiveSlice.MAX_ROWS; commit++) {
      operators.submitSmall(tenant);
      cluster.engine().runFor(operators.hotGapMicros());
      if (commit % 10 == 0) {
        restartAllControllers();
        cluster.engine().runFor(SECOND / 5);
      }
    }
    settling.await("after commits had outrun collection");
    outlastStalls(tenant);
  }

  /** A switch that keeps stalling stretches every grace period, which piles them up too. */
  private void outlastStalls(TenantHistory tenant) {
    SwitchNode transit = cluster.sites().getLast();
    emptyEveryTenant();
    attachEveryTenant(cluster.sites().getFirst(), List.of(tenant));
    requireCollected(operators.submit(tenant, Operators.filling(transit.id(), 1), Stage.COLLECTED));
    for (int commit = 0; commit < 3 * LiveSlice.MAX_ROWS; commit++) {
      if (commit % 8 == 0) {
        transit.frozen().lastFor(SECOND * 3 / 4);
      }
      operators.submit(tenant, Amendment.NOTHING, Stage.COMMITTED);
      cluster.engine().runFor(commit < 2 * LiveSlice.MAX_ROWS ? SECOND / 100 : SECOND / 8);
    }
    settling.await("after " + transit + " had kept stalling");
  }

  /** A dead switch stops no commit that leaves it alone or moves off it, and eviction frees all. */
  private void workAround(SwitchNode switchNode) {
    Engine engine = cluster.engine();
    engine.runFor(AFTERMATH_MICROS);
    switchNode.unattended().lastFor(DEAD_MICROS);
    switchNode.killAgents();
    engine.runFor(SECOND / 10);
    commitWithout(switchNode);
    settling.await("after " + switchNode + " came back");
    removeBesideASilentNeighbour(switchNode, engine.dice().oneOf(referee.histories()));
  }

  /** A dead edge still admits a revoked host, and its neighbour can't be told to close the link. */
  private void removeBesideASilentNeighbour(SwitchNode edge, TenantHistory tenant) {
    Engine engine = cluster.engine();
    var links = List.copyOf(cluster.scenario().cabling().require(edge.id()).links().values());
    SwitchNode neighbour = cluster.site(engine.dice().oneOf(links).peer().switchId());
    emptyEveryTenant();
    attachEveryTenant(edge, List.of(tenant));
    requireCollected(
        operators.submit(tenant, Operators.filling(neighbour.id(), 1), Stage.COLLECTED));
    edge.unattended().lastFor(DEAD_MICROS);
    edge.killAgents();
    engine.runFor(SECOND / 10);
    requireCommittedUnlessFull(operators.moveOff(tenant, edge.id()));
    administrator.removeThoughItMayHavePower(edge.id());
    engine.runFor(SECOND / 10);
    administrator.evict(edge.id());
    engine.runFor(2 * SECOND);

    neighbour.unattended().lastFor(DEAD_MICROS / 2);
    neighbour.killAgents();
    administrator.remove(edge.id());
    engine.runFor(SECOND);
    requireCommittedUnlessFull(operators.submit(tenant, Amendment.NOTHING, Stage.COMMITTED));
    administrator.putWholeFabric();
    settling.await("after " + edge + " was removed while " + neighbour + " was silent");
  }

  void commitWithout(SwitchNode switchNode) {
    Engine engine = cluster.engine();
    TenantHistory tenant = engine.dice().oneOf(referee.histories());
    requireCommittedUnlessFull(operators.submit(tenant, Amendment.NOTHING, Stage.COMMITTED));
    Conversation move = operators.moveOff(tenant, switchNode.id());
    boolean waitsForEviction = onlyThePinLeavesNoRow(tenant, switchNode.id());
    if (!waitsForEviction) {
      requireCommittedUnlessFull(move);
    }
    administrator.evict(switchNode.id());
    requireCommittedUnlessFull(move);
    Check.RIGHT_VERDICT.require(
        !waitsForEviction || move.answer().orElseThrow().hasCommitted(),
        () ->
            move
                + " fits once "
                + switchNode
                + " is evicted, and was answered with "
                + move.answer());
    operators.awaitCollection(move);
    Check.SETTLES.require(
        engine.runUntil(
            () -> referee.ledger().tenantOrUnborn(tenant.id()).live().size() == 1, 2 * SECOND),
        () -> switchNode + " is evicted, and " + tenant + "'s old versions are still live");
  }

  /**
   * A quarantine outlasts restarts and stops no other switch, and its end outlasts restarts too.
   */
  private void quarantine(SwitchNode switchNode) {
    Engine engine = cluster.engine();
    long ahead = referee.ledger().ownership().epoch().value() + 1_000_000;
    switchNode.takeStrayEpoch(engine.dice().oneOf(List.of(ahead, Long.MIN_VALUE + 1)));
    engine.runFor(SECOND);
    restartAllControllers();
    engine.runFor(AFTERMATH_MICROS);
    for (ControllerProcess process : cluster.runningControllers()) {
      for (SwitchNode other : cluster.sites()) {
        Check.ONE_AGENT_STOPS_NO_OTHER.require(
            process.core().reaches(other.id()) == (other != switchNode),
            () ->
                "%s has a stray epoch, and %s is wrong about %s"
                    .formatted(switchNode, process, other));
      }
    }
    TenantHistory tenant = engine.dice().oneOf(referee.histories());
    requireCommittedUnlessFull(operators.submit(tenant, Amendment.NOTHING, Stage.COMMITTED));
    administrator.release(List.of(switchNode.id()), false);
    settling.await("after " + switchNode + " was released");
    Check.ONE_AGENT_STOPS_NO_OTHER.require(
        !referee.ledger().ownership().epoch().isBefore(switchNode.storedEpoch()),
        () ->
            switchNode
                + " was released, and still has epoch "
                + switchNode.storedEpoch()
                + " on its disk");
  }

  /**
   * Whether moving off that switch fits only without the version that it pins. A slice that changes
   * needs a row for each live version in place of its one, and another unless it is emptied.
   */
  private boolean onlyThePinLeavesNoRow(TenantHistory history, SwitchId dead) {
    Intent before = history.at(history.latest());
    // Only an edge pins. Any other old version is collected within the time that the move is given.
    if (!before.isEdge(dead)) {
      return false;
    }
    int live = referee.ledger().tenantOrUnborn(history.id()).live().size();
    List<Item> gone = before.dependingOn(dead, referee.ledger().fabric());
    Intent after = before.after(Amendment.deleting(gone));

    boolean fitsNow = true;
    boolean fitsUnpinned = true;
    for (SwitchId id : gone.stream().map(Item::on).distinct().toList()) {
      int fresh = after.on(id).isEmpty() ? 0 : 1;
      long free = freeRows(cluster.site(id));
      fitsNow &= live - 1 + fresh <= free;
      fitsUnpinned &= fresh <= free;
    }
    return !fitsNow && fitsUnpinned;
  }

  private long freeRows(SwitchNode switchNode) {
    return referee.ledger().fabric().require(switchNode.id()).capacity()
        - switchNode.flows().stream()
            .filter(flow -> flow.table() == PipelineLayout.VERSIONS)
            .count();
  }

  /** Even a deletion needs a row in the table of versions, which may be full. */
  private void requireCommittedUnlessFull(Conversation commit) {
    cluster.engine().runUntil(() -> commit.answer().isPresent(), 2 * SECOND);
    Check.RIGHT_VERDICT.require(
        commit.answer().filter(answer -> answer.hasCommitted() || isTableFull(answer)).isPresent(),
        () -> commit + " needs no dead switch, and was answered with " + commit.answer());
  }

  static boolean isTableFull(Answer answer) {
    return answer.getRefused().getReason() == Refusal.Reason.TABLE_FULL;
  }

  void emptyEveryTenant() {
    referee.histories().stream()
        .map(
            tenant -> operators.submit(tenant, Amendment.replacingWith(List.of()), Stage.COLLECTED))
        .toList()
        .forEach(this::requireCollected);
  }

  private void requireCollected(Conversation commit) {
    Answer answer = answerTo(commit);
    Check.RIGHT_VERDICT.require(
        answer.getCommitted().getStage() == Stage.COLLECTED,
        () -> commit + " fits a healthy fabric, and was answered with " + answer);
  }

  private Answer answerTo(Conversation commit) {
    settling.await("after " + commit);
    return commit.answer().orElseThrow();
  }
}
