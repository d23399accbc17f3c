package dev.hitless.simulation.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Timeline;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stranger removes a link's entries, and the agent answers without having put them back. */
class DriftWatchTest {
  private static final int LINK = Scenario.LINK_PORTS_ABOVE + 1;

  private final DriftWatch watch =
      new DriftWatch(new Engine(1, Timeline.discarded()), new SwitchId("s1"));

  @Test
  void aLinkThatTheNewestSurveyLacksNeedNotComeBack() {
    watch.offered(survey(2, 5, LINK));
    watch.offered(survey(2, 6));

    assertThatCode(this::answerWithoutTheLink).doesNotThrowAnyException();
  }

  @Test
  void theSurveyOfALaggingControllerExcusesNothing() {
    watch.offered(survey(2, 5, LINK));
    watch.offered(survey(2, 4));

    assertThatThrownBy(this::answerWithoutTheLink).hasMessageContaining("before it had mended");
  }

  @Test
  void aFencedSurveyExcusesNothing() {
    watch.offered(survey(2, 5, LINK));
    watch.offered(survey(1, 5));

    assertThatThrownBy(this::answerWithoutTheLink).hasMessageContaining("before it had mended");
  }

  @Test
  void aStepOfARouteIsNoLinkThatTheSurveyLacks() {
    watch.offered(survey(2, 5, LINK));
    long step = (long) FlowAction.ChooseLive.SAMPLING_PORT << Integer.SIZE;
    var sampling = new Flow(7, 14, 0, FlowMatch.ANY.with(Field.METADATA, step), List.of());
    watch.corrupted(List.of(sampling), List.of());

    assertThatThrownBy(() -> watch.answered(Report.getDefaultInstance(), 1))
        .hasMessageContaining("before it had mended");
  }

  private void answerWithoutTheLink() {
    watch.corrupted(LinkEntries.closing(LINK, LinkEntries.UNPROVEN), List.of());
    watch.answered(Report.getDefaultInstance(), 1);
  }

  private static Order survey(long epoch, long revision, Integer... linkPorts) {
    var order = Order.newBuilder().setEpoch(epoch);
    order.getSurveyBuilder().setRevision(revision).addAllLinkPorts(List.of(linkPorts));
    return order.build();
  }
}
