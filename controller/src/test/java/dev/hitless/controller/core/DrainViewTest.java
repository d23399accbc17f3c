package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.underlay.DrainView;
import dev.hitless.policy.Port;
import dev.hitless.wire.agent.Cabling;
import java.util.List;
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
