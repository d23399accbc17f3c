package dev.hitless.controller.server.node;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;

/**
 * Raises the collector's soft limit above the configured one while more is live than that was meant
 * for. A large fabric would otherwise keep the collector running without a break.
 */
final class HeapTarget {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private static final String OPTION = "SoftMaxHeapSize";
  private static final int TIMES_WHAT_IS_LIVE = 2;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);
  private final long configuredBytes = Long.parseLong(options.getVMOption(OPTION).getValue());

  /** For as long as the process lives. */
  void follow() throws InterruptedException {
    while (true) {
      adjust();
      Thread.sleep(PERIOD);
    }
  }

  void adjust() {
    for (GarbageCollectorMXBean collector : collectors) {
      if (collector.getName().equals("ZGC Major Cycles")
          && collector.getLastGcInfo() instanceof GcInfo last
          && last.getMemoryUsageAfterGc().get("ZGC Old Generation") instanceof MemoryUsage live) {
        long bytes = bytesFor(live.getUsed(), configuredBytes, Runtime.getRuntime().maxMemory());
        options.setVMOption(OPTION, Long.toString(bytes));
      }
    }
  }

  /** A quarter of the heap stays as slack for a peak. */
  private static long bytesFor(long liveBytes, long configuredBytes, long maxBytes) {
    return Math.max(configuredBytes, Math.min(TIMES_WHAT_IS_LIVE * liveBytes, maxBytes / 4 * 3));
  }
}
