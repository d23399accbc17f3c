package dev.hitless.controller.server.service;

import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.trust.AdminToken;
import dev.hitless.wire.api.Cancellation;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.peer.FirstAdminQuery;
import dev.hitless.wire.peer.FirstAdminState;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Cancels the first admin token's waiting commits once its file is deleted or replaced. The ledger
 * does that for other tokens, and knows nothing of this one.
 */
public final class FirstAdminWatch implements Runnable {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);
  private static final int PAGE_SIZE = 1_000;

  /** A commit that is between two owners is in no queue, so one look would miss it. */
  private static final int LOOKS = 100;

  private static final Principal CANCELLER =
      new Principal(
          "the revocation of its token",
          Principal.FIRST_ADMIN.role(),
          Principal.FIRST_ADMIN.tenants(),
          "");

  private final AdminToken token;
  private final PeerQueryClient peerQueryClient;
  private final QueueHandler queue;
  private Optional<String> seen;
  private long changedNanos = System.nanoTime();
  private int looksLeft;

  public FirstAdminWatch(AdminToken token, ServiceContext parts) {
    this.token = token;
    peerQueryClient = new PeerQueryClient(parts.peers());
    queue = new QueueHandler(parts.coreQueries(), peerQueryClient);
    seen = token.hash();
  }

  /** Until its thread is interrupted. */
  @Override
  public void run() {
    try {
      // It may have been deleted while this controller was down.
      looksLeft = seen.isEmpty() && !isAcceptedElsewhere() ? LOOKS : 0;
      while (true) {
        Thread.sleep(PERIOD);
        check();
      }
    } catch (InterruptedException _) {
      // The controller is stopping.
    }
  }

  /** Then it isn't revoked, and that controller will notice when it is. */
  private boolean isAcceptedElsewhere() throws InterruptedException {
    long beganNanos = System.nanoTime();
    while (true) {
      var answers =
          peerQueryClient
              .askAll(peer -> peer.getFirstAdmin(FirstAdminQuery.getDefaultInstance()))
              .values();
      if (answers.stream().flatMap(Optional::stream).anyMatch(FirstAdminState::getAccepted)) {
        return true;
      } else if (answers.stream().allMatch(Optional::isPresent)
          || System.nanoTime() - beganNanos > ANSWER_TIMEOUT.toNanos()) {
        return false;
      }
      Thread.sleep(PERIOD);
    }
  }

  private void check() {
    Optional<String> now = token.hash();
    if (!now.equals(seen)) {
      looksLeft = seen.isPresent() ? LOOKS : looksLeft;
      changedNanos = System.nanoTime();
      seen = now;
    }
    try {
      if (looksLeft > 0 && cancelOlder()) {
        looksLeft--;
      }
    } catch (ProblemException _) {
      // The cluster is busy or has no majority. This look doesn't count.
    }
  }

  /** False if some outcome is not known. */
  private boolean cancelOlder() {
    var request =
        QueueRequest.newBuilder().setToken(Principal.FIRST_ADMIN.name()).setPageSize(PAGE_SIZE);
    boolean known = true;
    QueuePage page;
    do {
      long sinceMs = Duration.ofNanos(System.nanoTime() - changedNanos).toMillis();
      page = queue.list(CANCELLER, request.build());
      known &=
          page.getCommitsList().stream()
              .filter(commit -> isOfTheOldToken(commit, sinceMs))
              .gather(
                  Gatherers.mapConcurrent(
                      PAGE_SIZE, commit -> queue.tryToCancel(CANCELLER, commit)))
              .toList()
              .stream()
              .noneMatch(result -> result.getResult() == Cancellation.Result.UNKNOWN);
      request.setPageToken(page.getNextPageToken());
    } while (page.hasNextPageToken());
    return known;
  }

  /** A new token has the same name. One whose age is lost may be the old one's. */
  private boolean isOfTheOldToken(QueuedCommit commit, long sinceChangeMs) {
    return seen.isEmpty() || !commit.hasAgeMs() || commit.getAgeMs() >= sinceChangeMs;
  }
}
