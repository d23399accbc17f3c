package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.state.Archive;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which edits wait behind one that is held for a silent switch. */
class EditOrderTest extends TwoLeaves {
  @Test
  void aBootWaitsOnlyBehindOneThatWantsItsAddress() {
    start(10_000, Archive.USUAL_RETENTION.toBuilder());
    commit(file(FILE.replace("from: web, to: db", "from: any, to: any")));
    bench.disconnect(FAR);
    submit(edit("far", machine(1, FAR)).setTimeoutMs(60_000));
    bench.run(2_000);

    CallId other = submit(edit("near", machine(2, Bench.LEAF)).setTimeoutMs(60_000));
    bench.run(1_000);
    CallId twin = submit(edit("twin", machine(1, Bench.LEAF)).setTimeoutMs(60_000));
    bench.run(1_000);

    assertThat(List.of(other, twin)).filteredOn(bench::isAnswered).containsExactly(other);
  }
}
