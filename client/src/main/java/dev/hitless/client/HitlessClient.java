package dev.hitless.client;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Struct;
import dev.hitless.protocol.Edits;
import dev.hitless.protocol.PackedRequests;
import dev.hitless.protocol.RequestIdHeader;
import dev.hitless.wire.api.CancelCommitRequest;
import dev.hitless.wire.api.Cancellation;
import dev.hitless.wire.api.Cancellations;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import io.grpc.MethodDescriptor;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's operator API, through whichever controllers are working. Thread-safe; no method
 * blocks. Keep one for the life of the program, since it keeps its connections ready.
 */
public final class HitlessClient implements AutoCloseable {
  private static final Duration COMMIT_PATIENCE = Duration.ofSeconds(60);
  private static final Duration CALL_PATIENCE = Duration.ofSeconds(30);

  private final Dispatcher dispatcher;

  private HitlessClient(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  public static HitlessClient connect(ClientSettings settings) {
    return new HitlessClient(new Dispatcher(settings, _ -> true));
  }

  /** Sends every call to that one of the controllers, unless the others say that it is revoked. */
  public static HitlessClient connectToOne(ClientSettings settings, URI controller) {
    return new HitlessClient(new Dispatcher(settings, controller::equals));
  }

  /** Completes when a first controller has answered. Calls needn't wait for it. */
  public CompletableFuture<Void> ready() {
    return dispatcher.contact();
  }

  /** What each controller last did, a line each, for an error message. */
  public CompletableFuture<String> describeControllers() {
    return dispatcher.describe();
  }

  /** As the other form, with patience for a minute beyond the commit's own timeout. */
  public CompletableFuture<Outcome> commit(CommitRequest request) {
    return commit(request, Timing.timeoutOf(request).plus(COMMIT_PATIENCE));
  }

  /**
   * Sends the commit, as often as it takes, under one request id, which is made up if it is empty.
   * Every attempt carries the whole timeout. The future never fails.
   *
   * @param patience when to give up, with an unknown outcome
   */
  public CompletableFuture<Outcome> commit(CommitRequest request, Duration patience) {
    return send(request, patience).thenApply(TimedOutcome::outcome);
  }

  /**
   * Commits an edit of the tenant's network file, such as {@link Edits#setting} makes. Edits that
   * are sent at the same time don't conflict.
   */
  public CompletableFuture<Outcome> edit(String tenant, Struct edit) {
    return commit(CommitRequest.newBuilder().setTenant(tenant).setEdit(edit).build());
  }

  /** As {@link #commit(CommitRequest)}, and says where the time went. */
  public CompletableFuture<TimedOutcome> commitTimed(CommitRequest request) {
    return send(
        request.toBuilder().setTimed(true).build(),
        Timing.timeoutOf(request).plus(COMMIT_PATIENCE));
  }

  private CompletableFuture<TimedOutcome> send(CommitRequest request, Duration patience) {
    if (request.getValidateOnly()) {
      throw new IllegalArgumentException("validateOnly commits nothing: send it with call()");
    }
    CommitRequest named =
        request.getRequestId().isEmpty()
            ? request.toBuilder().setRequestId(UUID.randomUUID().toString()).build()
            : request;
    CommitRequest sent = dispatcher.mayPackCommits() ? PackedRequests.pack(named) : named;
    var clientRequest =
        new ClientRequest<>(Payload.of(sent), Timing.of(sent, patience), _ -> false, dispatcher);
    dispatcher.submit(clientRequest);
    return clientRequest
        .result()
        .handle(
            (status, failure) ->
                new TimedOutcome(outcomeOf(named, status, failure), clientRequest.attempts()));
  }

  /**
   * Waits for a commit to get further, as sending it again would, but without its change. A request
   * id that nobody has used is refused with NOT_FOUND. The future never fails.
   */
  public CompletableFuture<Outcome> await(String tenant, String requestId, CommitState state) {
    var commit =
        CommitRequest.newBuilder().setTenant(tenant).setRequestId(requestId).setWait(state).build();
    var lookup =
        GetCommitRequest.newBuilder()
            .setTenant(tenant)
            .setRequestId(requestId)
            .setWait(state)
            .build();
    Timing timing = Timing.of(commit, Timing.timeoutOf(commit).plus(COMMIT_PATIENCE));
    return submit(EncodedRequest.of(OperatorGrpc.getGetCommitMethod(), lookup), timing, _ -> false)
        .handle((status, failure) -> outcomeOf(commit, status, failure));
  }

  /**
   * How far a request id has got. Unlike {@link #clientRequest}, it doesn't wait for a commit that
   * is under way: that fails at once, as unknown, with the switches that it waits for.
   */
  public CompletableFuture<CommitStatus> progress(String tenant, String requestId) {
    return submit(
        EncodedRequest.of(
            OperatorGrpc.getGetCommitMethod(),
            GetCommitRequest.newBuilder().setTenant(tenant).setRequestId(requestId).build()),
        Timing.unhedged(CALL_PATIENCE),
        Problem::hasSwitchCount);
  }

  /**
   * Has a request id refused, unless it has an outcome already, which the result then gives. The
   * future fails with {@link CallFailure}.
   */
  public CompletableFuture<Cancellation> cancel(String tenant, String requestId) {
    return call(
        OperatorGrpc.getCancelCommitMethod(),
        CancelCommitRequest.newBuilder().setTenant(tenant).setRequestId(requestId).build());
  }

  /** The commits that have no outcome yet and that the filter selects, from all of its pages. */
  public CompletableFuture<QueuePage> queue(QueueRequest filter) {
    return allPages(OperatorGrpc.getListQueueMethod(), filter, QueuePage::getNextPageToken)
        .thenApply(
            pages -> {
              var all = QueuePage.newBuilder();
              pages.forEach(all::mergeFrom);
              return all.clearNextPageToken().build();
            });
  }

  /** Cancels what {@link #queue} would list. The filter must name a tenant or a token. */
  public CompletableFuture<Cancellations> cancelQueued(QueueRequest filter) {
    return allPages(OperatorGrpc.getCancelQueuedMethod(), filter, Cancellations::getNextPageToken)
        .thenApply(
            pages -> {
              var all = Cancellations.newBuilder();
              pages.forEach(all::mergeFrom);
              return all.clearNextPageToken().build();
            });
  }

  private <R> CompletableFuture<List<R>> allPages(
      MethodDescriptor<QueueRequest, R> method, QueueRequest filter, Function<R, String> next) {
    return call(method, filter)
        .thenCompose(
            page ->
                next.apply(page).isEmpty()
                    ? CompletableFuture.completedFuture(List.of(page))
                    : allPages(
                            method, filter.toBuilder().setPageToken(next.apply(page)).build(), next)
                        .exceptionally(
                            failure -> {
                              throw afterPart(page, failure);
                            })
                        .thenApply(rest -> Stream.concat(Stream.of(page), rest.stream()).toList()));
  }

  /** A refusal would say that nothing has been cancelled. */
  private static CompletionException afterPart(Object page, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return new CompletionException(
        page instanceof Cancellations
            ? new CallFailure(
                CallFailure.unknown("some were cancelled, and then: " + cause.getMessage()))
            : cause);
  }

  /** As the other form, with patience for 30 seconds. */
  public <Q extends MessageLite, R> CompletableFuture<R> call(
      MethodDescriptor<Q, R> method, Q request) {
    return call(method, request, CALL_PATIENCE);
  }

  /** As the other form, under a request id that is made up. */
  public <Q extends MessageLite, R> CompletableFuture<R> call(
      MethodDescriptor<Q, R> method, Q request, Duration patience) {
    return call(method, request, patience, UUID.randomUUID().toString());
  }

  /**
   * Any call of {@link OperatorGrpc}. It is sent again if its controller fails, is overloaded, or
   * has been silent for a second. The future fails with {@link CallFailure}.
   *
   * <p>A change takes effect at most once under one request id, and a repeat gets the first
   * outcome. A cluster at format level 4 keeps no such ids, so there a change is sent only once,
   * and its outcome is unknown if that attempt fails.
   *
   * @param requestId of no use to a read, nor to a commit, which has its own
   */
  public <Q extends MessageLite, R> CompletableFuture<R> call(
      MethodDescriptor<Q, R> method, Q request, Duration patience, String requestId) {
    if (!RequestIdHeader.allows(requestId)) {
      throw new IllegalArgumentException("a request id " + RequestIdHeader.RULE);
    }
    return submit(
        EncodedRequest.of(method, request).under(requestId), Timing.unhedged(patience), _ -> false);
  }

  public Counters counters() {
    return dispatcher.counters();
  }

  /** Calls that are still open end as unknown. */
  @Override
  public void close() {
    dispatcher.close();
  }

  private <R> CompletableFuture<R> submit(
      EncodedRequest<R> request, Timing timing, Predicate<Problem> isAnswer) {
    var clientRequest = new ClientRequest<>(Payload.of(request), timing, isAnswer, dispatcher);
    dispatcher.submit(clientRequest);
    return clientRequest.result();
  }

  private static Outcome outcomeOf(
      CommitRequest request, CommitStatus status, @Nullable Throwable failure) {
    if (failure == null) {
      return new Outcome.Committed(status);
    }
    Problem problem =
        (failure instanceof CallFailure failed
                ? failed.problem()
                : CallFailure.unknown(failure.toString()))
            .toBuilder()
                .setTenant(request.getTenant())
                .setRequestId(request.getRequestId())
                .build();
    return problem.getReason() == Problem.Reason.UNKNOWN
        ? new Outcome.Unknown(problem)
        : new Outcome.Refused(problem);
  }
}
