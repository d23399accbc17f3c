package dev.hitless.controller.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.access.AuditLog;
import dev.hitless.controller.access.Permission;
import dev.hitless.controller.access.Tokens;
import dev.hitless.controller.api.ApiServer;
import dev.hitless.controller.api.Endpoint;
import dev.hitless.controller.api.Gateway;
import dev.hitless.controller.rehearsal.PrivateCluster;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.OperatorGrpc;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a commit waits for outside the core, which here commits everything. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class FrontDeadlineTest {
  private static final String COMMITS = "/v1/tenants/acme/commits";

  private volatile Runnable whileCommitting = () -> {};
  private AuditLog audit;
  private ApiServer server;
  private Rest http;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    InetSocketAddress address =
        PrivateCluster.in(folder, List.of("c1")).getFirst().listening().api();
    Path certificates = folder.resolve("certificates");
    Authority.in(certificates).issueAgents(List.of("spare"));
    var tokens = new Tokens(new AdminToken(certificates));
    audit = new AuditLog(folder.resolve("audit"), "c1");
    var gateway = new Gateway(Optional::empty, tokens, () -> {}, audit, new SimpleMeterRegistry());
    var commit =
        new Endpoint<>(
            OperatorGrpc.getCommitMethod(),
            Permission.CHANGE_TENANT,
            (_, _) -> {
              whileCommitting.run();
              return CommitStatus.getDefaultInstance();
            });
    server =
        new ApiServer(
            address,
            Credentials.load(certificates, Identity.controller("c1")),
            new ApiServer.Content(List.of(commit), gateway, Optional::empty, List::of, () -> ""));
    http = Rest.to(address, certificates, AdminToken.read(certificates));
  }

  @AfterEach
  void stop() {
    server.close();
    audit.close();
  }

  /** The log writes under its own lock, so holding that is a disk that hangs. */
  @Test
  void aSuccessWaitsForNoDiskLongAfterItsDeadline() {
    var begun = new CompletableFuture<Boolean>();
    var hanging = new CompletableFuture<Boolean>();
    whileCommitting =
        () -> {
          begun.complete(true);
          hanging.join();
        };
    var reply =
        CompletableFuture.supplyAsync(
            () -> {
              Rest.Reply last;
              do {
                last = http.sendOnce("POST", COMMITS, "{'timeoutMs': 1}");
              } while (!begun.isDone());
              return last;
            },
            Thread::startVirtualThread);
    begun.join();
    audit.copyTo(
        _ -> List.of(CompletableFuture.supplyAsync(this::keepsItLate, Thread::startVirtualThread)));
    synchronized (audit) {
      hanging.complete(true);

      assertThat(reply.join().problem(503, "UNKNOWN")).contains("audit entry");
    }
  }

  /** After 1.3 s. In steps, so that a pause of the whole process counts as one. */
  private boolean keepsItLate() {
    for (int step = 0; step < 26; step++) {
      new CompletableFuture<>().completeOnTimeout(step, 50, TimeUnit.MILLISECONDS).join();
    }
    return true;
  }
}
