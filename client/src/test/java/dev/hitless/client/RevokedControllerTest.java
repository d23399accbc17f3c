package dev.hitless.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.trust.Authority;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.api.CommitRequest;
import io.grpc.TlsServerCredentials;
import io.grpc.util.AdvancedTlsX509KeyManager;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The machine of c3 is stolen, and the client's settings name it. */
class RevokedControllerTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final CommitRequest CHANGE = CommitRequest.newBuilder().setTenant("shop").build();

  private final Path folder;
  private final List<FakeController> controllers = new ArrayList<>();
  private final FakeController first;
  private final FakeController second;
  private final FakeController thief;

  RevokedControllerTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    first = start("c1");
    second = start("c2");
    thief = start("c3");
    thief.ownsShard = List.of(true);
  }

  @AfterEach
  void stop() {
    controllers.forEach(FakeController::kill);
  }

  @Test
  void itGetsNoTokenThoughItClaimsTheTenantAndCallsTheOthersRevoked() throws IOException {
    revokeTheThief();
    thief.revoked = List.of(serialOf("c1"), serialOf("c2"));

    try (var client = HitlessClient.connect(settings())) {
      for (int each = 0; each < 10; each++) {
        assertThat(client.commit(CHANGE).join()).isInstanceOf(Outcome.Committed.class);
      }
    }

    assertThat(thief.authorization).isEmpty();
  }

  @Test
  void aRunningClientLeavesItAndDoesNotReturnWhenTheOthersFail() throws IOException {
    try (var client = HitlessClient.connect(settings())) {
      client.ready().join();
      revokeTheThief();
      await().atMost(PATIENCE).until(() -> client.describeControllers().join().contains("revoked"));
      first.kill();
      second.kill();

      assertThat(client.commit(CHANGE, Duration.ofSeconds(1)).join())
          .isInstanceOf(Outcome.Unknown.class);
    }

    assertThat(thief.received).isEmpty();
  }

  @Test
  void aControllerThatComesBackWithAnEmptyDiskDoesNotClearIt() throws IOException {
    revokeTheThief();
    second.kill();
    try (var client = HitlessClient.connect(settings())) {
      await().atMost(PATIENCE).until(() -> client.describeControllers().join().contains("revoked"));
      first.ready = false;
      first.revoked = List.of();
      first.behaviour = FakeController.HANG;
      await()
          .atMost(PATIENCE)
          .until(() -> client.describeControllers().join().contains("it is starting"));

      assertThat(client.commit(CHANGE, Duration.ofSeconds(1)).join())
          .isInstanceOf(Outcome.Unknown.class);
    }

    assertThat(thief.authorization).isEmpty();
  }

  @Test
  void aRunningClientReachesAControllerWhoseCertificateIsRenewedAndThenRevoked() throws Exception {
    var keys = new AdvancedTlsX509KeyManager();
    keys.updateIdentityCredentials(
        folder.resolve("c3.pem").toFile(), folder.resolve("c3.key").toFile());
    var renewed = new FakeController(TlsServerCredentials.newBuilder().keyManager(keys).build());
    controllers.add(renewed);
    try (var client = HitlessClient.connectToOne(settings(), renewed.address("https"))) {
      assertThat(client.commit(CHANGE).join()).isInstanceOf(Outcome.Committed.class);
      revokeTheThief();
      await().atMost(PATIENCE).until(() -> client.describeControllers().join().contains("revoked"));

      Authority.in(folder).issueController("c3", List.of());
      keys.updateIdentityCredentials(
          folder.resolve("c3.pem").toFile(), folder.resolve("c3.key").toFile());

      assertThat(client.commit(CHANGE, PATIENCE).join()).isInstanceOf(Outcome.Committed.class);
    }
  }

  @Test
  void aClientOfThatOneControllerAsksTheOthersToo() throws IOException {
    revokeTheThief();

    try (var client = HitlessClient.connectToOne(settings(), thief.address("https"))) {
      var _ = client.commit(CHANGE);
      await().atMost(PATIENCE).until(() -> client.describeControllers().join().contains("revoked"));
    }

    assertThat(controllers).allMatch(each -> each.authorization.isEmpty());
  }

  @Test
  void aTrueControllerIsCalledThoughNoOtherIsInReach() {
    second.kill();
    thief.kill();

    try (var client = HitlessClient.connect(settings())) {
      assertThat(client.commit(CHANGE).join()).isInstanceOf(Outcome.Committed.class);
    }
  }

  private void revokeTheThief() throws IOException {
    first.revoked = List.of(serialOf("c3"));
    second.revoked = first.revoked;
  }

  private String serialOf(String name) throws IOException {
    return SerialNumber.read(folder.resolve(name + ".pem")).value().toString(16);
  }

  private FakeController start(String name) throws IOException {
    Authority.in(folder).issueController(name, List.of());
    controllers.add(
        new FakeController(
            TlsServerCredentials.create(
                folder.resolve(name + ".pem").toFile(), folder.resolve(name + ".key").toFile())));
    return controllers.getLast();
  }

  private ClientSettings settings() {
    return new ClientSettings(
        controllers.stream().map(each -> each.address("https")).toList(),
        Optional.of(Authority.certificateFile(folder)),
        Optional.of("secret"));
  }
}
