package dev.hitless.agent.device;

import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.Pages;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.wire.FlowDump;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Dumps a large rule table in pieces, with pauses. Open vSwitch builds a whole answer on its main
 * thread, which in the user-space datapath forwards nothing meanwhile. It has an index for whole
 * cookies, and walks the table for any other filter. See journal/large-dumps.md.
 */
record GentleDumps(SwitchClient client, CookieCensus census) {
  private static final int MAX_RULES_AT_ONCE = 20_000;
  private static final int PIECES_BY_MASK = 16;
  private static final int ENTRIES_PER_BATCH = 2_000;
  private static final int MAX_BATCH = 20;
  private static final long MAX_PAUSE_NANOS = 50_000_000;

  CompletableFuture<Void> dump(FlowFilter filter, FlowDump into) {
    return client
        .tableSizes()
        .thenCompose(
            sizes ->
                sizes.getOrDefault(Layout.RULES, 0) <= MAX_RULES_AT_ONCE
                    ? client.dump(filter, into)
                    : CompletableFuture.runAsync(
                        () -> dumpInPieces(filter, into), Thread::startVirtualThread));
  }

  private void dumpInPieces(FlowFilter filter, FlowDump into) {
    for (int table = 0; table < Layout.TABLE_COUNT; table++) {
      FlowFilter inTable = filter.table(table);
      if (table == Layout.RULES) {
        dumpRules(inTable, into);
      } else {
        withPause(() -> client.dump(inTable, into));
      }
    }
  }

  private void dumpRules(FlowFilter rules, FlowDump into) {
    Optional<List<Long>> cookies = census.cookies();
    if (cookies.isPresent()) {
      inBatches(
          cookies.get().stream().filter(rules::acceptsCookie).toList(),
          census::likelySize,
          cookie -> client.dump(rules.withCookie(cookie, -1L), into));
      return;
    }
    for (int index = 0; index < PIECES_BY_MASK; index++) {
      FlowFilter piece = Pages.piece(rules, index, PIECES_BY_MASK);
      withPause(() -> client.dump(piece, into));
    }
    census.learnFrom(into);
  }

  /** Asks about small cookies together, since a switch may have thousands of tenants. */
  static void inBatches(
      List<Long> cookies, LongUnaryOperator size, LongFunction<CompletableFuture<Void>> request) {
    var left = new ArrayDeque<>(cookies);
    while (!left.isEmpty()) {
      var batch = new ArrayList<Long>();
      for (long entries = 0; entries < ENTRIES_PER_BATCH && !left.isEmpty(); ) {
        batch.add(left.remove());
        entries += Math.max(size.applyAsLong(batch.getLast()), ENTRIES_PER_BATCH / MAX_BATCH);
      }
      withPause(
          () ->
              CompletableFuture.allOf(
                  batch.stream().map(request::apply).toArray(CompletableFuture[]::new)));
    }
  }

  /** Blocks until the answer, and then leaves the switch as much time again for its ports. */
  static <T> T withPause(Supplier<CompletableFuture<T>> request) {
    long start = System.nanoTime();
    T answer = request.get().join();
    LockSupport.parkNanos(Math.min(System.nanoTime() - start, MAX_PAUSE_NANOS));
    return answer;
  }
}
