package dev.hitless.agent.server.process;

import static dev.hitless.agent.server.process.Edge.datagram;
import static dev.hitless.agent.server.process.Edge.errorAbout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A network file's rules on a real tracker. The client has sent a datagram to the server's port 2.
 */
@Timeout(300)
class IcmpErrorsTest {
  private static final String ITS_OWN = allow("protocol: udp, ports: 2");
  private static final String DENIED = ITS_OWN.replace("allow", "deny");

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

  @Test
  void aRuleForAnotherAddressBehindTheGatewayLetsNoErrorPass() throws IOException {
    String file = GuessedConnectionsTest.FILE.replace("[10.0.0.2]", "[10.0.0.0/24]");
    edge.apply(file.formatted(Site.ID, ITS_OWN.replace("server", "10.0.0.2")));
    assertThat(edge.carried(1, 2, datagram(1, 2))).hasSize(1);
    assertThat(edge.carried(2, 1, errorAbout(datagram(1, 2), 77, 1))).as("a router's").hasSize(1);

    edge.apply(file.formatted(Site.ID, ITS_OWN.replace("server", "10.0.0.3")));

    boolean passed = serversErrorPasses();
    KnownBug.shows("3-T24", "the error", () -> assertThat(passed).as("the error").isFalse());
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
