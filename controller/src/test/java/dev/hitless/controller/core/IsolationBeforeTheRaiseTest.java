package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Isolation;
import org.junit.jupiter.api.Test;

/** A controller of the release before would misread the record. */
class IsolationBeforeTheRaiseTest extends TwoSpines {
  @Override
  int level() {
    return FormatLevel.SEVENTH_RELEASE;
  }

  @Test
  void nothingIsIsolated() {
    bench.disconnect(EAST);
    say(CORE, Cabling.newBuilder().addNoCarrier(2));
    say(SPINE, Cabling.newBuilder().addNoCarrier(2));
    bench.run(20_000);
    var byHand = AdminRecord.newBuilder();
    byHand
        .getIsolateBuilder()
        .addStepsBuilder()
        .setSwitch("east")
        .setStage(Isolation.Stage.LEAVING);

    assertThat(bench.await(bench.administer(byHand)).getRefused().getMessage())
        .contains("raise-level");
    assertThat(bench.records).noneMatch(record -> record.getAdmin().hasIsolate());
  }
}
