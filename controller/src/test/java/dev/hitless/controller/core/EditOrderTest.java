package dev.hitless.controller.core;

import java.util.function.IntFunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.state.Archive;
import dev.hitless.network.compile.Compiler;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
