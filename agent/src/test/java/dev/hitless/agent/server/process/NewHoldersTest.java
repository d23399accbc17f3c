package dev.hitless.agent.server.process;

import static dev.hitless.agent.server.process.Edge.ACK;
import static dev.hitless.agent.server.process.Edge.SYN;
import static dev.hitless.agent.server.process.Edge.datagram;
import static dev.hitless.agent.server.process.Edge.errorAbout;
import static dev.hitless.agent.server.process.Edge.ipv6Datagram;
import static dev.hitless.agent.server.process.Edge.ipv6Echo;
import static dev.hitless.agent.server.process.Edge.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a real tracker, a connection admits nothing to the next holder of its client's address. */
@Timeout(300)
class NewHoldersTest {
  private static final String RULE = "{allow: {from: 'client*', to: server}}";
  private static final String SERVER = endpoint("server", 2, 2, "10.0.0.2");
  private static final String CLIENT = endpoint("client", 1, 1, "10.0.0.1");

  private final Path folder;
  private final Edge edge;

  NewHoldersTest(@TempDir Path folder) throws Exception {
    this.folder = folder;
    edge = new Edge(folder);
  }

  @AfterEach
  void stop() throws Exception {
    edge.close();
  }

  @Test
  void aMachineThatGetsAFreeAddressInheritsNothing() throws IOException {
    String other = endpoint("client-other", 3, 3, "10.0.0.3");
    apply(CLIENT, other);
    assertThat(passes(1, 2, datagram(1, 2)) && passes(3, 2, datagram(3, 2))).isTrue();
    assertThat(passes(1, 2, segment(1, 2, SYN)) && passes(2, 1, segment(2, 1, SYN | ACK))).isTrue();
    assertThat(passes(1, 2, Edge.echo(1, 2))).isTrue();

    apply(other);
    apply(CLIENT, other);

    assertThat(passes(2, 1, datagram(2, 1))).as("a datagram").isFalse();
    assertThat(passes(2, 1, segment(2, 1, ACK))).as("a segment").isFalse();
    assertThat(passes(2, 1, errorAbout(Edge.echo(1, 2), 2, 1))).as("an error").isFalse();
    assertThat(passes(2, 3, datagram(2, 3))).as("the other's reply").isTrue();
  }

  @Test
  void norDoesOneThatReplacesItsHolderButItKeepsItsOwn() throws Exception {
    apply(CLIENT);
    assertThat(passes(1, 2, datagram(1, 2))).isTrue();

    String next = endpoint("client", 1, 9, "10.0.0.1");
    apply(next);

    assertThat(passes(2, 1, datagram(2, 1))).isFalse();
    assertThat(passes(1, 2, datagram(1, 2))).isTrue();
    edge.replaceAgent();
    apply(next);
    assertThat(passes(2, 1, datagram(2, 1))).as("its own reply").isTrue();
  }

  @Test
  void norInIpv6() throws IOException {
    edge.apply(inIpv6(file(CLIENT)));
    assertThat(passes(1, 2, ipv6Datagram(1, 2)) && passes(2, 1, ipv6Datagram(2, 1))).isTrue();

    edge.apply(inIpv6(file(endpoint("client", 3, 3, "10.0.0.1"))));

    assertThat(passes(2, 3, ipv6Datagram(2, 1))).isFalse();
  }

  @Test
  void openVswitchOutlivesTheForgettingOfAnAddressThatHasPingedInIpv6() throws IOException {
    edge.apply(inIpv6(file(CLIENT)));
    assertThat(passes(1, 2, ipv6Echo(1, 2, false)) && passes(1, 2, ipv6Datagram(1, 2))).isTrue();

    edge.apply(inIpv6(file(endpoint("client", 3, 3, "10.0.0.1"))));

    assertThat(passes(2, 3, ipv6Datagram(2, 1))).as("a datagram").isFalse();
    boolean passed = passes(2, 3, ipv6Echo(2, 1, true));
    KnownBug.shows("Y10", "the echo", () -> assertThat(passed).as("the echo").isFalse());
  }

  @Test
  void norDoesTheGatewayToWhichItFalls() throws IOException {
    String gateway = endpoint("client-far", 3, 3, "10.0.0.0/24");
    apply(CLIENT, gateway);
    assertThat(passes(1, 2, datagram(1, 2)) && passes(3, 2, datagram(7, 2))).isTrue();

    apply(gateway);

    assertThat(passes(2, 3, datagram(2, 1))).isFalse();
    assertThat(passes(2, 3, datagram(2, 7))).as("the gateway's own").isTrue();
  }

  @Test
  void aNewGatewayInheritsNoneOfManyAndCutsNoMachineWithinIt() throws IOException {
    apply(CLIENT, endpoint("client-far", 3, 3, "10.0.0.0/24"));
    assertThat(passes(1, 2, datagram(1, 2)) && passes(3, 2, segment(7, 2, SYN))).isTrue();
    for (int host = 10; host < 30; host++) {
      assertThat(passes(3, 2, datagram(host, 2))).isTrue();
    }

    apply(CLIENT, endpoint("client-far", 3, 9, "10.0.0.0/24"));

    assertThat(edge.ovs.appctl("dpctl/dump-conntrack").lines()).hasSize(1);
    assertThat(passes(2, 3, datagram(2, 10))).isFalse();
    assertThat(passes(2, 1, datagram(2, 1))).as("the machine's reply").isTrue();
  }

  /** Open vSwitch walks the whole zone for each pattern that lacks an address. */
  @Test
  void forgettingManyHostsPingsTakesNoWalk() throws IOException {
    forgetManyHosts(host -> Edge.echo(host, 2));

    assertThat(Files.readAllLines(folder.resolve("ovs-vswitchd.log")))
        .filteredOn(line -> line.contains("NXT_CT_FLUSH"))
        .isNotEmpty()
        .allMatch(line -> line.contains("ct_nw_dst=10.0.0.2,icmp_id=7"));
  }

  @Test
  void theirTunnelsAreAllForgottenToo() throws IOException {
    forgetManyHosts(host -> Edge.tunnelled(host, 2));
  }

  private void forgetManyHosts(IntFunction<byte[]> frameOf) throws IOException {
    apply(CLIENT, endpoint("client-far", 3, 3, "10.0.0.0/24"));
    assertThat(passes(1, 2, Edge.echo(1, 2))).isTrue();
    for (int host = 10; host < 250; host += 20) {
      edge.send(3, IntStream.range(host, host + 20).mapToObj(frameOf).toArray(byte[][]::new));
    }
    assertThat(edge.ovs.appctl("dpctl/dump-conntrack").lines()).hasSize(241);
    edge.ovs.appctl("vlog/set", "vconn:console:dbg");
    edge.ovs.appctl("vlog/disable-rate-limit", "vconn");

    apply(CLIENT, endpoint("client-far", 3, 9, "10.0.0.0/24"));

    assertThat(edge.ovs.appctl("dpctl/dump-conntrack").lines())
        .singleElement()
        .asString()
        .contains("src=10.0.0.1,");
  }

  @Test
  void aRestoresPrepareNamesTheAddressesThatItGivesBack() {
    Slice stays = Slice.of(machine(2, 2, "10.0.0.2"));
    Slice lost = stays.with(Slice.of(machine(1, 9, "10.0.0.1"), machine(3, 3, "10.0.0.3")));
    edge.commit(lost);
    Slice restored = stays.with(Slice.of(machine(1, 1, "10.0.0.1")));
    Order.Builder prepare = Examples.write(1, 7, Examples.settled(9, restored));
    prepare.getWriteBuilder().clearStamp().setKeepStamp(true);
    prepare.getWriteBuilder().addKeptStampsBuilder().setVersion(1).setSeries(1);

    Report answer = edge.carryOut(prepare);

    assertThat(answer.getWritten().getChangingHandsList()).containsExactly("10.0.0.1", "10.0.0.3");
  }

  private static Attachment machine(int port, long mac, String address) {
    return new Attachment(port, Edge.VLAN, mac, Addressing.of(Prefix.parse(address)));
  }

  @Test
  void aMachineThatMovesKeepsItsConnections() throws IOException {
    apply(CLIENT);
    assertThat(passes(1, 2, datagram(1, 2))).isTrue();

    apply(CLIENT, endpoint("client-next", 3, 1, "10.0.0.1"));
    apply(endpoint("client", 3, 1, "10.0.0.1"));

    assertThat(passes(2, 3, datagram(2, 1))).isTrue();
  }

  @Test
  void anOpeningIsNoReply() throws Exception {
    apply(CLIENT);
    assertThat(passes(1, 2, segment(1, 2, SYN)) && passes(2, 1, segment(2, 1, SYN | ACK))).isTrue();
    assertThat(passes(1, 2, segment(1, 2, ACK))).isTrue();
    edge.replaceAgent();

    assertThat(passes(2, 1, segment(2, 1, SYN))).isFalse();
    assertThat(passes(2, 1, segment(2, 1, ACK))).as("a true reply").isTrue();
    assertThat(edge.site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  private boolean passes(int from, int to, byte[] frame) throws IOException {
    return !edge.carried(from, to, frame).isEmpty();
  }

  private void apply(String... clients) {
    edge.apply(file(clients));
  }

  private static String file(String... clients) {
    return "tenant: acme\nendpoints:\n%s%srules: [%s]\n"
        .formatted(SERVER, String.join("", clients), RULE);
  }

  private static String inIpv6(String file) {
    return file.replaceAll("10\\.0\\.0\\.(\\d)", "'2001:db8::$1'");
  }

  private static String endpoint(String name, int port, int mac, String address) {
    return "  %s: {switch: %s, port: %d, vlan: 20, mac: '02:00:00:00:01:%02d', addresses: [%s]}\n"
        .formatted(name, Site.ID, port, mac, address);
  }
}
