package dev.hitless.agent.server.metrics;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hitless.policy.SwitchId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves /metrics over HTTP. Anybody may ask, so the switches are asked only so often however many
 * do. An agent starts beside the one that it replaces, so the port is tried until it is free.
 */
public final class MetricsServer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(MetricsServer.class);
  private static final Duration FRESH = Duration.ofMillis(500);
  private static final Duration BIND_RETRY = Duration.ofSeconds(1);
  private static final int BINDS_BEFORE_WARNING = 30;

  private final Supplier<Map<SwitchId, List<Sample>>> samples;
  private final Thread listener;
  private byte[] page = new byte[0];
  private long sampledNanos = System.nanoTime() - FRESH.toNanos();

  public MetricsServer(InetSocketAddress address, Supplier<Map<SwitchId, List<Sample>>> samples) {
    this.samples = samples;
    System.setProperty("jdk.httpserver.maxConnections", "32");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    listener = Thread.startVirtualThread(() -> listen(address));
  }

  private void listen(InetSocketAddress address) {
    try {
      HttpServer server = HttpServer.create();
      try {
        server.createContext("/metrics", this::answer);
        server.setExecutor(Thread::startVirtualThread);
        bind(server, address);
        server.start();
        Thread.sleep(Long.MAX_VALUE);
      } finally {
        server.stop(0);
      }
    } catch (IOException e) {
      log.warn("No metrics are served: {}", e.getMessage());
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private static void bind(HttpServer server, InetSocketAddress address)
      throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        server.bind(new InetSocketAddress(address.getHostString(), address.getPort()), 0);
        return;
      } catch (IOException e) {
        if (attempt == BINDS_BEFORE_WARNING) {
          log.warn(
              "No metrics are served until {}:{} can be bound: {}",
              address.getHostString(),
              address.getPort(),
              e.getMessage());
        }
        Thread.sleep(BIND_RETRY);
      }
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = page();
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private synchronized byte[] page() {
    if (System.nanoTime() - sampledNanos >= FRESH.toNanos()) {
      page = text(samples.get()).getBytes(StandardCharsets.UTF_8);
      sampledNanos = System.nanoTime();
    }
    return page;
  }

  /** No id or label has a character that needs escaping. */
  private static String text(Map<SwitchId, List<Sample>> bySwitch) {
    var text = new StringBuilder();
    for (Sample.Metric metric : Sample.Metric.values()) {
      String name = "hitless_agent_" + metric.name().toLowerCase(Locale.ROOT);
      text.append(
          "# HELP %s %s\n# TYPE %s %s\n"
              .formatted(
                  name, metric.meaning, name, name.endsWith("_total") ? "counter" : "gauge"));
      bySwitch.forEach(
          (id, samples) -> {
            for (Sample sample : samples) {
              if (sample.metric() == metric) {
                String label =
                    metric.labelName.isEmpty()
                        ? ""
                        : ",%s=\"%s\"".formatted(metric.labelName, sample.label());
                text.append("%s{switch=\"%s\"%s} %s\n".formatted(name, id, label, sample.value()));
              }
            }
          });
    }
    return text.toString();
  }

  @Override
  public void close() {
    listener.interrupt();
  }
}
