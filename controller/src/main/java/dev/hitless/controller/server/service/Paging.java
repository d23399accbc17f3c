package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.api.TenantSummary;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Sizes and tokens of pages. */
final class Paging {
  private static final int TENANTS_AT_ONCE = 2_000;

  private Paging() {}

  static int size(int asked, int usual, int most) {
    return asked == 0 ? usual : (int) Math.min(Integer.toUnsignedLong(asked), most);
  }

  /** A token is a few numbers with dots between them. */
  static int[] numbers(String token, int count) {
    if (!token.matches("\\d{1,9}(\\.\\d{1,9}){" + (count - 1) + "}")) {
      throw ProblemException.invalid("pageToken must be an earlier answer's nextPageToken");
    }
    return Stream.of(token.split("\\.")).mapToInt(Integer::parseInt).toArray();
  }

  /** In the order of their names, fetched a few at a time so that commits can go on between. */
  static Stream<TenantSummary> tenantsAfter(CoreQueries coreQueries, Optional<TenantId> after) {
    LargeResponseLimit.awaitTurn();
    return Stream.iterate(
            fetch(coreQueries, after),
            part -> !part.isEmpty(),
            part -> fetch(coreQueries, Optional.of(new TenantId(part.getLast().getTenant()))))
        .flatMap(List::stream);
  }

  /** The committed slices on a switch, in the order of their tenants' numbers. */
  static Stream<Map.Entry<TenantId, Slice>> slicesOn(CoreQueries coreQueries, SwitchId switchId) {
    LargeResponseLimit.awaitTurn();
    var found =
        coreQueries.peek(core -> Map.entry(core.ledger(), core.ledger().tenantsOn(switchId)));
    Ledger ledger = found.getKey();
    return found.getValue().stream()
        .flatMap(each -> ledger.nameOf(each).stream())
        .map(id -> Map.entry(id, ledger.committedSlice(id, switchId)))
        .filter(each -> !each.getValue().isEmpty());
  }

  private static List<TenantSummary> fetch(CoreQueries coreQueries, Optional<TenantId> after) {
    return coreQueries.peek(core -> core.ledger().tenantsAfter(after, TENANTS_AT_ONCE));
  }
}
