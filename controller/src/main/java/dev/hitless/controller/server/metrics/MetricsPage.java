package dev.hitless.controller.server.metrics;

import dev.hitless.controller.server.loop.CoreLoop;
import dev.hitless.ledger.state.ControllerId;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The text at /metrics. Anybody may ask, so the core is sampled only so often however many do. */
public final class MetricsPage implements AutoCloseable {
  private static final long FRESH_NANOS = Duration.ofMillis(100).toNanos();

  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics collections = new JvmGcMetrics();
  private final CoreLoop coreLoop;
  private final CoreMeters core;
  private CompletableFuture<?> sampling = CompletableFuture.completedFuture(true);
  private long sampledNanos = System.nanoTime() - FRESH_NANOS;
  private volatile boolean coreRestored;

  public MetricsPage(ControllerId self, CoreLoop coreLoop) {
    this.coreLoop = coreLoop;
    core = new CoreMeters(self, meters);
    collections.bindTo(meters);
    new JvmMemoryMetrics().bindTo(meters);
    new UptimeMetrics().bindTo(meters);
    gauge("decider.backlog", "Tasks that wait for the deciding thread", coreLoop::backlog);
  }

  public MeterRegistry meters() {
    return meters;
  }

  public void gauge(String name, String meaning, Supplier<Number> value) {
    Gauge.builder("hitless." + name, value).description(meaning).register(meters);
  }

  public void watchDisk(Path dataDirectory) {
    File folder = dataDirectory.toFile();
    gauge("disk.free.bytes", "What the data folder's disk can still take", folder::getUsableSpace);
    gauge("disk.size.bytes", "The size of the data folder's disk", folder::getTotalSpace);
  }

  public void flag(String name, String meaning, BooleanSupplier truth) {
    gauge(name, meaning, () -> truth.getAsBoolean() ? 1 : 0);
  }

  /** Until the core has a ledger there is nothing to sample. */
  public void includeCore() {
    coreRestored = true;
  }

  /** If the deciding thread is stuck, the core's numbers are stale and the rest tell why. */
  public String text() {
    if (coreRestored) {
      sample().copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
    }
    return meters.scrape();
  }

  private synchronized CompletableFuture<?> sample() {
    if (sampling.isDone() && System.nanoTime() - sampledNanos >= FRESH_NANOS) {
      sampledNanos = System.nanoTime();
      sampling = CompletableFuture.runAsync(() -> core.sample(coreLoop.core()), coreLoop);
    }
    return sampling;
  }

  @Override
  public void close() {
    collections.close();
    meters.close();
  }
}
