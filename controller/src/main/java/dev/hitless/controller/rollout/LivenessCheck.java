package dev.hitless.controller.rollout;

import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks switches whether they still answer, for one tenant. A silence takes seconds to notice, and a
 * wave that continues a series can't make its leftovers harmless (rule 2). So such a wave begins
 * only on switches that have answered an echo since its commits arrived.
 */
final class LivenessCheck {
  private final Surroundings around;
  private final Runnable onNews;
  private final Map<SwitchId, Long> answeredEchoSentMs = new HashMap<>();
  private final Set<SwitchId> awaited = new HashSet<>();

  LivenessCheck(Surroundings around, Runnable onNews) {
    this.around = around;
    this.onNews = onNews;
  }

  /** Has a change that could otherwise begin wait for the switches that are yet to answer. */
  Admission.Judgement review(Admission.Judgement judgement, Request request, Tenant tenant) {
    if (tenant.harmless().isEmpty() || !(judgement instanceof Admission.Go(Draft.Edits edits))) {
      return judgement;
    }
    List<SwitchId> unheard =
        tenant
            .neededFor(
                edits.result(), edits.difference().edits().keySet(), around.ledger().fabric())
            .stream()
            .filter(id -> answeredEchoSentMs.getOrDefault(id, Long.MIN_VALUE) < request.arrivedMs())
            .toList();
    ask(unheard);
    return unheard.isEmpty()
        ? judgement
        : new Admission.Stop(
            Admission.unreachableObstacle(unheard, around.switches().quarantines()), unheard);
  }

  private void ask(List<SwitchId> switches) {
    long sentMs = around.nowMs();
    for (SwitchId id : switches) {
      if (!around.switches().reaches(id)) {
        around.switches().upgrades().whenOver(id, onNews);
      } else if (awaited.add(id)) {
        around
            .switches()
            .send(
                id,
                Order.newBuilder().setEcho(Echo.getDefaultInstance()),
                answer -> {
                  awaited.remove(id);
                  if (answer.filter(Report::hasEchoed).isPresent()) {
                    answeredEchoSentMs.put(id, sentMs);
                  }
                  onNews.run();
                });
      }
    }
  }
}
