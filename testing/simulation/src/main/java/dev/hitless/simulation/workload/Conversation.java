package dev.hitless.simulation.workload;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.controller.core.event.Event;
import dev.hitless.simulation.check.AnswerCheck;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.Transcript;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One call, sent to any controller, and again to any other until a definite answer is heard. */
public final class Conversation {
  private final Cluster cluster;
  private final Engine engine;
  private final Referee referee;
  private final Call call;
  private @Nullable Answer heard;
  private int attemptsUnderWay;
  private boolean mayGoById;

  Conversation(Cluster cluster, Referee referee, Call call) {
    this.cluster = cluster;
    this.engine = cluster.engine();
    this.referee = referee;
    this.call = call;
  }

  Call call() {
    return call;
  }

  public Optional<Answer> answer() {
    return Optional.ofNullable(heard);
  }

  /** An impatient client hedges: it asks again while earlier attempts are still under way. */
  Conversation insist() {
    askOnce();
    boolean hedges = cluster.isStormy() && engine.networkDice().percent(25);
    engine.after(
        hedges ? engine.networkDice().spread(100, 300 * MILLISECOND) : SECOND,
        () -> {
          if (heard == null) {
            insist();
          }
        });
    return this;
  }

  void askOnce() {
    if (referee.hasOneHistory()) {
      askOnce(engine.networkDice().oneOf(cluster.controllers()));
    }
  }

  void askOnce(ControllerNode node) {
    Call sent = mayGoById ? call.toBuilder().setById(true).clearChange().build() : call;
    mayGoById = call.getLarge() && call.getKind() == Call.Kind.COMMIT;
    AnswerCheck check = referee.expectAnswerTo(call);
    engine.note("operator", () -> "asks " + node + " " + Transcript.of(sent));
    node.process()
        .ifPresent(
            process -> {
              if (attemptsUnderWay++ > 0 && call.getKind() == Call.Kind.COMMIT) {
                engine.reach(RarePath.COMMIT_HEDGED);
              }
              process.ask(id -> new Event.Called(id, sent), said -> hear(node, check, said));
            });
  }

  private void hear(ControllerNode node, AnswerCheck check, Answer answer) {
    engine.note(node, () -> "answers " + this + " " + Transcript.of(answer));
    attemptsUnderWay--;
    check.judge(answer);
    if (answer.getUndecided().getSendChange()) {
      engine.reach(RarePath.CLIENT_ASKED_FOR_THE_CHANGE);
      mayGoById = false;
      engine.after(MILLISECOND, this::askOnce);
    }
    if (!answer.hasUndecided() && cluster.network().copies() > 0) {
      heard = answer;
    }
  }

  @Override
  public String toString() {
    return "%s %s %s".formatted(call.getKind(), call.getTenant(), call.getRequestId());
  }
}
