package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.underlay.DrainView;
import dev.hitless.policy.Change;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DrainViewTest extends TwoSpines {
  @Test
  void routesToASwitchCountUntilItsLinksHaveBeenDownForLongerThanAnyStall() {
    say(CORE, Cabling.newBuilder().addBfdDown(2));
    say(SPINE, Cabling.newBuilder().addBfdDown(2));
    int east = bench.ledger().fabric().labels().of(EAST);

    bench.run(10_000);
    assertThat(views())
        .allMatch(
            view -> view.reachableTargets().get(east) && view.mayCarry(new Port(EAST, TO_CORE)));

    bench.run(3_000);
    assertThat(views()).noneMatch(view -> view.reachableTargets().get(east));
  }

  @Test
  void routesToASwitchCountOnlyWhileATenantHasSomethingThere() {
    assertCommitted(commit(new Change.Builder().put(EAST, towards(SPINE)), Stage.IN_FORCE));
    int spine = bench.ledger().fabric().labels().of(SPINE);
    assertThat(views()).noneMatch(view -> view.reachableTargets().get(spine));

    assertCommitted(commit(new Change.Builder().put(SPINE, rule(1)), Stage.IN_FORCE));

    assertThat(views()).allMatch(view -> view.reachableTargets().get(spine));
  }

  @Test
  void soDoThoseToOneThatOnlyARollbackNeeds() {
    var leaving = new Change.Builder().delete(EAST, HOST);
    assertCommitted(bench.await(submit(call(leaving, Stage.COLLECTED).setConfirmWithinMs(60_000))));
    assertThat(bench.ledger().use(EAST).attachments()).isZero();

    int east = bench.ledger().fabric().labels().of(EAST);
    assertThat(views()).allMatch(view -> view.reachableTargets().get(east));
  }

  @Test
  void whatDrainsTakesNoNewTenantByATowardsRule() {
    putFabric(
        linked().put(CORE, 100, true, DatapathId.NONE).put(SPINE, 100, true, DatapathId.NONE));
    Change change = new Change.Builder().put(WEST, towards(EAST)).build(false);

    Answer answer =
        bench.await(submit(Bench.commitOf(new TenantId("bank"), "new", change, Stage.COMMITTED)));

    assertThat(answer.getRefused().getMessage()).contains("every such way is draining");
  }

  @Test
  void norOneThatCouldCrossItWithItsNextCommit() {
    putFabric(
        linked().put(CORE, 100, true, DatapathId.NONE).put(SPINE, 100, true, DatapathId.NONE));
    Change apart =
        new Change.Builder().put(WEST, towards(CORE)).put(EAST, towards(CORE)).build(false);

    Answer answer =
        bench.await(submit(Bench.commitOf(new TenantId("bank"), "apart", apart, Stage.COMMITTED)));

    assertThat(answer.getRefused().getMessage()).contains("every such way is draining");
  }

  @Test
  void anUnusedSwitchThatDrainsSendsOnlyWhatIsRoutedOverIt() {
    Fabric row =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(SPINE, 100, true)
            .add(CORE, 100, true)
            .link(new Port(WEST, TO_SPINE), new Port(SPINE, 1), false)
            .link(new Port(SPINE, TO_CORE), new Port(CORE, 1), false)
            .build();
    var view = new DrainView(row, Set.of(), Set.of(), Set.of(SPINE, CORE));
    var intoCore = List.of(new Port(SPINE, TO_CORE));

    assertThat(view.sendersOver(intoCore, ports -> ports.stream().map(Port::switchId).toList()))
        .containsExactly(WEST);
    assertThat(
            view.sendersOver(
                intoCore,
                ports ->
                    ports.stream().map(Port::switchId).filter(id -> !id.equals(WEST)).toList()))
        .isEmpty();
  }

  private Stream<DrainView> views() {
    return bench.controllers.values().stream().map(Controller::drainView);
  }

  @Test
  void theLastPathThatWorksIsNeeded() {
    say(WEST, Cabling.newBuilder().addBfdDown(TO_SPINE));
    var ends = List.of(new Port(WEST, TO_CORE), new Port(EAST, TO_CORE));

    List<Port> down = bench.controllers.values().iterator().next().drainView().downBeside(ends);

    assertThat(bench.ledger().sendersThatNeed(ends, down)).containsExactly(WEST);
  }
}
