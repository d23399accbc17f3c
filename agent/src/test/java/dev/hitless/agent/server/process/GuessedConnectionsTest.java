package dev.hitless.agent.server.process;

import static dev.hitless.agent.server.process.Edge.ACK;
import static dev.hitless.agent.server.process.Edge.SYN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.protocol.FormatLevel;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A network file's rules on a real tracker, which first meets a connection by its server. */
@Timeout(300)
class GuessedConnectionsTest {
  static final String FILE =
      """
      tenant: acme
      endpoints:
        client: {switch: %1$s, port: 1, vlan: 20, mac: "02:00:00:00:01:01", addresses: [10.0.0.1]}
        server: {switch: %1$s, port: 2, vlan: 20, mac: "02:00:00:00:01:02", addresses: [10.0.0.2]}
      rules: [%2$s]
      """;
  private static final String INWARDS = "{allow: {from: client, to: server}}";
  private static final String OUTWARDS = "{allow: {from: server, to: client}}";

  private Edge edge;
  private int clientPort = 45_000;
  private int serverPort = 5_432;

  GuessedConnectionsTest(@TempDir Path folder) throws Exception {
    edge = new Edge(folder);
  }

  @AfterEach
  void stop() throws Exception {
    edge.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {5432, 50_051})
  void aRuleThatNamesItsPortLetsItGoOnAndCutsIt(int port) throws IOException {
    serverPort = port;
    apply(inwardsTo(port), OUTWARDS);
    pickUp();
    apply(inwardsTo(port));
    assertThat(goesOn()).as("without its server's rule").isTrue();

    apply(OUTWARDS);

    assertThat(serverSends(ACK)).isTrue();
    assertThat(clientSends(ACK)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"45000, 5432", "2000, 5432", "45000, 50051", "20000, 50051"})
  void itIsCutWithAnOpenRuleWhateverItsPorts(int client, int server) throws IOException {
    clientPort = client;
    serverPort = server;
    apply(INWARDS, OUTWARDS);
    pickUp();

    apply(OUTWARDS);

    assertThat(clientSends(ACK)).as("the first").isFalse();
    assertThat(serverSends(ACK)).isTrue();
    assertThat(clientSends(ACK)).as("the next").isFalse();
  }

  @Test
  void aWideRangeCutsItToo() throws IOException {
    apply(INWARDS.replace("}}", ", protocol: tcp, ports: 1-65535}}"), OUTWARDS);
    pickUp();

    apply(OUTWARDS);

    assertThat(serverSends(ACK)).isTrue();
    assertThat(clientSends(ACK)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{allow: {from: server, to: client, protocol: udp}}",
        "{allow: {from: server, to: client, protocol: tcp, ports: 21000-65535}}",
        "{deny: {from: server, to: client, protocol: tcp, ports: 20000}}, " + OUTWARDS
      })
  void portsTurnNoReplyThatIsNotAllowedAsARequest(String others) throws IOException {
    clientPort = 20_000;
    serverPort = 50_051;
    apply(INWARDS, others);

    assertThat(clientSends(SYN)).isTrue();
    assertThat(serverSends(SYN | ACK)).isTrue();
    assertThat(goesOn()).isTrue();
  }

  @Test
  void itsClientRevivesItIfItWasSilentUntilItsServersRuleHadGone() throws IOException {
    apply(inwardsTo(serverPort), OUTWARDS);
    serverSends(ACK);

    apply(inwardsTo(serverPort));

    assertThat(clientSends(ACK)).isTrue();
    assertThat(serverSends(ACK)).isTrue();
  }

  @Test
  void itStaysCutIfItsRuleHadGoneBefore() throws IOException {
    apply(OUTWARDS);
    serverSends(ACK);

    assertThat(clientSends(ACK)).as("the first").isFalse();
    assertThat(serverSends(ACK)).isTrue();
    assertThat(clientSends(ACK)).as("the next").isFalse();
  }

  @Test
  void aServersSegmentToAPortThatARuleHappensToNameTeachesNothing() throws IOException {
    apply(OUTWARDS.replace("}}", ", protocol: tcp, ports: 45000}}"));

    assertThat(serverSends(ACK)).isTrue();
    assertThat(clientSends(ACK)).isFalse();
  }

  @Test
  void anOpeningOutweighsMisleadingPorts() throws IOException {
    clientPort = 20;
    serverPort = 50_051;
    apply(INWARDS, OUTWARDS);
    clientSends(SYN);
    assertThat(serverSends(SYN | ACK)).isTrue();
    assertThat(goesOn()).isTrue();

    apply(INWARDS);

    assertThat(goesOn()).isTrue();
  }

  /** So it is when both its ends have moved, its client first, or their switches have restarted. */
  @Test
  void anOpenRulesConnectionGoesOnThoughNoEdgeKnowsIt() throws IOException {
    apply(INWARDS);
    assertThat(clientSends(ACK)).isTrue();

    boolean passed = serverSends(ACK);

    KnownBug.shows("4-T1", "the reply", () -> assertThat(passed).as("the reply").isTrue());
  }

  @ParameterizedTest
  @ValueSource(ints = {5432, 50_051})
  void anOpenRulesConnectionGoesOnWhenTrackingBegins(int port) throws IOException {
    serverPort = port;
    String ssh = OUTWARDS.replace("}}", ", ports: 22}}");
    apply(tcp(ssh, "stateless"), tcp(INWARDS, "stateless"));
    assertThat(clientSends(SYN) && serverSends(SYN | ACK) && goesOn()).isTrue();

    apply(tcp(ssh, "true"), tcp(INWARDS, "true"));
    apply(tcp(ssh, "true"), tcp(INWARDS, "true"));

    assertThat(goesOn()).isTrue();
    clientPort++;
    assertThat(serverSends(ACK)).as("a stray segment").isFalse();
    clientPort--;
    apply(tcp(OUTWARDS, "true"));
    assertThat(serverSends(ACK)).isTrue();
    assertThat(clientSends(ACK)).as("without its rule").isFalse();
  }

  @ParameterizedTest
  @CsvSource({"5432, false", "5432, true", "50051, false", "50051, true"})
  void trackingThatBeginsLetsNoConnectionOutliveItsRule(int port, boolean atOnce)
      throws IOException {
    serverPort = port;
    apply(tcp(INWARDS, "stateless"), tcp(OUTWARDS, "stateless"));
    assertThat(goesOn()).isTrue();
    if (!atOnce) {
      apply(tcp(INWARDS, "true"), tcp(OUTWARDS, "true"));
      pickUp();
    }

    apply(tcp(OUTWARDS, "true"));

    assertThat(serverSends(ACK)).isTrue();
    assertThat(clientSends(ACK)).isFalse();
  }

  private static String tcp(String rule, String replies) {
    return rule.replace("}}", ", protocol: tcp, replies: " + replies + "}}");
  }

  @Test
  void connectionsGoOnAfterTheRaise(@TempDir Path folder) throws Exception {
    edge.close();
    edge = new Edge(folder, FormatLevel.LOWEST);
    apply(INWARDS);
    assertThat(clientSends(SYN) && serverSends(SYN | ACK) && goesOn()).isTrue();

    edge.raise();

    assertThat(goesOn()).isTrue();
    clientPort++;
    assertThat(goesOn()).as("a guess").isFalse();
  }

  private boolean goesOn() throws IOException {
    return clientSends(ACK) && serverSends(ACK) && clientSends(ACK) && serverSends(ACK);
  }

  private void pickUp() throws IOException {
    assertThat(serverSends(ACK)).isTrue();
    assertThat(goesOn()).isTrue();
  }

  private boolean clientSends(int flags) throws IOException {
    return !edge.carried(1, 2, Edge.segmentOf(1, clientPort, 2, serverPort, flags)).isEmpty();
  }

  private boolean serverSends(int flags) throws IOException {
    return !edge.carried(2, 1, Edge.segmentOf(2, serverPort, 1, clientPort, flags)).isEmpty();
  }

  private static String inwardsTo(int port) {
    return INWARDS.replace("}}", ", protocol: tcp, ports: " + port + "}}");
  }

  private void apply(String... rules) {
    edge.apply(FILE.formatted(Site.ID, String.join(", ", rules)));
  }
}
