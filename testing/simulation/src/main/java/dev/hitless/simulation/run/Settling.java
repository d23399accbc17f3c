package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.CoreLoad;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.workload.Operators;
import java.util.Optional;

/** Waits until nobody has anything left to do. */
record Settling(Cluster cluster, Referee referee, Operators operators) {
  private static final long LIMIT_MICROS = 30 * SECOND;
  private static final long LONGEST_BACKLOG_MICROS = 120 * SECOND;

  void await(String occasion) {
    await(occasion, LIMIT_MICROS);
  }

  /** As {@link #await}, but the storm's {@link Backlog} may go on while it keeps moving. */
  void awaitAfterTheStorm() {
    var backlog = new Backlog(cluster.engine(), referee, operators);
    long limitMicros = cluster.engine().nowMicros() + LIMIT_MICROS;
    cluster
        .engine()
        .runUntil(
            () -> {
              backlog.observe();
              return unfinished().isEmpty()
                  || (cluster.engine().nowMicros() >= limitMicros && !backlog.isBeingWorkedOff());
            },
            LONGEST_BACKLOG_MICROS);
    await("after the time for the storm's backlog", 0);
  }

  void await(String occasion, long limitMicros) {
    Check.SETTLES.require(
        cluster.engine().runUntil(() -> unfinished().isEmpty(), limitMicros),
        () -> "%d s %s, %s".formatted(limitMicros / SECOND, occasion, unfinished().orElseThrow()));
    cluster.engine().note("scenario", () -> "settled " + occasion);
    referee
        .rest()
        .audit(cluster.runningControllers().stream().map(each -> each.core().ledger()).toList());
  }

  private Optional<String> unfinished() {
    return referee
        .rest()
        .unfinished()
        .or(() -> operators.anyUnanswered().map(call -> call + " has no answer"))
        .or(
            () ->
                cluster.runningControllers().stream()
                    .flatMap(each -> busy(each).stream())
                    .findFirst());
  }

  private Optional<String> busy(ControllerProcess process) {
    Controller core = process.core();
    CoreLoad activity = core.activity();
    boolean idle =
        core.isReady()
            && process.isUpToDate()
            && process.unansweredCalls() == 0
            && activity.unreconciledSwitches() == 0
            && activity.repairsQueued() == 0
            && referee.ledger().fabric().switches().stream().allMatch(on -> core.reaches(on.id()));
    return idle ? Optional.empty() : Optional.of(process + " is not at rest: " + activity);
  }
}
