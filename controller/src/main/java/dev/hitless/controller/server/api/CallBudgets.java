package dev.hitless.controller.server.api;

import dev.hitless.trust.limit.FairSharePool;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * The memory that calls may hold, in bytes. Each kind of call has a budget to itself, which is what
 * reserves room for administration and for health checks.
 */
final class CallBudgets {
  /** The least that a call counts for. */
  static final int CALL_BYTES = 8 << 10;

  /** What a call holds beyond this comes from {@link #large}, so huge calls can't stop small. */
  static final int MAX_SMALL_BYTES = 64 << 10;

  private static final long MAX_LARGE_BYTES = 512L << 20;
  private static final long MAX_LARGE_BYTES_PER_TOKEN = 384L << 20;

  /** The first three are shared among tokens, and the rest among addresses. */
  enum Kind {
    ORDINARY(25_000, 20_000),
    WATCH(5_000, 4_000),
    ADMINISTRATION(1_000, 500),
    PING(2_000, 1_000),
    PAGE(2_000, 1_000),
    UNKNOWN_TOKEN(256, 128);

    final int maxCalls;
    final int maxCallsPerHolder;

    Kind(int maxCalls, int maxCallsPerHolder) {
      this.maxCalls = maxCalls;
      this.maxCallsPerHolder = maxCallsPerHolder;
    }

    boolean hasToken() {
      return this == ORDINARY || this == WATCH || this == ADMINISTRATION;
    }
  }

  private final Map<Kind, FairSharePool> small = new EnumMap<>(Kind.class);
  private final FairSharePool large = new FairSharePool(MAX_LARGE_BYTES, MAX_LARGE_BYTES_PER_TOKEN);

  CallBudgets(MeterRegistry meters) {
    for (Kind kind : Kind.values()) {
      var fairSharePool =
          new FairSharePool(
              (long) kind.maxCalls * CALL_BYTES, (long) kind.maxCallsPerHolder * CALL_BYTES);
      small.put(kind, fairSharePool);
      measure(meters, kind.name().toLowerCase(Locale.ROOT), fairSharePool);
    }
    measure(meters, "large", large);
  }

  static void measure(MeterRegistry meters, String name, FairSharePool fairSharePool) {
    Gauge.builder("hitless.api.budget.used", fairSharePool, FairSharePool::used)
        .description("Bytes that calls hold, or connections")
        .tag("budget", name)
        .register(meters);
    FunctionCounter.builder("hitless.api.evictions", fairSharePool, FairSharePool::evictions)
        .description("Calls and connections that were ended to make room for others")
        .tag("budget", name)
        .register(meters);
  }

  FairSharePool small(Kind kind) {
    return Objects.requireNonNull(small.get(kind));
  }

  FairSharePool large() {
    return large;
  }
}
