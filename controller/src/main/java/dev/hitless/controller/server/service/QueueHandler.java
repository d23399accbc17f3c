package dev.hitless.controller.server.service;

import dev.hitless.controller.server.access.Permission;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.CallDeadline;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.wire.api.CancelCommitRequest;
import dev.hitless.wire.api.Cancellation;
import dev.hitless.wire.api.Cancellations;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.QueueQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/** Lists and cancels the commits that have no outcome yet, whoever owns their tenants. */
record QueueHandler(CoreQueries coreQueries, PeerQueryClient peerQueryClient) {
  private static final int USUAL_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1_000;
  private static final String SEPARATOR = "/";

  QueuePage list(Principal caller, QueueRequest request) {
    return list(caller, request, queryOf(caller, request));
  }

  private QueuePage list(Principal caller, QueueRequest request, QueueQuery.Builder wanted) {
    if (!request.getTenant().isEmpty()
        && !caller.may(Permission.READ_TENANT, request.getTenant())) {
      throw new ProblemException(
          Problem.Reason.FORBIDDEN,
          "%s may not see tenant %.80s. An admin can make a token that may"
              .formatted(caller, request.getTenant()));
    }
    int size = Paging.size(request.getPageSize(), USUAL_PAGE_SIZE, MAX_PAGE_SIZE);
    QueueQuery query = wanted.setLimit(size + 1).build();
    var found = new ArrayList<>(new LocalQueueListing(coreQueries).list(query).getCommitsList());
    var page = QueuePage.newBuilder();
    peerQueryClient
        .askAll(peer -> peer.listQueue(query))
        .forEach(
            (id, answer) ->
                answer.ifPresentOrElse(
                    theirs -> found.addAll(theirs.getCommitsList()),
                    () -> page.addUnreachableControllers(id.value())));
    // A commit is found twice if it was repeated, or during a handover. The furthest counts.
    found.sort(Comparator.comparingInt(QueuedCommit::getPhaseValue).reversed());
    var commits = new TreeSet<>(LocalQueueListing.ORDER);
    commits.addAll(found);
    commits.stream().limit(size).forEach(page::addCommits);
    page.getCommitsBuilderList().stream()
        .filter(QueuedCommit.Builder::hasHeldFor)
        .forEach(commit -> commit.setHeldFor(caller.view(commit.getHeldFor())));
    if (commits.size() > size) {
      QueuedCommit last = page.getCommits(size - 1);
      page.setNextPageToken(last.getTenant() + SEPARATOR + last.getRequestId());
    }
    return page.build();
  }

  private static QueueQuery.Builder queryOf(Principal caller, QueueRequest request) {
    var query =
        QueueQuery.newBuilder()
            .addAllVisible(caller.visible())
            .setTenant(request.getTenant())
            .setToken(request.getToken());
    if (request.getPageToken().isEmpty()) {
      return query;
    }
    String[] last = request.getPageToken().split(SEPARATOR, 2);
    if (last.length < 2) {
      throw ProblemException.invalid("pageToken must be an earlier answer's nextPageToken");
    }
    return query.setAfterTenant(last[0]).setAfterRequestId(last[1]);
  }

  Cancellation cancel(Principal caller, CancelCommitRequest request) {
    if (request.getRequestId().isEmpty()) {
      throw ProblemException.invalid("give the requestId of the commit to cancel");
    } else if (Rollback.isReserved(request.getRequestId())) {
      throw ProblemException.invalid(
          "an automatic rollback can't be cancelled. To keep the version: hitless confirm TENANT");
    }
    return cancel(caller, request.getTenant(), request.getRequestId());
  }

  /**
   * All go out at once, so that a tenant's cancellations share a few records. Every attempt under
   * one request id cancels the same commits, and none that came later.
   */
  Cancellations cancelPage(AdminCall call, QueueRequest request) {
    Principal caller = call.caller();
    if (request.getTenant().isEmpty() && request.getToken().isEmpty()) {
      throw ProblemException.invalid("give the tenant or the token whose commits to cancel");
    }
    QueueQuery.Builder wanted = queryOf(caller, request).setBetweenOwners(true);
    QueuePage page =
        call.once(
            QueuePage.parser(),
            () -> {
              QueuePage listed = onlyIds(list(caller, request, wanted));
              CallDeadline.requireInTime();
              return listed;
            });
    List<Cancellation> results =
        page.getCommitsList().stream()
            .filter(commit -> !Rollback.isReserved(commit.getRequestId()))
            .gather(Gatherers.mapConcurrent(MAX_PAGE_SIZE, commit -> tryToCancel(caller, commit)))
            .toList();
    var answer =
        Cancellations.newBuilder()
            .addAllCancellations(results)
            .addAllUnreachableControllers(page.getUnreachableControllersList());
    if (page.hasNextPageToken()) {
      answer.setNextPageToken(page.getNextPageToken());
    }
    return answer.build();
  }

  private static QueuePage onlyIds(QueuePage page) {
    QueuePage.Builder ids = page.toBuilder().clearCommits();
    for (QueuedCommit commit : page.getCommitsList()) {
      ids.addCommitsBuilder().setTenant(commit.getTenant()).setRequestId(commit.getRequestId());
    }
    return ids.build();
  }

  Cancellation tryToCancel(Principal caller, QueuedCommit commit) {
    try {
      return cancel(caller, commit.getTenant(), commit.getRequestId());
    } catch (ProblemException unknown) {
      return Cancellation.newBuilder()
          .setTenant(commit.getTenant())
          .setRequestId(commit.getRequestId())
          .setResult(Cancellation.Result.UNKNOWN)
          .setMessage(unknown.problem().getMessage())
          .build();
    }
  }

  private Cancellation cancel(Principal caller, String tenant, String requestId) {
    Call call =
        CommitRequests.about(tenant, requestId)
            .setKind(Call.Kind.CANCEL)
            .setTokenKey(caller.tokenKey())
            .setProvenance(Provenance.newBuilder().setAuthor(caller.name()))
            .build();
    Answer answer = CommitHandler.ask(coreQueries, caller, call);
    var result = Cancellation.newBuilder().setTenant(tenant).setRequestId(requestId);
    if (answer.hasCommitted()) {
      int version = answer.getCommitted().getVersion();
      result
          .setResult(Cancellation.Result.ALREADY_COMMITTED)
          .setVersion(version)
          .setMessage(
              "it was committed first, as version %d. To undo it, roll back".formatted(version));
    } else if (answer.hasRefused()) {
      boolean cancelled = answer.getRefused().getReason() == Refusal.Reason.CANCELLED;
      result
          .setResult(
              cancelled ? Cancellation.Result.CANCELLED : Cancellation.Result.ALREADY_REFUSED)
          .setMessage(answer.getRefused().getMessage());
    } else {
      throw new ProblemException(CoreAnswers.problem(answer).build());
    }
    return result.build();
  }
}
