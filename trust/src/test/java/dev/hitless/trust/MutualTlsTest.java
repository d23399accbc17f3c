package dev.hitless.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.hitless.trust.Identity.Kind;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
  private static final Identity C1 = Identity.controller("c1");
  private static final Identity LEAF = Identity.agent("leaf-1");

  @TempDir Path folder;
  @TempDir Path foreign;

  @BeforeEach
  void issue() {
    for (Path each : List.of(folder, foreign)) {
      Authority.in(each).issueController("c1", List.of());
      Authority.in(each).issueAgents(List.of("leaf-1"));
    }
  }

  @Test
  void controllerLearnsWhichSwitchAnAgentSpeaksFor() throws Exception {
    assertThat(Identity.ofPeer(handshake(dialer(folder, LEAF), acceptor(Kind.AGENT))))
        .contains(LEAF);
  }

  @Test
  void agentCannotPoseAsControllerNorControllerAsAgent() {
    assertRefused(dialer(folder, LEAF), acceptor(Kind.CONTROLLER));
    assertRefused(dialer(folder, C1), acceptor(Kind.AGENT));
    assertRefused(dialer(folder, C1), Credentials.load(folder, LEAF).forAccepting(Kind.CONTROLLER));
  }

  @Test
  void strangersAreRefused() throws Exception {
    replace(folder.resolve("ca.pem"), foreign.resolve("ca.pem"));
    assertRefused(dialer(foreign, LEAF), acceptor(Kind.AGENT));
    var trust = Credentials.load(folder, LEAF).trusting(Kind.CONTROLLER);
    assertRefused(SslContextBuilder.forClient().trustManager(trust).build(), acceptor(Kind.AGENT));
  }

  @Test
  void expiredCertificateIsRefused() {
    Authority.in(folder, Duration.ofMinutes(-1)).issueAgents(List.of("leaf-1"));
    assertRefused(dialer(folder, LEAF), acceptor(Kind.AGENT));
    assertThatThrownBy(Credentials.load(folder, LEAF)::verify).hasMessageContaining("leaf-1");
  }

  @Test
  void authorityAndCertificateRotateWithoutNewContexts() throws Exception {
    SslContext server = acceptor(Kind.AGENT);
    SslContext newcomer = dialer(foreign, LEAF);
    assertRefused(newcomer, server);
    for (String file : List.of("ca.pem", "c1.key", "c1.pem")) {
      replace(foreign.resolve(file), folder.resolve(file));
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SSLException.class)
        .until(() -> Identity.ofPeer(handshake(newcomer, server)).isPresent());
  }

  @Test
  void anAuthorityThatWasReplacedIssuesNothing() throws Exception {
    replace(foreign.resolve("ca.pem"), folder.resolve("ca.pem"));

    assertThatThrownBy(() -> Authority.in(folder)).hasMessageContaining("the new one's folder");
  }

  @Test
  void ofTwoAuthoritiesTheOneWithTheKeyIssues() throws Exception {
    Path both = folder.resolve("ca.pem");
    Files.writeString(both, Files.readString(foreign.resolve("ca.pem")) + Files.readString(both));

    Authority.in(folder).issueController("c1", List.of());

    assertThat(Identity.ofPeer(handshake(dialer(folder, LEAF), acceptor(Kind.AGENT)))).isPresent();
  }

  @Test
  void aCertificateIsTakenUpOnlyOnceAnAuthorityVouchesForIt() throws Exception {
    Credentials own = Credentials.load(folder, C1);
    SerialNumber first = own.serial();
    for (String file : List.of("c1.key", "c1.pem")) {
      replace(foreign.resolve(file), folder.resolve(file));
    }
    await().during(Duration.ofSeconds(2)).until(() -> own.serial().equals(first));

    replace(foreign.resolve("ca.pem"), folder.resolve("ca.pem"));
    await().atMost(Duration.ofMinutes(1)).until(() -> !own.serial().equals(first));
  }

  @Test
  void keyOfAnotherCertificateIsNamed() throws Exception {
    replace(foreign.resolve("c1.key"), folder.resolve("c1.key"));
    assertThatThrownBy(() -> Credentials.load(folder, C1)).hasMessageContaining("c1.key");
  }

  @Test
  void switchCannotTakeTheFilesOfAControllerOrTheAuthority() {
    for (String name : List.of("c1", "ca")) {
      assertThatThrownBy(() -> Authority.in(folder).issueAgents(List.of(name)))
          .hasMessageContaining("belongs to somebody other than agent " + name);
    }
  }

  @Test
  void deletingItsHashRevokesTheAdminToken() throws Exception {
    var token = new AdminToken(folder);
    String hash = Secrets.hash(AdminToken.read(folder));
    assertThat(token.hasHash(hash)).isTrue();
    assertThat(new AdminToken(foreign).hasHash(hash)).isFalse();
    Files.delete(folder.resolve("admin.sha256"));
    await().atMost(Duration.ofMinutes(1)).until(() -> !token.hasHash(hash));
  }

  private static void replace(Path from, Path to) throws Exception {
    Files.copy(from, to, StandardCopyOption.REPLACE_EXISTING);
  }

  @Test
  void aControllerThatAnswersAtAnothersAddressIsRefused() throws SSLException {
    Credentials own = Credentials.load(folder, C1);

    handshake(own.forDialingController(C1.name()), acceptor(Kind.CONTROLLER));
    assertRefused(own.forDialingController("c9"), acceptor(Kind.CONTROLLER));
  }

  private static SslContext dialer(Path folder, Identity identity) {
    return Credentials.load(folder, identity).forDialingControllers();
  }

  private SslContext acceptor(Kind kind) {
    return Credentials.load(folder, C1).forAccepting(kind);
  }

  private static void assertRefused(SslContext client, SslContext server) {
    assertThatThrownBy(() -> handshake(client, server)).isInstanceOf(SSLException.class);
  }

  /** Returns the server's session. */
  private static SSLSession handshake(SslContext client, SslContext server) throws SSLException {
    SSLEngine dialing = client.newEngine(ByteBufAllocator.DEFAULT, "some-relay", 1);
    SSLEngine accepting = server.newEngine(ByteBufAllocator.DEFAULT);
    dialing.beginHandshake();
    accepting.beginHandshake();
    for (int flight = 0; flight < 20; flight++) {
      carry(dialing, accepting);
      carry(accepting, dialing);
    }
    return accepting.getSession();
  }

  private static void carry(SSLEngine from, SSLEngine to) throws SSLException {
    ByteBuffer wire = ByteBuffer.allocate(1 << 16);
    from.wrap(ByteBuffer.allocate(0), wire);
    wire.flip();
    for (int step = 0; step < 20 && wire.hasRemaining(); step++) {
      to.unwrap(wire, ByteBuffer.allocate(1 << 16));
      for (Runnable task = to.getDelegatedTask(); task != null; task = to.getDelegatedTask()) {
        task.run();
      }
    }
  }
}
