package dev.hitless.agent.core.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class BaseFlowsTest {
  /** They may be all that an agent wrote between a flush of the tables and its own death. */
  @Test
  void theEntriesThatProveALinkShowThatAnAgentHasWritten() {
    Flow listening = LinkEntries.listening(49, LinkEntries.Trust.PLACED, 0);
    var foreign =
        new Flow(0, listening.priority(), 0, FlowMatch.ANY.with(Field.IN_PORT, 49), List.of());

    assertThat(BaseFlows.isSignature(listening)).isTrue();
    assertThat(BaseFlows.isSignature(foreign)).isFalse();
  }
}
