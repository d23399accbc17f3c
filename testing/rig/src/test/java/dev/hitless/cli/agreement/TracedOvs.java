package dev.hitless.cli.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.softswitch.pipeline.Verdict;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** An Open vSwitch for each switch of the fabric, which is asked by {@code ofproto/trace}. */
final class TracedOvs implements AutoCloseable {
  private static final Pattern RULE = Pattern.compile("(?m)^ *5\\. .*priority (\\d+)");
  private static final Pattern OUTPUT = Pattern.compile("(?m)^Datapath actions: (?:.*,)?(\\d+)$");
  private static final Pattern FINAL_FLOW = Pattern.compile("(?m)^Final flow: (.*)");

  private final EventLoopGroup loops = Endpoint.newLoops(1, "traced");
  private final Map<SwitchId, PrivateOvs> switches = new HashMap<>();
  private final Map<SwitchId, SwitchClient> clients = new HashMap<>();

  private final Set<String> meters = new HashSet<>();

  void start(Path folder) throws IOException {
    for (Fabric.Switch each : Judges.FABRIC.switches()) {
      PrivateOvs ovs = PrivateOvs.start(folder.resolve(each.id().value()));
      switches.put(each.id(), ovs);
      ovs.addPorts(Judges.portsOf(each), Map.of());
      SwitchClient client = SwitchClient.connect(loops, ovs.openflow()).join();
      client.setFragmentMode(PipelineLayout.FRAGMENT_MODE).join();
      clients.put(each.id(), client);
    }
  }

  /** A new agent must find the very entries that the last one wrote. */
  void load(SwitchId id, List<Flow> flows) {
    SwitchClient client = Objects.requireNonNull(clients.get(id));
    client.send(FlowMod.delete(FlowFilter.ALL)).join();
    flows.stream()
        .flatMap(flow -> flow.actions().stream())
        .forEach(
            action -> {
              if (action instanceof FlowAction.Meter(int meter) && meters.add(id + " " + meter)) {
                client.addMeter(meter, 100, 100).join();
              }
            });
    client.commit(flows.stream().<FlowMod>map(FlowMod::add).toList()).join();
    var read = new HashSet<Flow>();
    client.dump(FlowFilter.ALL, (flow, _) -> read.add(flow)).join();
    assertThat(read).isEqualTo(Set.copyOf(flows));
  }

  void assertAgreesWith(Verdict builtIn, Port in, byte[] frame, boolean isReply)
      throws IOException {
    String trace =
        Objects.requireNonNull(switches.get(in.switchId()))
            .appctl(
                "ofproto/trace",
                PrivateOvs.BRIDGE,
                "in_port=" + in.number(),
                HexFormat.of().formatHex(frame),
                "--ct-next",
                isReply ? "trk,est,rpl" : "trk,new");
    assertThat(numbers(RULE, trace)).as(trace).isEqualTo(Judges.prioritiesIn(builtIn));
    assertThat(numbers(OUTPUT, trace))
        .as(trace)
        .isEqualTo(builtIn.departures().stream().map(Verdict.Departure::port).toList());
    for (Verdict.Departure left : builtIn.departures()) {
      Bits headers = Headers.of(left.frame());
      long vlan = headers.get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
      assertThat(FINAL_FLOW.matcher(trace).results().toList().getLast().group(1).split(",", -1))
          .as(trace)
          .contains(
              vlan == 0 ? "vlan_tci=0x0000" : "dl_vlan=" + vlan,
              "dl_dst=" + HexFormat.ofDelimiter(":").formatHex(left.frame(), 0, 6),
              "nw_tos=" + 4 * headers.get(Field.IP_DSCP));
    }
  }

  private static List<Integer> numbers(Pattern pattern, String trace) {
    return pattern.matcher(trace).results().map(found -> Integer.valueOf(found.group(1))).toList();
  }

  @Override
  public void close() {
    clients.values().forEach(SwitchClient::close);
    switches.values().forEach(PrivateOvs::close);
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
