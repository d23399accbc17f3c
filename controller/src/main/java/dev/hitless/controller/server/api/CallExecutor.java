package dev.hitless.controller.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.Permission;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.ledger.raft.ClockSample;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.trust.Secrets;
import dev.hitless.wire.api.AuditEntry;
import dev.hitless.wire.api.Cancellation;
import dev.hitless.wire.api.Cancellations;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Problem.Reason;
import dev.hitless.wire.peer.AuditCopy.Trail;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs every call, whichever way it came: authorises it, and accounts for it. */
public final class CallExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(CallExecutor.class);
  private static final List<String> SUBJECT_FIELDS = List.of("tenant", "requestId", "id", "name");
  private static final int LONGEST_AUDIT_TEXT = 1000;
  private static final int MAX_RETRY_AFTER_MS = 1000;

  static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(10);

  /** Each read takes some of the deciding thread's time, which commits need. */
  private static final int MAX_READS_AT_WORK_PER_TOKEN = 128;

  /** A read that takes longer waits for a silent switch or controller, and lets others pass. */
  private static final long MAX_READ_TURN_MS = 1000;

  /** A dry run of a few bytes can bring back a difference that is as large as its tenant. */
  private static final int MAX_DRY_RUNS_AT_WORK_PER_TOKEN = 4;

  /** Answers that wait for their audit entries, and hold memory that no budget counts. */
  private static final int MAX_HELD_DENIALS = 256;

  private static final String NO_AUDIT_ENTRY = "no controller's disk has taken its audit entry";

  /** Who is calling, with which token, and from which address. */
  record Caller(Principal principal, String secretHash, String address) {}

  private final AtomicInteger working = new AtomicInteger();
  private final Semaphore heldDenials = new Semaphore(MAX_HELD_DENIALS);
  private final KeyedSemaphore reads = new KeyedSemaphore(MAX_READS_AT_WORK_PER_TOKEN);
  private final KeyedSemaphore dryRuns = new KeyedSemaphore(MAX_DRY_RUNS_AT_WORK_PER_TOKEN);
  private final LargeResponseLimit largeAnswers = new LargeResponseLimit();
  private final Supplier<Optional<String>> whyNotServing;
  private final Predicate<Principal> hasTooManyWaiting;
  private final TokenCheck tokens;
  private final AuditLog audit;
  private final AgreedTime agreedTime;
  private final MeterRegistry meters;
  private volatile Consumer<Principal> onUnreadCommit = _ -> {};

  /** {@code catchUp} blocks until the tokens are up to date, or throws a ProblemException. */
  public CallExecutor(
      Supplier<Optional<String>> whyNotServing,
      Predicate<Principal> hasTooManyWaiting,
      Tokens tokens,
      Runnable catchUp,
      AuditLog audit,
      AgreedTime agreedTime,
      MeterRegistry meters) {
    this.agreedTime = agreedTime;
    this.whyNotServing = whyNotServing;
    this.hasTooManyWaiting = hasTooManyWaiting;
    this.tokens = new TokenCheck(tokens, catchUp, ClockSample::now);
    this.audit = audit;
    this.meters = meters;
  }

  /** The listener gets the caller of each commit that is told to come again before it is read. */
  public void onUnreadCommit(Consumer<Principal> listener) {
    onUnreadCommit = listener;
  }

  TokenCheck tokens() {
    return tokens;
  }

  MeterRegistry meters() {
    return meters;
  }

  /** Waits for the calls under way. New ones must already be being turned away. */
  public void drain(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (working.get() > 0 && System.nanoTime() < deadline) {
      TimeUnit.MILLISECONDS.sleep(5);
    }
  }

  /** Parses and handles the request off the network's threads, and answers the call. */
  void call(
      ApiMethod<?, ?> endpoint,
      Caller caller,
      OpenCall call,
      long arrivedNanos,
      Supplier<Duration> stalled,
      ByteString body,
      ApiTransport apiTransport) {
    Optional<String> closed = endpoint.needsCluster() ? whyNotServing.get() : Optional.empty();
    if (closed.isPresent()) {
      call.end(ProblemException.askElsewhere(closed.get()));
      return;
    } else if (endpoint.isCommit() && hasTooManyWaiting.test(caller.principal())) {
      call.end(ProblemException.tooManyWaiting());
      return;
    }
    // The body is let go once it is parsed.
    var unread = new AtomicReference<>(body);
    Supplier<Message> parser =
        () -> parse(endpoint, call, requireNonNull(unread.getAndSet(null)), apiTransport);
    var audited = new AuditedCall(audit.controller(), caller.address());
    Supplier<Message> answer =
        () -> audited.serve(() -> run(endpoint, caller, call, audited, parser));
    Runnable reply =
        () -> reply(endpoint, call, apiTransport, RequestId.within(call.headers(), answer));
    Runnable serve =
        CallArrivalTime.at(
            arrivedNanos,
            endpoint.permission().changes()
                ? call.connection().heldUpOf(stalled.get())
                : Duration.ZERO,
            CallDeadline.of(call.headers(), stalled, agreedTime, reply));
    working.incrementAndGet();
    call.work(workOf(endpoint), () -> largeAnswers.within(caller.secretHash(), serve))
        .thenRun(working::decrementAndGet);
  }

  private static OpenCall.Work workOf(ApiMethod<?, ?> endpoint) {
    if (endpoint.permission().isForAdmins()) {
      return OpenCall.Work.ADMINISTRATION;
    }
    return endpoint.permission().changes() ? OpenCall.Work.COMMIT : OpenCall.Work.READ;
  }

  private static Message parse(
      ApiMethod<?, ?> endpoint, OpenCall call, ByteString body, ApiTransport apiTransport) {
    if (call.memory().isSlowToParse() && endpoint.isCommit()) {
      LargeResponseLimit.awaitTurn(() -> apiTransport.skimTimeout(call.context(), body));
    } else if (call.memory().isSlowToParse()) {
      LargeResponseLimit.awaitTurn();
    }
    return apiTransport.parse(endpoint, call.context(), body, call.memory()::add);
  }

  private Message run(
      ApiMethod<?, ?> endpoint,
      Caller caller,
      OpenCall call,
      AuditedCall audited,
      Supplier<Message> parser) {
    Message request = endpoint.emptyRequest();
    boolean change = endpoint.permission().changes();
    Optional<String> callId = Optional.empty();
    Message answer;
    try {
      request = largeAnswers.resultWithin(caller.secretHash(), parser);
      checkToken(endpoint, caller, request);
      authorise(endpoint, caller.principal(), request);
      request = RequestId.putInto(request);
      if (change) {
        CallDeadline.requireInTime(timeoutOf(request));
        callId = Optional.of(HexFormat.of().toHexDigits(audited.id()));
      }
      Supplier<? extends Message> rest = endpoint.start(caller.principal(), request);
      request = withoutChange(request);
      if (change) {
        begin(endpoint, caller, request, callId.orElseThrow(), audited);
      }
      if (endpoint.isCommit()) {
        rest = withCurrentToken(rest, caller, request, audited);
      }
      answer = finish(endpoint, caller, request, rest);
      if (!change) {
        tokens.requireNotRevoked(caller);
      }
    } catch (ProblemException e) {
      answer = call.ending().getNow(withShortWait(e.problem()));
    } catch (InvalidPolicyException e) {
      answer = ProblemException.invalid(String.valueOf(e.getMessage())).problem();
    } catch (RuntimeException e) {
      LOG.error("{} failed", endpoint.name(), e);
      answer = ProblemException.askElsewhere("this controller failed; see its log").problem();
    } finally {
      callId.ifPresent(audit::onAnswered);
    }
    if (callId.isPresent()) {
      var entry = entry(endpoint, caller, request, answer).setCallId(callId.get());
      return audited.isOutcomeEntered()
          ? answer
          : recorded(endpoint, request, answer, entry, audited);
    } else if (answer instanceof Problem problem
        && !call.ending().isDone()
        && (isDenial(problem) || (change && problem.getReason() == Reason.INVALID))) {
      audit.denied(entry(endpoint, caller, request, answer)).join();
    }
    return answer;
  }

  private void checkToken(ApiMethod<?, ?> endpoint, Caller caller, Message request) {
    if (endpoint.isCommit()) {
      tokens.requireRecent(caller, patienceFor(request));
    } else if (endpoint.needsCluster()) {
      tokens.requireCurrent(caller, patienceFor(request));
    } else {
      tokens.requireNotRevoked(caller);
    }
  }

  /** No record has checked the token of a dry run or a repeat. */
  private Supplier<Message> withCurrentToken(
      Supplier<? extends Message> commit, Caller caller, Message request, AuditedCall audited) {
    Runnable check =
        () -> {
          if (!audited.isOutcomeEntered() && !tokens.isCurrent(caller, patienceFor(request))) {
            throw ProblemException.askElsewhere("the token has been revoked");
          }
        };
    return () -> {
      try {
        Message answer = commit.get();
        check.run();
        return answer;
      } catch (ProblemException e) {
        if (e.problem().getReason() != Reason.UNKNOWN) {
          check.run();
        }
        throw e;
      }
    };
  }

  /**
   * Nothing is changed until a disk says who asked, so a crash leaves no change without a trace.
   */
  private void begin(
      ApiMethod<?, ?> endpoint,
      Caller caller,
      Message request,
      String callId,
      AuditedCall audited) {
    Trail trail = endpoint.permission().isForAdmins() ? Trail.ADMINISTRATION : Trail.BEGUN;
    if (request instanceof CommitRequest commit && commit.getValidateOnly()) {
      trail = Trail.ATTEMPTS;
    }
    AuditEntry.Builder entry =
        entry(endpoint, caller, request)
            .setCallId(callId)
            .setOutcome(AuditLog.BEGUN)
            .setDetail(
                request instanceof CommitRequest commit
                    ? (commit.getValidateOnly() ? "dry run" : "")
                    : shortened(summary(request)));
    if (audited.isInRecords()) {
      // Its records name the caller, so it may go on where no disk takes the entry.
      audit.beginCommit(
          trail,
          entry,
          Comparators.min(
              AuditLog.MAX_BEGUN_WAIT, CallArrivalTime.leftOf(timeoutOf(request)).dividedBy(4)));
      CallDeadline.requireInTime(timeoutOf(request));
      return;
    } else if (!isKept(trail, entry, request)) {
      throw ProblemException.askElsewhere(NO_AUDIT_ENTRY + ", so this attempt was not begun");
    }
    checkToken(endpoint, caller, request);
    CallDeadline.requireInTime(timeoutOf(request));
  }

  /** The answer to give. A repeat is answered from the ledger, and entered again. */
  private Message recorded(
      ApiMethod<?, ?> endpoint,
      Message request,
      Message answer,
      AuditEntry.Builder entry,
      AuditedCall audited) {
    Trail trail = changedNothing(answer) ? Trail.ATTEMPTS : Trail.CHANGES;
    if (endpoint.permission().isForAdmins()) {
      trail = Trail.ADMINISTRATION;
    } else if (request instanceof CommitRequest commit && commit.getValidateOnly()) {
      trail = Trail.ATTEMPTS;
      entry.setDetail(answer instanceof Problem ? "dry run: " + entry.getDetail() : "dry run");
    }
    if (answer instanceof Problem problem && problem.getReason() == Reason.UNKNOWN) {
      // It says no more than the entry that began the call, if that was waited for.
      if (audited.isInRecords()) {
        audit.sync(trail, entry, auditPatience(request));
      } else {
        audit.add(trail, entry);
      }
    } else if (!isKept(trail, entry, request)) {
      Problem.Builder unknown = ProblemException.askElsewhere(NO_AUDIT_ENTRY).problem().toBuilder();
      if (request instanceof CommitRequest) {
        // The caller needs the request id to ask again, and it may have been made up here.
        unknown.setTenant(text(answer, "tenant")).setRequestId(text(answer, "requestId"));
      }
      return unknown.build();
    }
    return answer;
  }

  /** A lost disk must not take the only entry of a change. The ledger has those of commits. */
  private boolean isKept(Trail trail, AuditEntry.Builder entry, Message request) {
    return trail != Trail.ATTEMPTS && !(request instanceof CommitRequest)
        ? audit.replicate(trail, entry)
        : audit.sync(trail, entry, auditPatience(request));
  }

  /** Past a commit's deadline, the disks may be silent for as long as any other part. */
  private static Duration auditPatience(Message request) {
    Duration left = CallArrivalTime.leftOf(timeoutOf(request)).plusMillis(CallAnswers.SILENCE_MS);
    return request instanceof CommitRequest && left.compareTo(AuditLog.MAX_WAIT) < 0
        ? left
        : AuditLog.MAX_WAIT;
  }

  private static boolean changedNothing(Message answer) {
    return switch (answer) {
      case Problem problem ->
          problem.getReason() != Reason.UNKNOWN && problem.getReason() != Reason.UNAUTHENTICATED;
      case Cancellation one ->
          one.getResult() == Cancellation.Result.ALREADY_COMMITTED
              || one.getResult() == Cancellation.Result.ALREADY_REFUSED;
      case Cancellations many ->
          many.getCancellationsList().stream().allMatch(CallExecutor::changedNothing);
      default -> false;
    };
  }

  /**
   * How long a call may wait before the core has it. With the margin, a repeat with a very short
   * time-out still gets its first outcome.
   */
  public static Duration patienceFor(Message request) {
    return patienceWithin(timeoutOf(request));
  }

  static Duration patienceWithin(Duration timeout) {
    return CallArrivalTime.leftOf(timeout.plusMillis(CallAnswers.MARGIN_MS));
  }

  static Duration timeoutOf(Message request) {
    return timeoutOf(request instanceof CommitRequest commit ? commit.getTimeoutMs() : 0);
  }

  static Duration timeoutOf(int timeoutMs) {
    return timeoutMs == 0 ? DEFAULT_PATIENCE : Duration.ofMillis(Integer.toUnsignedLong(timeoutMs));
  }

  /** A commit may wait long, and its rules take many times more memory parsed than packed. */
  private static Message withoutChange(Message request) {
    return request instanceof CommitRequest commit
        ? commit.toBuilder().clearPut().clearDelete().clearEdit().clearSource().build()
        : request;
  }

  private Message finish(
      ApiMethod<?, ?> endpoint, Caller caller, Message request, Supplier<? extends Message> rest) {
    if (request instanceof CommitRequest commit && commit.getValidateOnly()) {
      Runnable endTurn = dryRuns.await(caller.secretHash(), patienceFor(request));
      try {
        return rest.get();
      } finally {
        endTurn.run();
      }
    } else if (workOf(endpoint) != OpenCall.Work.READ
        || endpoint.isLongPoll()
        || awaitsCommit(request)) {
      return rest.get();
    }
    Runnable endTurn = reads.await(caller.secretHash());
    var turnOver = new CompletableFuture<Boolean>();
    turnOver.completeOnTimeout(true, MAX_READ_TURN_MS, TimeUnit.MILLISECONDS).thenRun(endTurn);
    try {
      return rest.get();
    } finally {
      turnOver.complete(true);
    }
  }

  /** The API promises this of every 503, whichever part gave it. */
  private static Problem withShortWait(Problem problem) {
    return problem.getRetryAfterMs() > MAX_RETRY_AFTER_MS
        ? problem.toBuilder().setRetryAfterMs(MAX_RETRY_AFTER_MS).build()
        : problem;
  }

  private void reply(
      ApiMethod<?, ?> endpoint, OpenCall call, ApiTransport apiTransport, Message answer) {
    if (call.ending().isDone()) {
      return;
    }
    AggregatedHttpResponse encoded =
        apiTransport.encode(apiTransport.fitted(answer, call.headers()));
    try {
      call.memory().resize(encoded.content().length());
    } catch (ProblemException noRoom) {
      answer = noRoom.problem();
      encoded = apiTransport.encode(answer);
    }
    counted(endpoint, answer);
    call.answer(encoded.toHttpResponse(), encoded.content().length());
  }

  /** Accounts for a call that was ended before it had an answer, and says when to give that. */
  CompletableFuture<?> turnedAway(
      ApiMethod<?, ?> endpoint, Caller caller, String tenant, Problem problem) {
    counted(endpoint, problem);
    if (endpoint.isCommit() && problem.getRetryAfterMs() > 0) {
      onUnreadCommit.accept(caller.principal());
    }
    if (isDenial(problem)) {
      CompletableFuture<Boolean> written =
          audit.denied(
              entry(endpoint, caller, endpoint.emptyRequest(), problem)
                  .setSubject(shortened(tenant)));
      if (heldDenials.tryAcquire()) {
        return written.thenRun(heldDenials::release);
      }
    }
    return CompletableFuture.completedFuture(true);
  }

  private static boolean isDenial(Problem problem) {
    return problem.getReason() == Reason.UNAUTHENTICATED || problem.getReason() == Reason.FORBIDDEN;
  }

  private static void authorise(ApiMethod<?, ?> endpoint, Principal principal, Message request) {
    String tenant = text(request, "tenant");
    if (!principal.may(endpoint.permission(), tenant)) {
      throw forbidden(endpoint, principal, tenant);
    } else if (awaitsCommit(request) && !principal.may(Permission.CHANGE_TENANT, tenant)) {
      throw new ProblemException(
          Reason.FORBIDDEN,
          principal + " may not wait for a commit. Leave wait out, or use an operator's token");
    }
  }

  /** Such a lookup takes the room of a commit while it waits, so it is treated like one. */
  private static boolean awaitsCommit(Message request) {
    return request instanceof GetCommitRequest lookup
        && lookup.getWait() != CommitState.STATE_UNSPECIFIED;
  }

  static ProblemException forbidden(ApiMethod<?, ?> endpoint, Principal principal, String tenant) {
    return new ProblemException(
        Reason.FORBIDDEN,
        "%s may not call %s%s. An admin can make a token that may"
            .formatted(
                principal,
                endpoint.name(),
                tenant.isEmpty() ? "" : " for tenant %.80s".formatted(tenant)));
  }

  private void counted(ApiMethod<?, ?> endpoint, Message answer) {
    Counter.builder("hitless.api.calls")
        .description("Calls that were answered")
        .tags("call", endpoint.name(), "outcome", outcome(answer))
        .register(meters)
        .increment();
  }

  private static AuditEntry.Builder entry(
      ApiMethod<?, ?> endpoint, Caller caller, Message request, Message answer) {
    String detail =
        switch (answer) {
          case Problem problem -> problem.getMessage();
          case CommitStatus status -> "version " + status.getVersion();
          case Cancellation one -> one.getResult() + ": " + one.getMessage();
          case Cancellations many -> describe(many, text(request, "token"));
          default -> summary(request);
        };
    return entry(endpoint, caller, answer instanceof CommitStatus ? answer : request)
        .setOutcome(outcome(answer))
        .setDetail(shortened(detail.strip()));
  }

  private static AuditEntry.Builder entry(ApiMethod<?, ?> endpoint, Caller caller, Message named) {
    var subject = new StringJoiner(" ");
    for (String field : SUBJECT_FIELDS) {
      String value = text(named, field);
      if (!value.isEmpty()) {
        subject.add(value);
      }
    }
    return AuditEntry.newBuilder()
        .setActor(caller.principal().name())
        .setAddress(caller.address())
        .setCall(endpoint.name())
        .setSubject(shortened(subject.toString()));
  }

  /** A long request is given by its size, its hash, the lengths of its lists and its beginning. */
  private static String summary(Message request) {
    String json = new String(JsonWriter.write(request), UTF_8);
    if (json.length() <= LONGEST_AUDIT_TEXT) {
      return json;
    }
    var lists = new StringJoiner(", ");
    request
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof List<?> list) {
                lists.add(list.size() + " " + field.getJsonName());
              }
            });
    return "%d characters with SHA-256 %s (%s): %s"
        .formatted(json.length(), Secrets.hash(json), lists, shortened(json));
  }

  private static String describe(Cancellations many, String token) {
    List<String> cancelled =
        many.getCancellationsList().stream()
            .filter(one -> one.getResult() == Cancellation.Result.CANCELLED)
            .map(one -> one.getTenant() + " " + one.getRequestId())
            .toList();
    return "cancelled %d of %d%s: %s"
        .formatted(
            cancelled.size(),
            many.getCancellationsCount(),
            token.isEmpty() ? "" : " sent by token %.80s".formatted(token),
            String.join(", ", cancelled));
  }

  private static String shortened(String text) {
    return text.substring(0, Math.min(text.length(), LONGEST_AUDIT_TEXT));
  }

  private static String outcome(Message answer) {
    return answer instanceof Problem problem ? problem.getReason().name() : "OK";
  }

  private static String text(Message message, String field) {
    return RequestFields.named(message.getDescriptorForType(), field)
        .map(found -> (String) message.getField(found))
        .orElse("");
  }
}
