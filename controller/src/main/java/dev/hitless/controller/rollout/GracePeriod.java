package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Counters;
import dev.hitless.controller.reach.AnswerTimes;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import java.util.Set;

/**
 * The time that one version's last packets get to arrive (rule 5). A switch that stalls holds its
 * packets and its answers alike, so the period lasts until all of the version's switches have been
 * prompt for its whole length. A switch that has long been away shows nothing, and delays nothing.
 */
final class GracePeriod {
  /**
   * A switch that stays slow may hold other switches' room for this many periods, and no longer.
   */
  static final int MAX_STRETCH = 8;

  private final Surroundings around;
  private final Policy version;
  private final long beganMs;
  private final long lengthMs;
  private boolean echoesSent;
  private long endMs;
  private boolean stretched;

  /** Begins now, since no edge stamps that version any more. */
  GracePeriod(Surroundings around, Policy version) {
    this.around = around;
    this.version = version;
    beganMs = around.nowMs();
    lengthMs = around.tuning().graceMs();
    endMs = beganMs + lengthMs;
  }

  /** The edges have just answered a flip. The switches between them may have been asked nothing. */
  void sendEchoesWhenDue(Timer timer) {
    if (echoesSent || !timer.reached(beganMs + lengthMs / 2)) {
      return;
    }
    echoesSent = true;
    // However late this is, the echoes get the time to show as overdue.
    endMs = Math.max(endMs, around.nowMs() + lengthMs / 2);
    Set<SwitchId> edges = Set.copyOf(version.edges());
    for (SwitchId id : version.switches()) {
      if (!edges.contains(id)
          && around.switches().reaches(id)
          && !around.switches().answerTimes().wasAskedAfter(id, beganMs)) {
        around.switches().send(id, Order.newBuilder().setEcho(Echo.getDefaultInstance()), _ -> {});
        around.out().count(Counters.Name.GRACE_ECHOES);
      }
    }
  }

  /** Has the timer wake the rollout when it is worth asking again. */
  boolean checkOver(Timer timer) {
    if (!timer.reached(endMs)) {
      return false;
    }
    long nowMs = around.nowMs();
    AnswerTimes answers = around.switches().answerTimes();
    if (nowMs >= beganMs + MAX_STRETCH * lengthMs
        || version.switches().stream()
            .noneMatch(id -> answers.wasLateWithin(id, lengthMs, nowMs))) {
      return true;
    }
    around.out().count(Counters.Name.GRACE_PERIODS_STRETCHED, stretched ? 0 : 1);
    stretched = true;
    return timer.reached(nowMs + 1 + lengthMs / 8);
  }

  boolean isStretched() {
    return stretched;
  }
}
