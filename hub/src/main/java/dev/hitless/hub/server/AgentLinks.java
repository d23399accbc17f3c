package dev.hitless.hub.server;

import dev.hitless.hub.core.PartPace;
import dev.hitless.wire.agent.Orders;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The streams of all agents. Confined to the hub's loop. */
final class AgentLinks {
  /** The links are checked a part at a time, so that their signs of life come in no burst. */
  static final Duration PART_PERIOD = Duration.ofMillis(25);

  private static final int PARTS = (int) Duration.ofSeconds(1).dividedBy(PART_PERIOD);

  /** Of orders that wait for slow agents, all together. */
  private static final long MAX_BACKLOG_BYTES = Runtime.getRuntime().maxMemory() / 3;

  private final List<Map<Long, AgentLink>> parts =
      Stream.<Map<Long, AgentLink>>generate(HashMap::new).limit(PARTS).toList();
  private final PartPace pace = new PartPace(PART_PERIOD.toNanos(), PARTS / 2, System.nanoTime());
  private long checkedParts;
  private long sentBytes;

  void add(AgentLink link) {
    partOf(link.id()).put(link.id(), link);
  }

  void remove(AgentLink link) {
    partOf(link.id()).remove(link.id());
  }

  int count() {
    return parts.stream().mapToInt(Map::size).sum();
  }

  private Map<Long, AgentLink> partOf(long id) {
    return parts.get((int) (id % PARTS));
  }

  void send(long id, Orders orders) {
    AgentLink link = partOf(id).get(id);
    if (link != null) {
      link.send(orders);
      sentBytes += orders.getSerializedSize();
    }
    if (sentBytes > MAX_BACKLOG_BYTES / 10) {
      sentBytes = 0;
      shedBacklog();
    }
  }

  /** The slowest agents dial again, and the controllers compute their writes anew. */
  private void shedBacklog() {
    long bytes = all().mapToLong(AgentLink::backlogBytes).sum();
    if (bytes <= MAX_BACKLOG_BYTES) {
      return;
    }
    var largestFirst =
        all()
            .map(link -> Map.entry(link, link.backlogBytes()))
            .sorted(Map.Entry.<AgentLink, Long>comparingByValue().reversed())
            .iterator();
    while (bytes > MAX_BACKLOG_BYTES && largestFirst.hasNext()) {
      var largest = largestFirst.next();
      largest.getKey().endAsTooSlow();
      bytes -= largest.getValue();
    }
  }

  private Stream<AgentLink> all() {
    return parts.stream().flatMap(part -> part.values().stream());
  }

  /** Called every {@link #PART_PERIOD}. */
  void checkDueParts() {
    for (int due = pace.takeDue(System.nanoTime()); due > 0; due--) {
      partOf(checkedParts++).values().forEach(AgentLink::check);
    }
  }
}
