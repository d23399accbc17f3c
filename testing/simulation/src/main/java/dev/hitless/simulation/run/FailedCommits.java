package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.cluster.Tripwire.Moment;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Intent;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Switches fall silent together, and commits that change them come before anybody has noticed, and
 * fail. The tenant's commits that leave those switches alone must then succeed.
 */
final class FailedCommits {
  private static final long SILENT_MICROS = 25 * SECOND;

  private static final int FIRST_SPARE_VLAN = 100;

  private enum Silence {
    REPORTS_LOST,
    ORDERS_LOST,
    HUNG
  }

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
    cluster.sites().stream()
        .filter(
            switchNode ->
                !hasEntriesOn(switchNode) && tenant.reaches(tenant.latest(), switchNode.id()))
        .findFirst()
        .ifPresent(
            switchNode -> {
              failAtPrepare(switchNode);
              finale.settling().await("after " + switchNode + " came back");
            });
    var healthy = new ArrayList<>(cluster.sites().stream().filter(this::hasEntriesOn).toList());
    var silent = new ArrayList<SwitchNode>();
    for (int count = dice.between(1, 3); count > 0 && !healthy.isEmpty(); count--) {
      silent.add(healthy.remove(dice.between(0, healthy.size() - 1)));
    }
    // A busy tenant's switches still hold rows for its last commit.
    if (!silent.isEmpty() && dice.percent(50)) {
      requireMade(change(silent.getFirst().id()));
    }
    silent.forEach(
        switchNode -> silence(switchNode, dice.oneOf(List.of(Silence.values())), SILENT_MICROS));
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
      Intent latest = tenant.at(tenant.latest());
      var pins = finale.referee().ledger().tenantOrUnborn(tenant.id()).pins();
      Predicate<SwitchId> couldWitness = id -> latest.attachments().isEmpty() || latest.isEdge(id);
      // Only a silent switch could then show that the disks are current.
      finale
          .referee()
          .setLacksWitness(
              silent.stream().map(SwitchNode::id).anyMatch(couldWitness)
                  && healthy.stream()
                      .map(SwitchNode::id)
                      .filter(couldWitness)
                      .allMatch(pins::containsKey));
    }
    for (int left = dice.between(1, 3); left > 0; left--) {
      requireMade(healthy.isEmpty() ? Amendment.NOTHING : change(dice.oneOf(healthy).id()));
      engine.runFor(dice.spread(MILLISECOND, SECOND));
    }
    finale.referee().setLacksWitness(false);
    if (!healthy.isEmpty()) {
      failAtPrepare(dice.oneOf(healthy));
    }
    engine.runFor(SILENT_MICROS);
    finale.settling().await("after " + silent + " came back");
    List<SwitchNode> used = cluster.sites().stream().filter(this::hasEntriesOn).toList();
    if (used.size() > 1) {
      evictWhatIsInTheWay(used);
    }
  }

  /** A second switch gets a prepare within a series and falls silent, and maybe a third with it. */
  private void evictWhatIsInTheWay(List<SwitchNode> used) {
    var rest = new ArrayList<>(used);
    for (int count = 0; count < 2; count++) {
      SwitchNode switchNode = rest.remove(dice.between(0, rest.size() - 1));
      cluster
          .tripwire()
          .arm(
              Moment.BEGIN_PROPOSED, _ -> silence(switchNode, Silence.REPORTS_LOST, SILENT_MICROS));
      await(finale.operators().submitWithin(tenant, change(switchNode.id()), 200));
      cluster.tripwire().disarm();
    }
    if (!rest.isEmpty() && dice.percent(50)) {
      silence(dice.oneOf(rest), dice.oneOf(List.of(Silence.values())), SILENT_MICROS);
    }
    engine.runFor(4 * SECOND);
    for (int round = 0; round < 3; round++) {
      Ledger ledger = finale.referee().ledger();
      ledger.inTheWayOf(ledger.tenantOrUnborn(tenant.id())).forEach(finale.administrator()::evict);
      engine.runFor(SECOND / 2);
      await(finale.operators().submitWithin(tenant, Amendment.NOTHING, 200));
    }
    requireMade(Amendment.NOTHING);
    engine.runFor(SILENT_MICROS);
    finale.settling().await("after the evicted switches came back");
  }

  /**
   * The switch gets a prepare, and its answer is lost. Where that makes a leftover that is not
   * harmless, the next commit may be refused, but its packets must not meet the prepared rule.
   */
  private void failAtPrepare(SwitchNode switchNode) {
    cluster
        .tripwire()
        .arm(Moment.BEGIN_PROPOSED, _ -> silence(switchNode, Silence.REPORTS_LOST, SECOND));
    await(finale.operators().submitWithin(tenant, change(switchNode.id()), 200));
    cluster.tripwire().disarm();
    await(finale.operators().submitWithin(tenant, Amendment.NOTHING, 200));
    engine.runFor(SECOND);
  }

  private void silence(SwitchNode switchNode, Silence silence, long micros) {
    for (ControllerNode each : cluster.controllers()) {
      Trouble trouble =
          switch (silence) {
            case REPORTS_LOST -> cluster.network().cut(switchNode.host(), each.host());
            case ORDERS_LOST -> cluster.network().cut(each.host(), switchNode.host());
            case HUNG -> switchNode.frozen();
          };
      trouble.lastFor(micros);
    }
  }

  private boolean hasEntriesOn(SwitchNode switchNode) {
    return !tenant.at(tenant.latest()).on(switchNode.id()).isEmpty();
  }

  /** An edge could lag behind a rule that nobody's packets meet, but not behind an attachment. */
  private Amendment change(SwitchId id) {
    var items = new ArrayList<>(Operators.addingRule(id, rules++).put());
    if (tenant.at(tenant.latest()).isEdge(id)) {
      items.add(new Item(id, new Attachment(1, FIRST_SPARE_VLAN + rules, Attachment.NO_MAC)));
    }
    return Amendment.putting(items);
  }

  /** Tables may be full, the more so since a silent edge pins its version. */
  private void requireMade(Amendment amendment) {
    Conversation commit = finale.operators().submit(tenant, amendment, Stage.COMMITTED);
    Answer answer = await(commit);
    Check.FAILED_COMMIT_BLOCKS_NO_OTHER.require(
        answer.hasCommitted()
            || answer.getRefused().getReason() == Refusal.Reason.TABLE_FULL
            || (finale.referee().lacksWitness()
                && answer.getRefused().getReason() == Refusal.Reason.SWITCH_UNREACHABLE),
        () -> commit + " changes no silent switch, and was answered with " + answer);
  }

  private Answer await(Conversation commit) {
    Check.SETTLES.require(
        engine.runUntil(() -> commit.answer().isPresent(), SILENT_MICROS),
        () -> commit + " has no answer");
    return commit.answer().orElseThrow();
  }
}
