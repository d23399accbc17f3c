package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.Examples;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Order;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One bridge of Open vSwitch, with links from port 49 to 50, from 51 to 52 and from 53 to 54. */
@Timeout(300)
class LeasedLinksTest {
  private static final List<Integer> LINKS = List.of(49, 51, 53);

  private final Path folder;
  private final Site site;
  private final PrivateOvs ovs;
  private final AgentServer agent;
  private final Peer peer;

  LeasedLinksTest(@TempDir Path folder) throws Exception {
    this.folder = folder;
    site = new Site(folder);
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
    next.ask(surveyAt(FormatLevel.SEVENTH_RELEASE)).join();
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
    site.nextHello().ask(surveyAt(FormatLevel.SEVENTH_RELEASE)).join();

    await().atMost(Site.PATIENCE).until(() -> requiresLease(49) && carries(49));
  }

  private void raiseTheLevel() throws IOException {
    assertThat(ovs.vsctl("list-ports", PrivateOvs.BRIDGE)).doesNotContain("ticks");
    peer.ask(surveyAt(FormatLevel.SEVENTH_RELEASE)).join();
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

  private static Order.Builder surveyAt(int level) {
    Order.Builder order = Examples.survey(1, 100);
    order.getSurveyBuilder().setLevel(level).clearLinkPorts();
    for (int port = 49; port <= 54; port++) {
      var farEnd = new Port(Site.ID, port % 2 == 1 ? port + 1 : port - 1);
      order
          .getSurveyBuilder()
          .addLinkPorts(port)
          .addCables(Cable.newBuilder().setPort(port).setFarEnd(farEnd.address()));
    }
    return order;
  }
}
