package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.cluster.Tripwire.Moment;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.workload.Amendments;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An edge falls silent, and its tenant goes on committing. Changes that only the edge's own packets
 * can meet must be made, and promptly. Others are tried too, among aborted waves and short returns
 * of the edge, and the usual checks see to it that no packet meets what the edge has missed.
 */
final class LaggingEdgeTrial {
  /** The sender always routes this host to the edge, and the next one only at times. */
  private static final int SERVED = 0;

  private static final int SPARE = 1;
  private static final int REMOTE = 2;
  private static final int LATER_STAGE = 3;
  private static final long SILENT_MICROS = 40 * SECOND;

  /** More than twice what the rows could hold if the edge kept versions alive. */
  private static final int BUSY_COMMITS = 80;

  private static final long PROMPT_MICROS = 300 * MILLISECOND;

  private enum Silence {
    AGENT_KILLED,
    REPORTS_LOST,
    ORDERS_LOST,
    FROZEN
  }

  private final Finale finale;
  private final Cluster cluster;
  private final Engine engine;
  private final Dice dice;
  private final TenantHistory tenant;
  private final SwitchNode edge;
  private final SwitchNode sender;
  private final int senderPort;
  private final int edgePort;
  private int changes;

  LaggingEdgeTrial(Finale finale) {
    this.finale = finale;
    cluster = finale.cluster();
    engine = cluster.engine();
    dice = engine.dice();
    tenant = finale.referee().histories().getFirst();
    edge = dice.oneOf(cluster.sites());
    var links = cluster.scenario().cabling().require(edge.id()).links();
    Map.Entry<Integer, Fabric.LinkEnd> link = dice.oneOf(List.copyOf(links.entrySet()));
    edgePort = link.getKey();
    sender = cluster.site(link.getValue().peer().switchId());
    senderPort = link.getValue().peer().number();
  }

  void play(boolean staysLong) {
    begin();
    List<Flow> saved = edge.flows();
    Silence silence = dice.oneOf(List.of(Silence.values()));
    long micros = staysLong ? SILENT_MICROS : 8 * SECOND;
    long backMicros = engine.nowMicros() + micros + SECOND;
    if (dice.percent(50)) {
      cluster.tripwire().arm(Moment.BEGIN_PROPOSED, _ -> silence(edge, silence, micros));
    } else {
      silence(edge, silence, micros);
      engine.runFor(dice.spread(MILLISECOND, 4 * SECOND));
    }
    for (int left = 3; left > 0; left--) {
      Answer answer = await(finale.operators().submit(tenant, ownChange(), Stage.COMMITTED));
      cluster.tripwire().disarm();
      require(answer.hasCommitted(), "a change for its own packets was answered with " + answer);
    }
    if (staysLong) {
      engine.runFor(15 * SECOND);
      if (silence == Silence.FROZEN) {
        // Its links can't be drained, so versions would be kept for 12 s each.
        finale.administrator().evict(edge.id());
      }
      engine.runFor(2 * SECOND);
      commitBusily();
    }
    tryAnything(5);
    switch (dice.between(0, 2)) {
      case 0 -> edge.loseDisk().reboot();
      case 1 -> {
        edge.killAgents();
        edge.stranger().restore(saved);
      }
      default -> {}
    }
    engine.runFor(Math.max(0, backMicros - engine.nowMicros()));
    finale.settling().await("after " + edge + " came back");
    for (int round = 0; round < 3; round++) {
      flap();
    }
    catchUpWithAWaveThatIsAborted();
    undoWhatItMayHaveGot();
  }

  private void begin() {
    var delivery = new Action.Output(1, 1, Action.Output.KEEP_DSCP);
    var items =
        new ArrayList<>(
            List.of(
                new Item(edge.id(), new Attachment(1, 1, Attachment.NO_MAC)),
                new Item(edge.id(), new Attachment(2, 1, Attachment.NO_MAC)),
                new Item(sender.id(), new Attachment(1, 1, Attachment.NO_MAC)),
                route(SERVED),
                deliveryOf(SERVED),
                deliveryOf(SPARE),
                new Item(edge.id(), new Rule(100, to(REMOTE), onto(edgePort))),
                new Item(sender.id(), new Rule(100, to(REMOTE), delivery))));
    if (dice.percent(50)) {
      var onward = new Action.NextStage(LATER_STAGE, Groups.of(1), Groups.of(2));
      items.add(new Item(edge.id(), new Rule(150, atStage(0, to(SERVED)), onward)));
    }
    await(finale.operators().submit(tenant, Amendment.replacingWith(items), Stage.COLLECTED));
  }

  private void commitBusily() {
    for (int left = BUSY_COMMITS; left > 0; left--) {
      long sentMicros = engine.nowMicros();
      Answer answer = await(finale.operators().submit(tenant, ownChange(), Stage.IN_FORCE));
      require(
          answer.getCommitted().getInForceElsewhere()
              && answer.getCommitted().getPendingSwitchesList().equals(List.of(edge.id().value())),
          "a commit was answered with " + answer);
      long tookMicros = engine.nowMicros() - sentMicros;
      require(tookMicros < PROMPT_MICROS, "a commit took " + tookMicros + " µs");
      engine.runFor(Math.max(0, 150 * MILLISECOND - tookMicros));
    }
  }

  /** The edge misses a commit, and may then get a wave that is aborted. */
  private void flap() {
    begin();
    if (dice.percent(70)) {
      silence(edge, Silence.REPORTS_LOST, 3 * SECOND / 2);
      await(finale.operators().submitWithin(tenant, ownChange(), 500));
      engine.runFor(dice.spread(MILLISECOND, 3 * SECOND));
    }
    silence(edge, Silence.REPORTS_LOST, 4 * SECOND);
    abortAWave();
    tryAnything(4);
    engine.runFor(4 * SECOND);
    finale.settling().await("after " + edge + " had flapped");
  }

  /** The edge keeps that wave, whose floor is above the versions that are committed next. */
  private void catchUpWithAWaveThatIsAborted() {
    begin();
    silence(edge, Silence.FROZEN, 200 * MILLISECOND);
    await(finale.operators().submitWithin(tenant, ownChange(), 500));
    engine.after(200 * MILLISECOND, () -> silence(edge, Silence.ORDERS_LOST, 4 * SECOND));
    finale.operators().submitWithin(tenant, Amendment.NOTHING, 500);
    abortAWave();
    await(finale.operators().submitWithin(tenant, ownChange(), 400));
    engine.runFor(4 * SECOND);
    finale.settling().await("after " + edge + " had kept an aborted wave");
  }

  /** The edge holds what was undone only if it was not yet known to be silent. */
  private void undoWhatItMayHaveGot() {
    begin();
    var undoing = new ArrayList<>(tenant.at(tenant.latest()).items());
    undoing.add(route(SPARE));
    silence(edge, dice.oneOf(List.of(Silence.REPORTS_LOST, Silence.AGENT_KILLED)), 6 * SECOND);
    engine.runFor(10 * MILLISECOND);
    var change = Amendment.putting(List.of(deliveryOf(SPARE)));
    await(finale.operators().submitWithin(tenant, change, 500));
    engine.runFor(4 * SECOND);
    await(finale.operators().submitWithin(tenant, Amendment.NOTHING, 400));
    await(finale.operators().submitWithin(tenant, Amendment.replacingWith(undoing), 400));
    engine.runFor(2 * SECOND);
    finale.settling().await("after " + edge + " had missed an undoing");
  }

  private void tryAnything(int count) {
    for (int left = count; left > 0; left--) {
      if (dice.percent(10)) {
        abortAWave();
      } else if (dice.percent(5)) {
        ControllerNode node = dice.oneOf(cluster.controllers());
        node.crash();
        node.start();
      }
      Amendment amendment = dice.percent(40) ? ownChange() : otherChange();
      await(finale.operators().submitWithin(tenant, amendment, 400));
      engine.runFor(dice.spread(MILLISECOND, SECOND / 5));
    }
  }

  /** Several commits share it, and it waits in vain for the sender. */
  private void abortAWave() {
    silence(sender, Silence.REPORTS_LOST, SECOND / 2);
    var commits = new ArrayList<Conversation>();
    for (int left = dice.between(1, 4); left > 0; left--) {
      var items = new ArrayList<>((dice.percent(80) ? ownChange() : otherChange()).put());
      items.add(new Item(sender.id(), new Rule(100, to(REMOTE), delivery(1))));
      commits.add(finale.operators().submitWithin(tenant, Amendment.putting(items), 250));
    }
    commits.forEach(this::await);
    engine.runFor(SECOND / 2);
  }

  /** The first is met by no other switch's packets only while the spare host has no route. */
  private Amendment ownChange() {
    int any = Match.ANY;
    Prefix host = to(dice.oneOf(SERVED, REMOTE)).ipDst();
    var filter = new Match(2, Prefix.ANY, host, Match.TCP, any, 443, any);
    return switch (dice.between(0, 2)) {
      case 0 -> Amendment.putting(List.of(deliveryOf(SPARE)));
      case 1 -> Amendment.putting(List.of(new Item(edge.id(), new Rule(200, filter, delivery(1)))));
      default -> Amendment.putting(List.of(new Item(edge.id(), new Attachment(2, 1, ++changes))));
    };
  }

  private Amendment otherChange() {
    Item item =
        switch (dice.between(0, 4)) {
          case 0 -> deliveryOf(SERVED);
          case 1 -> new Item(edge.id(), new Attachment(1, 1, ++changes));
          case 2 ->
              new Item(edge.id(), new Rule(160, atStage(LATER_STAGE, to(SERVED)), delivery(1)));
          default -> route(SPARE);
        };
    return item.equals(route(SPARE)) && tenant.at(tenant.latest()).items().contains(item)
        ? Amendment.deleting(List.of(item))
        : Amendment.putting(List.of(item));
  }

  private Item route(int host) {
    return new Item(sender.id(), new Rule(100, to(host), onto(senderPort)));
  }

  private Item deliveryOf(int host) {
    return new Item(edge.id(), new Rule(100, to(host), delivery(1)));
  }

  /** With another mark each time. */
  private Action delivery(int port) {
    return new Action.Output(port, 1, ++changes % 64);
  }

  private static Action onto(int port) {
    return new Action.Output(port, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
  }

  private static Match to(int host) {
    return Match.ALL.between(Prefix.ANY, new Prefix(Amendments.address(host), 32));
  }

  private static Match atStage(int stage, Match match) {
    return match.and(List.of(Condition.of(MatchField.STAGE, stage)));
  }

  private void silence(SwitchNode node, Silence silence, long micros) {
    switch (silence) {
      case AGENT_KILLED -> {
        node.unattended().lastFor(micros);
        node.killAgents();
      }
      case FROZEN -> node.frozen().lastFor(micros);
      case REPORTS_LOST ->
          cluster
              .controllers()
              .forEach(each -> cluster.network().cut(node.host(), each.host()).lastFor(micros));
      case ORDERS_LOST ->
          cluster
              .controllers()
              .forEach(each -> cluster.network().cut(each.host(), node.host()).lastFor(micros));
    }
  }

  private void require(boolean holds, String otherwise) {
    Check.COMMITS_PASS_A_LAGGING_EDGE.require(holds, () -> edge + " is silent, and " + otherwise);
  }

  private Answer await(Conversation commit) {
    Check.SETTLES.require(
        engine.runUntil(() -> commit.answer().isPresent(), SILENT_MICROS),
        () -> commit + " has no answer");
    return commit.answer().orElseThrow();
  }
}
