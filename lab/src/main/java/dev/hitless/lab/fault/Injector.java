package dev.hitless.lab.fault;

import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Tap;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.fault.FaultLog.Occurrence;
import dev.hitless.lab.observe.Observer;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.workload.Fault;
import dev.hitless.lab.workload.Workload.Scheduled;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Does a workload's faults to a lab on this machine, each at its time, whether or not earlier ones
 * are over.
 *
 * @param upgrades the builds that successive upgrades go to; the last serves for all later ones
 */
public record Injector(
    Lab lab, Network network, List<Scheduled> schedule, List<Build> upgrades, FaultLog log)
    implements Faults {

  @Override
  public void beforeClockStarts() {
    lab.controllers().requireTestDisks();
    if (schedule.stream().anyMatch(Injector::needsOldDisk)) {
      lab.controllers().keepOldDisks();
    }
  }

  @Override
  public Tap inFrontOf(Tap tap) {
    return network.cables().map(cables -> cables.inFrontOf(tap)).orElse(tap);
  }

  @Override
  public void run(long startNanos, Observer observer, Supplier<String> leader) {
    var ofControllers = new ControllerFaults(lab, network, log, leader);
    var ofSwitches = new SwitchFaults(lab, network, observer, log);
    Parallel.forEach(
        schedule,
        schedule.size(),
        one -> {
          Waiting.untilNanos(startNanos + TimeUnit.MILLISECONDS.toNanos(one.atMs()));
          double seconds = (System.nanoTime() - startNanos) / 1e9;
          Progress.say("%7.1f s  %s".formatted(seconds, one.fault().name()));
          log.add(inflict(one, ofControllers, ofSwitches));
        });
  }

  private Occurrence inflict(Scheduled one, ControllerFaults controllers, SwitchFaults switches) {
    return switch (one.fault()) {
      case Fault.KillController fault -> controllers.kill(fault);
      case Fault.PowerLoss fault -> controllers.cutPower(fault);
      case Fault.PauseController fault -> controllers.pause(fault);
      case Fault.IsolateController fault -> controllers.isolate(fault);
      case Fault.SlowDisk fault -> controllers.slowDisk(fault);
      case Fault.CutBetween fault -> controllers.cutBetween(fault);
      case Fault.CutFromSwitches fault -> controllers.cutFromSwitches(fault);
      case Fault.UpgradeControllers fault -> controllers.upgrade(fault, nextBuild(one));
      case Fault.KillAgents fault -> switches.killAgents(fault);
      case Fault.UpgradeAgents fault -> switches.upgradeAgents(fault, nextBuild(one));
      case Fault.CutControl fault -> switches.cutControl(fault);
      case Fault.RebootSwitches fault -> switches.reboot(fault);
      case Fault.CutLink fault -> switches.cutLink(fault);
      case Fault.Freeze fault -> switches.freeze(fault);
      case Fault.SlowControl fault -> switches.slowControl(fault);
      case Fault.CorruptTables fault -> switches.corrupt(fault, one.atMs());
    };
  }

  private Jvm nextBuild(Scheduled upgrade) {
    Jvm first = lab.site().jvm();
    long earlier =
        schedule.stream()
            .filter(one -> one.fault().name().equals(upgrade.fault().name()))
            .filter(one -> one.atMs() < upgrade.atMs())
            .count();
    return upgrades.isEmpty()
        ? first
        : first.withBuild(upgrades.get((int) Math.min(earlier, upgrades.size() - 1)));
  }

  private static boolean needsOldDisk(Scheduled one) {
    return one.fault() instanceof Fault.KillController kill && kill.disk() == Fault.Disk.OLD;
  }
}
