package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.Examples;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Order;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One bridge of Open vSwitch, with links from port 49 to 50, from 51 to 52 and from 53 to 54. */
@Timeout(300)
class LeasedLinksTest {
  private static final List<Integer> LINKS = List.of(49, 51, 53);

  private static final long OPENER_BIT = 1L << 31;

  /** Its test has a switch whose ports' addresses have that bit. */
  private static final String WITH_THE_BIT = "with-the-bit";

  private final Path folder;
  private final SwitchId id;
  private final Site site;
  private final PrivateOvs ovs;
  private final AgentServer agent;
  private final Peer peer;

  LeasedLinksTest(@TempDir Path folder, TestInfo test) throws Exception {
    this.folder = folder;
    id = test.getTags().contains(WITH_THE_BIT) ? new SwitchId("leaf-2") : Site.ID;
    site = new Site(folder, id);
    ovs = site.own(PrivateOvs.start(folder));
    ovs.addPorts(List.of(1, 2, 50, 52, 54), Map.of());
    for (int port : LINKS) {
      ovs.addPorts(List.of(), Map.of(port, PrivateOvs.port(folder, port + 1)));
    }
    agent = site.startAgent(ovs.openflow());
    peer = site.nextHello();
    peer.ask(surveyAt(FormatLevel.LOWEST)).join();
    Slice slice = Slice.of(Examples.attachment(1, 20), over(49), over(51), over(53));
    peer.ask(Examples.write(1, 7, Examples.settled(1, slice))).join();
    await().atMost(Site.PATIENCE).until(() -> carries(49) && carries(51) && carries(53));
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void withNoAgentAMovedCableStopsCarryingPacketsAndAWholeOneDoesNot() throws Exception {
    raiseTheLevel();
    agent.stop(Site.ID);

    plug(51, PrivateOvs.port(folder, 2));
    plug(53, hostThatSendsEveryFrameBack());

    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> {
              assertThat(carries(49)).isTrue();
              return !carries(51) && !carries(53);
            });
    plug(51, PrivateOvs.port(folder, 52));
    await().atMost(Site.PATIENCE).until(() -> carries(51));

    site.startAgent(ovs.openflow());
    Peer next = site.nextHello();
    next.ask(surveyAt(FormatLevel.SUPPORTED)).join();
    assertThat(List.of(carries(49), carries(53))).containsExactly(true, false);
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
    assertThat(next.drifted).isNotDone();
  }

  @Test
  void aRunningAgentRenewsASilentLinksLeaseAndStopsRequiringOneThatGetsNoEchoes() throws Exception {
    raiseTheLevel();
    ovs.vsctl("set", "interface", "ticks-from-br0", "bfd:enable=false");
    plug(51, PrivateOvs.port(folder, 2));
    await().atMost(Site.PATIENCE).until(() -> !flows().contains("metadata=0x33ffdd"));

    OpenVswitchCableTest.ofctl(ovs, "del-flows", "table=7,cookie=0x1ea5003300000000/-1");

    await().atMost(Site.PATIENCE).until(() -> carries(51));
    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> {
              assertThat(carries(49)).isTrue();
              return !requiresLease(49);
            });
    assertThat(requiresLease(51)).isTrue();
  }

  @Test
  void aSwitchThatRestartsOpensItsLinksAndRequiresTheirLeasesAgain() throws Exception {
    raiseTheLevel();

    ovs.powerOff();
    ovs.powerOn();
    site.nextHello().ask(surveyAt(FormatLevel.SUPPORTED)).join();

    await().atMost(Site.PATIENCE).until(() -> requiresLease(49) && carries(49));
  }

  @Test
  @Tag(WITH_THE_BIT)
  void aLinkGetsItsLeaseThoughItsFarAddressHasTheOpenersBit() throws Exception {
    assertThat(new Port(id, 50).address() & OPENER_BIT).isNotZero();
    await().atMost(Site.PATIENCE).until(() -> forwardsAnOpenersFrame(49));

    Order.Builder raised = surveyAt(FormatLevel.SUPPORTED);
    raised.getSurveyBuilder().setTurnsBfd(true);
    peer.ask(raised).join();
    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> {
              assertThat(carries(49) && forwardsAnOpenersFrame(49)).isTrue();
              return requiresLease(49) && requiresLease(51);
            });
    var routes = List.of(new RouteTable.Run(2, 9, List.of(49)));
    peer.ask(Order.newBuilder().setEpoch(1).setSetRoutes(RouteOrders.write(1, routes, false)))
        .join();
    String turnedBfd = "dl_dst=00:23:20:00:68:02,dl_src=" + textOf(new Port(id, 50).address());
    await().atMost(Site.PATIENCE).until(() -> trace(49, turnedBfd).contains("learn("));

    await().atMost(Site.PATIENCE).until(() -> forwardsAnOpenersFrame(54));
    ovs.appctl("netdev-dummy/set-admin-state", "p54", "down");
    await().atMost(Site.PATIENCE).until(() -> !forwardsAnOpenersFrame(54));

    AgentServer next = site.startAgent(ovs.openflow());
    Peer nextPeer = site.nextHello();
    assertThat(trace(49, turnedBfd)).contains("learn(");
    nextPeer.ask(raised).join();
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
    assertThat(nextPeer.drifted).isNotDone();
    await().atMost(Site.PATIENCE).until(() -> requiresLease(51));
    next.stop(id);

    plug(51, PrivateOvs.port(folder, 2));
    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> {
              assertThat(carries(49) && forwardsAnOpenersFrame(49)).isTrue();
              return !carries(51);
            });
  }

  private boolean forwardsAnOpenersFrame(int from) throws IOException {
    String tag = "dl_dst=02:00:00:00:00:07,dl_src=" + textOf(0x0201_0000_0001L | OPENER_BIT);
    return trace(from, tag + ",nw_dst=10.0.0.53").contains("output:53");
  }

  private String trace(int from, String fields) throws IOException {
    return ovs.appctl(
        "ofproto/trace", PrivateOvs.BRIDGE, "in_port=%d,udp,nw_ttl=9,%s".formatted(from, fields));
  }

  private static String textOf(long address) {
    return HexFormat.ofDelimiter(":")
        .formatHex(ByteBuffer.allocate(Long.BYTES).putLong(address).array(), 2, Long.BYTES);
  }

  private void raiseTheLevel() throws IOException {
    peer.ask(surveyAt(FormatLevel.SUPPORTED)).join();
    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> {
              assertThat(carries(49)).isTrue();
              return requiresLease(49) && requiresLease(51) && requiresLease(53);
            });
  }

  private Endpoint.Unix hostThatSendsEveryFrameBack() throws IOException {
    Path path = folder.resolve("host");
    ServerSocketChannel server = site.own(ServerSocketChannel.open(StandardProtocolFamily.UNIX));
    server.bind(UnixDomainSocketAddress.of(path));
    Thread.startVirtualThread(
        () -> {
          try (SocketChannel cable = server.accept()) {
            for (var bytes = ByteBuffer.allocate(4_096); cable.read(bytes.clear()) >= 0; ) {
              cable.write(bytes.flip());
            }
          } catch (IOException _) {
            // The test has ended.
          }
        });
    return new Endpoint.Unix(path);
  }

  private void plug(int port, Endpoint.Unix farEnd) throws IOException {
    ovs.vsctl("set", "interface", "p" + port, "options:stream=\"" + farEnd + '"');
  }

  private boolean requiresLease(int port) throws IOException {
    return flows().contains("load:0x%xffdc->OXM_OF_METADATA[32..63]".formatted(port));
  }

  private String flows() throws IOException {
    return ovs.appctl("bridge/dump-flows", PrivateOvs.BRIDGE);
  }

  private boolean carries(int port) throws IOException {
    String packet = "in_port=1,dl_vlan=20,udp,nw_ttl=9,nw_dst=10.0.0." + port;
    return !ovs.appctl("ofproto/trace", PrivateOvs.BRIDGE, packet).strip().endsWith("drop");
  }

  private static Rule over(int port) {
    return Examples.rule(port, new Action.Output(port, 0, Action.Output.KEEP_DSCP));
  }

  private Order.Builder surveyAt(int level) {
    Order.Builder order = Examples.survey(1, 100);
    order.getSurveyBuilder().setLevel(level).clearLinkPorts();
    for (int port = 49; port <= 54; port++) {
      var farEnd = new Port(id, port % 2 == 1 ? port + 1 : port - 1);
      order
          .getSurveyBuilder()
          .addLinkPorts(port)
          .addCables(Cable.newBuilder().setPort(port).setFarEnd(farEnd.address()));
    }
    return order;
  }
}
