package dev.hitless.cli;

import static dev.hitless.cli.Finished.inProcess;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.CancelCommitRequest;
import dev.hitless.wire.api.Cancellation;
import dev.hitless.wire.api.Cancellations;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.DrainStatus;
import dev.hitless.wire.api.EditFabricRequest;
import dev.hitless.wire.api.FabricDescription;
import dev.hitless.wire.api.FabricRevision;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.GetDrainRequest;
import dev.hitless.wire.api.GetFabricRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.LinkList;
import dev.hitless.wire.api.ListLinksRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.RaiseLevelRequest;
import dev.hitless.wire.api.TenantHistory;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.VersionInfo;
import dev.hitless.wire.api.WatchBatch;
import dev.hitless.wire.api.WatchRequest;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command exits with 0 only if it did what was asked. */
class TrueExitCodesTest {
  private final List<String> cancelled = new CopyOnWriteArrayList<>();
  private volatile String source = "";
  private Server server;
  private String address;

  @BeforeEach
  void serve() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .addService(new Controllers())
            .build()
            .start();
    address = "http://127.0.0.1:" + server.getPort();
  }

  @AfterEach
  void stop() {
    server.shutdownNow();
  }

  @Test
  void anIdMayBeginWithAnAt() {
    inProcess("cancel", "shop", "@@deploy", "--controller", address).succeeded();

    assertThat(cancelled).containsOnly("@@deploy");
  }

  @Test
  void anIdThatTheLocaleHasSpoiltIsNotSent() {
    assertThat(
            inProcess("cancel", "shop", "r%c%<cgle".formatted(0xFFFD), "--controller", address)
                .exitedWith(2))
        .contains("LC_ALL");
    assertThat(cancelled).isEmpty();
  }

  @Test
  void cancellingAllSaysThatARollbackStays() {
    assertThat(inProcess("cancel", "shop", "--all", "--controller", address).exitedWith(3))
        .contains("hitless confirm shop");
  }

  @Test
  void outputThatCannotBeWrittenIsAFailure() throws Exception {
    Process process =
        queue()
            .redirectOutput(new File("/dev/full"))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(process.waitFor()).isEqualTo(7);
  }

  @Test
  void cancellingAllSaysSoBetweenTheRollbacksAttemptsToo() {
    assertThat(inProcess("cancel", "mall", "--all", "--controller", address).exitedWith(3))
        .contains("hitless confirm mall");
  }

  @Test
  void aTenantIsShownThoughItsLastRequestIdIsForgotten() {
    assertThat(inProcess("status", "shop", "--controller", address).succeeded())
        .contains("version 5", "version 4");
  }

  @Test
  void removingWhatTheFabricLacksIsAMistake() {
    for (String item : List.of("s9", "s9:49", "s1:48")) {
      assertThat(inProcess("fabric", "remove", item, "--controller", address).exitedWith(1))
          .contains(item + " is not in the fabric");
    }
    inProcess("fabric", "remove", "s2:1", "s1", "--controller", address).succeeded();
  }

  @Test
  void aRemovalMayBeRepeatedUnderItsRequestId() {
    inProcess("fabric", "remove", "s9", "--request-id", "again", "--controller", address)
        .succeeded();
  }

  @Test
  void emptyingAMistypedTenantIsRefused() {
    inProcess("rollback", "shpo", "--to", "0", "--controller", address).exitedWith(3);
    inProcess("rollback", "shop", "--to", "0", "--controller", address).succeeded();
  }

  @Test
  void aLevelThatWasNotRaisedIsARefusal() {
    assertThat(inProcess("cluster", "raise-level", "--controller", address).exitedWith(3))
        .contains("Upgrade every controller");
  }

  @Test
  void anUnfitControllerIsWaitedForThoughItStillHasShards() {
    assertThat(
            inProcess("cluster", "wait", "--timeout", "1ms", "--controller", address).exitedWith(4))
        .contains("still waiting for c1");
  }

  @Test
  void aChangeMayHaveTheWordEndpointsAsAValue(@TempDir Path scratch) throws IOException {
    Path file =
        Files.writeString(
            scratch.resolve("change.json"), "{\"tenant\": \"shop\", \"comment\": \"endpoints\"}");

    inProcess("apply", "-f", file.toString(), "--controller", address).succeeded();
  }

  /** An administrator pipes it into apply, which goes by the tenant that it names. */
  @Test
  void aSourceThatWouldChangeAnotherTenantIsNotPrinted() {
    for (String forged :
        List.of(
            "tenant: bank\nendpoints: {}",
            "{tenant: bank, endpoints: {}}",
            "{\"tenant\": \"bank\", \"replace\": true}")) {
      source = forged;
      assertThat(inProcess("get", "shop", "--source", "--controller", address).exitedWith(3))
          .contains("not a network file of shop")
          .doesNotContain("bank");
    }
    source = "tenant: shop\nendpoints: {}\n";
    assertThat(inProcess("get", "shop", "--source", "--controller", address).succeeded())
        .matches(source.replace("{}", "\\{}") + "# hitless: copy .*\n");
  }

  @Test
  void waitingForTheClusterOutlastsAPortThatIsNotOpenYet() {
    long began = System.nanoTime();

    inProcess("cluster", "wait", "--timeout", "14s", "--controller", "http://127.0.0.1:1")
        .exitedWith(1);

    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(13));
  }

  @Test
  void aVariableThatIsNotSetNamesNeitherTheWorkingFolderNorANewId() {
    assertThat(inProcess("plan", "-f", "", "--controller", address).exitedWith(2))
        .contains("is empty");
    inProcess("backup", "--to", "", "--controller", address).exitedWith(2);
    inProcess("delete", "shop", "--request-id", "", "--controller", address).exitedWith(2);
    inProcess("fabric", "remove", "s1", "--request-id=", "--controller", address).exitedWith(2);
  }

  @Test
  void aWatchThatIsRefusedSaysSoInJson() {
    assertThat(inProcess("watch", "-o", "json", "--controller", address).out())
        .contains("\"NOT_FOUND\"");
  }

  @Test
  void aDrainThatCannotBeFollowedIsNoRefusal() {

    assertThat(inProcess("fabric", "drain", "s1", "--wait", "--controller", address).exitedWith(6))
        .contains("s1 drains");
  }

  private ProcessBuilder queue() {
    String java = ProcessHandle.current().info().command().orElseThrow();
    var command =
        new ProcessBuilder(java, Hitless.class.getName(), "queue", "--controller", address);
    command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return command;
  }

  private final class Controllers extends OperatorGrpc.OperatorImplBase {
    @Override
    public void ping(PingRequest request, StreamObserver<Pong> answer) {
      reply(answer, Pong.getDefaultInstance());
    }

    @Override
    public void listLinks(ListLinksRequest request, StreamObserver<LinkList> answer) {
      reply(answer, LinkList.getDefaultInstance());
    }

    @Override
    public void cancelCommit(CancelCommitRequest request, StreamObserver<Cancellation> answer) {
      cancelled.add(request.getRequestId());
      reply(answer, Cancellation.newBuilder().setResult(Cancellation.Result.CANCELLED).build());
    }

    @Override
    public void cancelQueued(QueueRequest request, StreamObserver<Cancellations> answer) {
      reply(answer, Cancellations.getDefaultInstance());
    }

    @Override
    public void listQueue(QueueRequest request, StreamObserver<QueuePage> answer) {
      var page = QueuePage.newBuilder();
      if (request.getTenant().equals("shop")) {
        page.addCommitsBuilder().setTenant("shop").setRequestId("unconfirmed-2-7");
      }
      reply(answer, page.build());
    }

    @Override
    public void getTenant(GetTenantRequest request, StreamObserver<TenantPolicy> answer) {
      if (request.getTenant().equals("shpo")) {
        notFound(answer);
        return;
      }
      var policy = TenantPolicy.newBuilder().setTenant(request.getTenant());
      if (request.getTenant().equals("mall")) {
        policy.getConfirmByBuilder().setSeconds(1);
      }
      reply(answer, policy.setVersion(5).setInForceVersion(4).setSource(source).build());
    }

    @Override
    public void watch(WatchRequest request, StreamObserver<WatchBatch> answer) {
      notFound(answer);
    }

    @Override
    public void getDrain(GetDrainRequest request, StreamObserver<DrainStatus> answer) {
      notFound(answer);
    }

    @Override
    public void getHistory(GetHistoryRequest request, StreamObserver<TenantHistory> answer) {
      var latest = VersionInfo.newBuilder().setVersion(5).setRequestId("old");
      reply(answer, TenantHistory.newBuilder().addVersions(latest).build());
    }

    @Override
    public void getCommit(GetCommitRequest request, StreamObserver<CommitStatus> answer) {
      notFound(answer);
    }

    @Override
    public void commit(CommitRequest request, StreamObserver<CommitStatus> answer) {
      reply(answer, CommitStatus.newBuilder().setVersion(6).setState(CommitState.IN_FORCE).build());
    }

    @Override
    public void getFabric(GetFabricRequest request, StreamObserver<FabricDescription> answer) {
      var fabric = FabricDescription.newBuilder();
      fabric.addSwitchesBuilder().setId("s1").setCapacity(100);
      fabric.addSwitchesBuilder().setId("s2").setCapacity(100);
      var link = fabric.addLinksBuilder();
      link.getABuilder().setSwitch("s1").setPort(49);
      link.getBBuilder().setSwitch("s2").setPort(1);
      reply(answer, fabric.build());
    }

    @Override
    public void editFabric(EditFabricRequest request, StreamObserver<FabricRevision> answer) {
      reply(answer, FabricRevision.getDefaultInstance());
    }

    @Override
    public void getCluster(GetClusterRequest request, StreamObserver<ClusterStatus> answer) {
      var cluster = ClusterStatus.newBuilder();
      cluster
          .addControllersBuilder()
          .setName("c1")
          .setCaughtUp(true)
          .setShardCount(20)
          .setUnfit("has a slow disk");
      reply(answer, cluster.build());
    }

    @Override
    public void raiseLevel(RaiseLevelRequest request, StreamObserver<ClusterStatus> answer) {
      reply(answer, ClusterStatus.newBuilder().setLevel(FormatLevel.FIRST_RELEASE).build());
    }

    private static void notFound(StreamObserver<?> answer) {
      answer.onError(
          Problems.toException(Problem.newBuilder().setReason(Problem.Reason.NOT_FOUND).build()));
    }

    private static <T> void reply(StreamObserver<T> answer, T message) {
      answer.onNext(message);
      answer.onCompleted();
    }
  }
}
