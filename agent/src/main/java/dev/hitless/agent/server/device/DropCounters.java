package dev.hitless.agent.server.device;

import dev.hitless.agent.core.pipeline.DropCause;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Flow;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Sums up the switch's own counters of dropped packets, when asked. An entry's counter goes with
 * the entry, so what it dropped since the last reading is then missed.
 */
final class DropCounters {
  private final SwitchClient client;
  private final Map<DropCause, Long> byFixtures = new EnumMap<>(DropCause.class);
  private Map<Flow, Long> lastRead = Map.of();

  DropCounters(SwitchClient client) {
    this.client = client;
    Stream.of(DropCause.values()).forEach(cause -> byFixtures.put(cause, 0L));
  }

  CompletableFuture<Map<DropCause, Long>> read() {
    var hits = new HashMap<Flow, Long>();
    return client
        .dump(TablePartition.FIXTURES.filter(), hits::put)
        .thenCombine(client.tableMisses(), (_, misses) -> sum(hits, misses));
  }

  private synchronized Map<DropCause, Long> sum(Map<Flow, Long> hits, Map<Integer, Long> misses) {
    hits.keySet().removeIf(fixture -> DropCause.of(fixture).isEmpty());
    hits.forEach(
        (fixture, packets) -> {
          long before = lastRead.getOrDefault(fixture, 0L);
          byFixtures.merge(
              DropCause.of(fixture).orElseThrow(),
              packets < before ? packets : packets - before,
              Long::sum);
        });
    lastRead = hits;
    var all = new EnumMap<>(byFixtures);
    misses.forEach(
        (table, packets) ->
            DropCause.ofMissIn(table).ifPresent(cause -> all.merge(cause, packets, Long::sum)));
    return all;
  }
}
