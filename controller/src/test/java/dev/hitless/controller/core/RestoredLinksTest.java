package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with core linked to west and east, and a start that no agent has joined yet. */
class RestoredLinksTest extends ThreeSwitches {
  @BeforeEach
  void startWithoutAgents() {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 100, false)
            .add(EAST, 100, false)
            .link(new Port(WEST, 49), new Port(CORE, 1), false)
            .link(new Port(EAST, 49), new Port(CORE, 2), false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
    bench.run(1_000);
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
  }

  @Test
  void aRestoreClosesNoLinkToASwitchThatWasHeardJustBeforeTheHold() {
    returnAhead(CORE);
    assertThat(bench.ledger().distrusts(CORE)).isTrue();
    returnAhead(EAST);
    connect(WEST);

    confirm();

    assertThat(bench.ledger().distrusts(CORE)).isFalse();
    for (int ms = 0; ms < 3_000; ms++) {
      bench.run(1);
      assertThat(bench.agent(WEST).openLinks).containsExactly(49);
      assertThat(bench.agent(EAST).openLinks).containsExactly(49);
    }
    assertSettles();
  }

  @Test
  void aRestoreOpensNoLinkThatTheQuarantineHasClosed() {
    connect(WEST);
    returnAhead(CORE);
    assertThat(bench.agent(WEST).openLinks).isEmpty();
    returnAhead(EAST);

    confirm();

    assertThat(bench.ledger().distrusts(CORE)).isTrue();
  }

  @Test
  void aRestoreOpensNoLinkThatTheLostHistoryHasClosed() {
    bench.agent(WEST).openLinks = List.of();
    returnAhead(WEST);
    returnAhead(EAST);
    connect(CORE);

    confirm();

    assertThat(bench.ledger().distrusts(CORE)).isTrue();
  }

  @Test
  void norDoesItAtTheFirstLevel() {
    var first =
        new RestoredLinksTest() {
          @Override
          int level() {
            return FormatLevel.FIRST_RELEASE;
          }
        };
    first.createTenant();
    first.startWithoutAgents();

    first.aRestoreOpensNoLinkThatTheLostHistoryHasClosed();
  }

  @Test
  void aLinkThatIsGoneCanBeRemovedThoughTheRestoredTenantsUseIt() {
    List.of(WEST, CORE, EAST).forEach(this::connect);
    var overTheLink = new Rule(5, Match.ALL, new Action.Output(49, 0, Action.Output.KEEP_DSCP));
    commit(new Change.Builder().put(WEST, overTheLink), Stage.COLLECTED);
    assertThat(removeWestsLink().hasRefused()).isTrue();
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
    List.of(WEST, CORE, EAST).forEach(this::returnAhead);

    assertThat(removeWestsLink().hasDone()).isTrue();
    confirm();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    assertThat(bench.agent(WEST).openLinks).isEmpty();
    assertThat(
            commit(new Change.Builder().delete(WEST, overTheLink), Stage.COLLECTED).hasCommitted())
        .isTrue();
    assertSettles();
  }

  private Answer removeWestsLink() {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 100, false)
            .add(EAST, 100, false)
            .link(new Port(EAST, 49), new Port(CORE, 2), false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    return bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
  }

  private void confirm() {
    assertThat(bench.ledger().quarantines().isHeld()).isTrue();
    var accept = AdminRecord.newBuilder().setAcceptLedger(AcceptLedger.getDefaultInstance());
    assertThat(bench.await(bench.administer(accept)).hasDone()).isTrue();
  }

  private void returnAhead(SwitchId id) {
    Mark newest = bench.ledger().marks().newest();
    bench.agent(id).mark = newest.toBuilder().setPosition(newest.getPosition() + 999).build();
    connect(id);
  }

  private void connect(SwitchId id) {
    bench.connect(id);
    bench.run(4_000);
  }
}
