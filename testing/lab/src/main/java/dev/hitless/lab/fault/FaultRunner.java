package dev.hitless.lab.fault;

import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.fault.FaultLog.Occurrence;
import dev.hitless.lab.observe.Observer;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.workload.Fault;
import java.util.Optional;
import java.util.function.Supplier;

/** Does faults to one lab, each on its caller's thread. They may overlap. */
final class FaultRunner {
  private final ControllerFaults controllers;
  private final SwitchFaults switches;
  private final HubFaults hubs;
  private final LevelRaiser levels;

  FaultRunner(
      Lab lab,
      Network network,
      Optional<Observer> observer,
      FaultLog log,
      Supplier<String> leader) {
    controllers = new ControllerFaults(lab, network, log, leader);
    switches = new SwitchFaults(lab, network, observer, log);
    hubs = new HubFaults(lab, network);
    levels = new LevelRaiser(lab);
  }

  /**
   * Returns when it is over.
   *
   * @param next what an upgrade goes to
   * @param seed chooses the rules to corrupt
   */
  Occurrence inflict(Fault which, Jvm next, long seed, Cancellation early) {
    return switch (which) {
      case Fault.KillController fault -> controllers.kill(fault, early);
      case Fault.PowerLoss fault -> controllers.cutPower(fault, early);
      case Fault.PauseController fault -> controllers.pause(fault, early);
      case Fault.IsolateController fault -> controllers.isolate(fault, early);
      case Fault.SlowDisk fault -> controllers.slowDisk(fault, early);
      case Fault.CutBetween fault -> controllers.cutBetween(fault, early);
      case Fault.CutFromSwitches fault -> controllers.cutFromSwitches(fault, early);
      case Fault.UpgradeControllers fault -> controllers.upgrade(fault, next, early);
      case Fault.KillHubs fault -> hubs.kill(fault, early);
      case Fault.PauseHubs fault -> hubs.pause(fault, early);
      case Fault.CutHubs fault -> hubs.cut(fault, early);
      case Fault.UpgradeHubs fault -> hubs.upgrade(fault, next, early);
      case Fault.MoveHall fault -> hubs.move(fault);
      case Fault.RaiseLevel fault -> levels.raise(fault, early);
      case Fault.KillAgents fault -> switches.killAgents(fault, early);
      case Fault.UpgradeAgents fault -> switches.upgradeAgents(fault, next, early);
      case Fault.CutControl fault -> switches.cutControl(fault, early);
      case Fault.RebootSwitches fault -> switches.reboot(fault, early);
      case Fault.CutLink fault -> switches.cutLink(fault, early);
      case Fault.Freeze fault -> switches.freeze(fault, early);
      case Fault.SlowControl fault -> switches.slowControl(fault, early);
      case Fault.CorruptTables fault -> switches.corrupt(fault, seed);
    };
  }
}
