package dev.hitless.cli.change;

import dev.hitless.cli.output.ProgressLine;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.client.CallFailure;
import dev.hitless.client.Outcome;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TenantResult;
import dev.hitless.wire.api.TenantResult.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Plans or applies the files of many tenants side by side. Each tenant's is a commit of its own.
 */
final class Batch {
  private static final int AT_ONCE = 128;
  private static final Set<Problem.Reason> MAY_PASS =
      Set.of(Problem.Reason.CONFLICT, Problem.Reason.TABLE_FULL, Problem.Reason.QUOTA);

  private final OperatorCommand command;
  private final ClusterSession session;
  private final Map<ChangeFile.Item, TenantResult.Builder> results = new LinkedHashMap<>();

  Batch(OperatorCommand command, List<ChangeFile.Item> items) {
    this.command = command;
    session = command.session();
    for (ChangeFile.Item item : items) {
      results.put(
          item,
          TenantResult.newBuilder()
              .setTenant(item.tenant())
              .setFile(item.document().toString())
              .setResult(Result.DIFFERS));
    }
  }

  BatchReport plan() {
    forEachThatDiffers(
        "checked",
        (item, result) -> {
          CommitRequest.Builder request = item.request().get();
          CommitStatus dryRun = check(request, result);
          if (Drift.ifNone(session, request, dryRun).isPresent()) {
            result.setResult(Result.UNCHANGED);
          }
        });
    return report();
  }

  /**
   * Commits nothing if any file is invalid. One request id serves all, as each tenant has its own
   * ids.
   */
  BatchReport apply(CommitOptions options, String requestId) {
    Set<String> busy =
        Drift.warnOfBusy(
            command,
            results.keySet().stream().map(ChangeFile.Item::tenant).collect(Collectors.toSet()));
    Set<String> blocked = ConcurrentHashMap.newKeySet();
    var requests = new ConcurrentHashMap<String, CommitRequest>();
    forEachThatDiffers(
        "checked",
        (item, result) -> {
          CommitRequest.Builder wanted = item.request().get();
          CommitRequest.Builder request =
              options
                  .complete(
                      wanted.getRequestId().isEmpty() ? wanted.setRequestId(requestId) : wanted)
                  .toBuilder();
          requests.put(item.tenant(), request.build());
          try {
            Drift.unchanged(session, request, check(request, result))
                .filter(_ -> !busy.contains(item.tenant()))
                .ifPresent(status -> result.setResult(Result.UNCHANGED).setStatus(status));
          } catch (CompletionException e) {
            // It goes last, since another of these commits may make way.
            if (!(e.getCause() instanceof CallFailure failure
                && MAY_PASS.contains(failure.problem().getReason()))) {
              throw e;
            }
            blocked.add(item.tenant());
          }
        });
    if (!report().hasInvalidFile()) {
      for (boolean wasBlocked : List.of(false, true)) {
        forEachThatDiffers(
            "applied",
            (item, result) -> {
              if (blocked.contains(item.tenant()) == wasBlocked) {
                commit(Objects.requireNonNull(requests.get(item.tenant())), result);
              }
            });
      }
    }
    return report();
  }

  private CommitStatus check(CommitRequest.Builder request, TenantResult.Builder result) {
    result
        .setStatus(Drift.dryRun(session, request))
        .getStatusBuilder()
        .getPlanBuilder()
        .clearDifference();
    return result.getStatus();
  }

  private void commit(CommitRequest request, TenantResult.Builder result) {
    switch (session.client().commit(request).join()) {
      case Outcome.Committed(CommitStatus status) ->
          result.setResult(Result.COMMITTED).setStatus(status);
      case Outcome.Refused(Problem problem) -> fail(result, problem);
      case Outcome.Unknown(Problem problem) -> fail(result, problem);
    }
  }

  private static void fail(TenantResult.Builder result, Problem problem) {
    result
        .clearStatus()
        .setProblem(problem)
        .setResult(
            CommandFailure.of(problem).exit() == Exit.UNKNOWN ? Result.UNKNOWN : Result.REFUSED);
  }

  private void forEachThatDiffers(
      String verb, BiConsumer<ChangeFile.Item, TenantResult.Builder> work) {
    var open =
        results.entrySet().stream()
            .filter(each -> each.getValue().getResult() == Result.DIFFERS)
            .toList();
    var progress = new ProgressLine(command.err());
    var done = new AtomicInteger();
    try (var threads = Executors.newFixedThreadPool(AT_ONCE, Thread.ofVirtual().factory())) {
      var tasks = new ArrayList<CompletableFuture<Void>>();
      for (var each : open) {
        Runnable task =
            () -> {
              try {
                work.accept(each.getKey(), each.getValue());
              } catch (RuntimeException e) {
                fail(each.getValue(), CommandFailure.from(e).orElseThrow(() -> e).problem());
              }
              progress.showNowAndThen(
                  "%s %,d of %,d".formatted(verb, done.incrementAndGet(), open.size()));
            };
        tasks.add(CompletableFuture.runAsync(task, threads));
      }
      tasks.forEach(CompletableFuture::join);
    }
    progress.show("");
  }

  private BatchReport report() {
    return new BatchReport(
        results.entrySet().stream()
            .map(each -> located(each.getKey().document(), each.getValue().clone()))
            .toList());
  }

  private static TenantResult located(Document document, TenantResult.Builder result) {
    if (result.hasProblem()) {
      result.getProblemBuilder().setMessage(document.locate(result.getProblem().getMessage()));
    } else {
      List<String> warnings =
          result.getStatus().getWarningsList().stream().map(document::locate).toList();
      result.getStatusBuilder().clearWarnings().addAllWarnings(warnings);
    }
    return result.build();
  }
}
