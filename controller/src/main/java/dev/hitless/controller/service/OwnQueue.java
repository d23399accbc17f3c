package dev.hitless.controller.service;

import dev.hitless.controller.access.Principal;
import dev.hitless.controller.core.Controller;
import dev.hitless.controller.decider.Desk;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.peer.QueueQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** Lists the undecided commits of this controller's tenants, a few at a time between its work. */
record OwnQueue(Desk desk) {
  static final Comparator<QueuedCommit> ORDER =
      Comparator.comparing(QueuedCommit::getTenant).thenComparing(QueuedCommit::getRequestId);

  private static final int MAX_STEPS_AT_ONCE = 500;

  QueuePage list(QueueQuery query) {
    var tenants = new ArrayDeque<TenantId>();
    desk.peek(Controller::activeTenants).stream()
        .filter(id -> isWanted(id.value(), query))
        .sorted(Comparator.comparing(TenantId::value))
        .forEach(tenants::add);
    QueuedCommit after =
        QueuedCommit.newBuilder()
            .setTenant(query.getAfterTenant())
            .setRequestId(query.getAfterRequestId())
            .build();
    var page = QueuePage.newBuilder();
    while (!tenants.isEmpty() && page.getCommitsCount() < query.getLimit()) {
      desk.peek(core -> takeSome(core, tenants)).stream()
          .filter(
              commit -> query.getToken().isEmpty() || query.getToken().equals(commit.getToken()))
          .filter(commit -> ORDER.compare(commit, after) > 0)
          .sorted(ORDER)
          .limit(query.getLimit() - page.getCommitsCount())
          .forEach(page::addCommits);
    }
    return page.build();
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
