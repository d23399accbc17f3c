package dev.hitless.agent.device;

import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.Pages;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.wire.FlowDump;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Knows the cookies in the rule table without having the switch walk it. It tries the pages of each
 * tenant that has a row, until their entries add up to the table's size. From then on it follows
 * the agent's writes and the flow monitor, and counts again now and then. Thread-safe.
 */
final class CookieCensus {
  private static final Duration WHEN_EXACT = Duration.ofMinutes(2);
  private static final Duration WHEN_IN_DOUBT = Duration.ofSeconds(8);
  private static final int MAX_COOKIES = 200_000;

  /** A tenant with no more on one page is asked about all the others at once. */
  private static final int FEW_PER_PAGE = 50;

  private final SwitchClient client;
  private final Set<Long> cookies = new HashSet<>();
  private boolean following;
  private boolean complete;
  private long dueNanos;
  private long changes;

  CookieCensus(SwitchClient client) {
    this.client = client;
  }

  synchronized void follow(List<FlowUpdate> updates) {
    for (FlowUpdate update : updates) {
      if (!(update instanceof FlowUpdate.Changed changed)) {
        following = false;
      } else if (changed.table() == Layout.RULES) {
        changes++;
        add(changed.cookie());
      }
    }
  }

  synchronized void followOwn(List<FlowMod> bundle) {
    for (FlowMod mod : bundle) {
      if (following && mod instanceof FlowMod.Add(Flow flow) && flow.table() == Layout.RULES) {
        add(flow.cookie());
      }
    }
  }

  private synchronized void add(long cookie) {
    following &= cookies.size() < MAX_COOKIES;
    if (following) {
      cookies.add(cookie);
    }
  }

  /** Empty if the table has others too. Blocks, and is for one caller at a time. */
  Optional<List<Long>> cookies() {
    if (beginIfDue()) {
      long size = tableSize();
      long counted = count(size);
      finish(counted, size);
    }
    synchronized (this) {
      return following && complete ? Optional.of(List.copyOf(cookies)) : Optional.empty();
    }
  }

  private synchronized boolean beginIfDue() {
    if (following && System.nanoTime() - dueNanos < 0) {
      return false;
    }
    cookies.clear();
    following = true;
    changes = 0;
    return true;
  }

  /**
   * Another writer's changes make the sum inexact, and then a stray may hide until the next count.
   */
  private synchronized void finish(long counted, long size) {
    complete = counted + changes >= size;
    dueNanos = System.nanoTime() + (isExact(counted, size) ? WHEN_EXACT : WHEN_IN_DOUBT).toNanos();
  }

  private synchronized boolean isExact(long counted, long size) {
    return changes == 0 && counted == size;
  }

  private long count(long size) {
    long counted = 0;
    var onPageOne = new HashMap<Integer, Long>();
    for (int tenant : tenants()) {
      long paged = countPages(tenant, 1, 2);
      onPageOne.put(tenant, paged);
      counted += paged + countPages(tenant, 0, 1);
    }
    List<Integer> largestFirst =
        onPageOne.keySet().stream()
            .sorted(Comparator.comparing(tenant -> -onPageOne.getOrDefault(tenant, 0L)))
            .toList();
    for (int tenant : largestFirst) {
      int step = onPageOne.getOrDefault(tenant, 0L) > FEW_PER_PAGE ? 1 : Pages.COUNT - 2;
      for (int page = 2; page < Pages.COUNT && !isExact(counted, size); page += step) {
        counted += countPages(tenant, page, page + step);
      }
    }
    return counted;
  }

  private Set<Integer> tenants() {
    var rows = new FlowDump();
    GentleDumps.withPause(() -> client.dump(FlowFilter.ALL.table(Layout.VERSIONS), rows));
    var tenants = new HashSet<Integer>();
    rows.skim((_, cookie, _) -> tenants.add(Layout.tenantOf(cookie)));
    return tenants;
  }

  private long countPages(int tenant, int from, int to) {
    return GentleDumps.withPause(
        () ->
            IntStream.range(from, to)
                .mapToObj(page -> countEntries(Pages.cookie(tenant, page)))
                .reduce(
                    CompletableFuture.completedFuture(0L),
                    (some, more) -> some.thenCombine(more, Long::sum)));
  }

  private CompletableFuture<Long> countEntries(long cookie) {
    return client
        .aggregate(FlowFilter.ALL.table(Layout.RULES).withCookie(cookie, -1L))
        .thenApply(
            totals -> {
              if (totals.flows() > 0) {
                add(cookie);
              }
              return totals.flows();
            });
  }

  private long tableSize() {
    return client.tableSizes().join().getOrDefault(Layout.RULES, 0);
  }
}
