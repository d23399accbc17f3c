package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.ledger.raft.transport.RpcMethod;
import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.RevocationList;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.api.GetAuditRequest;
import dev.hitless.wire.peer.PeerQueriesGrpc;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Somebody has a controller's certificate that the authority did issue, and is no member. */
class StolenCertificateTest {
  private static final List<String> CHANGES =
      List.of("Append", "Vote", "Install", "TakeOver", "Propose", "ChangeRole");

  @TempDir Path folder;
  private List<ControllerSettings> settings;
  private Path certificates;

  @BeforeEach
  void found() throws IOException {
    settings = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    certificates = settings.getFirst().certificates();
  }

  @Test
  void aControllerThatWaitsAtTheGateRemembersWhatIsRevoked() throws Exception {
    Credentials stolen = stealAndRenew("c2");
    try (var cluster = new TestCluster(settings, _ -> {})) {
      revoke(cluster, stolen);
    }
    try (var _ = new ControllerServer(settings.getFirst(), _ -> {})) {
      assertThat(reaches(stolen, "RollCall")).isFalse();
      assertThat(reaches(stolen, "Introduce")).isFalse();
      await().atMost(TestCluster.PATIENCE).until(() -> reaches(genuine("c2"), "Introduce"));
      try (var _ = new ControllerServer(settings.get(1), _ -> {})) {
        await().atMost(TestCluster.PATIENCE).until(() -> reaches(genuine("c2"), "RollCall"));
      }
    }
  }

  /** It has no list, and has heard of none. */
  @Test
  void anEmptyDiskAnswersNoRollCallButOfTheProcessAtAMembersAddress() throws Exception {
    Credentials stolen = stealAndRenew("c2");
    try (var _ = new ControllerServer(settings.getFirst(), _ -> {})) {
      await().atMost(TestCluster.PATIENCE).until(() -> reaches(stolen, "CheckAddresses"));
      assertThat(reaches(stolen, "RollCall")).isFalse();

      try (var _ = new ControllerServer(settings.get(1), _ -> {})) {
        await().atMost(TestCluster.PATIENCE).until(() -> reaches(genuine("c2"), "RollCall"));
        assertThat(reaches(stolen, "RollCall")).isFalse();
      }
    }
  }

  /**
   * To the empty disk, the thief is the member that its flags name. So it answers its roll call.
   */
  @Test
  void aThiefWhoHasTheMembersAddressTooCannotForceAnEmptyDisksGate() throws Exception {
    revokeTheSecondAndEmptyTheFirst();
    try (var empty = new ControllerServer(settings.getFirst(), _ -> {});
        var thief = new ControllerServer(settings.get(1), _ -> {})) {
      thief.parts.log().overrideGate();

      requireShutOnceItWaitsFor(empty, "forced at c1 too");
    }
  }

  @Test
  void norCanItsOwnListHideTheOneThatRevokesIt() throws Exception {
    revokeTheSecondAndEmptyTheFirst();
    try (var empty = new ControllerServer(settings.getFirst(), _ -> {});
        var thief = new ControllerServer(settings.get(1), _ -> {})) {
      thief.parts.credentials().revocations().follow(new RevocationList(1_000_000, Set.of()));
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> empty.parts.credentials().revocations().list().revision() == 1_000_000);

      try (var _ = new ControllerServer(settings.get(2), _ -> {})) {
        requireShutOnceItWaitsFor(empty, "c2:");
      }
    }
  }

  private void revokeTheSecondAndEmptyTheFirst() throws Exception {
    try (var cluster = new TestCluster(settings, _ -> {})) {
      cluster.node(1).close();
      revoke(cluster, genuine("c2"));
    }
    Files.move(settings.getFirst().dataDirectory(), folder.resolve("lost"));
  }

  private static void requireShutOnceItWaitsFor(ControllerServer node, String awaited) {
    ReplicatedLog log = node.parts.log();
    await()
        .atMost(TestCluster.PATIENCE)
        .until(
            () ->
                log.status().phase() != StartPhase.SHUT
                    || log.status().waitingFor().contains(awaited));
    assertThat(log.status().phase()).isEqualTo(StartPhase.SHUT);
  }

  @Test
  void anEmptyDiskLearnsWhatIsRevokedBeforeItsGateOpens() throws Exception {
    Credentials stolen = stealAndRenew("c2");
    try (var cluster = new TestCluster(settings, _ -> {})) {
      revoke(cluster, stolen);
      cluster.api(1).get("/v1/revoked-certificates").ok();
    }
    Files.move(settings.getFirst().dataDirectory(), folder.resolve("lost"));
    try (var empty = new ControllerServer(settings.getFirst(), _ -> {});
        var _ = new ControllerServer(settings.get(1), _ -> {})) {
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> empty.parts.log().isCertificateOf("c2", genuine("c2").serial()));
      assertThat(reaches(stolen, "RollCall")).isFalse();
    }
  }

  @Test
  void aListThatIsOutOfDateDoesNotShutOutAMemberForGood() throws Exception {
    try (var cluster = new TestCluster(settings, _ -> {})) {
      cluster.issueToken("raises-the-revision", "VIEWER");
      cluster.node(0).close();
      Files.writeString(
          settings.getFirst().dataDirectory().resolve("revoked-certificates"),
          "1\n" + genuine("c2").serial() + "\n");
      cluster.restart(0);
    }
  }

  /** As after a restore, when no list has it. */
  @Test
  void aCertificateThatNoMemberUsesChangesNothingThoughItIsNotRevoked() throws Exception {
    Authority.in(certificates).issueController("c9", List.of());
    List<Credentials> thieves = List.of(stealAndRenew("c2"), genuine("c9"));
    try (var _ = new TestCluster(settings, _ -> {})) {
      for (Credentials thief : thieves) {
        assertThat(CHANGES).noneMatch(call -> reaches(thief, call));
        ManagedChannel channel =
            NettyChannelBuilder.forAddress(settings.getFirst().listening().peers())
                .sslContext(thief.forDialingControllers())
                .build();
        var request = GetAuditRequest.newBuilder().setLimit(1).build();
        assertThatThrownBy(() -> PeerQueriesGrpc.newBlockingStub(channel).getAudit(request))
            .hasMessageContaining("only a member");
        channel.shutdownNow();
      }
      await().atMost(TestCluster.PATIENCE).until(() -> reaches(genuine("c2"), "Vote"));
    }
  }

  @Test
  void aMemberThatRestartsWithARenewedCertificateIsHeard() throws Exception {
    try (var cluster = new TestCluster(settings, _ -> {})) {
      Authority.in(certificates).issueController("c3", List.of());
      cluster.restart(2);
      cluster.api(2).commit("shop", "{}").ok();
    }
  }

  /** A resumed session would show the old certificate again, at both ends. */
  @Test
  void aMemberThatRenewsWhileItRunsIsHeardOnceItsOldCertificateIsRevoked() throws Exception {
    try (var cluster = new TestCluster(settings, _ -> {})) {
      Credentials old = stealAndRenew("c2");
      SerialNumber renewed = genuine("c2").serial();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> cluster.node(1).parts.credentials().serial().equals(renewed));
      revoke(cluster, old);
      cluster.node(2).close();

      cluster.api(1).commit("shop", "{}").ok();
    }
  }

  private Credentials genuine(String name) {
    return Credentials.load(certificates, Identity.controller(name));
  }

  private Credentials stealAndRenew(String name) throws IOException {
    Path loot = Files.createDirectory(folder.resolve("loot"));
    for (String file : List.of("ca.pem", name + ".pem", name + ".key")) {
      Files.copy(certificates.resolve(file), loot.resolve(file));
    }
    Authority.in(certificates).issueController(name, List.of());
    return Credentials.load(loot, Identity.controller(name));
  }

  private static void revoke(TestCluster cluster, Credentials stolen) {
    SerialNumber serial = stolen.serial();
    cluster.api(0).send("POST", "/v1/revoked-certificates", "{'id': '" + serial + "'}").ok();
  }

  /** Whether an empty request gets as far as its handler at c1's port for the ledger. */
  private boolean reaches(Credentials as, String name) {
    var bytes = new RpcMethod.Codec<byte[]>(message -> message, message -> message);
    try (var transport = new Transport("caller", Optional.of(Transport.Tls.of(as)))) {
      String address = settings.getFirst().members().getFirst().ledger();
      return transport
          .callAt(address, new RpcMethod<>(name, bytes, bytes), new byte[0], TestCluster.PATIENCE)
          .handle(
              (_, failure) ->
                  failure == null || Status.fromThrowable(failure).getCode() == Status.Code.ABORTED)
          .join();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
