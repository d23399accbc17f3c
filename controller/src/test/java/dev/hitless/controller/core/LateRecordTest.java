package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Change;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

class LateRecordTest extends ThreeSwitches {
  @Test
  void aCommitRecordThatLandsAfterAHoldCommitsNothing() {
    bench.pause(CORE, 60_000);
    submit(call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED));
    bench.runUntil(() -> acme().open().isPresent());
    LedgerRecord.Builder late =
        bench.records.reversed().stream()
            .filter(each -> each.getTenant().hasBegin())
            .findFirst()
            .orElseThrow()
            .toBuilder();
    bench.await(bench.administer(AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR)));
    long revision = acme().revision();

    late.getTenantBuilder().setReadRevision(revision).setCommit(Commit.getDefaultInstance());
    bench.tellAll(new Event.Recorded(late.build().toByteString()));
    bench.run(100);

    assertThat(acme().revision()).isGreaterThan(revision);
    assertThat(acme().version().value()).isOne();
  }
}
