package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;

/**
 * Switches fall silent together, and commits that change them come before anybody has noticed, and
 * fail. The tenant's commits that leave those switches alone must then succeed.
 */
final class FailedCommits {
  private static final long SILENT_MICROS = 25 * SECOND;

  private final Finale finale;
  private final Cluster cluster;
  private final Engine engine;
  private final Dice dice;
  private final TenantHistory tenant;
  private int rules;

  FailedCommits(Finale finale) {
    this.finale = finale;
    cluster = finale.cluster();
    engine = cluster.engine();
    dice = engine.dice();
    tenant = dice.oneOf(finale.referee().histories());
  }

  void play() {
    var healthy = new ArrayList<>(cluster.sites());
    healthy.removeIf(site -> tenant.at(tenant.latest()).on(site.id()).isEmpty());
    var silent = new ArrayList<SwitchNode>();
    for (int count = dice.between(1, 3); count > 0 && !healthy.isEmpty(); count--) {
      silent.add(healthy.remove(dice.between(0, healthy.size() - 1)));
    }
    // A busy tenant's switches still hold rows for its last commit.
    if (!silent.isEmpty() && dice.percent(50)) {
      requireMade(change(silent.getFirst().id()));
    }
    silent.forEach(this::silence);
    for (int left = silent.isEmpty() ? 0 : dice.between(1, 4); left > 0; left--) {
      int timeoutMs = (int) dice.spread(20, 2_000);
      await(finale.operators().submitWithin(tenant, change(dice.oneOf(silent).id()), timeoutMs));
    }
    if (!finale.referee().ledger().tenantOrUnborn(tenant.id()).leftovers().isEmpty()) {
      engine.reach(RarePath.FAILED_COMMIT_LEFT_A_SILENT_SWITCH);
    }
    if (dice.percent(30)) {
      cluster.controllers().forEach(ControllerNode::crash);
      cluster.controllers().forEach(ControllerNode::start);
    }
    for (int left = dice.between(1, 3); left > 0; left--) {
      requireMade(healthy.isEmpty() ? Amendment.NOTHING : change(dice.oneOf(healthy).id()));
      engine.runFor(dice.spread(MILLISECOND, SECOND));
    }
    engine.runFor(SILENT_MICROS);
    finale.settling().await("after " + silent + " came back");
  }

  /** It may get the prepare and lose only the answer, or never see it, or hang with it. */
  private void silence(SwitchNode site) {
    int way = dice.between(0, 2);
    for (ControllerNode each : cluster.controllers()) {
      Trouble trouble =
          switch (way) {
            case 0 -> cluster.network().cut(site.host(), each.host());
            case 1 -> cluster.network().cut(each.host(), site.host());
            default -> site.frozen();
          };
      trouble.lastFor(SILENT_MICROS);
    }
  }

  private Amendment change(SwitchId id) {
    return Operators.addingRule(id, rules++);
  }

  /** Tables may be full, the more so since a silent edge pins its version. */
  private void requireMade(Amendment amendment) {
    Conversation commit = finale.operators().submit(tenant, amendment, Stage.COMMITTED);
    Answer answer = await(commit);
    Check.FAILED_COMMIT_BLOCKS_NO_OTHER.require(
        answer.hasCommitted() || answer.getRefused().getReason() == Refusal.Reason.TABLE_FULL,
        () -> commit + " changes no silent switch, and was answered with " + answer);
  }

  private Answer await(Conversation commit) {
    Check.SETTLES.require(
        engine.runUntil(() -> commit.answer().isPresent(), SILENT_MICROS),
        () -> commit + " has no answer");
    return commit.answer().orElseThrow();
  }
}
