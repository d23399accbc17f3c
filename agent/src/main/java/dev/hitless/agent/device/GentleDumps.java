package dev.hitless.agent.device;

import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.Pages;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.wire.FlowDump;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Dumps a large rule table in pieces, with pauses. Open vSwitch builds a whole answer on its main
 * thread, which in the user-space datapath forwards nothing meanwhile. It has an index for whole
 * cookies, and walks the table for any other filter. See journal/large-dumps.md.
 */
record GentleDumps(SwitchClient client, CookieCensus census) {
  private static final int MAX_RULES_AT_ONCE = 20_000;
  private static final int PIECES_BY_MASK = 16;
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
      for (FlowFilter piece : table == Layout.RULES ? piecesOf(inTable) : List.of(inTable)) {
        withPause(() -> client.dump(piece, into));
      }
    }
  }

  private List<FlowFilter> piecesOf(FlowFilter rules) {
    Optional<List<Long>> cookies = census.cookies();
    if (cookies.isEmpty()) {
      return IntStream.range(0, PIECES_BY_MASK)
          .mapToObj(index -> Pages.piece(rules, index, PIECES_BY_MASK))
          .toList();
    }
    return cookies.get().stream()
        .filter(rules::acceptsCookie)
        .map(cookie -> rules.withCookie(cookie, -1L))
        .toList();
  }

  /** Blocks until the answer, and then leaves the switch as much time again for its ports. */
  static <T> T withPause(Supplier<CompletableFuture<T>> request) {
    long start = System.nanoTime();
    T answer = request.get().join();
    LockSupport.parkNanos(Math.min(System.nanoTime() - start, MAX_PAUSE_NANOS));
    return answer;
  }
}
