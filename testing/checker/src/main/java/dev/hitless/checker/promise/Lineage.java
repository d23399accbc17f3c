package dev.hitless.checker.promise;

import dev.hitless.checker.history.Event.InForceElsewhere;
import dev.hitless.checker.history.Event.Outcome;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which request made each version of a tenant, and what the clients' record allows to be said of
 * the versions at any time. Events at the same instant may have come in either order.
 */
final class Lineage {
  private final NavigableMap<Integer, Request> makers;
  private final int loadedVersion;

  // By version, and never falling: a version exists only after all earlier ones, and implies them.
  private final long[] possibleFrom;
  private final long[] committedBy;
  private final long[] inForceBy;

  private final List<InForceElsewhere> elsewhere;

  /** As {@link #inForceBy}, for the edges that have been asked about. */
  private final Map<String, long[]> inForceByEdge = new ConcurrentHashMap<>();

  /** The loaded version is 1 if the tenant was there before the clock started, and otherwise 0. */
  Lineage(
      int loadedVersion, NavigableMap<Integer, Request> makers, List<InForceElsewhere> elsewhere) {
    this.elsewhere = elsewhere;
    this.makers = makers;
    this.loadedVersion = loadedVersion;
    int last = makers.isEmpty() ? loadedVersion : makers.lastKey();
    possibleFrom = new long[last + 1];
    committedBy = new long[last + 1];
    inForceBy = new long[last + 1];
    long submitted = Long.MIN_VALUE;
    for (int version = 0; version <= last; version++) {
      if (makers.get(version) instanceof Request maker) {
        submitted = Math.max(submitted, maker.submitted().nanos());
      }
      possibleFrom[version] = submitted;
    }
    long committed = Long.MAX_VALUE;
    long inForce = Long.MAX_VALUE;
    for (int version = last; version >= 0; version--) {
      if (makers.get(version) instanceof Request maker) {
        committed = Math.min(committed, maker.firstNanos(Outcome::committed));
        inForce = Math.min(inForce, maker.firstNanos(Outcome::inForce));
      }
      committedBy[version] = version <= loadedVersion ? Long.MIN_VALUE : committed;
      inForceBy[version] = version <= loadedVersion ? Long.MIN_VALUE : inForce;
    }
  }

  int loadedVersion() {
    return loadedVersion;
  }

  int lastVersion() {
    return possibleFrom.length - 1;
  }

  @Nullable Request maker(int version) {
    return makers.get(version);
  }

  /** The earliest that this version can have existed. */
  long possibleFrom(int version) {
    return version > lastVersion() ? Long.MAX_VALUE : possibleFrom[version];
  }

  /** The latest that this version can have been committed. */
  long committedBy(int version) {
    return committedBy[version];
  }

  int newestPossibleAt(long nanos) {
    return lastBefore(possibleFrom, nanos + 1);
  }

  int committedBefore(long nanos) {
    return lastBefore(committedBy, nanos);
  }

  int inForceBefore(long nanos) {
    return lastBefore(inForceBy, nanos);
  }

  /** The same at one edge, which is also held to the answers that didn't name it as pending. */
  int inForceBefore(long nanos, String edge) {
    return elsewhere.isEmpty()
        ? inForceBefore(nanos)
        : lastBefore(inForceByEdge.computeIfAbsent(edge, this::inForceAt), nanos);
  }

  private long[] inForceAt(String edge) {
    long[] times = inForceBy.clone();
    for (InForceElsewhere answer : elsewhere) {
      if (answer.version() < times.length && !answer.pending().contains(edge)) {
        int version = (int) answer.version();
        times[version] = Math.min(times[version], answer.nanos());
      }
    }
    for (int version = times.length - 2; version >= 0; version--) {
      times[version] = Math.min(times[version], times[version + 1]);
    }
    return times;
  }

  /** The versions that may have been the tenant's current one at that time. */
  IntStream possiblyCurrentAt(long nanos) {
    return IntStream.rangeClosed(committedBefore(nanos), newestPossibleAt(nanos));
  }

  private static int lastBefore(long[] times, long nanos) {
    int low = 0;
    int high = times.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (times[middle] < nanos) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
