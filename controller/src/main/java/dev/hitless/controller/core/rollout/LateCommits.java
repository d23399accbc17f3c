package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Decides how a commit ends whose time is up. It is refused only for what is still in its way, and
 * has been for three quarters of its time. Otherwise a repeat may do better, so its caller is told
 * to send it again. See journal/bugs/late-commits.md.
 */
record LateCommits(LedgerReplica replica, AgentSessions sessions) {
  private static final String SEND_AGAIN = ". Send it again under the same requestId";
  private static final Answer TOO_LATE =
      CallAnswers.undecided(
          "this commit has waited so long for its turn that it would miss its deadline"
              + SEND_AGAIN
              + ", or with a longer timeoutMs",
          CallAnswers.MAX_RETRY_AFTER_MS);
  private static final Answer TOO_EARLY =
      CallAnswers.undecided(
          "this commit came while the controllers were waiting to hear from the agents, and was not"
              + " begun in time"
              + SEND_AGAIN);

  private static final Answer DATED_BACK =
      CallAnswers.undecided(
          "the controller stood still when this commit may have arrived, so its deadline may have"
              + " passed"
              + SEND_AGAIN);

  /** How a commit ends. */
  sealed interface Ending {}

  record Refuse(Refusal why) implements Ending {}

  /** Nothing is recorded. */
  record TurnAway(Answer answer) implements Ending {}

  /** For one that is in no wave, and whose wait has just been checked. */
  Ending ofWaiting(PendingCommit pendingCommit, Tenant tenant) {
    List<SwitchId> blamed = pendingCommit.toBlameOf(pendingCommit.times.awaited());
    return ending(
        pendingCommit,
        switch (pendingCommit.waitsFor()) {
          case Wait.Switches _ ->
              naming(
                  blamed,
                  ids ->
                      Admission.unreachableObstacle(ids, tenant, sessions, replica.ledger())
                          .refusal());
          case Wait.Echoes _ ->
              naming(
                  blamed,
                  ids -> timedOut("while the change waited to hear from " + Admission.named(ids)));
          case Wait.Declined declined -> naming(blamed, _ -> declined.why());
          case Wait.Room room ->
              Optional.of(room.why())
                  .filter(_ -> !pendingCommit.hasLostTime())
                  .filter(why -> !areAboutToLetGo(pendingCommit.holdersBehind(why, tenant)));
          case Wait.Rollback(Refusal why) ->
              Optional.of(why).filter(_ -> !pendingCommit.hasLostTime());
          case Wait.Earlier(Refusal why) -> Optional.of(why);
          case Wait.Turn _,
              Wait.Order _,
              Wait.Begin _,
              Wait.Prepare _,
              Wait.Held _,
              Wait.Removal _ ->
              Optional.empty();
        });
  }

  /** Only a silent edge can keep an old version, and its attachments, beyond the grace period. */
  private boolean areAboutToLetGo(List<Tenant> holders) {
    return !holders.isEmpty()
        && holders.stream()
            .flatMap(holder -> holder.live().stream())
            .flatMap(policy -> policy.edges().stream())
            .allMatch(edge -> sessions.isUp(edge) || replica.ledger().evicted().contains(edge));
  }

  /** For one whose wave is being aborted, since those switches have yet to confirm it. */
  Ending ofBegun(
      PendingCommit pendingCommit,
      List<SwitchId> unprepared,
      Function<List<SwitchId>, Refusal> why) {
    return ending(pendingCommit, naming(pendingCommit.toBlameOf(unprepared), why));
  }

  private static Optional<Refusal> naming(
      List<SwitchId> blamed, Function<List<SwitchId>, Refusal> why) {
    return blamed.isEmpty() ? Optional.empty() : Optional.of(why.apply(blamed));
  }

  private Ending ending(PendingCommit pendingCommit, Optional<Refusal> forCause) {
    Optional<String> fault = faultOfTheControllers();
    if (pendingCommit.isAutomatic()) {
      // It has no caller, and each attempt needs an outcome.
      return new Refuse(
          forCause
              .filter(_ -> fault.isEmpty())
              .orElseGet(() -> timedOut(fault.orElse("before the rollback had had its time"))));
    } else if (fault.isPresent()) {
      return new TurnAway(
          CallAnswers.undecided(
              "the deadline passed " + fault.get() + SEND_AGAIN + ", and see: hitless status"));
    } else if (pendingCommit.call().getDatedBack()) {
      return new TurnAway(DATED_BACK);
    } else if (forCause.isPresent()) {
      return new Refuse(forCause.get());
    } else if (pendingCommit.hasTimeForItsOwnWorkOnly()) {
      return new Refuse(timedOut("before the change had been checked and recorded"));
    }
    return turnAway(pendingCommit);
  }

  static TurnAway turnAway(PendingCommit pendingCommit) {
    return new TurnAway(
        pendingCommit.early
            ? TOO_EARLY
            : pendingCommit
                .waitsFor()
                .heldFor()
                .map(
                    why ->
                        CallAnswers.undecided(
                            "this commit would miss its deadline, after more than one wait"
                                + SEND_AGAIN
                                + ". What it waits for now: "
                                + why,
                            CallAnswers.MAX_RETRY_AFTER_MS))
                .orElse(TOO_LATE));
  }

  /** Then no switch counts as reachable, and no change gets its turn. */
  private Optional<String> faultOfTheControllers() {
    if (replica.wasJustOutOfTouch()) {
      return Optional.of(
          "while the tenant's controller could not reach a majority of the controllers");
    }
    return Optional.of(
            "while no other controller could vouch to the agents for the tenant's controller")
        .filter(_ -> replica.wasJustUnvouched());
  }

  private static Refusal timedOut(String when) {
    return Blocker.lasting(
            Refusal.Reason.TIMED_OUT,
            "the deadline passed " + when + ". Try again with a longer timeoutMs")
        .refusal();
  }
}
