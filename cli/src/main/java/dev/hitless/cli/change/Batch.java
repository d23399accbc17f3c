package dev.hitless.cli.change;

import dev.hitless.cli.output.ProgressLine;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Checks or commits the files of many tenants side by side, and keeps a result for each. */
final class Batch {
  private static final int AT_ONCE = 128;

  /** A token has only four dry runs at work, and large ones that wait would outlast their calls. */
  private static final int LARGE_CHECKS_AT_ONCE = 4;

  private static final int BYTES_OF_A_SMALL_CHECK = 2_048;

  private final Semaphore roomForChecks = new Semaphore(AT_ONCE, true);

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

  CommitStatus check(CommitRequest.Builder request, TenantResult.Builder result) {
    int room =
        Math.clamp(
            request.build().getSerializedSize() / BYTES_OF_A_SMALL_CHECK,
            1,
            AT_ONCE / LARGE_CHECKS_AT_ONCE);
    roomForChecks.acquireUninterruptibly(room);
    try {
      result.setStatus(Drift.dryRun(session, request, 0));
    } finally {
      roomForChecks.release(room);
    }
    result.getStatusBuilder().getPlanBuilder().clearDifference();
    return result.getStatus();
  }

  void commit(CommitRequest request, TenantResult.Builder result) {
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

  void forEachThatDiffers(String verb, BiConsumer<ChangeFile.Item, TenantResult.Builder> work) {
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

  BatchReport report() {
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
