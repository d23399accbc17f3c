package dev.hitless.agent.server.process;

import static dev.hitless.agent.server.process.Edge.datagram;
import static dev.hitless.agent.server.process.Edge.errorAbout;
import static dev.hitless.agent.server.process.Edge.ipv6Datagram;
import static dev.hitless.agent.server.process.Edge.ipv6ErrorAbout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Match;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A network file's rules on a real tracker. The client has sent a datagram to the server's port 2.
 */
@Timeout(300)
class IcmpErrorsTest {
  private static final String ITS_OWN = allow("protocol: udp, ports: 2");
  private static final String DENIED = ITS_OWN.replace("allow", "deny");
  private static final String OTHER =
      "  other: {switch: %1$s, port: 3, vlan: 20, mac: '02:00:00:00:01:03', addresses: [10.0.0.3]}";

  private final Edge edge;

  IcmpErrorsTest(@TempDir Path folder) throws Exception {
    edge = new Edge(folder);
  }

  @AfterEach
  void stop() throws Exception {
    edge.close();
  }

  @Test
  void noOtherRuleLetsAnErrorOfEitherSidePass() throws IOException {
    for (String others :
        List.of(
            allow("protocol: tcp, ports: 2"),
            allow("protocol: udp, ports: [1, 3-900]"),
            DENIED + ", " + allow("protocol: udp"),
            DENIED + ", {allow: {from: client, to: server}}",
            allow("protocol: udp, ports: 2, replies: false") + ", " + allow("protocol: tcp"),
            "{allow: {from: server, to: client, protocol: udp}}")) {
      exchangeUnder(ITS_OWN);
      apply(others);

      assertThat(serversErrorPasses()).as("the server's, under %s", others).isFalse();
      assertThat(clientsErrorPasses()).as("the client's, under %s", others).isFalse();
    }
  }

  @Test
  void itsOwnRuleDoesWhateverIsSaidOfIcmp() throws IOException {
    String noIcmp = "{deny: {from: any, to: any, protocol: icmp}}, ";
    for (String own :
        List.of(ITS_OWN, allow("protocol: udp, ports: 1-7"), allow("protocol: udp"))) {
      exchangeUnder(noIcmp + own);
    }
  }

  @Test
  void aRuleForPingPassesOnlyTheErrorsAboutPing() throws IOException {
    exchangeUnder(ITS_OWN);
    apply(allow("protocol: icmp"));
    assertThat(edge.carried(1, 2, Edge.echo(1, 2))).hasSize(1);

    assertThat(edge.carried(2, 1, errorAbout(Edge.echo(1, 2), 2, 1))).hasSize(1);
    assertThat(serversErrorPasses()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{allow: {from: client, to: 10.0.0.3, protocol: udp, ports: 2}}",
        "{allow: {from: client, to: [10.0.0.3, 10.0.0.64/26], protocol: udp, ports: 2}}",
        "{allow: {from: client, to: 10.0.0.64/26}}",
        "{deny: {from: client, to: 10.0.0.2}}, {allow: {from: client, to: 10.0.0.0/24}}",
        "{deny: {from: client, to: 10.0.0.2}}, {allow: {from: client, to: server}}"
      })
  void aRuleForAnotherAddressBehindTheGatewayLetsNoErrorPass(String others) throws IOException {
    applyWithGateway(ITS_OWN.replace("server", "[10.0.0.2, 10.0.0.9]"));
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);
    assertThat(routersErrorAbout(datagram(1, 2))).isTrue();

    applyWithGateway(others);

    assertThat(serversErrorPasses()).as("the server's").isFalse();
    assertThat(routersErrorAbout(datagram(1, 2))).as("a router's").isFalse();
  }

  @Test
  void norDoesOneForAnotherClientBehindIt() throws Exception {
    String inwards = "{allow: {from: 10.0.0.2, to: client, protocol: udp, ports: 1}}";
    applyWithGateway(inwards);
    assertThat(edge.carried(2, 1, datagram(2, 1))).hasSize(1);
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);
    assertThat(routersErrorAbout(datagram(1, 2))).isTrue();
    edge.replaceAgent();

    applyWithGateway(inwards.replace("10.0.0.2", "10.0.0.64/26"));

    assertThat(serversErrorPasses()).isFalse();
    assertThat(routersErrorAbout(datagram(1, 2))).isFalse();
    assertThat(edge.site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void anAllowedMachineCannotForgeAnErrorAboutAnothersConnection() throws Exception {
    applyWithOther(ITS_OWN.replace("server", "[server, other]"));
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);
    edge.replaceAgent();

    assertThat(edge.carried(3, 1, errorAbout(datagram(1, 2), 3, 1))).as("the forged").isEmpty();
    assertThat(edge.carried(2, 1, errorAbout(datagram(1, 2), 2, 1))).as("the true one").hasSize(1);
    assertThat(edge.site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void norAboutAnotherClientsConnection() throws IOException {
    applyWithOther(ITS_OWN.replace("client", "[client, other]"));
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);
    assertThat(edge.carried(2, 1, datagram(2, 1))).hasSize(1);

    assertThat(edge.carried(3, 2, errorAbout(datagram(2, 1), 3, 2))).isEmpty();
    assertThat(clientsErrorPasses()).isTrue();
  }

  @Test
  void norInIpv6() throws IOException {
    String file = fileWithOther(allow("protocol: udp").replace("server", "[server, other]"));
    edge.apply(file.replaceAll("10\\.0\\.0\\.(\\d)", "'2001:db8::$1'"));
    assertThat(edge.carried(1, 2, ipv6Datagram(1, 2))).hasSize(1);
    assertThat(edge.carried(2, 1, ipv6Datagram(2, 1))).hasSize(1);

    assertThat(edge.carried(3, 1, ipv6ErrorAbout(ipv6Datagram(1, 2), 3, 1))).isEmpty();
    assertThat(edge.carried(2, 1, ipv6ErrorAbout(ipv6Datagram(1, 2), 2, 1))).hasSize(1);
    assertThat(edge.carried(1, 2, ipv6ErrorAbout(ipv6Datagram(2, 1), 1, 2))).hasSize(1);
  }

  @Test
  void anErrorAboutAFragmentOfIpv6Passes() throws IOException {
    edge.apply(fileWithOther(ITS_OWN).replaceAll("10\\.0\\.0\\.(\\d)", "'2001:db8::$1'"));
    assertThat(edge.carried(1, 2, ipv6Datagram(1, 2))).hasSize(1);
    assertThat(edge.carried(2, 1, ipv6ErrorAbout(ipv6Datagram(1, 2), 2, 1))).hasSize(1);

    var errors = edge.carried(2, 1, ipv6ErrorAbout(Edge.ipv6FirstFragment(1, 2), 2, 1));

    KnownBug.shows("PK4", "the error", () -> assertThat(errors).as("the error").hasSize(1));
  }

  @Test
  void norInFragments() throws IOException {
    applyWithOther("{allow: {from: client, to: [server, other]}}");
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);

    edge.send(3, Edge.fragmentsOfErrorAbout(datagram(1, 2), 3, 1));

    assertThat(edge.takeFrom(1)).isEmpty();
  }

  @Test
  void aRuleForIcmpLetsItPassLikeAnyOtherPacket() throws IOException {
    applyWithOther(ITS_OWN + ", {allow: {from: other, to: client, protocol: icmp}}");
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);

    assertThat(edge.carried(3, 1, errorAbout(datagram(1, 2), 3, 1)))
        .extracting(error -> error.get(Field.IPV4_SRC))
        .containsExactly((long) Examples.address(3));
  }

  @Test
  void aRoutersErrorKeepsItsSource() throws IOException {
    applyWithGateway(ITS_OWN);
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);

    assertThat(edge.carried(2, 1, errorAbout(datagram(1, 2), 77, 1)))
        .extracting(error -> error.get(Field.IPV4_SRC))
        .containsExactly((long) Examples.address(77));
  }

  @Test
  void aRuleForHundredsOfOtherPrefixesLetsNoErrorPass() throws IOException {
    String file = GuessedConnectionsTest.FILE.replace("[10.0.0.2]", "[10.0.0.0/16]");
    edge.apply(file.formatted(Site.ID, ITS_OWN));
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);
    List<String> others =
        IntStream.range(0, 300)
            .mapToObj(n -> "10.0.%d.%d".formatted(1 + n / 2, n % 2 * 4))
            .toList();
    edge.apply(file.formatted(Site.ID, ITS_OWN.replace("server", others.toString())));

    assertThat(routersErrorAbout(datagram(1, 2))).isFalse();
    assertThat(edge.carried(2, 1, errorAbout(datagram(1, 2), 256, 1)))
        .as("from a named one")
        .isEmpty();
    assertThat(edge.carried(1, 2, datagramTo(260))).hasSize(1);
    assertThat(routersErrorAbout(datagramTo(260))).as("an honest one").isTrue();
    assertThat(edge.carried(2, 1, errorAbout(datagramTo(260), 1, 1))).as("as the client").isEmpty();
  }

  @Test
  void aGatewayCannotForgeAnErrorAboutAMachineWithinItsPrefix() throws IOException {
    String file = fileWithOther(ITS_OWN.replace("server", "[server, other]"));
    edge.apply(file.replace("[10.0.0.3]", "[0.0.0.0/0]"));
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);

    assertThat(edge.carried(3, 1, errorAbout(datagram(1, 2), 77, 1))).isEmpty();
    assertThat(serversErrorPasses()).isTrue();
    assertThat(edge.carried(1, 3, datagramTo(9))).hasSize(1);
    assertThat(edge.carried(3, 1, errorAbout(datagramTo(9), 77, 1))).as("an honest one").hasSize(1);
  }

  @Test
  void norAboutAClientWithinIt() throws Exception {
    String file = fileWithOther(ITS_OWN.replace("client", "[client, other]"));
    edge.apply(file.replace("[10.0.0.3]", "[0.0.0.0/0]"));
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);
    assertThat(edge.carried(2, 1, datagram(2, 1))).hasSize(1);
    edge.replaceAgent();

    assertThat(edge.carried(3, 2, errorAbout(datagram(2, 1), 77, 2))).isEmpty();
    assertThat(clientsErrorPasses()).isTrue();
    assertThat(edge.site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  /** From the client, to port 2 of that host. */
  private static byte[] datagramTo(int host) {
    return new Probe(1, 0, Edge.VLAN, Examples.address(1), Examples.address(host), Match.UDP, 1, 2)
        .toFrame();
  }

  private void applyWithOther(String rules) {
    edge.apply(fileWithOther(rules));
  }

  private static String fileWithOther(String rules) {
    return GuessedConnectionsTest.FILE
        .replace("rules:", OTHER + "\nrules:")
        .formatted(Site.ID, rules);
  }

  private void applyWithGateway(String rules) {
    edge.apply(
        GuessedConnectionsTest.FILE
            .replace("[10.0.0.2]", "[10.0.0.0/24]")
            .formatted(Site.ID, rules));
  }

  private boolean routersErrorAbout(byte[] frame) throws IOException {
    return !edge.carried(2, 1, errorAbout(frame, 77, 1)).isEmpty();
  }

  private void exchangeUnder(String rules) throws IOException {
    apply(rules);
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);
    assertThat(edge.carried(2, 1, datagram(2, 1))).hasSize(1);
    assertThat(serversErrorPasses()).as("the server's, under %s", rules).isTrue();
    assertThat(clientsErrorPasses()).as("the client's, under %s", rules).isTrue();
  }

  private boolean serversErrorPasses() throws IOException {
    return !edge.carried(2, 1, errorAbout(datagram(1, 2), 2, 1)).isEmpty();
  }

  private boolean clientsErrorPasses() throws IOException {
    return !edge.carried(1, 2, errorAbout(datagram(2, 1), 1, 2)).isEmpty();
  }

  private static String allow(String service) {
    return "{allow: {from: client, to: server, " + service + "}}";
  }

  private void apply(String rules) {
    edge.apply(GuessedConnectionsTest.FILE.formatted(Site.ID, rules));
  }
}
