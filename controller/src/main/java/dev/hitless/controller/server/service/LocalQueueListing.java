package dev.hitless.controller.server.service;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.peer.QueueQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/**
 * Lists the undecided commits of this controller's tenants, and those in its lines of new calls, a
 * few at a time between its work.
 */
record LocalQueueListing(CoreQueries coreQueries) {
  static final Comparator<QueuedCommit> ORDER =
      Comparator.comparing(QueuedCommit::getTenant).thenComparing(QueuedCommit::getRequestId);

  private static final int MAX_STEPS_AT_ONCE = 500;

  QueuePage list(QueueQuery query) {
    // First, so that one which the core takes meanwhile is found there.
    List<QueuedCommit> inLines = coreQueries.commitsInLines();
    var tenants = new ArrayDeque<TenantId>();
    coreQueries.peek(Controller::activeTenants).stream()
        .filter(id -> isWanted(id.value(), query))
        .sorted(Comparator.comparing(TenantId::value))
        .forEach(tenants::add);
    var page = QueuePage.newBuilder();
    while (!tenants.isEmpty() && page.getCommitsCount() < query.getLimit()) {
      coreQueries.peek(core -> takeSome(core, tenants)).stream()
          .filter(commit -> isWanted(commit, query))
          .sorted(ORDER)
          .limit(query.getLimit() - page.getCommitsCount())
          .forEach(page::addCommits);
    }
    page.addAllCommits(firstUndecided(inLines, query));
    if (query.getBetweenOwners()) {
      // Afterwards, so that a wave which was handed over meanwhile is found in the ledger.
      coreQueries.catchUp();
      page.addAllCommits(firstUndecided(coreQueries.peek(Controller::outlivingOwners), query));
    }
    return page.build();
  }

  private List<QueuedCommit> firstUndecided(List<QueuedCommit> commits, QueueQuery query) {
    var candidates = new TreeSet<>(ORDER);
    commits.stream().filter(commit -> isWanted(commit, query)).forEach(candidates::add);
    return candidates.stream()
        .gather(Gatherers.windowFixed(MAX_STEPS_AT_ONCE))
        .flatMap(some -> coreQueries.peek(core -> undecided(core.ledger(), some)).stream())
        .limit(query.getLimit())
        .toList();
  }

  private static List<QueuedCommit> undecided(Ledger ledger, List<QueuedCommit> commits) {
    Archive archive = ledger.archive();
    return commits.stream()
        .filter(
            each -> archive.outcome(new TenantId(each.getTenant()), each.getRequestId()).isEmpty())
        .map(each -> withOwner(each, ledger.ownership()))
        .toList();
  }

  private static QueuedCommit withOwner(QueuedCommit commit, Ownership ownership) {
    if (ownership.shardCount() == 0) {
      return commit;
    }
    int shard = ownership.shardOf(new TenantId(commit.getTenant()));
    return commit.toBuilder().setOwner(ownership.owners().get(shard).value()).build();
  }

  private static boolean isWanted(QueuedCommit commit, QueueQuery query) {
    QueuedCommit after =
        QueuedCommit.newBuilder()
            .setTenant(query.getAfterTenant())
            .setRequestId(query.getAfterRequestId())
            .build();
    return isWanted(commit.getTenant(), query)
        && (query.getToken().isEmpty() || query.getToken().equals(commit.getToken()))
        && ORDER.compare(commit, after) > 0;
  }

  private static boolean isWanted(String tenant, QueueQuery query) {
    return (query.getTenant().isEmpty() || query.getTenant().equals(tenant))
        && tenant.compareTo(query.getAfterTenant()) >= 0
        && Principal.covers(query.getVisibleList(), tenant);
  }

  private static List<QueuedCommit> takeSome(Controller core, Queue<TenantId> tenants) {
    var commits = new ArrayList<QueuedCommit>();
    for (int taken = 0; !tenants.isEmpty() && taken + commits.size() < MAX_STEPS_AT_ONCE; taken++) {
      commits.addAll(core.queued(tenants.remove()));
    }
    return commits;
  }
}
