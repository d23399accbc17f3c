package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.Problem;
import java.time.Duration;
import java.util.List;

/** Founds a cluster. The call succeeds only if it leaves a new cluster with nothing in it. */
record FoundingHandler(ServiceContext parts) {
  private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(8);

  /** Time for a few roll calls, in which it may learn that the others are just founding. */
  private static final Duration ADMISSION_PATIENCE = Duration.ofSeconds(2);

  Notice init() {
    return switch (parts.log().found()) {
      case INCOMPLETE -> throw ProblemException.askElsewhere(waiting());
      case LISTS_DIFFER -> throw refusal(waiting());
      case POSSIBLE -> awaitLeader();
      case LEDGER_EXISTS -> confirmEmptyCluster();
    };
  }

  private Notice awaitLeader() {
    if (!CoreQueries.isDoneWithin(parts.log().whenVoting(), ELECTION_PATIENCE)) {
      throw ProblemException.askElsewhere("the founders have yet to elect a leader");
    }
    List<String> voters = parts.log().status().voters().stream().map(Member::name).toList();
    return notice("Founded a new cluster of " + String.join(", ", voters) + ".");
  }

  /** The caller may have missed the answer to the call that founded it. */
  private Notice confirmEmptyCluster() {
    if (!CoreQueries.isDoneWithin(parts.log().admission(), ADMISSION_PATIENCE)
        && parts.log().status().phase() == StartPhase.SHUT) {
      throw refusal("a member holds a ledger, which a new cluster would replace. " + waiting());
    }
    if (parts.readiness().whyNotServing().orElse(null) instanceof String why) {
      throw ProblemException.askElsewhere(why);
    }
    if (parts.coreQueries().read(Ledger::fabricRevision) > 0) {
      throw refusal("this cluster was founded earlier, and is in use");
    }
    return notice("The cluster is founded already, and has no fabric yet. Nothing was done.");
  }

  private String waiting() {
    return parts.self() + " is waiting for " + parts.log().status().waitingFor();
  }

  private static ProblemException refusal(String why) {
    return new ProblemException(Problem.Reason.CONFLICT, "nothing was founded: " + why);
  }

  private static Notice notice(String message) {
    return Notice.newBuilder().setMessage(message).build();
  }
}
