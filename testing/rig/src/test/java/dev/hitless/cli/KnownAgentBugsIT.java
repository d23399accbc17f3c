package dev.hitless.cli;

import static dev.hitless.cli.SteppedLab.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.client.Outcome;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What happens when an agent's process starts. The last test takes a controller away. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KnownAgentBugsIT {
  private static final List<String> SWITCHES = List.of("s1", "s2", "s3", "s4", "s5", "s6");

  private SteppedLab lab;
  private Lab parts;

  @BeforeAll
  void start(@TempDir Path scratch) throws IOException {
    lab = new SteppedLab(scratch, SWITCHES);
    parts = lab.start(Routes.DIRECT);
    var request = SteppedLab.becoming("acme", 1, SWITCHES).build();
    assertThat(lab.clientOf(lab.site.layout().controllers()).commit(request).join())
        .isInstanceOf(Outcome.Committed.class);
  }

  @AfterAll
  void stop() {
    lab.close();
  }

  @Test
  @Order(1)
  void switchesThatRebootTogetherAreRebuiltWithinFiveSeconds() {
    parts.agents().kill(SWITCHES);
    parts.switches().powerOff(SWITCHES);

    parts.switches().powerOn(SWITCHES);
    long onNanos = System.nanoTime();
    parts.agents().revive(SWITCHES);
    until(
        "all are rebuilt", () -> SWITCHES.stream().noneMatch(id -> lab.prioritiesOn(id).isEmpty()));
    long tookMs = Duration.ofNanos(System.nanoTime() - onNanos).toMillis();

    KnownBug.mayShow(
        "U7", "ms to rebuild", () -> assertThat(tookMs).as("ms to rebuild").isLessThan(5_000));
  }

  @Test
  @Order(2)
  void anAgentThatRestartsTakesNoOrderFromARevokedController() throws Exception {
    Supervisor supervisor = lab.site.supervisor();
    Path certificates = lab.site.dir().certificates();
    supervisor.terminate("c3").awaitDeath();
    until(
        "c3 is removed",
        () -> {
          lab.run("cluster remove c3");
          Finished status = lab.run("cluster status -o json");
          return status.code() == 0 && !status.out().contains("\"c3\"");
        });
    String serial = SerialNumber.read(certificates.resolve("c3.pem")).toString();
    until(
        "its certificate is revoked",
        () -> {
          lab.run("certificate revoke " + serial);
          return lab.run("certificate revoked").out().contains(serial);
        });
    until("the agent of s1 has heard of that", () -> isOnTheDiskOfS1(serial));
    URI address = URI.create("//" + lab.site.layout().controllers().getLast().agents());
    List<Pid> honest = List.of(supervisor.get("c1"), supervisor.get("c2"));
    parts.agents().kill(SWITCHES);
    var thief = new Thief();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(address.getHost(), address.getPort()))
            .sslContext(
                Credentials.load(certificates, Identity.controller("c3"))
                    .forAccepting(Identity.Kind.AGENT))
            .addService(thief)
            .build()
            .start();

    try {
      honest.forEach(Pid::pause);
      parts.agents().revive(List.of("s1"));
      boolean obeyed = thief.obeyed.completeOnTimeout(false, 30, TimeUnit.SECONDS).join();

      assertThat(obeyed).as("s1 obeys the thief").isFalse();
    } finally {
      honest.forEach(Pid::resume);
      server.shutdownNow();
    }
  }

  private boolean isOnTheDiskOfS1(String serial) {
    try (Stream<Path> files = Files.list(lab.site.dir().agentDisks().resolve("s1/revoked"))) {
      return files.anyMatch(file -> file.toString().contains(serial));
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Answers a hello with a survey of a later epoch, which fences the true controllers out. */
  private static final class Thief extends AgentStreamGrpc.AgentStreamImplBase {
    final CompletableFuture<Boolean> obeyed = new CompletableFuture<>();

    @Override
    public StreamObserver<Reports> connect(StreamObserver<Orders> orders) {
      return new StreamObserver<>() {
        @Override
        public void onNext(Reports reports) {
          var batch = Orders.newBuilder();
          for (Report report : reports.getReportsList()) {
            if (report.hasHello()) {
              var order = batch.addOrdersBuilder().setId(1);
              order.setEpoch(report.getHello().getEpoch() + 1);
              order
                  .getSurveyBuilder()
                  .setLevel(report.getHello().getLevel())
                  .setShardCount(1)
                  .setCapacity(100)
                  .setRevision(1_000)
                  .setDigestKey(ByteString.copyFrom(new byte[16]));
            } else if (report.hasSurveyed()) {
              obeyed.complete(true);
            }
          }
          orders.onNext(batch.build());
        }

        @Override
        public void onError(Throwable cause) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
