package dev.hitless.agent.device;

import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.Pages;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.wire.FlowDump;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Dumps large tables in pieces, with pauses. Open vSwitch builds a whole answer on its main thread,
 * which in the user-space datapath forwards nothing meanwhile. See journal/large-dumps.md.
 */
record GentleDump(SwitchClient client, FlowFilter filter, FlowDump into) {
  /** Tables up to this size are dumped whole, as they always were with no loss. */
  private static final int SMALL_ENTRIES = 20_000;

  private static final int ENTRIES_PER_PIECE = 8_000;

  /** Rules that were written before there were pages are all on page 0, so that is no sample. */
  private static final int SAMPLED_PAGE = 1;

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  CompletableFuture<Void> run() {
    return client
        .tableSizes()
        .thenCompose(sizes -> isSmall(sizes) ? client.dump(filter, into) : inPieces());
  }

  private static boolean isSmall(Map<Integer, Integer> sizes) {
    return Layout.TENANT_TABLES.stream()
        .allMatch(table -> sizes.getOrDefault(table, 0) <= SMALL_ENTRIES);
  }

  private CompletableFuture<Void> inPieces() {
    return withPause(() -> client.aggregate(Pages.piece(filter, SAMPLED_PAGE, Pages.COUNT)))
        .thenCompose(sample -> dumpFrom(0, piecesFor(sample.flows() * Pages.COUNT)));
  }

  private static int piecesFor(long entries) {
    int pieces = 1;
    while (pieces < Pages.COUNT && entries > (long) pieces * ENTRIES_PER_PIECE) {
      pieces *= 2;
    }
    return pieces;
  }

  private CompletableFuture<Void> dumpFrom(int index, int pieces) {
    return index == pieces
        ? CompletableFuture.completedFuture(null)
        : withPause(() -> client.dump(Pages.piece(filter, index, pieces), into))
            .thenCompose(_ -> dumpFrom(index + 1, pieces));
  }

  /** Each request has the switch walk all its entries. Then its ports get as much time. */
  private static <T> CompletableFuture<T> withPause(Supplier<CompletableFuture<T>> request) {
    long start = System.nanoTime();
    return request
        .get()
        .thenCompose(
            answer -> {
              long pause = Math.min(System.nanoTime() - start, MAX_PAUSE_NANOS);
              return new CompletableFuture<T>()
                  .completeOnTimeout(answer, pause, TimeUnit.NANOSECONDS);
            });
  }
}
