package dev.hitless.controller.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.hitless.controller.core.ownership.WarmUpPeriod;
import dev.hitless.controller.server.service.RestoreHandler;
import dev.hitless.controller.server.warmup.ApiWarmUp;
import dev.hitless.controller.server.warmup.CoreWarmUp;
import dev.hitless.controller.server.warmup.Rehearsal;
import dev.hitless.ledger.raft.LogFailure;
import dev.hitless.protocol.ServerOutput;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.TrustException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code hitless controller}: one {@link ControllerServer} in a process, until it is told to stop.
 */
@Command(
    name = "controller",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Run a controller. SIGTERM hands its work to the others, and then stops it.",
      "The same settings serve a first start, a restart, and a start on an empty or old disk."
    },
    footer = {"%nExample:", "  hitless controller --config /etc/hitless/controller.conf --check"})
public final class ControllerCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerCommand.class);

  @Spec private CommandSpec spec;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      parameterConsumer = ConfigFile.class,
      description = "Settings as lines of NAME = VALUE, named as the flags below.")
  private @Nullable Path config;

  @Option(names = "--check", description = "Check the settings and certificates, and exit.")
  private boolean check;

  @Option(
      names = "--restore-from",
      paramLabel = "BACKUP",
      description = "Fill the empty data folder from a backup, and exit.")
  private @Nullable Path backup;

  @Mixin private ControllerOptions options;

  @Override
  public Integer call() throws InterruptedException {
    var out = spec.commandLine().getOut();
    try {
      ControllerSettings settings = options.settings();
      var credentials =
          Credentials.load(settings.certificates(), Identity.controller(settings.name().value()));
      credentials.verify();
      settings.forLog(credentials);
      if (check) {
        out.printf(
            "The settings%s are good. The certificate of %s lasts until %s.%n",
            config == null ? "" : " in " + config, settings.name(), credentials.expiry());
      } else if (backup != null && settings.joining()) {
        throw new IllegalArgumentException(
            "every controller of a restored cluster is a founder. Take join out of its settings first");
      } else if (backup != null) {
        RestoreHandler.seed(backup, settings.ledgerDirectory());
        out.println("Restored. Do the same for the other founders, and start them all.");
        out.println("They write to no switch until the restore is confirmed: hitless restore");
        out.println("WARNING: " + RestoreHandler.REVOCATIONS_RETURN);
      } else {
        run(settings, credentials);
      }
      return 0;
    } catch (IllegalArgumentException | TrustException | IOException | LogFailure e) {
      spec.commandLine().getErr().println("error: " + e.getMessage());
      return 1;
    }
  }

  private void run(ControllerSettings settings, Credentials credentials)
      throws IOException, LogFailure, InterruptedException {
    ServerOutput.stopBlocking(lines -> LOG.warn(ServerOutput.DROPPED, lines));
    // gRPC logs through the JDK's logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    ControllerSettings.Listening at = settings.listening();
    for (InetSocketAddress address : List.of(at.api(), at.agents(), at.peers(), at.ledger())) {
      requireFree(address);
    }
    Thread.ofPlatform().daemon().start(ThreadPriorities::run);
    Path scratch = settings.dataDirectory().resolve("rehearsal");
    var warmUp = CompletableFuture.runAsync(() -> ApiWarmUp.run(scratch, credentials));
    var node = new ControllerServer(settings, ControllerCommand::halt, warmUp::join);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(node), "shutdown"));
    node.startedCold();
    node.joinWhenCaughtUp();
    // The agents take seconds to connect. Any earlier, it would hold up this controller's vote.
    node.whenCaughtUp().join();
    Thread.ofPlatform().name("warm-up").daemon().start(() -> warmUp(node, scratch));
    // Only a signal or a failure ends the process.
    Thread.currentThread().join();
  }

  private static void warmUp(ControllerServer node, Path scratch) {
    while (node.warmUpStage() == WarmUpPeriod.Stage.LISTENING) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    if (node.warmUpStage() == WarmUpPeriod.Stage.SPARED) {
      Rehearsal.run(scratch, () -> node.warmUpStage() == WarmUpPeriod.Stage.SPARED);
      node.warmedUp();
    } else {
      CoreWarmUp.run(() -> !node.isReady());
    }
  }

  /** Two of the ports open only once it has caught up, which is late to hear of a clash. */
  private static void requireFree(InetSocketAddress address) throws IOException {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
    } catch (IOException e) {
      throw new IOException(
          "can't listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
  }

  /** A stop that was asked for is a success, which the JVM's own status for SIGTERM is not. */
  private static void leave(ControllerServer node) {
    try {
      node.leave();
      ServerOutput.halt(0);
    } catch (InterruptedException | RuntimeException e) {
      halt(e);
    }
  }

  /** Without the shutdown hook: a handover would run on state that can't be trusted. */
  private static void halt(Throwable failure) {
    try {
      if (failure instanceof LogFailure && !(failure.getCause() instanceof RuntimeException)) {
        LOG.error("stopping: {}", failure.getMessage());
      } else {
        LOG.error("stopping: {}", failure.getMessage(), failure);
      }
    } finally {
      ServerOutput.halt(failure instanceof LogFailure.Removal ? 0 : 1);
    }
  }
}
