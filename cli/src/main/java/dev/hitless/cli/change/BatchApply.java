package dev.hitless.cli.change;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.policy.Validation;
import dev.hitless.protocol.PolicyReader;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Applies the files of many tenants, each as a commit of its own, and none if any may be invalid.
 */
final class BatchApply {
  private static final Set<Problem.Reason> MAY_PASS =
      Set.of(Problem.Reason.CONFLICT, Problem.Reason.TABLE_FULL, Problem.Reason.QUOTA);

  private final OperatorCommand command;
  private final ClusterSession session;
  private final List<ChangeFile.Item> items;
  private final CommitOptions options;

  private final Batch batch;

  /** It serves all files that have none, as each tenant has its own ids. */
  private String requestId;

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
    if (options.givenRequestId().isEmpty() && checked.count(Result.UNCHANGED) > 0) {
      requestId = PartialRunId.of(requestId, allButUnchanged());
    }
    String advice = adviceAfter(checked);
    if (checked.hasInvalidFile() || checked.count(Result.UNKNOWN) > 0) {
      checked.print(command, "All are checked first, so this run has applied none. " + advice);
    } else {
      command.advisingIfInterrupted(advice, this::commit).print(command, advice);
    }
  }

  private BatchReport check() {
    Set<String> all = items.stream().map(ChangeFile.Item::tenant).collect(Collectors.toSet());
    Set<String> busy = Drift.warnOfBusy(command, all);
    if (PartialRunId.isFor(requestId, all)) {
      checkEach(wanted -> options.insistOnCommit(wanted) || busy.contains(wanted.getTenant()));
    } else {
      checkRepeatOfPartialRun();
    }
    return batch.report();
  }

  private void checkEach(Predicate<CommitRequest.Builder> needsCommit) {
    batch.forEachThatDiffers(
        "checked",
        (item, result) -> {
          CommitRequest.Builder wanted = item.request().get();
          boolean mustCommit = needsCommit.test(wanted);
          String ownId = wanted.getRequestId();
          requests.put(
              item.tenant(), options.complete(wanted).toBuilder().setRequestId(ownId).build());
          CommitRequest.Builder request = requestOf(item.tenant()).toBuilder();
          if (passes(request, result) && !mustCommit) {
            Drift.unchanged(session, request, result.getStatus())
                .ifPresent(status -> result.setResult(Result.UNCHANGED).setStatus(status));
          }
        });
  }

  /** Commits nothing for a tenant that the first run may have found unchanged. */
  private void checkRepeatOfPartialRun() {
    Set<String> sent = ConcurrentHashMap.newKeySet();
    batch.forEachThatDiffers(
        "looked up",
        (item, _) -> {
          if (Submission.versionMadeBy(session, item.tenant(), requestId).isPresent()
              || !item.request().get().getRequestId().isEmpty()) {
            sent.add(item.tenant());
          }
        });
    checkEach(wanted -> sent.contains(wanted.getTenant()));
    if (!PartialRunId.isFor(requestId, allButUnchanged())) {
      batch.forEachThatDiffers(
          "checked",
          (item, _) -> {
            if (!sent.contains(item.tenant())) {
              throw new CommandFailure(
                  Exit.REFUSED,
                  "refused: it has no commit under this request id, and may have been unchanged then."
                      + " To leave no doubt, apply its file without --request-id");
            }
          });
    }
  }

  private Set<String> allButUnchanged() {
    return batch.report().results().stream()
        .filter(each -> each.getResult() != Result.UNCHANGED)
        .map(TenantResult::getTenant)
        .collect(Collectors.toSet());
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
        // A conflict is found first, and may hide that the file is invalid.
        CommitRequest.Builder regardless =
            request.clone().clearBaseVersion().clearBaseTag().setOverwrite(request.hasNetwork());
        if (reason == Problem.Reason.CONFLICT && !regardless.build().equals(request.build())) {
          passes(regardless, result.clone());
        } else if (reason == Problem.Reason.TABLE_FULL && request.hasPut()) {
          // So is a full table.
          Validation.check(
              session.fabric(),
              new VersionHistory(session, request.getTenant()).stateAt(null).policy(),
              PolicyReader.read(request.getPut(), request.getDelete(), request.getReplace()));
        }
        blocked.add(request.getTenant());
      } else if (reason != Problem.Reason.INVALID || !wasCommitted(request.getTenant())) {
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
            send(item.tenant(), result);
          }
        });
  }

  private void send(String tenant, TenantResult.Builder result) {
    CommitRequest.Builder request = requestOf(tenant).toBuilder();
    // A window takes over from the one that its check saw. A run with a given id may be a repeat.
    if (request.getConfirmWithinMs() != 0
        && request.getConfirmsUpTo() == 0
        && options.givenRequestId().isEmpty()
        && request.getRequestId().equals(requestId)) {
      request.setConfirmsUpTo(result.getStatus().getVersion());
    }
    batch.commit(request.build(), result);
  }

  /**
   * Sending it changes nothing once its id has made a version, and tells if that was this change.
   */
  private boolean wasCommitted(String tenant) {
    if (Submission.versionMadeBy(session, tenant, requestOf(tenant).getRequestId()).isEmpty()) {
      return false;
    }
    var outcome = TenantResult.newBuilder();
    send(tenant, outcome);
    if (outcome.getResult() == Result.UNKNOWN) {
      throw CommandFailure.of(outcome.getProblem());
    }
    return outcome.getResult() == Result.COMMITTED;
  }

  /** A file's own id wins, or a repeat under the made-up one would commit it again. */
  private CommitRequest requestOf(String tenant) {
    CommitRequest request = Objects.requireNonNull(requests.get(tenant));
    return request.getRequestId().isEmpty()
        ? request.toBuilder().setRequestId(requestId).build()
        : request;
  }

  /** With only the files that the id is for, a repeat is never in doubt. */
  private String adviceAfter(BatchReport checked) {
    if (checked.count(Result.UNCHANGED) == 0) {
      return adviceToRepeat(requestId);
    }
    List<TenantResult> others =
        checked.results().stream().filter(each -> each.getResult() != Result.UNCHANGED).toList();
    // For a file that is given alone, the flag overrides its id.
    String id =
        others.size() == 1 && requests.containsKey(others.getFirst().getTenant())
            ? requestOf(others.getFirst().getTenant()).getRequestId()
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
