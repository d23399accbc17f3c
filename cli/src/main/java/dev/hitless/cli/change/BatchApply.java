package dev.hitless.cli.change;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TenantResult;
import dev.hitless.wire.api.TenantResult.Result;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Applies the files of many tenants, each as a commit of its own, and none if any is invalid. */
final class BatchApply {
  private static final Set<Problem.Reason> MAY_PASS =
      Set.of(Problem.Reason.CONFLICT, Problem.Reason.TABLE_FULL, Problem.Reason.QUOTA);

  private final OperatorCommand command;
  private final ClusterSession session;
  private final List<ChangeFile.Item> items;
  private final CommitOptions options;
  private final Batch batch;

  /** It serves all files that have none, as each tenant has its own ids. */
  private final String requestId;

  private final Map<String, CommitRequest> requests = new ConcurrentHashMap<>();

  /** The tenants for which another of these commits may make way. */
  private final Set<String> blocked = ConcurrentHashMap.newKeySet();

  BatchApply(OperatorCommand command, List<ChangeFile.Item> items, CommitOptions options) {
    this.command = command;
    this.items = items;
    this.options = options;
    session = command.session();
    batch = new Batch(command, items);
    requestId = options.givenRequestId().orElseGet(() -> UUID.randomUUID().toString());
  }

  void run() {
    BatchReport checked = command.advisingIfInterrupted(adviceToRepeat(requestId), this::check);
    String advice = adviceAfter(checked);
    BatchReport report =
        checked.hasInvalidFile() ? checked : command.advisingIfInterrupted(advice, this::commit);
    report.print(command, advice);
  }

  private BatchReport check() {
    Set<String> busy =
        Drift.warnOfBusy(
            command, items.stream().map(ChangeFile.Item::tenant).collect(Collectors.toSet()));
    batch.forEachThatDiffers(
        "checked",
        (item, result) -> {
          CommitRequest.Builder wanted = item.request().get();
          boolean mustCommit = options.insistOnCommit(wanted) || busy.contains(item.tenant());
          // A file's own id wins, or a repeat under the made-up one would commit it again.
          String id = wanted.getRequestId().isEmpty() ? requestId : wanted.getRequestId();
          CommitRequest.Builder request = options.complete(wanted).toBuilder().setRequestId(id);
          requests.put(item.tenant(), request.build());
          if (passes(request, result) && !mustCommit) {
            Drift.unchanged(session, request, result.getStatus())
                .ifPresent(status -> result.setResult(Result.UNCHANGED).setStatus(status));
          }
        });
    return batch.report();
  }

  /** Throws a refusal, unless another commit may lift it, or the commit has been made already. */
  private boolean passes(CommitRequest.Builder request, TenantResult.Builder result) {
    try {
      batch.check(request, result);
      blocked.remove(request.getTenant());
      return true;
    } catch (CompletionException e) {
      Problem.Reason reason = CommandFailure.from(e).orElseThrow(() -> e).problem().getReason();
      if (MAY_PASS.contains(reason)) {
        blocked.add(request.getTenant());
      } else if (reason != Problem.Reason.INVALID
          || Submission.versionMadeBy(session, request.getTenant(), request.getRequestId())
              .isEmpty()) {
        throw e;
      }
      return false;
    }
  }

  /** Goes on in rounds while they make way for more. Who is left then gets its refusal. */
  private BatchReport commit() {
    int waiting;
    do {
      commitUnblocked();
      waiting = blocked.size();
      batch.forEachThatDiffers(
          "checked", (item, result) -> passes(requestOf(item.tenant()).toBuilder(), result));
    } while (blocked.size() < waiting);
    blocked.clear();
    commitUnblocked();
    return batch.report();
  }

  private void commitUnblocked() {
    batch.forEachThatDiffers(
        "applied",
        (item, result) -> {
          if (!blocked.contains(item.tenant())) {
            batch.commit(requestOf(item.tenant()), result);
          }
        });
  }

  private CommitRequest requestOf(String tenant) {
    return Objects.requireNonNull(requests.get(tenant));
  }

  /** Nothing is recorded for an unchanged tenant, so a repeat would undo its later commits. */
  private String adviceAfter(BatchReport checked) {
    if (checked.count(Result.UNCHANGED) == 0) {
      return adviceToRepeat(requestId);
    }
    List<TenantResult> others =
        checked.results().stream().filter(each -> each.getResult() != Result.UNCHANGED).toList();
    // For a file that is given alone, the flag overrides its id.
    String id =
        others.size() == 1
                && requests.get(others.getFirst().getTenant()) instanceof CommitRequest only
            ? only.getRequestId()
            : requestId;
    return adviceToRepeat(id)
        + others.stream()
            .map(TenantResult::getFile)
            .collect(
                Collectors.joining(
                    ", ", " and only these files, as the others were unchanged: ", ""));
  }

  private static String adviceToRepeat(String id) {
    return "Each tenant changes everywhere or nowhere. To settle them, run the same command with --request-id "
        + id;
  }
}
