package dev.hitless.lab.observe;

import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The tenants that have a commit in some stage. Any thread may enter and leave. */
public final class BusyTenants {
  private final Map<String, Integer> commits = new ConcurrentHashMap<>();
  private Iterator<String> turn = Collections.emptyIterator();

  public void enter(String tenant) {
    commits.merge(tenant, 1, Integer::sum);
  }

  public void leave(String tenant) {
    commits.computeIfPresent(tenant, (_, count) -> count == 1 ? null : count - 1);
  }

  boolean has(String tenant) {
    return commits.containsKey(tenant);
  }

  /** Each busy tenant in turn, or null if there is none. For one thread only. */
  @Nullable String next() {
    if (!turn.hasNext()) {
      turn = commits.keySet().iterator();
    }
    return turn.hasNext() ? turn.next() : null;
  }
}
