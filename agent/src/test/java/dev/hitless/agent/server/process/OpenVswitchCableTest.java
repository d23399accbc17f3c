package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.server.metrics.MetricsServer;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.agent.LinkFinding.State;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.api.LinkStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bridge, whose fabric has links from port 49 to 50 and from 51 to 52. */
@Timeout(300)
class OpenVswitchCableTest {
  private static final int CAPACITY = 100;

  @Test
  void aWrongCableIsClosedAcrossAnUpgradeAndOpensWhenItIsMoved(@TempDir Path folder)
      throws Exception {
    try (var site = new Site(folder)) {
      PrivateOvs ovs = site.own(PrivateOvs.start(folder));
      ovs.addPorts(List.of(1, 50, 52), Map.of());
      ovs.addPorts(List.of(), Map.of(49, PrivateOvs.port(folder, 52)));
      AgentServer old = site.startAgent(ovs.openflow());
      Peer peer = site.nextHello();
      peer.ask(survey()).join();
      Slice slice = Slice.of(Examples.attachment(1, 20), Examples.forward(1));
      peer.ask(Examples.write(1, 7, Examples.settled(1, slice))).join();

      await(peer, State.WRONG);
      assertThat(fateOfAPacket(ovs)).endsWith("drop");

      site.startAgent(ovs.openflow());
      assertThat(old.awaitFinished()).isTrue();
      peer = site.nextHello();
      assertThat(peer.hello.getCabling().getLinks(0).getFarEnd()).isEqualTo(address(52));
      assertThat(fateOfAPacket(ovs)).endsWith("drop");

      ovs.vsctl("set", "interface", "p49", "options:stream=\"" + PrivateOvs.port(folder, 50) + '"');
      await(peer, State.RIGHT);
      assertThat(fateOfAPacket(ovs)).doesNotEndWith("drop");
      assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
    }
  }

  @Test
  void theNextAgentClosesALinkWhoseNumberAHostHasGotMeanwhile(@TempDir Path folder)
      throws Exception {
    try (var site = new Site(folder)) {
      PrivateOvs ovs = site.own(PrivateOvs.start(folder));
      sendOverAProvenLink(site, ovs, folder).stop(Site.ID);

      ovs.vsctl("del-port", "p49");
      ovs.addPorts(List.of(49), Map.of());
      site.startAgent(ovs.openflow());

      Awaitility.await().atMost(Site.PATIENCE).until(() -> fateOfAPacket(ovs).endsWith("drop"));
    }
  }

  /** The far end is deaf at first, which by itself closes nothing. */
  @Test
  void aLinkThatLostItsCarrierDuringARestartIsClosedUntilItAnswers(@TempDir Path folder)
      throws Exception {
    try (var site = new Site(folder)) {
      PrivateOvs ovs = site.own(PrivateOvs.start(folder));
      sendOverAProvenLink(site, ovs, folder).stop(Site.ID);
      ofctl(ovs, "mod-port", "50", "no-receive");
      ovs.vsctl("set", "interface", "p49", "external_ids:hitless-lost-carrier=true");
      ovs.vsctl("set", "Open_vSwitch", ".", "other_config:flow-restore-wait=TRUE");

      site.startAgent(ovs.openflow());
      Awaitility.await().atMost(Site.PATIENCE).until(() -> fateOfAPacket(ovs).endsWith("drop"));

      ofctl(ovs, "mod-port", "50", "receive");
      ovs.vsctl("remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait");
      Awaitility.await().atMost(Site.PATIENCE).until(() -> !fateOfAPacket(ovs).endsWith("drop"));
    }
  }

  @Test
  void theControllersHearOfAnAnnouncedRestartUntilItsTimeIsUp(@TempDir Path folder)
      throws Exception {
    try (var site = new Site(folder)) {
      PrivateOvs ovs = site.own(PrivateOvs.start(folder));
      sendOverAProvenLink(site, ovs, folder).stop(Site.ID);
      ovs.vsctl("set", "bridge", "br0", "external_ids:hitless-restart=rules-until-99999999999");

      site.startAgent(ovs.openflow());
      Peer peer = site.nextHello();
      assertThat(peer.hello.getCabling().getRestart()).isEqualTo(Cabling.Restart.UNDER_RULES);

      ovs.vsctl("set", "bridge", "br0", "external_ids:hitless-restart=rules-until-1");
      var echo = Order.newBuilder().setEcho(Echo.newBuilder().setWithLinks(true));
      Awaitility.await()
          .atMost(Site.PATIENCE)
          .until(
              () -> peer.ask(echo).join().getEchoed().getCabling().getRestart(),
              Cabling.Restart.NO_RESTART::equals);
    }
  }

  private static AgentServer sendOverAProvenLink(Site site, PrivateOvs ovs, Path folder)
      throws Exception {
    ovs.addPorts(List.of(1, 50), Map.of());
    ovs.addPorts(List.of(), Map.of(49, PrivateOvs.port(folder, 50)));
    AgentServer old = site.startAgent(ovs.openflow());
    Peer peer = site.nextHello();
    peer.ask(survey()).join();
    Slice slice = Slice.of(Examples.attachment(1, 20), Examples.forward(1));
    peer.ask(Examples.write(1, 7, Examples.settled(1, slice))).join();
    await(peer, State.RIGHT);
    Awaitility.await().atMost(Site.PATIENCE).until(() -> notesACountAt49(ovs));
    return old;
  }

  private static boolean notesACountAt49(PrivateOvs ovs) throws IOException {
    return ovs.appctl("bridge/dump-flows", PrivateOvs.BRIDGE)
        .lines()
        .anyMatch(flow -> flow.matches(".*in_port=49,.*CONTROLLER.*write_metadata:0x\\w{9,}.*"));
  }

  @Test
  void carrierAndBfdReachTheControllerAndTheMetricsWhichCountDropsByCause(@TempDir Path folder)
      throws Exception {
    try (var site = new Site(folder)) {
      PrivateOvs ovs = site.own(PrivateOvs.start(folder));
      ovs.addPorts(List.of(1, 50, 52), Map.of());
      ovs.addPorts(
          List.of(), Map.of(49, PrivateOvs.port(folder, 50), 51, PrivateOvs.port(folder, 52)));
      AgentServer agent = site.startAgent(ovs.openflow());
      Peer peer = site.nextHello();
      peer.ask(survey()).join();
      await(peer, State.RIGHT);
      var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
      int port = taken.getLocalPort();
      site.own(new MetricsServer(new InetSocketAddress("127.0.0.1", port), agent::sample));
      taken.close();

      ovs.appctl(
          "netdev-dummy/receive",
          "p1",
          "eth(src=50:54:00:00:00:01,dst=50:54:00:00:00:02),eth_type(0x1234)");
      awaitMetrics(
          port, "hitless_agent_dropped_packets_total{switch=\"%s\",cause=\"not_admitted\"} 1");

      ovs.vsctl("set", "interface", "p49", "bfd:enable=true");
      ovs.appctl("netdev-dummy/set-admin-state", "p51", "down");

      awaitMetrics(
          port,
          "hitless_agent_link_up{switch=\"%s\",port=\"49\"} 0",
          "hitless_agent_link_up{switch=\"%s\",port=\"51\"} 0");
      var echo = Order.newBuilder().setEcho(Echo.newBuilder().setWithLinks(true));
      assertThat(LinkFaults.in(peer.ask(echo).join().getEchoed().getCabling()))
          .containsEntry(49, LinkStatus.State.BFD_DOWN)
          .containsEntry(51, LinkStatus.State.NO_CARRIER);

      ovs.vsctl("set", "interface", "p50", "bfd:enable=true");
      awaitMetrics(port, "hitless_agent_link_up{switch=\"%s\",port=\"49\"} 1");
    }
  }

  @Test
  void aSessionOfBfdTakesNoTenantsPacketAndStillHearsItsPeer(@TempDir Path folder)
      throws Exception {
    try (var site = new Site(folder)) {
      PrivateOvs ovs = site.own(PrivateOvs.start(folder));
      cableWithBfd(ovs, folder);
      site.startAgent(ovs.openflow());
      Peer peer = site.nextHello();
      peer.ask(survey()).join();
      Slice slice = Slice.of(Examples.attachment(1, 20), Examples.deliver(2, 1, 20));
      peer.ask(Examples.write(1, 7, Examples.settled(1, slice))).join();
      String packet = "in_port=49,udp,udp_dst=3784,nw_ttl=255,nw_dst=10.0.0.2,dl_dst=";
      String tenants = packet + "02:00:00:00:00:07,dl_src=02:01:00:00:00:01";

      Awaitility.await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () -> assertThat(ovs.appctl("ofproto/trace", "br0", tenants)).contains("output:1"));
      awaitSession(ovs, "Forwarding: true");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSwitchWithNoRoutesKeepsItsNeighboursBfdDown(boolean hasOwnAddresses, @TempDir Path folder)
      throws Exception {
    try (var site = new Site(folder)) {
      PrivateOvs ovs = site.own(PrivateOvs.start(folder));
      cableWithBfd(ovs, folder);
      String own = "_dst_mac=\"00:23:20:00:68:69\"";
      for (String name : hasOwnAddresses ? List.of("p49", "p50") : List.<String>of()) {
        ovs.vsctl("set", "interface", name, "bfd:bfd_local" + own, "bfd:bfd_remote" + own);
      }
      Order.Builder survey = survey();
      survey.getSurveyBuilder().setTurnsBfd(true);
      try (var before = new Site(Files.createDirectory(folder.resolve("before")))) {
        before.startAgent(ovs.openflow());
        Peer peer = before.nextHello();
        peer.ask(survey).join();
        peer.ask(routes(false)).join();
        for (String name : List.of("p49", "p50")) {
          Awaitility.await()
              .atMost(Site.PATIENCE)
              .until(() -> ovs.vsctl("get", "interface", name, "bfd").contains("20:00:68:01"));
        }
        awaitSession(ovs, "Forwarding: true");
      }

      ofctl(ovs, "del-flows");
      awaitSession(ovs, "Forwarding: false");

      site.startAgent(ovs.openflow());
      Peer peer = site.nextHello();
      peer.ask(survey).join();
      await(peer, State.RIGHT);
      assertThat(peer.ask(routes(true)).join().getRouted().getAwaitsMore()).isTrue();
      String packet = "in_port=49,udp,udp_dst=3784,nw_ttl=255,dl_dst=00:23:20:00:68:01";
      assertThat(ovs.appctl("ofproto/trace", PrivateOvs.BRIDGE, packet).strip()).endsWith("drop");
      var echo = Order.newBuilder().setEcho(Echo.newBuilder().setWithLinks(true));
      assertThat(peer.ask(echo).join().getEchoed().getCabling().getWithholdsBfd()).isTrue();

      peer.ask(routes(false)).join();
      awaitSession(ovs, "Forwarding: true");
    }
  }

  static void ofctl(PrivateOvs ovs, String command, String... arguments) throws Exception {
    var ofctl = new ProcessBuilder("ovs-ofctl", "-OOpenFlow14", command, ovs.openflow().toString());
    ofctl.command().addAll(List.of(arguments));
    assertThat(ofctl.start().waitFor()).isZero();
  }

  private static Order.Builder routes(boolean moreFollow) {
    var runs = List.of(new RouteTable.Run(2, 9, List.of(49)));
    return Order.newBuilder().setEpoch(1).setSetRoutes(RouteOrders.write(1, runs, moreFollow));
  }

  private static void awaitSession(PrivateOvs ovs, String state) {
    Awaitility.await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.appctl("bfd/show", "p49").contains(state));
  }

  private static void cableWithBfd(PrivateOvs ovs, Path folder) throws IOException {
    ovs.addPorts(List.of(1, 50), Map.of());
    ovs.addPorts(List.of(), Map.of(49, PrivateOvs.port(folder, 50)));
    ovs.vsctl("set interface p49 bfd:enable=true -- set interface p50 bfd:enable=true".split(" "));
  }

  private static void awaitMetrics(int port, String... lines) throws InterruptedException {
    List<String> wanted = Stream.of(lines).map(line -> line.formatted(Site.ID)).toList();
    while (!scrape(port).containsAll(wanted)) {
      Thread.sleep(100);
    }
  }

  private static List<String> scrape(int port) {
    try (var page = URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    } catch (IOException notYetListening) {
      return List.of();
    }
  }

  private static Order.Builder survey() {
    Order.Builder order = Examples.survey(1, CAPACITY);
    for (int port = 49; port <= 52; port++) {
      int farEnd = port % 2 == 1 ? port + 1 : port - 1;
      order
          .getSurveyBuilder()
          .addCables(Cable.newBuilder().setPort(port).setFarEnd(address(farEnd)));
    }
    return order;
  }

  private static long address(int port) {
    return new Port(Site.ID, port).address();
  }

  /** Until port 49 is so. The tables are written before an order is served. */
  private static void await(Peer peer, State state) throws InterruptedException {
    while (true) {
      var echo = Order.newBuilder().setEcho(Echo.newBuilder().setWithLinks(true));
      LinkFinding first = peer.ask(echo).join().getEchoed().getCabling().getLinks(0);
      if (first.getState() == state) {
        return;
      }
      Thread.sleep(20);
    }
  }

  private static String fateOfAPacket(PrivateOvs ovs) throws IOException {
    String packet = "in_port=1,dl_vlan=20,udp,nw_dst=10.0.0.1,nw_ttl=9";
    return ovs.appctl("ofproto/trace", PrivateOvs.BRIDGE, packet).strip();
  }
}
