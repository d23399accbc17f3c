package dev.hitless.simulation.cluster;

import dev.hitless.simulation.cluster.Tripwire.Moment;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Violation;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.HashMap;
import java.util.Map;

/** Shows the judges what an agent and a controller tell each other, on a stream or a channel. */
final class Exchange {
  private final Map<Long, Order> unanswered = new HashMap<>();
  private final Cluster cluster;
  private final AgentProcess agent;

  Exchange(Cluster cluster, AgentProcess agent) {
    this.cluster = cluster;
    this.agent = agent;
  }

  /** A fault may strike once {@code sending} has run. */
  static void send(
      Cluster cluster, ControllerNode from, SwitchNode to, Order order, Runnable sending) {
    cluster.engine().note(from.host(), () -> "tells " + to.host() + " " + Transcript.of(order));
    cluster.costs().onSent(order);
    sending.run();
    if (order.hasWrite() || order.hasSurvey()) {
      cluster.tripwire().pass(order.hasWrite() ? Moment.WRITE_SENT : Moment.SURVEY_SENT, from, to);
    }
  }

  void onDelivered(Order order) {
    unanswered.put(order.getId(), order);
    cluster.observer().delivered(agent.site().id(), order);
  }

  /** The switch had its say in the report at the given time. */
  void report(ControllerNode to, Report report, long decidedMicros, Runnable sending) {
    cluster.engine().note(agent, () -> "tells " + to.host() + " " + Transcript.of(report));
    cluster.costs().onSent(report);
    if (report.getId() != 0) {
      Order order = unanswered.remove(report.getId());
      if (order == null) {
        throw new Violation(Check.CORE_KEEPS_RUNNING, agent + " answered an order twice");
      }
      agent.site().cache().onAnswer(order, report, decidedMicros);
      long saidMicros = agent.site().heldAnswers().decidedMicros(order, decidedMicros);
      cluster.observer().answered(agent.site().id(), order, report, saidMicros);
    } else if (report.hasCabling()) {
      cluster.observer().toldOfLinks(agent.site().id(), report.getCabling());
    } else if (report.hasHello()) {
      cluster.observer().saidHello(agent.site().id(), report.getHello().getEpoch(), decidedMicros);
    }
    sending.run();
    if (report.hasHello() || report.hasWritten()) {
      cluster
          .tripwire()
          .pass(report.hasHello() ? Moment.HELLO_SENT : Moment.WRITE_CONFIRMED, to, agent.site());
    }
  }
}
