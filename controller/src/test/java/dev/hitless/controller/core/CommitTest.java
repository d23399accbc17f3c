package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitTest extends ThreeSwitches {
  @Test
  void anEdgeThatWasToldOfAFormerHolderGetsAnotherWriteOnceNoEdgeCanServeThat() {
    var tracking = new Rule(5, Match.of(List.of(Condition.of(MatchField.REPLY, 1))), Action.DROP);
    Addressing address = Addressing.of(Prefix.parse("10.0.0.9"));
    commit(
        new Change.Builder()
            .put(WEST, new Attachment(2, 10, 1, address))
            .put(EAST, HOST)
            .put(EAST, tracking),
        Stage.COLLECTED);

    commit(new Change.Builder().put(WEST, new Attachment(2, 10, 2, address)), Stage.COLLECTED);
    bench.runUntil(() -> !acme().isUnfinished());

    List<Write> writes = bench.agent(EAST).writes;
    assertThat(writes.stream().flatMap(each -> each.getTakenList().stream()))
        .anyMatch(each -> each.getDisplacedCount() > 0);
    assertThat(writes.getLast().getTakenList()).isEmpty();
  }

  @Test
  void aSwitchWhoseSliceDoesNotChangeIsNotWrittenTo() {
    assertThat(
            commit(new Change.Builder().put(WEST, rule(2)), Stage.COLLECTED)
                .getCommitted()
                .getStage())
        .isEqualTo(Stage.COLLECTED);

    assertThat(bench.agent(CORE).writes).isEmpty();
    assertThat(bench.agent(EAST).writes).hasSize(1);
    assertSettles();
  }

  @Test
  void aRequestIdCommitsOnceWhoeverIsAsked() {
    Call.Builder call =
        call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE).setBaseVersion(1);
    List<CallId> hedged =
        bench.controllers.keySet().stream().map(id -> bench.call(id, call)).toList();

    hedged.forEach(id -> assertThat(bench.await(id).getCommitted().getVersion()).isEqualTo(2));
    assertThat(bench.await(submit(call)).getCommitted().getVersion()).isEqualTo(2);
    assertThat(bench.await(submit(call.setRequestId("other"))).getRefused().getReason())
        .isEqualTo(Refusal.Reason.CONFLICT);
  }

  @Test
  void queuedCommitsShareAWave() {
    List<CallId> calls =
        IntStream.range(2, 52)
            .mapToObj(i -> submit(call(new Change.Builder().put(CORE, rule(i)), Stage.IN_FORCE)))
            .toList();

    assertThat(calls)
        .extracting(id -> bench.await(id).getCommitted().getVersion())
        .containsExactlyElementsOf(IntStream.range(2, 52).boxed().toList());
    assertThat(bench.agent(CORE).writes.size()).isLessThan(5);
    assertSettles();
  }
}
