package dev.hitless.agent.core.pipeline;

import static dev.hitless.agent.Examples.leasing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HostFlowsTest {
  private static final TenantNumber TENANT = new TenantNumber(7);
  private static final Attachment AT = new Attachment(1, 7, Attachment.NO_MAC, leasing(1));

  /** A stray would be deleted at once, and its hosts go unanswered until a controller's repair. */
  @Test
  void theMeteredAnswersOfAnEarlierBuildAreNoStrays() {
    FlowAction meter = new FlowAction.Meter(0x4000_0000 | AT.place());
    var earlier = new ArrayList<Flow>();
    for (Flow flow : HostFlows.of(TENANT, AT)) {
      if (flow.actions().stream().anyMatch(FlowAction.ReplyToArp.class::isInstance)) {
        earlier.add(
            flow.withActions(Stream.concat(Stream.of(meter), flow.actions().stream()).toList()));
      } else if (flow.actions().stream().anyMatch(FlowAction.ToController.class::isInstance)) {
        earlier.add(
            flow.withActions(List.of(meter, new FlowAction.Output(FlowAction.Output.CONTROLLER))));
      }
    }

    assertThat(earlier).hasSize(2).allMatch(SliceReader::belongsToTenant);
  }
}
