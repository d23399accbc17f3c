package dev.hitless.ledger.log;

import dev.hitless.wire.replication.RollCallAnswer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Passes the leadership on to another voter. */
final class Handover {
  private static final int ATTEMPTS = 6;
  private static final Duration STAND_ASIDE = Duration.ofSeconds(2);

  private final LocalRaft raft;
  private final RollCall rollCall;
  private final Standing standing;
  private final Tuning tuning;

  Handover(LocalRaft raft, RollCall rollCall, Standing standing, Tuning tuning) {
    this.raft = raft;
    this.rollCall = rollCall;
    this.standing = standing;
    this.tuning = tuning;
  }

  /** Returns once this member doesn't lead. */
  void run() throws InterruptedException {
    String obstacle = "no other voter is caught up and reachable";
    for (int attempt = 0; attempt < ATTEMPTS && raft.leads(); attempt++) {
      try {
        Optional<String> successor = firstFitVoter().get();
        if (successor.isEmpty()) {
          break;
        }
        standing.standAside(STAND_ASIDE);
        raft.transferTo(successor.get(), tuning.electionTimeout()).get();
      } catch (ExecutionException e) {
        obstacle = String.valueOf(e.getCause());
        Thread.sleep(tuning.heartbeat());
      }
    }
    if (raft.leads()) {
      standing.standAside(Duration.ZERO);
      throw new MembershipRefused(raft.name() + " can't hand over: " + obstacle);
    }
    standing.standAside(STAND_ASIDE);
  }

  /** The first to answer, so that a paused voter delays nothing. */
  private CompletableFuture<Optional<String>> firstFitVoter() {
    var first = new CompletableFuture<Optional<String>>();
    var calls =
        Roster.names(raft.voters()).stream()
            .filter(name -> !name.equals(raft.name()))
            .map(
                name ->
                    rollCall
                        .ask(name)
                        .thenAccept(
                            answer -> {
                              if (answer.filter(RollCallAnswer::getServing).isPresent()) {
                                first.complete(Optional.of(name));
                              }
                            }))
            .toArray(CompletableFuture[]::new);
    CompletableFuture.allOf(calls).thenRun(() -> first.complete(Optional.empty()));
    return first;
  }
}
