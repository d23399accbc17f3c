package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.controller.core.guard.GuardProgress;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.fault.Fault;
import dev.hitless.simulation.fault.Nemesis;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.workload.Amendments;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.api.MatchSpec;
import dev.hitless.wire.ledger.AdminRecord;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Guards come and go among commits and faults. From when a controller says that one is in force at
 * a switch until it ends, that switch must stamp no packet that it denies.
 */
final class GuardTrial {
  /** No other packet of the simulation has it, so the other checks go on as ever. */
  private static final int SOURCE_PORT = 7;

  private static final int UNGUARDED_PORT = 9;
  private static final long LIFE_MICROS = 3 * SECOND;

  private record Promise(SwitchId on, Guard guard) {}

  private final Finale finale;
  private final Cluster cluster;
  private final Engine engine;
  private final Set<Promise> promises = new LinkedHashSet<>();
  private int lastPort = UNGUARDED_PORT;

  GuardTrial(Finale finale) {
    this.finale = finale;
    cluster = finale.cluster();
    engine = cluster.engine();
  }

  /**
   * The finale's backup is from before the first guard. The endings take turns, so a few seeds have
   * them all.
   */
  void play(int ending) {
    if (!hasRoomFor(1)) {
      return;
    }
    engine.repeat(() -> 5 * MILLISECOND, () -> true, this::check);
    Guard lasting = insistOn(next());
    storm();
    settle("after the guards' storm");
    require(guards().stream().allMatch(this::isInForce), "a guard is still awaited");
    finale.restartWithNoController(engine.dice().oneOf(cluster.sites()));
    switch (ending) {
      case 0 -> new BackupRestore(finale).playWithEverySwitchHeard();
      case 1 -> overwrite(engine.dice().oneOf(cluster.sites()));
      default -> letOneExpire(lasting);
    }
    settle("after the guards' trial");
    require(guards().contains(lasting) && isInForce(lasting), "the first guard has gone");
    guards().forEach(this::insistOnRemoving);
    settle("after all guards were removed");
    require(
        cluster.sites().stream().allMatch(switchNode -> entriesOn(switchNode).isEmpty()),
        "a guard that was removed is still on a switch");
  }

  private void storm() {
    var nemesis = new Nemesis(cluster, finale.administrator(), List.of(Fault.values()));
    cluster.setStormy(true);
    nemesis.start();
    for (int turn = 0; turn < 20; turn++) {
      TenantHistory tenant = engine.dice().oneOf(finale.referee().histories());
      finale.operators().submitAny(tenant);
      if (guards().size() > 1 && engine.dice().percent(25)) {
        remove(guards().get(1));
      } else if (guards().size() < 3 && engine.dice().percent(40)) {
        Guard.Builder guard = next();
        ledger()
            .tenant(tenant.id())
            .filter(_ -> engine.dice().percent(50))
            .ifPresent(only -> guard.addTenants(only.number().value()));
        add(guard);
      }
      engine.runFor(cluster.scenario().stormMicros() / 20);
    }
    cluster.setStormy(false);
    cluster.tripwire().disarm();
    engine.runFor(Math.max(nemesis.remainingMicros(), 3 * SECOND));
    settle("after the faults stopped");
    finale.administrator().putWholeFabric();
  }

  /** An entry under another cookie takes the place of a guard's. */
  private void overwrite(SwitchNode switchNode) {
    List<Flow> before = entriesOn(switchNode);
    Flow victim = before.getFirst();
    var flows = new ArrayList<>(switchNode.flows());
    flows.add(new Flow(victim.table(), victim.priority(), 1L << 40, victim.match(), List.of()));
    switchNode.stranger().restore(flows);
    engine.runFor(2 * SECOND);
    require(entriesOn(switchNode).containsAll(before), "an overwritten guard was not put back");
  }

  private void letOneExpire(Guard lasting) {
    guards().stream().filter(each -> !each.equals(lasting)).forEach(this::insistOnRemoving);
    engine.runFor(engine.dice().between(0, 9) * SECOND);
    if (!hasRoomFor(2)) {
      return;
    }
    long begunMicros = engine.nowMicros();
    Guard brief = insistOn(next().setExpiresMs(LIFE_MICROS / MILLISECOND));
    require(engine.runUntil(() -> !guards().contains(brief), 30 * SECOND), "a guard never expires");
    require(engine.nowMicros() - begunMicros >= LIFE_MICROS, "a guard expired early");
    engine.runFor(2 * SECOND);
    require(
        cluster.sites().stream().allMatch(switchNode -> entriesOn(switchNode).size() == 1),
        "a guard that has expired is still on a switch");
  }

  private void check() {
    promises.removeIf(each -> !guards().contains(each.guard()) && !ledger().quarantines().isHeld());
    for (ControllerProcess controller : cluster.runningControllers()) {
      if (controller.core().isReady()) {
        GuardProgress.Snapshot said = controller.core().guards();
        for (Guard guard : guards()) {
          List<SwitchId> awaited = said.awaitedFor(guard);
          said.fabric().switches().stream()
              .map(Fabric.Switch::id)
              .filter(id -> !awaited.contains(id))
              .forEach(id -> promises.add(new Promise(id, guard)));
        }
      }
    }
    TenantHistory tenant = engine.dice().oneOf(finale.referee().histories());
    tenant.at(tenant.latest()).attachments().forEach(this::probe);
  }

  private void probe(Item entry) {
    // Saved flows count as a stranger's here, since these switches have no latch.
    if (finale.referee().mayHaveWrongFixtures(entry.on())) {
      return;
    }
    int sender = stampedTenant(entry, UNGUARDED_PORT);
    for (Promise promise : promises) {
      Guard guard = promise.guard();
      if (promise.on().equals(entry.on())) {
        boolean covers = guard.getTenantsCount() == 0 || guard.getTenantsList().contains(sender);
        Check.GUARD_HOLDS.require(
            stampedTenant(entry, guard.getDeny(0).getDstPort()) == (covers ? 0 : sender),
            () ->
                "%s %s a packet at %s"
                    .formatted(guard.getName(), covers ? "lets in" : "wrongly drops", entry));
      }
    }
  }

  /** 0 if such a packet gets no stamp there. */
  private int stampedTenant(Item entry, int port) {
    var place = (Attachment) entry.entry();
    byte[] frame =
        new Probe(
                0,
                -1,
                place.vlan(),
                Amendments.address(100),
                Amendments.address(1),
                Match.TCP,
                SOURCE_PORT,
                port)
            .toFrame(Probe.Part.WHOLE);
    return cluster.site(entry.on()).forward(place.port(), frame).hits().stream()
        .filter(hit -> hit.table() == PipelineLayout.STAMPS && !hit.actions().isEmpty())
        .mapToInt(hit -> (int) hit.cookie())
        .sum();
  }

  /** The smallest switch can have as many tenants as entries, and then rightly takes no guard. */
  private boolean hasRoomFor(int entries) {
    return ledger().fabric().switches().stream()
        .allMatch(on -> ledger().tenantsOn(on.id()).size() + entries <= on.capacity());
  }

  private Guard.Builder next() {
    lastPort++;
    return Guard.newBuilder()
        .setName("guard-" + lastPort)
        .addDeny(
            MatchSpec.newBuilder()
                // One entry, since the smallest switches have room for few.
                .setIpVersion(4)
                .setIpProto(Match.TCP)
                .setSrcPort(SOURCE_PORT)
                .setDstPort(lastPort));
  }

  private Guard insistOn(Guard.Builder guard) {
    add(guard);
    require(
        engine.runUntil(
            () -> guards().stream().anyMatch(each -> each.getName().equals(guard.getName())),
            10 * SECOND),
        "a healthy cluster doesn't take a guard");
    return guards().getLast();
  }

  private void insistOnRemoving(Guard guard) {
    remove(guard);
    require(
        engine.runUntil(() -> !guards().contains(guard), 10 * SECOND), "a guard can't be removed");
  }

  private void add(Guard.Builder guard) {
    finale.administrator().sendToMember(AdminRecord.newBuilder().setAddGuard(guard).build());
  }

  private void remove(Guard guard) {
    finale
        .administrator()
        .sendToMember(AdminRecord.newBuilder().setRemoveGuard(guard.getName()).build());
  }

  private boolean isInForce(Guard guard) {
    return engine.runUntil(
        () ->
            cluster.runningControllers().stream()
                .allMatch(each -> each.core().guards().awaitedFor(guard).isEmpty()),
        2 * SECOND);
  }

  private static List<Flow> entriesOn(SwitchNode switchNode) {
    return switchNode.flows().stream()
        .filter(flow -> flow.table() == PipelineLayout.STAMPS && flow.cookie() == 0)
        .toList();
  }

  private void settle(String occasion) {
    finale.settling().await(occasion);
  }

  private List<Guard> guards() {
    return ledger().guards().getGuardsList();
  }

  private Ledger ledger() {
    return finale.referee().ledger();
  }

  private static void require(boolean holds, String otherwise) {
    Check.GUARD_HOLDS.require(holds, () -> otherwise);
  }
}
