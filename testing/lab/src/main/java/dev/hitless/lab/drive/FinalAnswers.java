package dev.hitless.lab.drive;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Json;
import dev.hitless.client.CallFailure;
import dev.hitless.client.Outcome;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.observe.Recorder;
import dev.hitless.lab.workload.JsonLines;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.TenantSummary;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Completes the history of a run's commits, once nothing is being timed any more. */
record FinalAnswers(Cluster cluster, Recorder recorder, List<Submission> submissions) {
  private static final int LOOKUPS_AT_ONCE = 128;

  /**
   * The checker reads each change from the workload's own text, not from what we made of it.
   *
   * @param expected gives what a line must come to in this cluster
   */
  void recordChanges(JsonLines commitFile, UnaryOperator<String> expected) {
    Iterator<Submission> inOrder = submissions.iterator();
    try (Stream<JsonLines.Line> lines = commitFile.lines()) {
      lines
          .gather(
              Gatherers.mapConcurrent(
                  Parallel.CORES, line -> Json.change(expected.apply(line.text()))))
          .forEachOrdered(
              change -> {
                Submission one = inOrder.next();
                if (one.wasSent()) {
                  recorder.record(submitted(one, change));
                }
              });
    }
  }

  /** Returns how many request ids the cluster has forgotten, and had the right to. */
  long recordOutcomes(Duration remembered) {
    var forgotten = new AtomicLong();
    Parallel.forEach(
        submissions.stream().filter(one -> one.wasSent() && one.line.unparsed() == null).toList(),
        LOOKUPS_AT_ONCE,
        one -> {
          Event.LookedUp found = lookUp(one);
          if (found.outcome() == Event.Outcome.NOT_FOUND
              && found.nanos() - one.sentWallNanos() > remembered.toNanos()) {
            forgotten.incrementAndGet();
          } else {
            recorder.record(found);
          }
        });
    return forgotten.get();
  }

  void recordVersions() {
    Set<String> unlisted = new HashSet<>();
    submissions.forEach(one -> unlisted.add(one.line.tenant()));
    long asked = WallClock.nanos();
    List<TenantSummary> tenants = cluster.tenants();
    long answered = WallClock.nanos();
    for (TenantSummary tenant : tenants) {
      unlisted.remove(tenant.getTenant());
      if (!tenant.getTenant().startsWith(WarmUp.TENANT_PREFIX)) {
        recorder.learn(tenant.getTenantNumber(), tenant.getTenant());
        recorder.record(
            new Event.VersionRead(tenant.getTenant(), asked, answered, tenant.getVersion()));
      }
    }
    unlisted.forEach(name -> recorder.record(new Event.VersionRead(name, asked, answered, 0)));
  }

  private static Event submitted(Submission one, Change change) {
    CommitRequest request = one.line.request(one.requestId);
    return new Event.Submitted(
        one.requestId,
        one.sentWallNanos(),
        change,
        one.line.expectation(),
        request.hasBaseVersion() ? request.getBaseVersion() : Event.Submitted.NO_BASE);
  }

  private Event.LookedUp lookUp(Submission one) {
    var request =
        GetCommitRequest.newBuilder().setTenant(one.line.tenant()).setRequestId(one.requestId);
    return cluster
        .client()
        .call(OperatorGrpc.getGetCommitMethod(), request.build())
        .handle(
            (status, failure) ->
                new Event.LookedUp(
                    one.line.tenant(),
                    one.requestId,
                    WallClock.nanos(),
                    kind(status, failure),
                    failure == null ? status.getVersion() : 0))
        .join();
  }

  private static Event.Outcome kind(CommitStatus status, @Nullable Throwable failure) {
    if (failure == null) {
      return Answers.kind(new Outcome.Committed(status));
    }
    if (!(failure instanceof CallFailure failed)) {
      return Event.Outcome.UNKNOWN;
    }
    return switch (failed.problem().getReason()) {
      case INVALID, CONFLICT, TABLE_FULL, SWITCH_UNREACHABLE, TIMED_OUT, QUOTA, CANCELLED ->
          Event.Outcome.REFUSED;
      case NOT_FOUND -> Event.Outcome.NOT_FOUND;
      default -> Event.Outcome.UNKNOWN;
    };
  }
}
