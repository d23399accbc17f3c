package dev.hitless.softswitch.host;

import static dev.hitless.softswitch.Flows.IP;
import static dev.hitless.softswitch.Flows.adding;
import static dev.hitless.softswitch.Flows.dump;
import static dev.hitless.softswitch.Flows.flow;
import static dev.hitless.softswitch.Flows.inPort;
import static dev.hitless.softswitch.Flows.output;
import static dev.hitless.softswitch.Flows.probe;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.BfdAddresses;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.frame.Hop;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.plane.BundleEffect;
import dev.hitless.openflow.plane.Command;
import dev.hitless.openflow.plane.Feed;
import dev.hitless.openflow.plane.PlaneClient;
import dev.hitless.openflow.plane.PlaneListener;
import dev.hitless.softswitch.FramePort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two hosts with a switch each, joined by sockets: port 1 of a, 2 of a to 3 of b, 4 of b. */
@Timeout(120)
final class SwitchProcessTest implements PlaneListener {
  private static final EventLoopGroup LOOPS = Endpoint.newLoops(1, "test");
  private static final Flow AT_A = flow(0, 1, inPort(1), output(2));
  private static final Flow AT_B = flow(0, 1, inPort(3), output(4));

  private record Host(SwitchProcess process, PlaneClient plane, SwitchClient controller) {}

  @TempDir Path folder;
  private final Map<String, Host> hosts = new HashMap<>();
  private final BlockingQueue<Trace> traces = new LinkedBlockingQueue<>();
  private final BlockingQueue<BundleEffect> changes = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> exits = new LinkedBlockingQueue<>();

  @Override
  public void onTrace(Trace trace) {
    traces.add(trace);
  }

  @Override
  public void onChange(BundleEffect change) {
    changes.add(change);
  }

  @Override
  public void onFrame(String switchId, int port, byte[] frame) {
    exits.add(switchId + " " + port);
  }

  @BeforeEach
  void startBoth() {
    start("a", "link a 2 b 3 " + plane("b"), AT_A);
    start("b", "link b 3 a 2 " + plane("a"), AT_B);
  }

  @AfterEach
  void stopBoth() {
    for (Host host : hosts.values()) {
      assertThat(host.process().broken()).isNotDone();
      host.process().close();
    }
  }

  @Test
  void aTraceNamesEveryEntryHitAndNeedsNoController() throws InterruptedException {
    host("a").controller().close();

    Trace trace = trace();

    assertThat(trace.hops())
        .extracting(Hop::switchId, Hop::inPort, Hop::hits)
        .containsExactly(tuple("a", 1, List.of(AT_A)), tuple("b", 3, List.of(AT_B)));
    assertThat(ending(trace)).isEqualTo("LEFT at b 4");
    assertThat(trace.frame()).isEqualTo(probe(1, 0));
  }

  @Test
  void aDropInMidFabricIsReportedWithOnlyTheTablesAskedFor() throws InterruptedException {
    Flow drop = flow(5, 1, IP);
    commit("b", AT_B.withActions(List.of(new FlowAction.GotoTable(5))), drop);

    host("a").plane().send("a", 1, new Probe(1, 1 << 5, 0, 1, 2, 6, 3, 4).toFrame());

    Trace trace = traces.take();
    assertThat(ending(trace)).isEqualTo("DROPPED at b 3");
    assertThat(trace.table()).isEqualTo(5);
    assertThat(trace.hops()).extracting(Hop::hits).containsExactly(List.of(), List.of(drop));
  }

  @Test
  void aProbeInALoopEndsWhetherOrNotHopsAreCounted() throws InterruptedException {
    commit("b", flow(0, 2, IP, output(FlowAction.Output.IN_PORT)));
    FlowMatch returned = IP.with(Field.IN_PORT, 2);
    commit(
        "a",
        flow(0, 2, returned, new FlowAction.DecrementTtl(), output(FlowAction.Output.IN_PORT)));
    assertThat(trace().hops()).hasSize(2 * Probe.TTL + 1);

    commit("a", flow(0, 2, returned, output(FlowAction.Output.IN_PORT)));
    assertThat(trace().ending()).isEqualTo(FrameFate.TTL_EXPIRED);
  }

  @Test
  void outsideProgramsExchangeFramesAtEdgePorts() throws Exception {
    commit("b", flow(0, 1, inPort(4), output(FlowAction.Output.IN_PORT)));
    host("b").plane().subscribe(Set.of(Feed.FRAMES)).join();
    byte[] longest = new byte[Ports.MAX_FRAME_BYTES];
    try (var sender = FramePort.open(plane("a"), "a 1\n");
        var receiver = FramePort.open(plane("b"), "b 4\n")) {
      receiver.send(longest);
      assertThat(receiver.receive()).isEqualTo(longest);

      sender.send(probe(1, 9));

      assertThat(receiver.receive()).isEqualTo(probe(1, 9));
      assertThat(exits.take()).isEqualTo("b 4");
    }
  }

  @Test
  void aCutAtEitherEndStopsTheLinkUntilItIsRestored() throws InterruptedException {
    execute("cut b 3");
    assertThat(ending(trace())).isEqualTo("LINK_DOWN at b 3");
    execute("cut a 2");
    assertThat(ending(trace())).isEqualTo("LINK_DOWN at a 2");
    execute("restore a 2");
    execute("restore b 3");
    assertThat(ending(trace())).isEqualTo("LEFT at b 4");
    execute("unlink a 2");
    assertThat(ending(trace())).isEqualTo("LEFT at a 2");
  }

  @Test
  void aPausedSwitchKeepsFramesAndMessagesForLater() throws InterruptedException {
    execute("pause b");
    var commit = host("b").controller().commit(adding(flow(1, 1, IP)));
    host("b").plane().send("b", 3, probe(2, 0));
    // Frames are looked at in order, so this one's end shows that the first is being held.
    host("b").plane().execute(new Command.AddSwitch("c", 1, openflow("c"))).join();
    host("b").plane().send("c", 1, probe(3, 0));
    assertThat(ending(traces.take())).isEqualTo("MISSED at c 1");
    assertThat(commit).isNotDone();

    execute("resume b");

    assertThat(ending(traces.take())).isEqualTo("LEFT at b 4");
    commit.join();
  }

  @Test
  void aPowerCycleForgetsAllButTheConfiguration() throws InterruptedException {
    host("b").controller().requestRole(Role.MASTER, 9).join();
    execute("limit b 4 65");

    execute("power-off b");
    host("b").controller().closed().join();
    assertThat(ending(trace())).isEqualTo("SWITCH_DOWN at b 3");
    execute("power-on b");

    SwitchClient again = SwitchClient.connect(LOOPS, openflow("b")).join();
    assertThat(ending(trace())).isEqualTo("MISSED at b 3");
    assertThat(again.requestRole(Role.MASTER, 1).join()).isEqualTo(new RoleState(Role.MASTER, 1));
    assertThat(again.tableLimits().join()).containsEntry(4, 65);
  }

  @Test
  void aPortIsNotChosenFromTheDeathOfItsPeersProcessUntilThatSendsAgain()
      throws InterruptedException {
    chooseLiveAtA();
    host("b").process().close();
    assertThat(ending(trace())).isEqualTo("LINK_DOWN at a 2");
    assertThat(ending(trace())).isEqualTo("MISSED at a 1");

    start("b", "link b 3 a 2 " + plane("a"), AT_B);
    commit("b", flow(0, 1, inPort(4), output(3)));
    host("b").plane().send("b", 4, probe(1, 0));
    assertThat(ending(traces.take())).isEqualTo("MISSED at a 2");

    assertThat(ending(trace())).isEqualTo("LEFT at b 4");
  }

  @Test
  void aPortIsNotChosenOnceItsPeerNoLongerTurnsBfdBack() throws InterruptedException {
    chooseLiveAtA();
    Flow turning = flow(0, 4, inPort(3).with(Field.ETH_DST, BfdAddresses.TURNED));
    commit("b", turning, flow(0, 1, inPort(4), output(3)));
    assertThat(ending(trace())).isEqualTo("LEFT at b 4");

    host("b").controller().commit(List.of(FlowMod.deleteStrict(turning))).join();
    host("b").plane().send("b", 4, probe(1, 0));
    assertThat(ending(traces.take())).isEqualTo("MISSED at a 2");

    assertThat(ending(trace())).isEqualTo("MISSED at a 1");
  }

  private void chooseLiveAtA() {
    commit(
        "a",
        flow(
            0,
            1,
            inPort(1),
            new FlowAction.ChooseLive(List.of(2), 0, false),
            new FlowAction.GotoTable(1)),
        flow(
            1,
            1,
            FlowMatch.ANY.with(Field.METADATA, 2L << FlowAction.ChooseLive.OFFSET),
            output(2)));
  }

  @Test
  void theFirstFrameAfterAPeerIsBackGetsThrough() throws InterruptedException {
    host("b").process().close();
    assertThat(ending(trace())).isEqualTo("LINK_DOWN at a 2");

    start("b", "link b 3 a 2 " + plane("a"), AT_B);

    assertThat(ending(trace())).isEqualTo("LEFT at b 4");
  }

  @Test
  void noProbeIsLostOrSeesHalfABundle() throws InterruptedException {
    int probes = 20_000;
    for (int id = 0; id < probes; id++) {
      if (id % 100 == 0) {
        host("b").controller().commit(generation(id)).join();
      }
      assertThat(host("a").plane().send("a", 1, probe(id, 0))).isTrue();
    }

    for (int id = 0; id < probes; id++) {
      Trace trace = traces.take();
      List<Flow> hits = trace.hops().getLast().hits();
      assertThat(trace.probeId()).isEqualTo(id);
      assertThat(trace.ending()).isEqualTo(FrameFate.LEFT);
      assertThat(hits.getFirst().cookie()).isEqualTo(hits.getLast().cookie());
    }
  }

  @Test
  void theFeedOfChangesReportsOnlyNetOnes() throws InterruptedException {
    Flow altered = AT_A.withActions(List.of());
    host("a").plane().subscribe(Set.of(Feed.CHANGES)).join();

    host("a").controller().commit(List.of(FlowMod.deleteStrict(AT_A), FlowMod.add(AT_A))).join();
    commit("a", altered);

    BundleEffect change = changes.take();
    assertThat(change.removed()).containsExactly(AT_A);
    assertThat(change.added()).containsExactly(altered);
  }

  @Test
  void requestsHeldBackByASlowReaderAreAllAnswered() {
    commit("a", IntStream.range(1, 900).mapToObj(p -> flow(1, 1, inPort(p))).toArray(Flow[]::new));
    List<Flow> all = new ArrayList<>();

    IntStream.range(0, 100)
        .mapToObj(_ -> host("a").controller().dump(FlowFilter.ALL, (flow, _) -> all.add(flow)))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(all).hasSize(100 * 900);
  }

  @Test
  void garbageOnEitherSocketCostsOnlyThatConnection() throws Exception {
    assertThat(answerTo(plane("a"), "GET / HTTP/1.1\n")).contains("expected the line");
    assertThat(answerTo(plane("a"), "nobody 1\n")).contains("no switch 'nobody'");
    assertThat(answerTo(plane("a"), "\0\0\0\1?")).isEmpty();
    assertThat(answerTo(openflow("a"), "\5\0\0\0\0\0\0\0")).as("just the hello").hasSize(16);
    assertThatThrownBy(() -> host("a").plane().execute(Command.parse("pause nobody")).join())
        .hasMessageContaining("no switch 'nobody'");

    assertThat(ending(trace())).isEqualTo("LEFT at b 4");
    assertThat(dump(host("a").controller(), FlowFilter.ALL)).containsExactly(AT_A);
  }

  private static List<FlowMod> generation(int number) {
    return List.of(
        FlowMod.delete(FlowFilter.ALL),
        FlowMod.add(new Flow(0, 1, number, IP, List.of(new FlowAction.GotoTable(1)))),
        FlowMod.add(new Flow(1, 1, number, IP, List.of(output(4)))));
  }

  private static String answerTo(Endpoint endpoint, String garbage) throws IOException {
    try (var port = FramePort.open(endpoint, garbage)) {
      return new String(Channels.newInputStream(port.socket()).readAllBytes(), US_ASCII);
    }
  }

  private void start(String id, String link, Flow flow) {
    var process = new SwitchProcess(1);
    process.execute(new Command.AddSwitch(id, 1000, openflow(id))).join();
    process.execute(Command.parse(link)).join();
    process.listen(plane(id)).join();
    PlaneClient plane = PlaneClient.connect(LOOPS, plane(id), this).join();
    plane.subscribe(Set.of(Feed.TRACES)).join();
    hosts.put(id, new Host(process, plane, SwitchClient.connect(LOOPS, openflow(id)).join()));
    commit(id, flow);
  }

  private Trace trace() throws InterruptedException {
    host("a").plane().send("a", 1, probe(1, 0));
    return traces.take();
  }

  private static String ending(Trace trace) {
    return trace.ending() + " at " + trace.switchId() + " " + trace.port();
  }

  private void commit(String id, Flow... flows) {
    host(id).controller().commit(adding(flows)).join();
  }

  private void execute(String line) {
    Command command = Command.parse(line);
    host(command.id()).plane().execute(command).join();
  }

  private Host host(String id) {
    return Objects.requireNonNull(hosts.get(id));
  }

  private Endpoint plane(String id) {
    return new Endpoint.Unix(folder.resolve(id + ".plane"));
  }

  private Endpoint openflow(String id) {
    return new Endpoint.Unix(folder.resolve(id + ".openflow"));
  }
}
