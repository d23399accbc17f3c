package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.policy.Action;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.peer.Stage;
import java.util.List;

/** Commits that need a link to have answered, while its cable is out. */
record UncabledLink(Finale finale, Cluster cluster) {
  private static final long UNPLUGGED_MICROS = 6 * SECOND;

  /** Longer than any stream's end takes to be noticed. */
  private static final long AFTERMATH_MICROS = 6 * SECOND;

  void play(SwitchNode switchNode) {
    Engine engine = cluster.engine();
    TenantHistory tenant = engine.dice().oneOf(finale.referee().histories());
    List<Integer> ports =
        List.copyOf(cluster.scenario().cabling().require(switchNode.id()).links().keySet());
    finale.emptyEveryTenant();
    engine.runFor(AFTERMATH_MICROS);

    int port = engine.dice().oneOf(ports);
    switchNode.unplugCable(port, UNPLUGGED_MICROS);
    var over = new Action.Output(port, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
    var item = new Item(switchNode.id(), new Rule(2, Match.ALL, over));
    requireWait(tenant, Amendment.putting(List.of(item)), "the link at port " + port);

    // For all that the controllers can tell, it is a clone.
    ports.forEach(each -> switchNode.unplugCable(each, UNPLUGGED_MICROS));
    switchNode.loseDisk().reboot();
    requireWait(
        tenant, Operators.addingRule(switchNode.id(), 1), "a link of the blank " + switchNode);
  }

  private void requireWait(TenantHistory tenant, Amendment amendment, String link) {
    Engine engine = cluster.engine();
    engine.runFor(UNPLUGGED_MICROS / 3);
    Conversation commit = finale.operators().submit(tenant, amendment, Stage.COMMITTED);
    engine.runFor(UNPLUGGED_MICROS / 2);
    Check.OPEN_LINK_IS_PROVEN.require(
        commit.answer().isEmpty(),
        () -> "before %s has answered, %s gets %s".formatted(link, commit, commit.answer()));
    finale.settling().await("after the cables were plugged in");
    Check.RIGHT_VERDICT.require(
        commit.answer().orElseThrow().hasCommitted(),
        () -> "%s has answered, and %s gets %s".formatted(link, commit, commit.answer()));
  }
}
