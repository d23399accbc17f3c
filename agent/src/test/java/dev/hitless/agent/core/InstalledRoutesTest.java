package dev.hitless.agent.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.policy.Action;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The route to label 2 leaves by port 49, and its detour by port 50. */
class InstalledRoutesTest {
  private final Rig rig = new Rig();
  private final Rig.Running agent = rig.starting();

  @BeforeEach
  void setRoutes() {

    Order.Builder survey = Examples.survey(1, Rig.CAPACITY);

    survey.getSurveyBuilder().addLinkPorts(50);
    for (int port : List.of(49, 50)) {
      survey
          .getSurveyBuilder()
          .addCablesBuilder()
          .setPort(port)
          .setFarEnd(new Port(new SwitchId("far"), port).address());
    }
    // Links that were opened while no frames passed stay open without proof.
    agent.ask(survey);
    agent.tell(new Event.PassesFrames(1));
    survey.getSurveyBuilder().setRevision(2);
    agent.ask(survey);
    int detour = RouteTable.KEYS_PER_LAYER + 2;
    var runs =
        List.of(
            new RouteTable.Run(2, 2, List.of(49)), new RouteTable.Run(detour, detour, List.of(50)));
    agent.ask(Order.newBuilder().setEpoch(1).setSetRoutes(RouteOrders.write(1, runs, false)));
  }

  @Test
  void aDetourCountsAsRoutedWhileTheShortestPathIsAvoided() {
    assertThat(routedPorts()).containsExactly(49);

    for (boolean isDown : List.of(true, false)) {
      agent.tell(new Event.BfdChanged(49, isDown));
      agent.settle();

      assertThat(routedPorts()).containsExactly(49, 50);
    }
  }

  @Test
  void anAutomaticRollbackWaitsForNoRoute() {
    Slice near = Slice.of(Examples.attachment(1, 20), Examples.rule(1, new Action.ToLabel(2, 4)));
    Slice unrouted =
        Slice.of(Examples.attachment(1, 20), Examples.rule(1, new Action.ToLabel(3, 4)));
    agent.ask(Examples.write(1, 7, Examples.settled(1, near)));
    Order.Builder prepare = Examples.writeAfter(1, 7, Examples.live(1, near, unrouted));
    assertThat(agent.ask(prepare).getDeclined().getCause()).isEqualTo(Declined.Cause.UNROUTED);

    prepare.getWriteBuilder().setRollsBack(true);

    assertThat(agent.ask(prepare).hasWritten()).isTrue();
  }

  private Set<Integer> routedPorts() {
    var echo = Order.newBuilder().setEcho(Echo.newBuilder().setWithLinks(true));
    return agent.ask(echo).getEchoed().getRoutedTargetsMap().keySet();
  }
}
