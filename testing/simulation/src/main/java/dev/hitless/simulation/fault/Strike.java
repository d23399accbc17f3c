package dev.hitless.simulation.fault;

import dev.hitless.controller.core.event.Event;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.simulation.cluster.AgentProcess;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.Host;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.workload.Administrator;
import java.util.List;

/** One fault's targets and length, and what each kind of fault does to them. */
record Strike(
    Cluster cluster,
    Administrator administrator,
    ControllerNode controller,
    SwitchNode switchNode,
    long micros) {

  void land(Fault fault) {
    switch (fault) {
      case CRASH_CONTROLLER -> crash(controller);
      case CRASH_CONTROLLER_AND_LOSE_DISK -> crashAndLoseDisk();
      case CRASH_ALL_CONTROLLERS -> cluster.controllers().forEach(this::crash);
      case UPGRADE_CONTROLLER -> upgrade();
      case REPLACE_CONTROLLER -> replace();
      case PAUSE_CONTROLLER -> controller.host().paused().lastFor(micros);
      case ISOLATE_CONTROLLER -> cutFromControllers(controller.host());
      case CUT_PEERS_ONE_WAY -> cutPeersOneWay();
      case CUT_BETWEEN_CONTROLLERS -> cutBetweenControllers();
      case CUT_FROM_SWITCH -> cutBothWays(controller.host(), target().host());
      case SLOW_CONTROLLER -> controller.host().slow().lastFor(micros);
      case SLOW_DISK ->
          controller
              .slowSyncs()
              .lastFor(
                  micros, cluster.engine().faultDice().oneOf(50, 300, 1_000) * Engine.MILLISECOND);
      case STICK_DECIDER -> controller.process().ifPresent(each -> each.stuck().lastFor(micros));
      case STARVE_ALL_CONTROLLERS -> Starvation.ofAllControllers(cluster, micros);
      case LAG_REPLICA -> controller.lagging().lastFor(micros);
      case SNAPSHOTS_ONLY -> controller.snapshotsOnly().lastFor(micros);
      case STRAY_PROPOSALS -> controller.proposalsStray().lastFor(micros);
      case REPEAT_OLD_RECORDS -> cluster.log().echoing().lastFor(micros);
      case WRONG_LEADER_HINTS -> controller.misled().lastFor(micros);
      case WRONG_CLOCK -> stepClock();
      case ELECTION -> cluster.log().elect();
      case CRASH_AGENT -> killAgents();
      case CRASH_AGENT_AND_LOSE_DISK -> killAgents().loseDisk();
      case STRAY_EPOCH -> administrator.releaseAfter(target().takeStrayEpoch(), micros);
      case OVERLAP_AGENT -> target().startAgent();
      case OVERLAP_PAUSED_AGENT -> pauseAgents().startAgent();
      case PAUSE_AGENT -> pauseAgents();
      case BREAK_OPENFLOW ->
          target().agents().forEach(agent -> agent.reconnectLeavingBehind(micros));
      case REDIAL -> target().agents().forEach(agent -> agent.redial(controller, micros));
      case WRONG_BRIDGE -> wrongBridge();
      case TWIN_SWITCH -> impersonate(switchNode.twin().withNewDatapath());
      case REPLACE_SWITCH -> replaceHardware();
      case FREEZE_SWITCH -> target().frozen().lastFor(micros);
      case HANG_AGENT_DISK -> target().hungDisk().lastFor(micros);
      case REBOOT_SWITCH -> target().reboot();
      case REBOOT_SWITCH_AND_LOSE_DISK -> killAgents().loseDisk().reboot();
      case UNPLUG_CABLE -> target().unplugCable(micros);
      case CUT_CONTROL -> cutFromControllers(target().host());
      case CUT_ORDERS -> cut(controller.host(), target().host());
      case CUT_REPORTS -> cut(target().host(), controller.host());
      case SLOW_CONTROL -> target().host().slow().lastFor(micros);
      case CORRUPT_RULE -> switchNode.stranger().corruptRule();
      case KEEP_CORRUPTING -> keepCorrupting();
      case FLUSH_TABLES -> target().stranger().flush();
      case RESTORE_SAVED_FLOWS -> restoreSavedFlows();
      case RESTART_WITH_SAVED_FLOWS -> restartWithSavedFlows();
      case EVICT -> administrator.evict(switchNode.id());
      case CHANGE_FABRIC -> administrator.changeFabric(switchNode.id());
      case RETIRE_SWITCH -> retire();
      case SPLIT_BRAIN -> splitBrain();
    }
  }

  private void stepClock() {
    Dice dice = cluster.engine().faultDice();
    ControllerNode node = cluster.withBadClock(controller);
    node.setClockErrorMs(
        dice.oneOf(1, -1) * 1_000L * dice.oneOf(4, 15, 3_600, 26 * 3_600, 400 * 86_400));
    cluster.engine().after(micros, () -> node.setClockErrorMs(0));
    if (dice.percent(40) && node.process().isPresent()) {
      node.crash();
      node.start();
    }
  }

  private void keepCorrupting() {
    Engine engine = cluster.engine();
    long overAtMicros = engine.nowMicros() + micros;
    long gapMicros = engine.faultDice().spread(1 + micros / 200, 1 + micros / 2);
    engine.repeat(
        () -> gapMicros, () -> engine.nowMicros() < overAtMicros, target().stranger()::corruptRule);
  }

  private void restoreSavedFlows() {
    List<Flow> saved = target().flows();
    cluster.engine().after(micros, () -> switchNode.stranger().restore(saved));
  }

  /** A switch that is frozen meanwhile stands for one whose agent waits for flow-restore-wait. */
  private void restartWithSavedFlows() {
    restoreSavedFlows();
    long restoringMicros = cluster.engine().faultDice().spread(1, micros);
    cluster
        .engine()
        .after(
            micros - restoringMicros,
            () -> {
              switchNode.reboot();
              if (cluster.engine().faultDice().percent(50)) {
                switchNode.frozen().lastFor(restoringMicros + 1);
              }
            });
  }

  private void wrongBridge() {
    Dice dice = cluster.engine().faultDice();
    SwitchNode bridge =
        dice.oneOf(cluster.sites().stream().filter(each -> each != switchNode).toList());
    if (dice.percent(40)) {
      bridge.loseDisk().reboot();
    }
    impersonate(bridge);
  }

  /** Only if the fabric gives the datapath ids. Otherwise whoever comes first is believed. */
  private void impersonate(SwitchNode on) {
    if (administrator.givesDatapaths()) {
      if (cluster.engine().faultDice().percent(50)) {
        killAgents();
      }
      cluster.engine().after(micros, on.startAgentOf(switchNode.id())::die);
    }
  }

  private void replaceHardware() {
    if (!administrator.givesDatapaths()) {
      target().loseDisk().withNewDatapath().reboot();
      cluster.engine().after(micros / 4, () -> administrator.keepReplaced(switchNode));
    }
  }

  private void retire() {
    target().agents().forEach(AgentProcess::reconnect);
    cutFromControllers(switchNode.host());
    administrator.retire(switchNode.id(), micros);
  }

  private void splitBrain() {
    Engine engine = cluster.engine();
    cutFromControllers(controller.host());
    long delay = engine.faultDice().percent(30) ? 0 : engine.faultDice().between(0, (int) micros);
    var rest = new Strike(cluster, administrator, controller, switchNode, micros - delay);
    engine.after(delay, rest::leaveToZombie);
  }

  private void leaveToZombie() {
    for (ControllerNode peer : cluster.controllers()) {
      if (peer != controller) {
        cut(peer.host(), target().host());
      }
    }
    if (cluster.engine().faultDice().percent(60)) {
      switchNode.loseDisk().reboot();
    }
  }

  private SwitchNode target() {
    cluster.markTroubled(switchNode);
    return switchNode;
  }

  private void crash(ControllerNode node) {
    node.crash();
    cluster.engine().after(micros, node::start);
  }

  private void crashAndLoseDisk() {
    crash(controller);
    controller.wipeDisk();
  }

  private void upgrade() {
    long overAtMicros = cluster.engine().nowMicros() + micros;
    controller
        .process()
        .ifPresent(
            process ->
                process.ask(
                    id -> new Event.HandOver(id, micros / Engine.MILLISECOND),
                    _ -> {
                      if (cluster.engine().nowMicros() < overAtMicros) {
                        controller.crash();
                      }
                    }));
    cluster.engine().after(micros, controller::start);
  }

  private void replace() {
    List<ControllerNode> members = cluster.members();
    if (members.size() > 2 && members.remove(controller)) {
      cluster.engine().after(micros, () -> members.add(controller));
      crashAndLoseDisk();
    }
  }

  private void cutPeersOneWay() {
    boolean outwards = cluster.engine().faultDice().percent(50);
    for (ControllerNode peer : cluster.engine().faultDice().someOf(cluster.controllers(), 70)) {
      cut((outwards ? controller : peer).host(), (outwards ? peer : controller).host());
    }
  }

  private void cutFromControllers(Host host) {
    cluster.controllers().forEach(peer -> cutBothWays(host, peer.host()));
  }

  private void cutBetweenControllers() {
    Host other = cluster.engine().faultDice().oneOf(cluster.controllers()).host();
    if (cluster.engine().faultDice().percent(50)) {
      cutBothWays(controller.host(), other);
    } else {
      cluster.network().peerPortCut(controller.host(), other).lastFor(micros);
    }
  }

  private void cutBothWays(Host one, Host other) {
    cut(one, other);
    cut(other, one);
  }

  private void cut(Host from, Host to) {
    if (from != to) {
      cluster.network().cut(from, to).lastFor(micros);
    }
  }

  private SwitchNode killAgents() {
    target().killAgents();
    switchNode.unattended().lastFor(micros);
    return switchNode;
  }

  private SwitchNode pauseAgents() {
    target().agents().forEach(agent -> agent.paused().lastFor(micros));
    return switchNode;
  }
}
