package dev.hitless.controller.server.service;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.compile.NetworkCompiler;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.AuditedCall;
import dev.hitless.controller.server.api.CallArrivalTime;
import dev.hitless.controller.server.api.CallExecutor;
import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.api.SingleFlight;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.metrics.CommitTimes;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.protocol.Phases;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.Plan;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TableUse;
import dev.hitless.wire.api.TimeSpent;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeakUse;
import dev.hitless.wire.peer.Preview;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Commits, and what became of them. */
final class CommitHandler {
  /** The core answers by about two seconds after a lookup's deadline. This is the backstop. */
  private static final Duration LATENESS = Duration.ofSeconds(10);

  /** About a thousand rules. */
  private static final int LARGE_PREVIEW_BYTES = 24_000;

  private final CoreQueries coreQueries;
  private final CommitTimes times;
  private final Readiness readiness;
  private final CommitNotices notices;
  private final SingleFlight<Integer> currentLevel;

  CommitHandler(CoreQueries coreQueries, CommitTimes times, Readiness readiness) {
    this.coreQueries = coreQueries;
    this.times = times;
    this.readiness = readiness;
    notices = new CommitNotices(coreQueries::tell);
    currentLevel = new SingleFlight<>(() -> coreQueries.read(ledger -> ledger.ownership().level()));
  }

  /** What it returns waits for the outcome, and holds the change only in its packed form. */
  Supplier<CommitStatus> start(Principal caller, CommitRequest request) {
    long began = System.nanoTime();
    int level = levelFor(request);
    Call unnamed = CommitRequests.of(caller, request, level);
    Call call = request.getValidateOnly() ? unnamed : AuditedCall.withCaller(unnamed);
    long mostListed =
        request.hasMostListed() ? Integer.toUnsignedLong(request.getMostListed()) : Long.MAX_VALUE;
    return notices.around(call, () -> commit(caller, call, began, mostListed));
  }

  /** A refusal for the level is final, so it can't rest on a replica that may be behind. */
  private int levelFor(CommitRequest request) {
    int known = Math.max(readiness.level(), FormatLevel.LOWEST);
    return CommitRequests.needsHigherLevel(request, known).isPresent()
        ? CoreQueries.await(currentLevel.next(), CallExecutor.patienceFor(request))
        : known;
  }

  private CommitStatus commit(Principal caller, Call call, long began, long mostListed) {
    // No refusal, since a controller of an earlier release may have made this very commit.
    if (FormatLevel.isTooOld(readiness.level())
        && FormatLevel.isTooOld(CoreQueries.await(currentLevel.next(), LATENESS))) {
      throw ProblemException.unfinished(FormatLevel.TOO_OLD_TO_COMMIT);
    }
    Answer answer = ask(coreQueries, caller, call);
    AuditedCall.onAnswer(answer);
    if (answer.hasPreview()) {
      return status(call, answer.getPreview().getBaseTag())
          .setState(CommitState.VALIDATED)
          .addAllWarnings(answer.getPreview().getWarningsList())
          .setVersion(answer.getPreview().getBaseVersion())
          .setPlan(plan(answer.getPreview(), mostListed, Duration.ofMillis(call.getTimeoutMs())))
          .build();
    }
    if (answer.hasTimeSpent()) {
      long elapsedMs = Duration.ofNanos(System.nanoTime() - began).toMillis();
      TimeSpent spent = Phases.within(CommitPhase.RECEIVING, elapsedMs, answer.getTimeSpent());
      answer = answer.toBuilder().setTimeSpent(spent).build();
    }
    CommitStatus status =
        committed(
            call,
            readiness.restrictions().isEmpty() ? answer : doubtedIfHeld(coreQueries, call, answer));
    times.record(call.getWait(), Duration.ofNanos(System.nanoTime() - began));
    return call.hasCompile() || call.getRollbackTo() != 0 || NetworkCompiler.mayClaimFile(call)
        ? status.toBuilder()
            .addAllWarnings(NetworkRequests.warnings(coreQueries, call, status.getVersion()))
            .build()
        : status;
  }

  CommitStatus get(Principal caller, GetCommitRequest request) {
    Call.Builder lookup =
        CommitRequests.about(request.getTenant(), request.getRequestId()).setKind(Call.Kind.LOOKUP);
    if (request.getWait() != CommitState.STATE_UNSPECIFIED) {
      lookup.setKind(Call.Kind.AWAIT).setWait(CommitRequests.stage(request.getWait()));
    }
    // So that one token's lookups can't take the room of another's.
    Call call = lookup.setTokenKey(caller.tokenKey()).build();
    return committed(call, ask(coreQueries, caller, call));
  }

  static Answer ask(CoreQueries coreQueries, Principal caller, Call call) {
    return viewOf(caller, ask(coreQueries, call));
  }

  static Answer ask(CoreQueries coreQueries, Call call) {
    try {
      long arrivedMs = coreQueries.stopwatchMs(CallArrivalTime.nanos());
      Function<CallId, Event> called = id -> new Event.Called(id, call, arrivedMs);
      // An operator needs lookups and cancellations most when the controller is behind.
      if (call.getKind() == Call.Kind.COMMIT || call.getKind() == Call.Kind.VALIDATE) {
        coreQueries.requireKeepingUp();
        return coreQueries.askWithin(
            called, CallArrivalTime.leftOf(Duration.ofMillis(call.getTimeoutMs())));
      }
      return doubtedIfHeld(
          coreQueries, call, coreQueries.ask(called, LATENESS.plusMillis(call.getTimeoutMs())));
    } catch (ProblemException unknown) {
      throw about(call, unknown.problem().toBuilder());
    }
  }

  /** While the switches may hold commits that the ledger has lost, it can call nothing in force. */
  private static Answer doubtedIfHeld(CoreQueries coreQueries, Call call, Answer answer) {
    if (!answer.hasCommitted() || !coreQueries.peek(Controller::mayHaveLostRecords)) {
      return answer;
    }
    var tenant = new TenantId(call.getTenant());
    Policy policy = coreQueries.peek(core -> core.ledger().tenantOrUnborn(tenant).committed());
    List<String> edges =
        policy.switches().stream()
            .filter(id -> policy.sliceOn(id).attachmentCount() > 0)
            .map(SwitchId::value)
            .toList();
    Answer.Builder doubted = answer.toBuilder();
    doubted
        .getCommittedBuilder()
        .setStage(Stage.COMMITTED)
        .clearInForceVersion()
        .clearInForceElsewhere()
        .setEdgeCount(edges.size())
        .clearPendingSwitches()
        .addAllPendingSwitches(edges);
    return doubted.build();
  }

  private static Answer viewOf(Principal caller, Answer answer) {
    Answer.Builder view = answer.toBuilder();
    if (answer.hasRefused()) {
      view.getRefusedBuilder().setMessage(caller.view(answer.getRefused().getMessage()));
    } else if (answer.hasUndecided()) {
      view.getUndecidedBuilder().setMessage(caller.view(answer.getUndecided().getMessage()));
    }
    if (answer.getTimeSpent().hasHeldFor()) {
      view.getTimeSpentBuilder().setHeldFor(caller.view(answer.getTimeSpent().getHeldFor()));
    }
    return view.build();
  }

  /** The caller needs the request id to ask again, and it may have been made up here. */
  private static ProblemException about(Call call, Problem.Builder problem) {
    return new ProblemException(
        problem.setTenant(call.getTenant()).setRequestId(call.getRequestId()).build());
  }

  private static CommitStatus committed(Call call, Answer answer) {
    if (!answer.hasCommitted()) {
      Problem.Builder problem = CoreAnswers.problem(answer);
      throw about(
          call, answer.hasTimeSpent() ? problem.setTimeSpent(answer.getTimeSpent()) : problem);
    }
    Standing standing = answer.getCommitted();
    CommitStatus.Builder status = status(call, standing.getVersionTag());
    if (answer.hasTimeSpent()) {
      status.setTimeSpent(answer.getTimeSpent());
    }
    if (standing.getInForceElsewhere()) {
      status.setInForceElsewhere(true);
    }
    if (standing.getInForceVersion() > standing.getVersion()) {
      status.setReplacedBy(standing.getInForceVersion());
    }
    return status
        .setVersion(standing.getVersion())
        .setState(CommitState.valueOf(standing.getStage().name()))
        .addAllPendingSwitches(standing.getPendingSwitchesList())
        .addAllIsolatedSwitches(standing.getIsolatedSwitchesList())
        .setEdgeCount(standing.getEdgeCount())
        .setTenantNumber(standing.getTenantNumber())
        .build();
  }

  private static CommitStatus.Builder status(Call call, String tag) {
    var status =
        CommitStatus.newBuilder().setTenant(call.getTenant()).setRequestId(call.getRequestId());
    return tag.isEmpty() ? status : status.setVersionTag(tag);
  }

  private static Plan plan(Preview preview, long mostListed, Duration timeout) {
    var plan = Plan.newBuilder();
    if (preview.getPeaksList().stream()
            .mapToLong(use -> (long) use.getAdded() + use.getRemoved())
            .sum()
        <= mostListed) {
      if (preview.getSerializedSize() > LARGE_PREVIEW_BYTES) {
        LargeResponseLimit.awaitTurn(() -> timeout);
      }
      plan.setDifference(
          PolicyWriter.difference(PackedChanges.unpack(preview.getDifference()))
              .setFromVersion(preview.getBaseVersion())
              .setToVersion(preview.getVersion()));
    }
    for (PeakUse use : preview.getPeaksList()) {
      plan.addSwitches(
          TableUse.newBuilder()
              .setSwitch(use.getSwitch())
              .setPeak(use.getPeak())
              .setAdded(use.getAdded())
              .setRemoved(use.getRemoved())
              .setEntries(use.getEntries())
              .setAttachmentEntries(use.getAttachmentEntries())
              .setCapacity(use.getCapacity()));
    }
    return plan.build();
  }
}
