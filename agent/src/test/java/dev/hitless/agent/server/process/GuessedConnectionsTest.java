package dev.hitless.agent.server.process;

import static dev.hitless.agent.server.process.Edge.ACK;
import static dev.hitless.agent.server.process.Edge.SYN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Validation;
import dev.hitless.policy.Version;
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
  private static final String FILE =
      """
      tenant: acme
      endpoints:
        client: {switch: %1$s, port: 1, vlan: 20, mac: "02:00:00:00:01:01", addresses: [10.0.0.1]}
        server: {switch: %1$s, port: 2, vlan: 20, mac: "02:00:00:00:01:02", addresses: [10.0.0.2]}
      rules: [%2$s]
      """;
  private static final String INWARDS = "{allow: {from: client, to: server}}";
  private static final String OUTWARDS = "{allow: {from: server, to: client}}";

  private final Edge edge;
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
  @CsvSource({"5432, 5432", "5432, 1-65535", "50051, 50051"})
  void itIsCutWithItsOwnRule(int port, String allowed) throws IOException {
    serverPort = port;
    apply(inwardsTo(allowed), OUTWARDS);
    pickUp();

    apply(OUTWARDS);

    assertThat(serverSends(ACK)).isTrue();
    assertThat(clientSends(ACK)).isFalse();
  }

  @Test
  void itOutlastsItsServersRule() throws IOException {
    apply(INWARDS, OUTWARDS);
    pickUp();

    apply(INWARDS);

    assertThat(serverSends(ACK)).isTrue();
  }

  @Test
  void itsClientRevivesItIfItWasSilentUntilThatRuleHadGone() throws IOException {
    apply(INWARDS, OUTWARDS);
    serverSends(ACK);

    apply(INWARDS);

    assertThat(clientSends(ACK)).isTrue();
    assertThat(serverSends(ACK)).isTrue();
  }

  @Test
  void itIsCutAgainIfItsRuleHadGoneBefore() throws IOException {
    apply(OUTWARDS);
    serverSends(ACK);
    boolean first = clientSends(ACK);

    assertThat(serverSends(ACK)).isTrue();
    boolean next = clientSends(ACK);
    KnownBug.shows("3-N2", "the next", () -> assertThat(next).as("the next").isFalse());
    KnownBug.shows("3-N2", "the first", () -> assertThat(first).as("the first").isFalse());
  }

  @Test
  void itIsCutThoughItsPortsTellNothing() throws IOException {
    clientPort = 2_000;
    apply(INWARDS, OUTWARDS);
    pickUp();
    apply(OUTWARDS);

    boolean passed = clientSends(ACK);

    KnownBug.shows("3-N2", "the client's", () -> assertThat(passed).as("the client's").isFalse());
  }

  @Test
  void misleadingPortsOutweighNeitherAnOpeningNorARuleThatNamesOne() throws IOException {
    clientPort = 20;
    serverPort = 50_051;
    apply(INWARDS);
    clientSends(SYN);
    assertThat(serverSends(SYN | ACK)).isTrue();
    assertThat(goesOn()).isTrue();

    apply(inwardsTo("50051"), INWARDS);
    edge.ovs.appctl("dpctl/flush-conntrack");
    assertThat(goesOn()).isTrue();

    apply(INWARDS);
    assertThat(goesOn()).as("with neither").isTrue();
  }

  /** A connection from before level 7 has no mark either. */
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

    assertThat(goesOn()).isTrue();
  }

  @Test
  void misleadingPortsTieNoConnectionToItsServersRule() throws IOException {
    clientPort = 20_000;
    serverPort = 50_051;
    apply(INWARDS, OUTWARDS);
    assertThat(goesOn()).isTrue();
    apply(INWARDS);

    boolean passed = goesOn();

    KnownBug.shows("3-N2", "afterwards", () -> assertThat(passed).as("afterwards").isTrue());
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

  private static String inwardsTo(String ports) {
    return INWARDS.replace("}}", ", protocol: tcp, ports: " + ports + "}}");
  }

  private void apply(String... rules) {
    var builder = new Fabric.Builder();
    builder.add(Site.ID, 100, false);
    Fabric fabric = builder.build();
    String text = FILE.formatted(Site.ID, String.join(", ", rules));
    Change change = Compiler.compile(NetworkReader.read("net.yaml", text), fabric, Policy.NONE);
    Policy policy =
        Policy.NONE.after(Validation.check(fabric, Policy.NONE, change), new Version(1));
    edge.commit(policy.sliceOn(Site.ID).asFlows());
  }
}
