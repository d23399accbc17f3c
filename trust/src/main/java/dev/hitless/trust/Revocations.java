package dev.hitless.trust;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificates that this member no longer accepts, and the open connections that it ends when
 * theirs becomes one of them. Thread-safe.
 */
public final class Revocations {
  private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);

  private final Map<Runnable, SerialNumber> open = new HashMap<>();
  private final Set<SerialNumber> logged = new HashSet<>();
  private final AtomicLong refused = new AtomicLong();
  private Set<SerialNumber> revoked = Set.of();

  /** These are now all the revoked ones. */
  public void follow(Set<SerialNumber> serials) {
    List<Runnable> ends;
    synchronized (this) {
      if (revoked.equals(serials)) {
        return;
      }
      revoked = Set.copyOf(serials);
      logged.retainAll(revoked);
      ends = open.keySet().stream().filter(end -> revoked.contains(open.get(end))).toList();
    }
    ends.forEach(Runnable::run);
  }

  /** False if the connection must be ended at once. If it is revoked later, {@code end} is run. */
  public synchronized boolean watch(SerialNumber serial, Runnable end) {
    open.put(end, serial);
    return !refuses(serial);
  }

  /** The connection has closed. */
  public synchronized void forget(Runnable end) {
    open.remove(end);
  }

  synchronized boolean refuses(SerialNumber serial) {
    if (!revoked.contains(serial)) {
      return false;
    }
    refused.incrementAndGet();
    if (logged.add(serial)) {
      LOG.warn(
          "refusing the revoked certificate {}. If its holder should go on, give it a new one with"
              + " hitless certs",
          serial);
    }
    return true;
  }

  public long refusedCount() {
    return refused.get();
  }
}
