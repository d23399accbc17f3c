package dev.hitless.trust;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private volatile RevocationList list = RevocationList.NONE;
  private volatile boolean current;

  /** Held while the list is replaced and written, which no handshake should wait for. */
  private final Object replacing = new Object();

  private Optional<Path> file = Optional.empty();

  /** Starts from the list in that file, and writes every later one to it. */
  public void keepIn(Path kept) {
    synchronized (replacing) {
      try {
        consider(RevocationList.read(kept));
      } catch (NoSuchFileException _) {
        // Nothing has been revoked, or the disk is new.
      } catch (IOException e) {
        LOG.warn("can't read {} ({}), so the other controllers' lists must do", kept, e.toString());
      }
      file = Optional.of(kept);
    }
  }

  /** Takes the list of a ledger that has caught up. From then on no other counts. */
  public void follow(RevocationList ledgers) {
    synchronized (replacing) {
      current = true;
      replace(ledgers);
    }
  }

  /** Takes a list that may be out of date, if it is the newest so far. */
  public void consider(RevocationList other) {
    synchronized (replacing) {
      if (!current && other.revision() > list.revision()) {
        replace(other);
      }
    }
  }

  private void replace(RevocationList next) {
    boolean differs = !next.serials().equals(list.serials());
    List<Runnable> ends;
    synchronized (this) {
      list = next;
      if (!differs) {
        return;
      }
      logged.retainAll(next.serials());
      ends = open.keySet().stream().filter(end -> next.serials().contains(open.get(end))).toList();
    }
    ends.forEach(Runnable::run);
    file.ifPresent(kept -> write(next, kept));
  }

  private static void write(RevocationList next, Path kept) {
    try {
      next.write(kept);
    } catch (IOException e) {
      LOG.warn("can't write {}: {}", kept, e.toString());
    }
  }

  public RevocationList list() {
    return list;
  }

  /** Whether the list is that of a ledger which has caught up. */
  public boolean isCurrent() {
    return current;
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
    if (!list.serials().contains(serial)) {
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
