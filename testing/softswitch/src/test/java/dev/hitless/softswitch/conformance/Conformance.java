package dev.hitless.softswitch.conformance;

import static dev.hitless.softswitch.Flows.IP;
import static dev.hitless.softswitch.Flows.adding;
import static dev.hitless.softswitch.Flows.dump;
import static dev.hitless.softswitch.Flows.flow;
import static dev.hitless.softswitch.Flows.inPort;
import static dev.hitless.softswitch.Flows.output;
import static dev.hitless.softswitch.Flows.probe;
import static dev.hitless.softswitch.Flows.refusal;
import static dev.hitless.softswitch.conformance.Specimen.SMALL_TABLE;
import static dev.hitless.softswitch.conformance.Specimen.SMALL_TABLE_LIMIT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.FlowTotals;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.flow.FragmentMode;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.softswitch.conformance.Specimen.Seen;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an agent relies on. Every test runs unchanged against both kinds of switch. */
@Timeout(120)
abstract class Conformance {
  private static final Flow ONE = flow(0, 1, inPort(1), output(2));
  private static final Flow TWO = flow(0, 1, inPort(2), output(1));
  private static final FlowMatch VLAN_120 = IP.with(Field.VLAN_VID, Field.VLAN_PRESENT | 120);

  Specimen specimen;
  SwitchClient client;

  abstract Specimen start(Path folder) throws IOException;

  @BeforeEach
  void startSwitch(@TempDir Path folder) throws IOException {
    specimen = start(folder);
    client = specimen.client;
  }

  @AfterEach
  void stopSwitch() throws IOException {
    specimen.close();
  }

  @Test
  void aMonitorTellsOfEveryWriteOfAnotherConnectionBeforeItsNextReply() {
    var updates = new CopyOnWriteArrayList<FlowUpdate>();
    client.monitor(1, updates::addAll).join();
    client.commit(List.of(FlowMod.add(ONE))).join();
    SwitchClient other = specimen.connect();
    other.send(FlowMod.add(TWO)).join();
    other.send(FlowMod.add(flow(1, 1, inPort(1), output(2)))).join();
    other.send(FlowMod.modifyStrict(ONE.withActions(List.of()))).join();
    other.commit(List.of(FlowMod.deleteStrict(TWO))).join();
    client.barrier().join();

    assertThat(updates).isEqualTo(Stream.of(TWO, ONE, TWO).map(FlowUpdate.Changed::of).toList());
  }

  @Test
  void aMasterIsHandedWholeFramesAndCanSendFramesPastTheTables() throws Exception {
    var handed = new LinkedBlockingQueue<PortFrame>();
    client.onFrame(handed::add);
    client.requestRole(Role.MASTER, 1).join();
    client.setFragmentMode(FragmentMode.NX_MATCH).join();
    client.tryPacketOut().join();
    install(flow(0, 1, inPort(1), output(FlowAction.Output.CONTROLLER)));
    byte[] frame = new byte[1_000];
    Headers.write(frame, Headers.TYPE_AT, 2, 0x88b6);

    client.sendFrames(List.of(new PortFrame(3, frame)));
    client.barrier().join();

    assertThat(specimen.send(1, frame)).containsExactly(new Specimen.Seen(3, frame));
    PortFrame arrived = handed.take();
    assertThat(arrived.port()).isEqualTo(1);
    assertThat(arrived.bytes()).isEqualTo(frame);
  }

  @Test
  void aMonitorWhosePeerDoesNotReadPausesAndThenResumes() {
    EventLoopGroup loop = Endpoint.newLoops(1, "slow");
    var updates = new LinkedBlockingQueue<FlowUpdate>();
    var mayRead = new CompletableFuture<Void>();
    try (SwitchClient slow = SwitchClient.connect(loop, specimen.openflow).join()) {
      slow.monitor(1, updates::addAll).join();
      loop.execute(mayRead::join);
      for (int port = 1; port <= 5; port++) {
        FlowMatch match = inPort(port);
        install(IntStream.range(0, 5_000).mapToObj(n -> flow(0, n, match)).toArray(Flow[]::new));
      }
      mayRead.complete(null);

      await().atMost(Duration.ofMinutes(1)).until(() -> updates.contains(new FlowUpdate.Resumed()));
      assertThat(updates).containsOnlyOnce(new FlowUpdate.Paused());
    } finally {
      mayRead.complete(null);
      loop.shutdownGracefully();
    }
  }

  @Test
  void aChoiceByASampleIsReadBackAndLeavesTheFrameAsItWas() throws IOException {
    var flows = new ArrayList<Flow>();
    for (var sample : FlowAction.SampleConnection.all()) {
      FlowMatch ip =
          FlowMatch.ANY.with(
              Field.ETH_TYPE, sample.isIpv6() ? Field.ETH_TYPE_IPV6 : Field.ETH_TYPE_IPV4);
      flows.add(
          flow(
              FlowAction.ChooseLive.SAMPLING_TABLE,
              sample.ipProto(),
              sample.ipProto() == 0
                  ? ip
                  : ip.with(Field.IP_PROTO, sample.ipProto()).with(Field.IP_FRAG, 0),
              sample));
    }
    flows.add(flow(0, 1, inPort(1), new FlowAction.ChooseLive(List.of(2, 3), 7, true), output(2)));
    install(flows.toArray(Flow[]::new));

    var dumped = new ArrayList<Flow>();
    client.dump(FlowFilter.ALL, (flow, _) -> dumped.add(flow)).join();
    assertThat(dumped).containsExactlyInAnyOrderElementsOf(flows);
    assertThat(specimen.send(1, probe(1, 0))).containsExactly(new Seen(2, probe(1, 0)));
  }

  @Test
  void theHighestPriorityWinsAndAMissDrops() throws IOException {
    install(
        flow(0, 1, inPort(1), output(2)), flow(0, 2, VLAN_120.with(Field.IN_PORT, 1), output(3)));

    assertThat(specimen.send(1, probe(1, 0))).containsExactly(new Seen(2, probe(1, 0)));
    assertThat(specimen.send(1, probe(1, 120))).containsExactly(new Seen(3, probe(1, 120)));
    assertThat(specimen.send(2, probe(1, 120))).isEmpty();
  }

  @Test
  void onlyInModeNxMatchHasAFirstFragmentItsPorts() throws IOException {
    FlowMatch tcp = IP.with(Field.IP_PROTO, Field.IP_PROTO_TCP);
    install(
        flow(0, 3, tcp.with(Field.IP_FRAG, Field.FRAGMENT | Field.LATER), output(4)),
        flow(0, 2, tcp.with(Field.DST_PORT, 0), output(3)),
        flow(0, 1, tcp.with(Field.DST_PORT, 25), output(2)));

    assertThat(client.fragmentMode().join()).isEqualTo(FragmentMode.NORMAL);
    assertThat(exitsOfEachPart()).containsExactly(2, 3, 3, 4);
    assertThat(client.setFragmentMode(FragmentMode.NX_MATCH).join())
        .isEqualTo(FragmentMode.NX_MATCH);
    assertThat(exitsOfEachPart()).containsExactly(2, 2, 3, 4);
  }

  private List<Integer> exitsOfEachPart() throws IOException {
    var probe = new Probe(1, 0, 0, 1, 2, Field.IP_PROTO_TCP, 1024, 25);
    List<Integer> exits = new ArrayList<>();
    for (Probe.Part part : Probe.Part.values()) {
      specimen.send(1, probe.toFrame(part)).forEach(seen -> exits.add(seen.port()));
    }
    return exits;
  }

  @Test
  void onlyInPortSendsAPacketBack() throws IOException {
    install(
        flow(0, 1, inPort(1), output(1)), flow(0, 1, inPort(2), output(FlowAction.Output.IN_PORT)));

    assertThat(specimen.send(1, probe(1, 0))).isEmpty();
    assertThat(specimen.send(2, probe(1, 0))).containsExactly(new Seen(2, probe(1, 0)));
  }

  @Test
  void laterTablesSeeWhatEarlierOnesWrote() throws IOException {
    FlowMatch written =
        IP.with(Field.VLAN_VID, 0)
            .with(Field.ETH_DST, 0x020000000007L)
            .with(Field.IP_DSCP, 12)
            .with(Field.METADATA, 4, 6);
    install(
        flow(
            0,
            1,
            VLAN_120,
            new FlowAction.PopVlan(),
            new FlowAction.SetField(Field.ETH_DST, 0x020000000007L),
            new FlowAction.SetField(Field.IP_DSCP, 12),
            new FlowAction.WriteMetadata(5, 7),
            new FlowAction.GotoTable(2)),
        flow(
            2,
            1,
            written,
            new FlowAction.PushVlan(),
            new FlowAction.SetField(Field.VLAN_VID, Field.VLAN_PRESENT | 9),
            new FlowAction.DecrementTtl(),
            output(4)));

    byte[] left = specimen.send(1, probe(1, 120)).getFirst().frame();

    int ip = Headers.ipv4At(left);
    assertThat(Headers.of(left).get(Field.VLAN_VID)).isEqualTo(Field.VLAN_PRESENT | 9);
    assertThat(Headers.of(left).get(Field.IP_DSCP)).isEqualTo(12);
    assertThat(left[ip + 8]).isEqualTo((byte) 63);
    long sum = IntStream.range(0, 10).mapToLong(i -> Headers.read(left, ip + 2 * i, 2)).sum();
    assertThat(sum % 0xffff).as("a sound checksum").isZero();
  }

  @Test
  void aPacketWhoseTimeRunsOutGoesNoFurther() throws IOException {
    install(flow(0, 1, IP, new FlowAction.DecrementTtl(), output(2)));
    byte[] frame = probe(1, 0);
    frame[Headers.ipv4At(frame) + 8] = 1;

    assertThat(specimen.send(1, frame)).isEmpty();
  }

  @Test
  void aDropEntryCountsItsPackets() throws IOException {
    install(flow(0, 1, IP));

    specimen.send(1, probe(1, 0));
    specimen.send(1, probe(2, 0));

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.aggregate(FlowFilter.ALL).join(), new FlowTotals(1, 2)::equals);
  }

  @Test
  void aBundleThatOverflowsChangesNothing() {
    install(ONE);
    List<FlowMod> mods = new ArrayList<>(List.of(FlowMod.deleteStrict(ONE), FlowMod.add(TWO)));
    mods.addAll(filling(SMALL_TABLE, SMALL_TABLE_LIMIT + 1));

    assertThat(refusal(client.commit(mods))).contains(OpenFlowError.TABLE_FULL);
    assertThat(dump(client, FlowFilter.ALL)).containsExactly(ONE);
  }

  @Test
  void aFullTableTakesAReplacementOrADeleteThenAnAdd() {
    client.commit(filling(SMALL_TABLE, SMALL_TABLE_LIMIT)).join();
    Flow replacement = new Flow(SMALL_TABLE, 1, 77, inPort(1), List.of(output(3)));
    FlowMod delete = FlowMod.deleteStrict(SMALL_TABLE, 1, inPort(2));
    FlowMod add = FlowMod.add(flow(SMALL_TABLE, 2, FlowMatch.ANY));

    assertThat(refusal(client.commit(adding(replacement)))).isEmpty();
    assertThat(refusal(client.commit(List.of(add, delete)))).contains(OpenFlowError.TABLE_FULL);
    assertThat(refusal(client.commit(List.of(delete, add)))).isEmpty();
    assertThat(dump(client, FlowFilter.ALL)).contains(replacement);
    assertThat(client.tableLimits().join()).containsEntry(SMALL_TABLE, SMALL_TABLE_LIMIT);
    assertThat(client.tableSizes().join()).containsEntry(SMALL_TABLE, SMALL_TABLE_LIMIT);
  }

  @Test
  void aBundleWithOneBadMessageIsNotCommitted() {
    Flow backwards = flow(2, 1, FlowMatch.ANY, new FlowAction.GotoTable(1));

    assertThat(refusal(client.commit(adding(ONE, backwards)))).contains(OpenFlowError.BAD_GOTO);
    assertThat(dump(client, FlowFilter.ALL)).isEmpty();
  }

  @Test
  void fieldsAndActionsNeedTheirPrerequisites() {
    assertThat(refusal(client.commit(adding(flow(0, 1, FlowMatch.ANY.with(Field.IPV4_DST, 1))))))
        .contains(OpenFlowError.BAD_PREREQUISITE);
    for (FlowAction action :
        List.of(new FlowAction.PopVlan(), new FlowAction.SetField(Field.IP_DSCP, 1))) {
      assertThat(refusal(client.commit(adding(flow(0, 1, FlowMatch.ANY, action)))))
          .contains(OpenFlowError.MATCH_INCONSISTENT);
    }
  }

  @Test
  void bundlesInFlightCommitInOrder() {
    var commits =
        IntStream.rangeClosed(1, 200)
            .mapToObj(i -> client.commit(adding(new Flow(0, 1, i, FlowMatch.ANY, List.of()))))
            .toList();

    commits.forEach(commit -> assertThat(refusal(commit)).isEmpty());
    assertThat(dump(client, FlowFilter.ALL)).extracting(Flow::cookie).containsExactly(200L);
  }

  @Test
  void aLargeTableIsDumpedWholeOrByCookie() {
    client.commit(filling(1, 17_000)).join();

    assertThat(dump(client, FlowFilter.ALL.table(1))).hasSize(17_000).doesNotHaveDuplicates();
    assertThat(dump(client, FlowFilter.ALL.withCookie(3, 7))).hasSize(17_000 / 8);
    assertThat(dump(client, FlowFilter.ALL.table(0))).isEmpty();
  }

  @Test
  void aNewMasterDemotesTheOldOneWhichCanOnlyRead() {
    client.requestRole(Role.MASTER, 5).join();
    install(ONE);
    try (SwitchClient successor = specimen.connect()) {
      assertThat(successor.requestRole(Role.MASTER, 6).join())
          .isEqualTo(new RoleState(Role.MASTER, 6));

      assertThat(client.demoted().join()).isEqualTo(new RoleState(Role.SLAVE, 6));
      assertThat(refusal(client.commit(adding(TWO)))).contains(OpenFlowError.IS_SLAVE);
      assertThat(refusal(client.send(FlowMod.add(TWO)))).contains(OpenFlowError.IS_SLAVE);
      assertThat(refusal(client.requestRole(Role.MASTER, 5))).contains(OpenFlowError.STALE_ROLE);
      assertThat(client.requestRole(Role.NO_CHANGE, 0).join().role()).isEqualTo(Role.SLAVE);
      assertThat(dump(client, FlowFilter.ALL)).containsExactly(ONE);
    }
  }

  @Test
  void rolesDoNotStopAConnectionThatAsksForNone() {
    assertThat(client.requestRole(Role.NO_CHANGE, 0).join())
        .isEqualTo(new RoleState(Role.EQUAL, RoleState.NO_GENERATION));
    client.requestRole(Role.MASTER, 5).join();

    try (SwitchClient stranger = specimen.connect()) {
      assertThat(refusal(stranger.commit(adding(ONE)))).isEmpty();
    }
  }

  @Test
  void ovsOfctlReadsAndChangesTheTables() throws Exception {
    install(ONE, TWO);

    ofctl("add-flow", "table=1,priority=9,udp,tp_dst=53,actions=dec_ttl,output:4");
    ofctl("mod-flows", "in_port=1,actions=output:3");
    ofctl("del-flows", "in_port=2");

    FlowMatch dns = IP.with(Field.IP_PROTO, 17).with(Field.DST_PORT, 53);
    assertThat(dump(client, FlowFilter.ALL))
        .containsExactlyInAnyOrder(
            ONE.withActions(List.of(output(3))),
            flow(1, 9, dns, new FlowAction.DecrementTtl(), output(4)));
    assertThat(ofctl("dump-flows", "table=1"))
        .contains("priority=9,udp,tp_dst=53 actions=dec_ttl,output:4");
  }

  String ofctl(String command, String argument) throws Exception {
    Process ofctl =
        new ProcessBuilder(
                "ovs-ofctl", "-O", "OpenFlow14", command, specimen.openflow.toString(), argument)
            .redirectErrorStream(true)
            .start();
    String output = new String(ofctl.getInputStream().readAllBytes(), UTF_8);
    assertThat(ofctl.waitFor()).as(output).isZero();
    return output;
  }

  void install(Flow... flows) {
    client.commit(adding(flows)).join();
  }

  private static List<FlowMod> filling(int table, int entries) {
    return IntStream.rangeClosed(1, entries)
        .mapToObj(i -> FlowMod.add(new Flow(table, 1, i, inPort(i), List.of())))
        .toList();
  }
}
