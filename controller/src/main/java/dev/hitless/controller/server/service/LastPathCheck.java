package dev.hitless.controller.server.service;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.api.Problem;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Refuses an edit of the fabric that takes the last path from a rule with {@code towards}. The
 * ledger knows no link of such a rule, and so can't object.
 */
record LastPathCheck(CoreQueries core, Fabric before, Fabric after) {
  private static final int FEW_SWITCHES = 64;

  /**
   * Of a large fabric it reads only the switches that are cut off from most others, so it misses
   * rules that only lead there.
   */
  void require() {
    if (before.labels().isEmpty() || core.peek(Controller::mayHaveLostRecords)) {
      return;
    }
    after.switches().stream()
        .map(Fabric.Switch::id)
        .filter(id -> before.find(id).isPresent())
        .collect(Collectors.groupingBy(before::pieceOf, Collectors.groupingBy(after::pieceOf)))
        .values()
        .stream()
        .flatMap(
            parts ->
                parts.values().stream()
                    .sorted(Comparator.comparingInt(part -> -part.size()))
                    .skip(before.switches().size() > FEW_SWITCHES || parts.size() == 1 ? 1 : 0))
        .flatMap(List::stream)
        .forEach(
            id ->
                Paging.slicesOn(core, id)
                    .forEach(each -> require(id, each.getKey(), each.getValue())));
  }

  private void require(SwitchId on, TenantId tenant, Slice slice) {
    for (int label : slice.labels().stream().toArray()) {
      SwitchId target = before.labels().names().get(label - 1);
      if (before.joins(on, target) && !after.joins(on, target)) {
        throw new ProblemException(
            Problem.Reason.CONFLICT,
            "tenant %s sends from %s towards %s, and this would leave no path between them. Move the tenant first"
                .formatted(tenant, on, target));
      }
    }
  }
}
