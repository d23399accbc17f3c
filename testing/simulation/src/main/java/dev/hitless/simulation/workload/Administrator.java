package dev.hitless.simulation.workload;

import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.state.Quarantines;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.cluster.Transcript;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.LinkSpec;
import dev.hitless.wire.api.SwitchSpec;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.ledger.ReplaceHardware;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.ledger.Setting;
import java.util.Collection;
import java.util.List;

/** Evicts switches, and makes the ledger's fabric one part or another of what is cabled. */
public final class Administrator {
  private final Cluster cluster;
  private final Referee referee;
  private final Operators operators;
  private final Engine engine;
  private final Dice dice;
  private final FabricSpec cabling;
  private boolean watching = true;

  public Administrator(Cluster cluster, Referee referee, Operators operators) {
    this.operators = operators;
    this.cluster = cluster;
    this.referee = referee;
    engine = cluster.engine();
    dice = engine.workloadDice();
    FabricSpec.Builder spec = FabricSpecs.write(cluster.scenario().cabling()).toBuilder();
    if (!cluster.hubs().isEmpty()) {
      spec.getSwitchesBuilderList().forEach(each -> each.setHall(Cluster.HALL));
    }
    if (dice.percent(60)) {
      for (SwitchSpec.Builder each : spec.getSwitchesBuilderList()) {
        each.setDatapathId(cluster.site(new SwitchId(each.getId())).datapath().toString());
      }
    }
    cabling = spec.build();
  }

  public boolean givesDatapaths() {
    return cabling.getSwitches(0).hasDatapathId();
  }

  /** From now on, runs the command whenever the ledger binds that switch to other hardware. */
  public void keepReplaced(SwitchNode switchNode) {
    engine.repeat(
        () -> SECOND / 4,
        () -> true,
        () -> {
          if (!referee.ledger().bindings().of(switchNode.id()).allows(switchNode.datapath())) {
            var replace = ReplaceHardware.newBuilder().setSwitch(switchNode.id().value());
            replace.setDatapathId(switchNode.datapath().value());
            send(AdminRecord.newBuilder().setReplaceHardware(replace).build());
          }
        });
  }

  public void putFirstFabric() {
    insistOn(dice.percent(80) ? cabling : without(dice.oneOf(cluster.scenario().switchIds())));
  }

  public void putWholeFabric() {
    insistOn(cabling);
  }

  /** It is said to be powered off, and the checks allow for that being untrue. */
  public void remove(SwitchId id) {
    put(without(id), true);
  }

  public void unlink(SwitchId id) {
    put(without(id).toBuilder().clearSwitches().addAllSwitches(cabling.getSwitchesList()).build());
  }

  public void removeThoughItMayHavePower(SwitchId id) {
    put(without(id), false);
  }

  public void insistOn(FabricSpec wanted) {
    FabricSpec normal = FabricSpecs.write(FabricSpecs.read(wanted));
    for (int attempt = 0; !isCurrent(normal); attempt++) {
      Check.SETTLES.require(attempt < 10, () -> "a healthy cluster doesn't take a fabric");
      put(wanted);
      engine.runUntil(() -> isCurrent(normal), SECOND);
    }
  }

  private boolean isCurrent(FabricSpec spec) {
    return spec.equals(FabricSpecs.write(referee.ledger().fabric()));
  }

  public boolean isAtNewestLevel() {
    return referee.ledger().ownership().level() == FormatLevel.SUPPORTED;
  }

  /** Asks one controller after another, until the level has been raised. */
  public void insistOnNewestLevel() {
    if (!isAtNewestLevel()) {
      ControllerNode asked = dice.oneOf(cluster.controllers());
      asked
          .process()
          .ifPresent(process -> raiseLevel(asked, process.core(), FormatLevel.SUPPORTED));
      engine.after(SECOND / 10, this::insistOnNewestLevel);
    }
  }

  /** As a restore that is refused for it says. */
  public void raiseLevelIfLost() {
    for (ControllerNode asked : cluster.controllers()) {
      asked
          .process()
          .map(ControllerProcess::core)
          .ifPresent(
              core ->
                  core.lostLevel()
                      .ifPresent(
                          level -> {
                            engine.reach(RarePath.LOST_LEVEL_RAISED_AGAIN);
                            raiseLevel(asked, core, level);
                          }));
    }
  }

  private void raiseLevel(ControllerNode asked, Controller core, int level) {
    Ownership ownership = core.ledger().ownership();
    if (ownership.shardCount() > 0 && ownership.level() < level) {
      engine.reach(RarePath.LEVEL_RAISE_PROPOSED);
      var record =
          LedgerRecord.newBuilder().setAuthor(asked.id().value()).setLevel(ownership.level());
      cluster.log().append(asked, record.setOwnership(ownership.raisedTo(level)).build());
    }
  }

  /** Confirms a restore. It is refused while any other switch is not heard from. */
  public void acceptLedgerWithout(Collection<SwitchId> silent) {
    var accept = AcceptLedger.newBuilder();
    silent.stream()
        .filter(id -> referee.ledger().fabric().find(id).isPresent())
        .forEach(id -> accept.addWithout(id.value()));
    send(AdminRecord.newBuilder().setAcceptLedger(accept).build());
  }

  public void evict(SwitchId id) {
    send(AdminRecord.newBuilder().setEvict(id.value()).build());
  }

  /**
   * As {@code hitless switch isolate} does for {@code LEAVING}, and {@code return} for {@code IN}.
   */
  public void isolate(SwitchId id, Isolation.Stage stage) {
    var record = AdminRecord.newBuilder();
    record
        .getIsolateBuilder()
        .addStepsBuilder()
        .setSwitch(id.value())
        .setStage(stage)
        .setCause(Isolation.Cause.OPERATOR);
    send(record.build());
  }

  /** From then on, ends its quarantine and any hold. */
  public void releaseAfter(SwitchNode switchNode, long micros) {
    engine.after(
        micros,
        () -> {
          if (!watching) {
            return;
          }
          Quarantines quarantines = referee.ledger().quarantines();
          if (quarantines.isHeld()) {
            send(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance()).build());
          }
          if (quarantines.current().containsKey(switchNode.id())) {
            release(List.of(switchNode.id()), false);
          }
          releaseAfter(switchNode, SECOND / 4);
        });
  }

  /** Nothing is released any more unless it is asked for. */
  public void stopWatching() {
    watching = false;
  }

  public void release(Collection<SwitchId> switches, boolean overwrite) {
    var release = ReleaseSwitches.newBuilder().setOverwrite(overwrite);
    switches.forEach(id -> release.addSwitches(id.value()));
    send(AdminRecord.newBuilder().setRelease(release).build());
  }

  /** A record that concerns no switch. */
  public void changeASetting() {
    send(AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey("any")).build());
  }

  /** Takes a switch out of the fabric as operators would, and has it back by the end. */
  public void retire(SwitchId id, long micros) {
    referee.histories().forEach(tenant -> operators.moveOff(tenant, id));
    engine.after(micros / 8, () -> evict(id));
    engine.after(micros / 4, () -> evict(id));
    engine.after(micros / 2, () -> put(without(id), dice.percent(70)));
    engine.after(micros * 3 / 4, () -> put(dice.percent(50) ? without(id) : cabling));
    engine.after(micros, () -> put(cabling));
  }

  /** May well be refused, since it takes no care of what the tenants use. */
  public void changeFabric(SwitchId aim) {
    FabricSpec.Builder next = cabling.toBuilder();
    int link = dice.between(0, next.getLinksCount() - 1);
    SwitchSpec.Builder any = next.getSwitchesBuilder(dice.between(0, next.getSwitchesCount() - 1));
    switch (dice.between(0, 6)) {
      case 0, 1 -> next = without(aim).toBuilder();
      case 2 -> next.removeLinks(link);
      case 3 -> any.setCapacity(dice.between(1, any.getCapacity()));
      case 4 -> {
        any.setDraining(dice.percent(50));
        next.getLinksBuilder(link).setDraining(!any.getDraining());
      }
      default -> {}
    }
    put(next.build());
  }

  private FabricSpec without(SwitchId id) {
    return FabricSpec.newBuilder()
        .addAllSwitches(
            cabling.getSwitchesList().stream()
                .filter(on -> !on.getId().equals(id.value()))
                .toList())
        .addAllLinks(cabling.getLinksList().stream().filter(link -> !joins(link, id)).toList())
        .build();
  }

  private static boolean joins(LinkSpec link, SwitchId id) {
    return link.getA().getSwitch().equals(id.value()) || link.getB().getSwitch().equals(id.value());
  }

  private void put(FabricSpec fabric) {
    put(fabric, false);
  }

  private void put(FabricSpec fabric, boolean poweredOff) {
    var put =
        PutFabric.newBuilder()
            .setPatch(FabricPatches.between(referee.ledger().fabric(), FabricSpecs.read(fabric)))
            .setPoweredOff(poweredOff)
            .setBaseRevision(referee.ledger().fabricRevision());
    send(AdminRecord.newBuilder().setPutFabric(put).build());
  }

  public void sendToMember(AdminRecord change) {
    send(dice.oneOf(cluster.members()), change);
  }

  private void send(AdminRecord change) {
    send(dice.oneOf(cluster.controllers()), change);
  }

  private void send(ControllerNode asked, AdminRecord change) {
    asked
        .process()
        .ifPresent(
            process ->
                process.ask(
                    id -> new Event.Administered(id, change),
                    answer -> engine.note("admin", () -> "is told " + Transcript.of(answer))));
  }
}
