package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.protocol.Fingerprints;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Difference;
import dev.hitless.wire.api.EditFabricRequest;
import dev.hitless.wire.api.FabricDescription;
import dev.hitless.wire.api.FabricRevision;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.GetDiffRequest;
import dev.hitless.wire.api.GetFabricRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.SwitchSpec;
import dev.hitless.wire.api.TenantPolicy;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pings are answered as by a controller that is starting, and all else as by one that serves. */
class ApplyLevelTest {
  private static final String NETWORK =
      """
      tenant: shop
      endpoints:
        web: {switch: s1, port: 1, vlan: 10, address: 10.0.1.5}
        db: {switch: s1, port: 2, vlan: 10, address: 10.0.2.7}
      rules:
        - allow: {from: web, to: db, protocol: tcp, ports: 443, replies: true}
      """;

  @TempDir private Path scratch;

  @Test
  void theFileItselfIsSentThoughAControllerDoesNotKnowTheLevelYet() throws IOException {
    var cluster = new Controllers(FormatLevel.THIRD_RELEASE);

    Finished apply = applyAt(cluster);

    assertThat(cluster.network).isEqualTo(NETWORK);
    assertThat(apply.err()).doesNotContain("format level");
  }

  @Test
  void belowTheLevelOfIcmpTypesTheFileIsAppliedWithAWarning() throws IOException {
    var cluster = new Controllers(FormatLevel.SECOND_RELEASE);

    Finished apply = applyAt(cluster);

    assertThat(cluster.seesOpenings).isTrue();
    assertThat(cluster.seesIcmpTypes).isFalse();
    assertThat(apply.err()).contains("below format level 6");
  }

  @Test
  void aRepeatedAdditionOfASwitchIsLeftToTheClusterToJudge() throws IOException {
    var cluster = new Controllers(FormatLevel.SECOND_RELEASE);

    runAt(cluster, "fabric", "add", "s1", "--capacity", "100", "--request-id", "again");

    assertThat(cluster.checksSwitches).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"net.yaml", ""})
  void aFileOrFolderThatIsRepeatedAfterTheRaiseGetsItsFirstOutcome(String name) throws IOException {
    var cluster = new RecordingControllers();
    Files.writeString(scratch.resolve("net.yaml"), NETWORK);
    String[] apply = {"apply", "-f", scratch.resolve(name).toString(), "--request-id", "once"};
    runAt(cluster, apply);
    cluster.level = FormatLevel.THIRD_RELEASE;

    assertThat(cluster.answer(apply).succeeded()).contains("version 1");

    Files.writeString(scratch.resolve("net.yaml"), NETWORK.replace("443", "80"));
    assertThat(cluster.answer(apply).exitedWith(3)).contains("REQUEST_ID_REUSED");
  }

  /** It takes the 30 s for which the command asks again. */
  @Test
  void aFileThatCannotBeCheckedStopsItsFolder() throws IOException {
    var cluster = new RecordingControllers();
    cluster.level = FormatLevel.THIRD_RELEASE;
    Files.writeString(scratch.resolve("net.yaml"), NETWORK);
    Files.writeString(scratch.resolve("slow.yaml"), NETWORK.replace("shop", "slow"));

    Finished apply = cluster.answer("apply", "-f", scratch.toString());

    assertThat(cluster.first).isNull();
    assertThat(apply.exitedWith(4)).contains("has applied none");
  }

  private Finished applyAt(Controllers cluster) throws IOException {
    Path file = Files.writeString(scratch.resolve("net.yaml"), NETWORK);
    return runAt(cluster, "apply", "-f", file.toString());
  }

  private static Finished runAt(Controllers cluster, String... command) throws IOException {
    Finished run = cluster.answer(command);
    run.succeeded();
    return run;
  }

  /** Keeps one commit, and checks no change of the tenant "slow" in time. */
  private static final class RecordingControllers extends Controllers {
    volatile @Nullable CommitRequest first;

    RecordingControllers() {
      super(FormatLevel.SECOND_RELEASE);
    }

    @Override
    public void commit(CommitRequest request, StreamObserver<CommitStatus> answer) {
      if (request.getTenant().equals("slow")) {
        fail(answer, Problem.Reason.UNKNOWN);
      } else if (request.getValidateOnly()) {
        reply(answer, CommitStatus.getDefaultInstance());
      } else if (first instanceof CommitRequest made
          && !Fingerprints.of(made).equals(Fingerprints.of(request))) {
        fail(answer, Problem.Reason.REQUEST_ID_REUSED);
      } else {
        first = request;
        super.commit(request, answer);
      }
    }

    @Override
    public void getCommit(GetCommitRequest request, StreamObserver<CommitStatus> answer) {
      if (first == null) {
        fail(answer, Problem.Reason.NOT_FOUND);
      } else {
        reply(answer, CommitStatus.newBuilder().setVersion(1).build());
      }
    }

    @Override
    public void getTenant(GetTenantRequest request, StreamObserver<TenantPolicy> answer) {
      if (first instanceof CommitRequest made) {
        reply(
            answer,
            TenantPolicy.newBuilder()
                .setTenant(made.getTenant())
                .setVersion(1)
                .setSource(made.getSource())
                .addAllAttachments(made.getPut().getAttachmentsList())
                .addAllRules(made.getPut().getRulesList())
                .build());
      } else {
        super.getTenant(request, answer);
      }
    }

    @Override
    public void getDiff(GetDiffRequest request, StreamObserver<Difference> answer) {
      reply(answer, Difference.getDefaultInstance());
    }

    @Override
    public void listQueue(QueueRequest request, StreamObserver<QueuePage> answer) {
      reply(answer, QueuePage.getDefaultInstance());
    }
  }

  private static void fail(StreamObserver<?> answer, Problem.Reason reason) {
    answer.onError(Problems.toException(Problem.newBuilder().setReason(reason).build()));
  }

  private static class Controllers extends FakeControllers {
    volatile int level;
    volatile String network = "";
    volatile boolean seesOpenings;
    volatile boolean seesIcmpTypes;
    volatile boolean checksSwitches;

    Controllers(int level) {
      this.level = level;
    }

    @Override
    public void ping(PingRequest request, StreamObserver<Pong> answer) {
      reply(answer, Pong.getDefaultInstance());
    }

    @Override
    public void getCluster(GetClusterRequest request, StreamObserver<ClusterStatus> answer) {
      reply(answer, ClusterStatus.newBuilder().setLevel(level).build());
    }

    @Override
    public void getFabric(GetFabricRequest request, StreamObserver<FabricDescription> answer) {
      var only = SwitchSpec.newBuilder().setId("s1").setCapacity(100);
      reply(answer, FabricDescription.newBuilder().addSwitches(only).build());
    }

    @Override
    public void getTenant(GetTenantRequest request, StreamObserver<TenantPolicy> answer) {
      fail(answer, Problem.Reason.NOT_FOUND);
    }

    @Override
    public void commit(CommitRequest request, StreamObserver<CommitStatus> answer) {
      network = request.getNetwork();
      seesIcmpTypes =
          request.getPut().getRulesList().stream()
              .anyMatch(rule -> rule.getMatch().getIpProto() == 1);
      seesOpenings =
          request.getPut().getRulesList().stream()
              .anyMatch(rule -> rule.getMatch().getOpensConnection());
      reply(answer, CommitStatus.newBuilder().setVersion(1).setState(CommitState.IN_FORCE).build());
    }

    @Override
    public void editFabric(EditFabricRequest request, StreamObserver<FabricRevision> answer) {
      checksSwitches = request.getOnlyNewSwitches();
      reply(answer, FabricRevision.getDefaultInstance());
    }
  }
}
