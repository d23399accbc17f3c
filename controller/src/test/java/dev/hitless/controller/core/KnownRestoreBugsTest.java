package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import org.junit.jupiter.api.Test;

/** Open bugs of restores. */
class KnownRestoreBugsTest extends ThreeSwitches {
  @Test
  void aRestoreClosesNoLinkToASwitchThatWasHeardJustBeforeTheHold() {
    returnAhead(CORE);
    assertThat(bench.ledger().quarantines().isHeld()).isFalse();
    returnAhead(EAST);
    assertThat(bench.ledger().quarantines().isHeld()).isTrue();

    var accept = AdminRecord.newBuilder().setAcceptLedger(AcceptLedger.getDefaultInstance());
    assertThat(bench.await(bench.administer(accept)).hasDone()).isTrue();

    assertThat(bench.ledger().distrusts(EAST)).isFalse();
    KnownBug.shows(
        "U9",
        "links to the first switch",
        () ->
            assertThat(bench.ledger().distrusts(CORE))
                .as("links to the first switch are closed")
                .isFalse());
  }

  private void returnAhead(SwitchId id) {
    Mark newest = bench.ledger().marks().newest();
    bench.agent(id).mark = newest.toBuilder().setPosition(newest.getPosition() + 999).build();
    bench.disconnect(id);
    bench.connect(id);
    bench.run(500);
  }
}
