package dev.hitless.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.api.CommitRequest;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;

/**
 * Sets up libraries side by side while the arguments are parsed. Each takes a new JVM a tenth of a
 * second or more, and would otherwise wait for its first use. See
 * journal/decisions/quick-starts.md.
 */
final class Preloader {
  private final List<Thread> threads;

  private Preloader(List<Callable<?>> jobs) {
    threads =
        jobs.stream()
            .map(job -> Thread.ofPlatform().name("preload").daemon().start(() -> run(job)))
            .toList();
  }

  /** With one core it would gain nothing. */
  static Preloader start(boolean isNeeded) {
    return new Preloader(
        isNeeded && Runtime.getRuntime().availableProcessors() > 1
            ? List.of(Preloader::curve, Preloader::network, Preloader::messages)
            : List.of());
  }

  /**
   * Before any of these libraries is used. Classes that initialise each other can deadlock if two
   * threads begin, so no two jobs share a library either.
   */
  void await() {
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private static void run(Callable<?> job) {
    try {
      job.call();
    } catch (Exception _) {
      // The first real use will say so.
    }
  }

  /** Java's first use of the certificates' curve builds a table. */
  private static Object curve() throws Exception {
    var keys = KeyPairGenerator.getInstance("EC");
    keys.initialize(new ECGenParameterSpec("secp256r1"));
    return keys.generateKeyPair();
  }

  private static Object network() throws Exception {
    LoggerFactory.getILoggerFactory();
    SslContextBuilder.forClient().build();
    return NettyChannelBuilder.forAddress("localhost", 1);
  }

  private static Object messages() {
    return List.of(CommitRequest.getDescriptor(), Order.getDescriptor());
  }
}
