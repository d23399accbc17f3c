package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three tenants have left core unconfirmed, which has five rows, and acme has one of them. */
class KeptRowsTest extends Unconfirmed {
  private static final List<String> LEAVERS = List.of("a", "b", "c");

  @Test
  void aNewcomersEmptyRowKeepsNoRollbackWaiting() {
    setCore(5, false);
    bench.await(submit(change("newcomer", "first", putting(WEST))));
    LEAVERS.forEach(each -> bench.await(submit(change(each, "first", putting(CORE)))));
    for (String each : LEAVERS) {
      var leaving = new Change.Builder().delete(CORE, rule(1));
      bench.await(submit(change(each, "leave", leaving).setConfirmWithinMs(60_000)));
    }
    bench.run(58_000);
    bench.pause(EAST, 20_000);
    submit(change("newcomer", "come", putting(CORE).put(EAST, rule(1))).setTimeoutMs(30_000));
    bench.runUntil(
        () -> bench.ledger().tenantOrUnborn(new TenantId("newcomer")).open().isPresent());

    bench.run(4_000);

    assertThat(bench.ledger().use(CORE).tenants()).isEqualTo(1 + LEAVERS.size());
  }

  private static Change.Builder putting(SwitchId on) {
    return new Change.Builder().put(on, rule(1));
  }

  private static Call.Builder change(String tenant, String id, Change.Builder change) {
    return Bench.commitOf(new TenantId(tenant), id, change.build(false), Stage.IN_FORCE);
  }
}
