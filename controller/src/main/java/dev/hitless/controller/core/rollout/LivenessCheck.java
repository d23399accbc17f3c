package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks switches whether they still answer, for one tenant. A silence takes seconds to notice, and a
 * wave that continues a series can't make its leftovers harmless (rule 2). So such a wave begins
 * only on switches that have just answered an echo. So does any wave on a lagging edge that it
 * needs.
 */
final class LivenessCheck {
  /** Until then a commit that waits for the answer doesn't count as blocked. */
  static final long OVERDUE_MS = 1_000;

  /** If a commit has waited longer than this since some answer, all are asked again. */
  private static final long FRESH_MS = 100;

  /** On a slow control link or a crowded owner, some answer is always older than that. */
  private static final int MAX_ROUNDS = 3;

  /** The echoes that one commit asks for. */
  static final class Round {
    /** Only an echo that was sent since then shows that a switch still answers. */
    private long sinceMs;

    private int number = 1;

    Round(long sinceMs) {
      this.sinceMs = sinceMs;
    }
  }

  private record Echoed(long sentMs, long answeredMs) {}

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final WakeUpTimer timer;
  private final Runnable onNews;
  private final Map<SwitchId, Echoed> echoes = new HashMap<>();
  private final Map<SwitchId, Long> awaitedSinceMs = new HashMap<>();

  LivenessCheck(
      LedgerReplica replica,
      AgentSessions sessions,
      Outbox out,
      WakeUpTimer timer,
      Runnable onNews) {
    this.timer = timer;
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.onNews = onNews;
  }

  /** Has a change that could otherwise begin wait for the switches that are yet to answer. */
  Admission.Judgement review(
      Admission.Judgement judgement, PendingCommit pendingCommit, Tenant tenant) {
    if ((tenant.harmless().isEmpty() && tenant.lagging().isEmpty())
        || !(judgement instanceof Admission.Go(ResolvedChange.Edits edits))) {
      return judgement;
    }
    Set<SwitchId> awaited =
        Admission.neededFor(pendingCommit.call(), tenant, edits, replica.ledger())
            .awaited(id -> tenant.lagging().contains(id) || sessions.isAbsent(id) || isOverdue(id));
    if (tenant.harmless().isEmpty()) {
      awaited.retainAll(tenant.lagging());
    }
    if (pendingCommit.echoRound.number < MAX_ROUNDS
        && unheardOf(awaited, pendingCommit).isEmpty()
        && awaited.stream().anyMatch(this::isStale)) {
      pendingCommit.echoRound.number++;
      pendingCommit.echoRound.sinceMs = out.nowMs();
    }
    List<SwitchId> unheard = unheardOf(awaited, pendingCommit);
    ask(unheard);
    List<SwitchId> overdue = unheard.stream().filter(this::isOverdue).toList();
    if (!overdue.isEmpty()) {
      return new Admission.Stop(
          Admission.unreachableObstacle(overdue, tenant, sessions, replica.ledger()), overdue);
    }
    return unheard.isEmpty() ? judgement : new Admission.Unheard(unheard);
  }

  private List<SwitchId> unheardOf(Set<SwitchId> switches, PendingCommit pendingCommit) {
    return switches.stream()
        .filter(
            id ->
                !(echoes.get(id) instanceof Echoed echo
                    && echo.sentMs() >= pendingCommit.echoRound.sinceMs))
        .toList();
  }

  private boolean isStale(SwitchId id) {
    return echoes.get(id) instanceof Echoed echo && out.nowMs() - echo.answeredMs() > FRESH_MS;
  }

  /** What is left of a wait for echoes, without asking for more. */
  Wait remainderOf(Wait wait, Tenant tenant) {
    List<SwitchId> awaited = wait.switches().stream().filter(awaitedSinceMs::containsKey).toList();
    List<SwitchId> overdue = awaited.stream().filter(this::isOverdue).toList();
    if (!overdue.isEmpty()) {
      return new Wait.Switches(
          overdue,
          Admission.unreachableObstacle(overdue, tenant, sessions, replica.ledger()).refusal());
    }
    return wait instanceof Wait.Echoes && !awaited.isEmpty() ? new Wait.Echoes(awaited) : Wait.TURN;
  }

  private boolean isOverdue(SwitchId id) {
    Long sentMs = awaitedSinceMs.get(id);
    return sentMs != null && timer.reached(sentMs + OVERDUE_MS);
  }

  private void ask(List<SwitchId> switches) {
    long sentMs = out.nowMs();
    for (SwitchId id : switches) {
      if (!sessions.reaches(id)) {
        sessions.upgrades().whenOver(id, onNews);
      } else if (awaitedSinceMs.putIfAbsent(id, sentMs) == null) {
        sessions.send(
            id,
            Order.newBuilder().setEcho(Echo.getDefaultInstance()),
            answer -> {
              awaitedSinceMs.remove(id);
              if (answer.filter(Report::hasEchoed).isPresent()) {
                echoes.put(id, new Echoed(sentMs, out.nowMs()));
              }
              onNews.run();
            });
      }
    }
  }
}
