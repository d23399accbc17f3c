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
import java.util.function.Predicate;

/**
 * The time that one version's last packets get to arrive (rule 5). A switch that stalls holds its
 * packets and its answers alike, so silence is no good news. In each round, every switch of the
 * version must answer an order that was sent during it. One that was late has only now passed its
 * packets on, so another round follows. A shorter pause doesn't show, so the switches between the
 * edges are also heard before each round's orders are sent: what they held has then got to the next
 * switch.
 */
final class GracePeriod {
  /** A pause of 10 s, and time for the packets to finish their way. */
  private static final long LONG_PAUSE_MS = 12_000;

  /** So that a dead switch leaves no rules behind on the others. */
  private static final long MAX_SILENCE_MS = 60_000;

  /** However late its answers are, each round takes the packets one hop further. */
  private static final int MAX_ROUNDS = 8;

  private static final long MAX_POLL_MS = 250;

  /** Of a round. */
  private enum Step {
    START,
    ASKING_TRANSIT,
    TRANSIT_HEARD,
    ASKING_ALL
  }

  private final Surroundings around;
  private final Policy version;
  private final long beganMs;
  private final long lengthMs;
  private final List<SwitchId> unheard = new ArrayList<>();
  private int rounds;
  private long roundBeganMs;
  private Step step = Step.START;
  private long sinceMs;
  private long askedMs;
  private long heardMs;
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
    if (over || !hasAskedAll(tenant, timer)) {
      return;
    }
    long nowMs = around.nowMs();
    if (!unheard.isEmpty() && timer.reached(askedMs + lengthMs / 4)) {
      askUnheard(tenant);
      heardMs = nowMs;
    }
    // However late they were sent, the echoes get their time.
    if (!timer.reached(Math.max(roundBeganMs + lengthMs, askedMs + lengthMs / 2))) {
      return;
    }
    if (!unheard.isEmpty()) {
      waitOn(timer);
    } else if (rounds < MAX_ROUNDS && (missed || showsAStall())) {
      stretch();
      rounds++;
      roundBeganMs = nowMs;
      step = Step.START;
      missed = false;
      timer.reached(nowMs + Math.max(1, lengthMs / 4));
    } else {
      // A pause that is too short to make an answer late may have only just ended.
      over = timer.reached(heardMs + lengthMs / 4);
    }
  }

  private boolean hasAskedAll(Tenant tenant, Timer timer) {
    if (step == Step.START && timer.reached(roundBeganMs + lengthMs / 4)) {
      step = Step.ASKING_TRANSIT;
      sinceMs = roundBeganMs + lengthMs / 8;
      await(id -> version.sliceOn(id).attachmentCount() == 0);
    }
    if (step == Step.ASKING_TRANSIT) {
      askUnheard(tenant);
      if (unheard.isEmpty()) {
        step = Step.TRANSIT_HEARD;
        sinceMs = around.nowMs() + lengthMs / 16;
      } else {
        waitOn(timer);
      }
    }
    if (step == Step.TRANSIT_HEARD
        && timer.reached(Math.max(roundBeganMs + lengthMs / 2, sinceMs + 1))) {
      step = Step.ASKING_ALL;
      await(_ -> true);
      askUnheard(tenant);
    }
    return step == Step.ASKING_ALL;
  }

  private void await(Predicate<SwitchId> which) {
    askedMs = around.nowMs();
    heardMs = askedMs;
    if (rounds < MAX_ROUNDS) {
      version.switches().stream().filter(which).forEach(unheard::add);
    }
  }

  private void waitOn(Timer timer) {
    long nowMs = around.nowMs();
    if (nowMs - askedMs >= AnswerTimes.LATE_MS) {
      missed = true;
      stretch();
    }
    over = nowMs - beganMs >= MAX_SILENCE_MS;
    timer.reached(nowMs + 1 + Math.min((nowMs - roundBeganMs) / 8, MAX_POLL_MS));
  }

  /** The answer to any order will do, so a busy switch needs no echo. */
  private void askUnheard(Tenant tenant) {
    AnswerTimes answers = around.switches().answerTimes();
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
          case PRESSING ->
              stretched && ageMs >= lengthMs && (ageMs >= MAX_ROUNDS * lengthMs || !showsAStall());
        };
  }

  boolean isStretched() {
    return stretched && !over;
  }
}
