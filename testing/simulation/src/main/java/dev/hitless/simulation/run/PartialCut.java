package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.Host;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;

/** Cuts that leave a path between any two who must talk, in a cluster that is otherwise well. */
record PartialCut(Finale finale, Cluster cluster) {
  enum Kind {
    /** Each switch is left with some of the controllers, often only one. */
    SWITCHES,
    FOLLOWERS,
    FOLLOWERS_ONE_WAY,
    ONE_PEER_PORT,
    SWITCHES_AND_FOLLOWERS,
    /** Nobody reaches one controller's peer port, so it must give up its shards. */
    WHOLE_PEER_PORT
  }

  /** For the delays of the storm to be forgotten. */
  private static final long CALM_MICROS = 11 * SECOND;

  private static final long CUT_MICROS = 12 * SECOND;
  private static final long NOTICED_MICROS = 3 * SECOND;
  private static final long USUAL_MICROS = SECOND / 4;

  void play() {
    if (cluster.controllers().size() < 3) {
      return;
    }
    Engine engine = cluster.engine();
    finale.emptyEveryTenant();
    engine.runFor(CALM_MICROS + engine.dice().between(0, (int) SECOND));
    Kind kind = engine.dice().oneOf(List.of(Kind.values()));
    engine.note("scenario", () -> "cut " + kind);
    engine.coverage().add(kind, 1);
    List<ControllerNode> asked = new ArrayList<>(cluster.controllers());
    var followers = new ArrayList<>(cluster.controllers());
    followers.remove(cluster.log().leader());
    Host one = followers.remove(engine.dice().between(0, followers.size() - 1)).host();
    Host other = engine.dice().oneOf(followers).host();
    switch (kind) {
      case SWITCHES -> cutSwitches();
      case FOLLOWERS -> cutBothWays(one, other);
      case FOLLOWERS_ONE_WAY -> cluster.network().cut(one, other).lastFor(CUT_MICROS);
      case ONE_PEER_PORT -> cutPeerPort(anyController(), anyController());
      case SWITCHES_AND_FOLLOWERS -> {
        cutBothWays(one, other);
        cutSwitches();
      }
      case WHOLE_PEER_PORT -> {
        ControllerNode deaf = anyController();
        cluster.controllers().forEach(from -> cutPeerPort(from, deaf));
        asked.remove(deaf);
      }
    }
    commitWithin(NOTICED_MICROS, asked, 1);
    engine.runFor(5 * SECOND);
    commitWithin(USUAL_MICROS, asked, 0);
    engine.runFor(CUT_MICROS);
    finale.settling().await("after the cut " + kind);
  }

  private ControllerNode anyController() {
    return cluster.engine().dice().oneOf(cluster.controllers());
  }

  private void cutSwitches() {
    Dice dice = cluster.engine().dice();
    for (SwitchNode switchNode : cluster.sites()) {
      ControllerNode kept = anyController();
      for (ControllerNode each : dice.someOf(cluster.controllers(), 60)) {
        if (each != kept) {
          cutBothWays(each.host(), switchNode.host());
        }
      }
    }
  }

  private void cutBothWays(Host one, Host other) {
    cluster.network().cut(one, other).lastFor(CUT_MICROS);
    cluster.network().cut(other, one).lastFor(CUT_MICROS);
  }

  private void cutPeerPort(ControllerNode from, ControllerNode to) {
    cluster.network().peerPortCut(from.host(), to.host()).lastFor(CUT_MICROS);
  }

  /** Each tenant is given that many rules on some switch, through any one of those controllers. */
  private void commitWithin(long micros, List<ControllerNode> asked, int rules) {
    Dice dice = cluster.engine().dice();
    var commits = new ArrayList<Conversation>();
    for (TenantHistory tenant : finale.referee().histories()) {
      Amendment change =
          rules == 0
              ? Amendment.replacingWith(List.of())
              : Operators.filling(dice.oneOf(cluster.sites()).id(), rules);
      commits.add(finale.operators().submitOnce(dice.oneOf(asked), tenant, change));
    }
    cluster
        .engine()
        .runUntil(() -> commits.stream().allMatch(each -> each.answer().isPresent()), micros);
    for (Conversation commit : commits) {
      Check.CUT_IS_WORKED_AROUND.require(
          commit.answer().filter(PartialCut::isDone).isPresent(),
          () ->
              "after %d ms, %s has the answer %s"
                  .formatted(micros / 1_000, commit, commit.answer()));
    }
  }

  static boolean isDone(Answer answer) {
    return answer.getCommitted().getStage() != Stage.COMMITTED || Finale.isTableFull(answer);
  }
}
