package dev.hitless.controller.server.service;

import com.google.common.collect.Comparators;
import com.google.protobuf.Message;
import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.switches.QuarantineMessages;
import dev.hitless.controller.server.api.ApiMethod;
import dev.hitless.controller.server.api.CallExecutor;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.ledger.Hold;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Keeps calls from being answered out of a ledger that may be old. Until the hold of an unproven
 * start has ended they get a 503, except for those by which an operator understands and ends it.
 */
final class UnprovenStartGate {
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration MAX_WAIT = Duration.ofSeconds(8);

  private static final Set<MethodDescriptor<?, ?>> ALWAYS_ANSWERED =
      Set.of(
          OperatorGrpc.getPingMethod(),
          OperatorGrpc.getGetClusterMethod(),
          OperatorGrpc.getGetActivityMethod(),
          OperatorGrpc.getGetAuditMethod(),
          OperatorGrpc.getListSwitchesMethod(),
          OperatorGrpc.getGetSwitchMethod(),
          OperatorGrpc.getListTurnedAwayMethod(),
          OperatorGrpc.getEvictSwitchMethod(),
          OperatorGrpc.getIsolateSwitchMethod(),
          OperatorGrpc.getHoldClusterMethod(),
          OperatorGrpc.getResumeClusterMethod(),
          OperatorGrpc.getFinishRestoreMethod(),
          OperatorGrpc.getForceStartMethod());

  private final CoreQueries coreQueries;
  private final Readiness readiness;

  UnprovenStartGate(CoreQueries coreQueries, Readiness readiness) {
    this.coreQueries = coreQueries;
    this.readiness = readiness;
  }

  <Q extends Message, A extends Message> ApiMethod<Q, A> guard(ApiMethod<Q, A> open) {
    if (ALWAYS_ANSWERED.contains(open.method()) || !open.needsCluster()) {
      return open;
    }
    // Once a loss has been shown, an administrator repeats lost changes before the restore.
    boolean preparesRestore =
        open.permission().isForAdmins() || open.method().equals(OperatorGrpc.getGetFabricMethod());
    return new ApiMethod<>(
        open.method(),
        open.permission(),
        (caller, request) -> {
          awaitEnd(request);
          requireOpen(preparesRestore);
          Supplier<A> rest = open.starter().apply(caller, request);
          return () -> finish(rest, preparesRestore);
        },
        true);
  }

  private void awaitEnd(Message request) {
    if (readiness.unprovenHold().isPresent()) {
      Duration patience = Comparators.min(MAX_WAIT, CallExecutor.patienceFor(request).dividedBy(2));
      long lastNanos = System.nanoTime() + patience.toNanos();
      while (coreQueries.peek(Controller::holdMayEndSoon) && System.nanoTime() - lastNanos < 0) {
        CoreQueries.pause(POLL);
      }
    }
  }

  /** A controller that has run all along may learn of the start only by this call's own read. */
  private <A> A finish(Supplier<A> rest, boolean preparesRestore) {
    A answer;
    try {
      answer = rest.get();
    } catch (ProblemException e) {
      if (e.problem().getReason() != Problem.Reason.UNKNOWN) {
        requireOpen(preparesRestore);
      }
      throw e;
    }
    requireOpen(preparesRestore);
    return answer;
  }

  private void requireOpen(boolean preparesRestore) {
    Optional<Hold> hold = readiness.unprovenHold();
    if (hold.isPresent()
        && !(preparesRestore && hold.get().getCause() == Hold.Cause.SWITCHES_AHEAD)) {
      throw ProblemException.askLater(QuarantineMessages.of(hold.get()));
    }
  }
}
