package dev.hitless.cli.adopt;

import java.io.PrintWriter;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Does one thing for many items at once, and says how far it has got. */
final class Batches {
  private static final long REPORT_PERIOD_NANOS = 1_000_000_000;

  private final PrintWriter progress;
  private final String subject;
  private final int total;
  private int done;
  private long reportedAt = System.nanoTime();

  /** The subject is such as "tenants compared". */
  Batches(PrintWriter progress, String subject, int total) {
    this.progress = progress;
    this.subject = subject;
    this.total = total;
  }

  /** Gives the results in the order of the items. The first exception ends it. */
  <T, R> List<R> map(Collection<T> items, Function<T, R> work) {
    return inParallel(items, work.andThen(this::counted));
  }

  static <T, R> List<R> inParallel(Collection<T> items, Function<T, R> work) {
    return items.stream().gather(Gatherers.mapConcurrent(32, work)).toList();
  }

  private synchronized <R> R counted(R result) {
    done++;
    if (System.nanoTime() - reportedAt >= REPORT_PERIOD_NANOS) {
      reportedAt = System.nanoTime();
      progress.printf(Locale.ROOT, "%,d of %,d %s%n", done, total, subject);
    }
    return result;
  }
}
