package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Counters;
import dev.hitless.controller.reach.AnswerTimes;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The time that one version's last packets get to arrive (rule 5). A switch that stalls holds its
 * packets and its answers alike, so silence is no good news. In each round, every switch of the
 * version must answer an order that was sent during it. One that was late has only now passed its
 * packets on, so another round follows.
 */
final class GracePeriod {
  /** A pause of 10 s, and time for the packets to finish their way. */
  private static final long LONG_PAUSE_MS = 12_000;

  /** So that a dead switch leaves no rules behind on the others. */
  private static final long MAX_SILENCE_MS = 60_000;

  /** However late its answers are, each round takes the packets one hop further. */
  private static final int MAX_ROUNDS = 8;

  private static final long MAX_POLL_MS = 250;

  private final Surroundings around;
  private final Policy version;
  private final long beganMs;
  private final long lengthMs;
  private final List<SwitchId> unheard = new ArrayList<>();
  private int rounds;
  private long roundBeganMs;
  private long askedMs;
  private long heardMs;
  private boolean asked;
  private boolean missed;
  private boolean stretched;
  private boolean over;

  /** Begins now, since no edge stamps that version any more. */
  GracePeriod(Surroundings around, Policy version) {
    this.around = around;
    this.version = version;
    beganMs = around.nowMs();
    lengthMs = around.tuning().graceMs();
    roundBeganMs = beganMs;
  }

  /** Has the timer wake the rollout when there is more to do. */
  void advance(Tenant tenant, Timer timer) {
    if (over || !timer.reached(roundBeganMs + lengthMs / 2)) {
      return;
    }
    long nowMs = around.nowMs();
    if (!asked) {
      asked = true;
      askedMs = nowMs;
      heardMs = nowMs;
      unheard.addAll(rounds < MAX_ROUNDS ? version.switches() : List.of());
      askUnheard(tenant);
    }
    if (!unheard.isEmpty() && timer.reached(askedMs + lengthMs / 4)) {
      askUnheard(tenant);
      heardMs = nowMs;
    }
    // However late they were sent, the echoes get their time.
    if (!timer.reached(Math.max(roundBeganMs + lengthMs, askedMs + lengthMs / 2))) {
      return;
    }
    if (!unheard.isEmpty()) {
      if (nowMs - askedMs >= AnswerTimes.LATE_MS) {
        missed = true;
        stretch();
      }
      over = nowMs - beganMs >= MAX_SILENCE_MS;
      timer.reached(nowMs + 1 + Math.min((nowMs - roundBeganMs) / 8, MAX_POLL_MS));
    } else if (rounds < MAX_ROUNDS && (missed || showsAStall())) {
      stretch();
      rounds++;
      roundBeganMs = nowMs;
      asked = false;
      missed = false;
      timer.reached(nowMs + Math.max(1, lengthMs / 2));
    } else {
      // A pause that is too short to make an answer late may have only just ended.
      over = timer.reached(heardMs + lengthMs / 4);
    }
  }

  /** The answer to any order will do, so a busy switch needs no echo. */
  private void askUnheard(Tenant tenant) {
    AnswerTimes answers = around.switches().answerTimes();
    long sinceMs = roundBeganMs + lengthMs / 4;
    unheard.removeIf(id -> answers.hasAnsweredOrderSentAfter(id, sinceMs));
    if (unheard.isEmpty()) {
      return;
    }
    Set<SwitchId> evicted = around.ledger().evicted();
    unheard.removeIf(
        id -> !around.switches().reaches(id) && (evicted.contains(id) || isHarmless(tenant, id)));
    for (SwitchId id : unheard) {
      if (around.switches().reaches(id) && !answers.owesAnswerToOrderSentAfter(id, sinceMs)) {
        around.switches().send(id, Order.newBuilder().setEcho(Echo.getDefaultInstance()), _ -> {});
        around.out().count(Counters.Name.GRACE_ECHOES);
      }
    }
  }

  /** An edge that passes nothing on and loses no rule serves its packets whenever it wakes. */
  private boolean isHarmless(Tenant tenant, SwitchId id) {
    Fabric.Switch spec = around.ledger().fabric().find(id).orElse(null);
    return spec == null
        || (version.sliceOn(id).attachmentCount() > 0
            && !tenant.untidy().contains(id)
            && !version.sliceOn(id).sendsTo(spec.links()::containsKey));
  }

  private boolean showsAStall() {
    AnswerTimes answers = around.switches().answerTimes();
    return version.switches().stream()
        .anyMatch(id -> answers.wasLateWithin(id, lengthMs, around.nowMs()));
  }

  private void stretch() {
    around.out().count(Counters.Name.GRACE_PERIODS_STRETCHED, stretched ? 0 : 1);
    stretched = true;
  }

  /**
   * Whether the version may go: on evidence, or without it if a commit needs what it holds. That
   * commit waits for a long pause to end if it has the time, and always for a short one that shows.
   */
  boolean checkOver(RoomNeeds.Need need) {
    long ageMs = around.nowMs() - beganMs;
    return over
        || switch (need) {
          case NONE -> false;
          case WAITING -> ageMs >= Math.max(LONG_PAUSE_MS, MAX_ROUNDS * lengthMs);
          case PRESSING -> stretched && (ageMs >= MAX_ROUNDS * lengthMs || !showsAStall());
        };
  }

  boolean isStretched() {
    return stretched && !over;
  }
}
