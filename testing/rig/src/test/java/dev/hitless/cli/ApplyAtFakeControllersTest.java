package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.Waiting;
import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.EditFabricRequest;
import dev.hitless.wire.api.FabricDescription;
import dev.hitless.wire.api.FabricRevision;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.GetFabricRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.SwitchSpec;
import dev.hitless.wire.api.TenantPolicy;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the command leaves to the cluster to judge, and what it does when that takes too long. */
class ApplyAtFakeControllersTest {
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
  void aRepeatedAdditionOfASwitchIsLeftToTheClusterToJudge() throws IOException {
    var cluster = new Controllers();

    runAt(cluster, "fabric", "add", "s1", "--capacity", "100", "--request-id", "again");

    assertThat(cluster.checksSwitches).isTrue();
  }

  /** It takes the 30 s for which the command asks again. */
  @Test
  void aFileThatCannotBeCheckedStopsItsFolder() throws IOException {
    var cluster = new RecordingControllers();

    Files.writeString(scratch.resolve("net.yaml"), NETWORK);
    Files.writeString(scratch.resolve("slow.yaml"), NETWORK.replace("shop", "slow"));

    Finished apply = cluster.answer("apply", "-f", scratch.toString());

    assertThat(cluster.first).isNull();
    assertThat(apply.exitedWith(4)).contains("has applied none");
  }

  @Test
  void onlyAFewLargeFilesAreCheckedAtOnce() throws IOException {
    var cluster = new SlowControllers();
    String comments = "# Nothing but length.\n".repeat(5_000);
    for (int n = 0; n < 12; n++) {
      Files.writeString(scratch.resolve(n + ".yaml"), NETWORK.replace("shop", "t" + n) + comments);
    }

    runAt(cluster, "apply", "-f", scratch.toString());

    assertThat(cluster.mostOpen.get()).isBetween(1, 4);
  }

  @ParameterizedTest
  @CsvSource({"c1, 0", "c3, 1"})
  void aSilentControllerMakesTenantsBusyOnlyIfItOwnsAShard(String owner, int commits)
      throws IOException {
    var cluster = new ControllersWithoutC3(owner);
    Files.writeString(scratch.resolve("net.yaml"), NETWORK);

    runAt(cluster, "apply", "-f", scratch.toString());

    assertThat(cluster.commits).hasSize(commits);
  }

  /** Its tenant has that network already. */
  private static final class ControllersWithoutC3 extends Controllers {
    final Set<String> commits = ConcurrentHashMap.newKeySet();
    private final String owner;

    ControllersWithoutC3(String owner) {
      this.owner = owner;
    }

    @Override
    public void commit(CommitRequest request, StreamObserver<CommitStatus> answer) {
      if (!request.getValidateOnly()) {
        commits.add(request.getRequestId());
      }
      super.commit(request, answer);
    }

    @Override
    public void getTenant(GetTenantRequest request, StreamObserver<TenantPolicy> answer) {
      var shop = TenantPolicy.newBuilder().setVersion(1).setInForceVersion(1).setSource(NETWORK);
      reply(answer, shop.build());
    }

    @Override
    public void listQueue(QueueRequest request, StreamObserver<QueuePage> answer) {
      reply(answer, QueuePage.newBuilder().addUnreachableControllers("c3").build());
    }

    @Override
    public void getCluster(GetClusterRequest request, StreamObserver<ClusterStatus> answer) {
      reply(answer, ClusterStatus.newBuilder().addShardOwners(owner).build());
    }
  }

  /** Takes a while for each dry run, and counts the tenants that wait for one together. */
  private static final class SlowControllers extends Controllers {
    final Set<String> open = ConcurrentHashMap.newKeySet();
    final AtomicInteger mostOpen = new AtomicInteger();

    @Override
    public void commit(CommitRequest request, StreamObserver<CommitStatus> answer) {
      if (request.getValidateOnly()) {
        open.add(request.getTenant());
        mostOpen.accumulateAndGet(open.size(), Math::max);
        Waiting.pause(Duration.ofMillis(300));
        open.remove(request.getTenant());
        reply(answer, CommitStatus.getDefaultInstance());
      } else {
        super.commit(request, answer);
      }
    }

    @Override
    public void listQueue(QueueRequest request, StreamObserver<QueuePage> answer) {
      reply(answer, QueuePage.getDefaultInstance());
    }
  }

  private static void runAt(Controllers cluster, String... command) throws IOException {
    cluster.answer(command).succeeded();
  }

  /** Keeps one commit, and checks no change of the tenant "slow" in time. */
  private static final class RecordingControllers extends Controllers {
    volatile @Nullable CommitRequest first;

    @Override
    public void commit(CommitRequest request, StreamObserver<CommitStatus> answer) {
      if (request.getTenant().equals("slow")) {
        fail(answer, Problem.Reason.UNKNOWN);
      } else if (request.getValidateOnly()) {
        reply(answer, CommitStatus.getDefaultInstance());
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
    public void listQueue(QueueRequest request, StreamObserver<QueuePage> answer) {
      reply(answer, QueuePage.getDefaultInstance());
    }
  }

  private static void fail(StreamObserver<?> answer, Problem.Reason reason) {
    answer.onError(Problems.toException(Problem.newBuilder().setReason(reason).build()));
  }

  private static class Controllers extends FakeControllers {
    volatile boolean checksSwitches;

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

      reply(answer, CommitStatus.newBuilder().setVersion(1).setState(CommitState.IN_FORCE).build());
    }

    @Override
    public void editFabric(EditFabricRequest request, StreamObserver<FabricRevision> answer) {
      checksSwitches = request.getOnlyNewSwitches();
      reply(answer, FabricRevision.getDefaultInstance());
    }
  }
}
