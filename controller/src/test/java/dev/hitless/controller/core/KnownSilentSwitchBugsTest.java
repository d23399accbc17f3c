package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.CallId;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs in which a commit is refused for a silent switch that it doesn't change. */
class KnownSilentSwitchBugsTest extends ThreeSwitches {
  private static final SwitchId SPARE = new SwitchId("spare");
  private static final int SERIES_LIMIT = 16_384;

  @BeforeEach
  void linkASpareSwitch() {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 100, false)
            .add(EAST, 100, false)
            .add(SPARE, 100, false)
            .link(new Port(WEST, 49), new Port(SPARE, 49), false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
    bench.connect(SPARE);
    bench.runUntil(() -> bench.agent(WEST).openLinks.contains(49));
  }

  @Test
  void aWaveDoesNotBeginOnTheWordOfAnOldEcho() {
    assertCommits(SPARE, 1);
    failOn(SPARE);
    bench.agent(EAST).connected = false;
    var both = new Change.Builder().put(CORE, rule(3)).put(EAST, rule(3));
    CallId second = submit(call(both, Stage.COMMITTED));
    bench.run(1_000);
    bench.agent(CORE).connected = false;
    bench.run(200);
    bench.connect(EAST);
    assertThat(bench.await(second).hasRefused()).isTrue();
    bench.disconnect(CORE);
    bench.connect(SPARE);
    bench.run(2_000);

    Answer answer = changeWest();

    KnownBug.shows("U4", "SWITCH_UNREACHABLE", () -> assertCommitted(answer));
  }

  @Test
  void aFailedFirstCommitOnASwitchThatTheTenantSendsToStopsNoOther() {
    var toSpare = new Action.Output(49, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
    var ahead = new Change.Builder().put(WEST, new Rule(1, Match.ALL, toSpare));
    assertCommitted(commit(ahead, Stage.COLLECTED));
    failOn(SPARE);

    Answer answer = changeWest();

    KnownBug.shows("K14", "SWITCH_UNREACHABLE", () -> assertCommitted(answer));
  }

  @Test
  void aSecondSwitchThatFallsSilentJustAfterItsEchoStopsNoOtherCommit() {
    assertCommits(SPARE, 1);
    failOn(SPARE);
    CallId second = submit(call(new Change.Builder().put(CORE, rule(3)), Stage.COMMITTED));
    bench.runUntil(() -> acme().open().isPresent());
    bench.disconnect(CORE);
    assertThat(bench.await(second).hasRefused()).isTrue();

    Answer answer = changeWest();

    KnownBug.shows("K14", "SWITCH_UNREACHABLE", () -> assertCommitted(answer));
  }

  @Test
  void aFailedCommitStopsNoOtherAtTheEndOfASeries() {
    while (acme().version().value() < SERIES_LIMIT - 2) {
      IntStream.range(0, Math.min(200, SERIES_LIMIT - 2 - acme().version().value()))
          .mapToObj(_ -> submit(call(new Change.Builder(), Stage.COMMITTED)))
          .toList()
          .forEach(id -> assertCommitted(bench.await(id)));
    }
    assertSettles();
    failOn(CORE);
    assertCommits(WEST, 1);

    Answer answer = changeWest();

    KnownBug.shows("K14", "SWITCH_UNREACHABLE", () -> assertCommitted(answer));
  }

  /** The switch falls silent unnoticed, and a commit that has begun on it is aborted. */
  private void failOn(SwitchId id) {
    bench.agent(id).connected = false;
    Call.Builder doomed = call(new Change.Builder().put(id, rule(2)), Stage.COMMITTED);
    assertThat(bench.await(submit(doomed.setTimeoutMs(100))).hasRefused()).isTrue();
    bench.disconnect(id);
  }

  private Answer changeWest() {
    return commit(new Change.Builder().put(WEST, rule(9)), Stage.COMMITTED);
  }

  private void assertCommits(SwitchId id, int priority) {
    assertCommitted(commit(new Change.Builder().put(id, rule(priority)), Stage.IN_FORCE));
  }

  private static void assertCommitted(Answer answer) {
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
  }
}
