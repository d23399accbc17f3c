package dev.hitless.agent.server.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.plane.Command;
import dev.hitless.policy.SwitchId;
import dev.hitless.softswitch.host.SwitchProcess;
import dev.hitless.wire.agent.Mark;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A flip is no bundle, so the switch may take one of its two entries and refuse the other. */
@Timeout(120)
class FlipTest {
  private static final Flow STAMP = new Flow(PipelineLayout.STAMPS, 1, 7, FlowMatch.ANY, List.of());
  private static final Flow MARK = MarkEntry.of(Mark.newBuilder().setPosition(9).build());

  private final SwitchProcess switches = new SwitchProcess(1);
  private final EventLoopGroup loop = Endpoint.newLoops(1, "agent");
  private final Device device;
  private final SwitchClient other;

  FlipTest(@TempDir Path folder) {
    var openflow = new Endpoint.Unix(folder.resolve("switch"));
    switches.execute(new Command.AddSwitch("leaf", 10, openflow)).join();
    device =
        Device.connect(loop, new SwitchAddress(new SwitchId("leaf"), openflow, Optional.empty()))
            .join();
    device.requestRole(Role.MASTER, 1).join();
    other = SwitchClient.connect(loop, openflow).join();
  }

  @AfterEach
  void stop() {
    switches.close();
    loop.shutdownGracefully();
  }

  @Test
  void aRefusedMarkIsNoRefusalOfTheFlipSinceTheStampIsInUse() {
    other.setTableLimit(PipelineLayout.EGRESS, 0).join();

    assertThatThrownBy(this::flip).hasCauseInstanceOf(IOException.class);
    assertThat(flows()).containsExactly(STAMP);
  }

  @Test
  void aDemotedAgentIsRefusedAndWritesNeither() {
    long generation = other.requestRole(Role.NO_CHANGE, 0).join().generation();
    other.requestRole(Role.MASTER, generation).join();

    assertThat(flip()).isEqualTo(new Event.Refused(OpenFlowError.IS_SLAVE));
    assertThat(flows()).isEmpty();
  }

  private Event.Reply flip() {
    return device
        .apply(new Effect.Apply(List.of(FlowMod.add(STAMP), FlowMod.add(MARK)), List.of()))
        .join();
  }

  private List<Flow> flows() {
    var flows = new ArrayList<Flow>();
    other.dump(FlowFilter.ALL, (flow, _) -> flows.add(flow)).join();
    return flows;
  }
}
