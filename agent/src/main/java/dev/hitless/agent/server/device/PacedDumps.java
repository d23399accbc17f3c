package dev.hitless.agent.server.device;

import dev.hitless.agent.core.pipeline.CookiePages;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.wire.FlowDump;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Dumps a large table of rules or attachments in pieces, with pauses. Open vSwitch builds a whole
 * answer on its main thread, which in the user-space datapath forwards nothing meanwhile. It has an
 * index for whole cookies, and walks the table for any other filter. See
 * journal/bugs/large-dumps.md.
 */
record PacedDumps(SwitchClient client, CookieIndex cookieIndex) {
  private static final int MAX_RULES_AT_ONCE = 20_000;
  private static final int MAX_ATTACHMENTS_AT_ONCE = 4_000;
  private static final int MAX_PIECES_BY_VLAN = 64;
  private static final int PIECES_BY_MASK = 16;
  private static final int ENTRIES_PER_BATCH = 2_000;
  private static final int MAX_BATCH = 20;
  private static final long MAX_PAUSE_NANOS = 50_000_000;

  CompletableFuture<Void> dump(FlowFilter filter, FlowDump into) {
    return client
        .tableSizes()
        .thenCompose(
            sizes ->
                sizes.keySet().stream().noneMatch(table -> isLarge(table, sizes))
                    ? client.dump(filter, into)
                    : CompletableFuture.runAsync(
                        () -> dumpInPieces(filter, sizes, into), Thread::startVirtualThread));
  }

  private static boolean isLarge(int table, Map<Integer, Integer> sizes) {
    int size = sizes.getOrDefault(table, 0);
    return switch (table) {
      case PipelineLayout.RULES -> size > MAX_RULES_AT_ONCE;
      case PipelineLayout.ATTACHMENTS, PipelineLayout.DELIVERY -> size > MAX_ATTACHMENTS_AT_ONCE;
      default -> false;
    };
  }

  private void dumpInPieces(FlowFilter filter, Map<Integer, Integer> sizes, FlowDump into) {
    for (int table = 0; table < PipelineLayout.TABLE_COUNT; table++) {
      FlowFilter inTable = filter.table(table);
      if (!isLarge(table, sizes)) {
        withPause(() -> client.dump(inTable, into));
      } else if (table == PipelineLayout.RULES) {
        dumpRules(inTable, into);
      } else {
        dumpAttachments(inTable, into);
      }
    }
  }

  /** By the low bits of the VLAN. A stray that names none is in no piece, so they must add up. */
  private void dumpAttachments(FlowFilter attachments, FlowDump into) {
    long count = withPause(() -> client.aggregate(attachments)).flows();
    if (count > MAX_ATTACHMENTS_AT_ONCE) {
      long pieces = Math.min(MAX_PIECES_BY_VLAN, 2 * Long.highestOneBit(count / ENTRIES_PER_BATCH));
      var found = new FlowDump();
      for (long low = 0; low < pieces; low++) {
        FlowMatch vlans =
            FlowMatch.ANY.with(
                Field.VLAN_VID, Field.VLAN_PRESENT | low, Field.VLAN_PRESENT | (pieces - 1));
        withPause(() -> client.dump(attachments.matching(vlans), found));
      }
      withPause(
          () -> client.dump(attachments.matching(FlowMatch.ANY.with(Field.VLAN_VID, 0)), found));
      if (found.size() == count) {
        into.addAll(found);
        return;
      }
    }
    if (count > 0) {
      withPause(() -> client.dump(attachments, into));
    }
  }

  private void dumpRules(FlowFilter rules, FlowDump into) {
    Optional<List<Long>> cookies = cookieIndex.cookies();
    if (cookies.isPresent()) {
      inBatches(
          cookies.get().stream().filter(rules::acceptsCookie).toList(),
          cookieIndex::likelySize,
          cookie -> client.dump(rules.withCookie(cookie, -1L), into));
      return;
    }
    for (int index = 0; index < PIECES_BY_MASK; index++) {
      FlowFilter piece = CookiePages.piece(rules, index, PIECES_BY_MASK);
      withPause(() -> client.dump(piece, into));
    }
    cookieIndex.learnFrom(into);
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
