package dev.hitless.agent.server.device;

import com.google.gson.JsonElement;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Open vSwitch how many connections each tenant's zone has, since it tells of no full one. */
final class ConnectionCounts implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(ConnectionCounts.class);

  private static final Duration PERIOD = Duration.ofSeconds(3);

  /** A zone that refuses connections is often a little below its limit, as old ones expire. */
  private static final int FULL_PERCENT = 98;

  private static final String COMMAND = "dpctl/ct-get-limits";
  private static final Pattern ZONE = Pattern.compile("zone=(\\d+),limit=(\\d+),count=(\\d+)");

  private final SwitchId id;
  private final ZoneLimits limits;
  private final Map<Integer, TenantNumber> owners = new ConcurrentHashMap<>();
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile Consumer<Event> listener = _ -> {};
  private volatile Map<TenantNumber, Long> counts = Map.of();
  private volatile boolean closed;
  private Set<TenantNumber> full = Set.of();

  ConnectionCounts(SwitchId id, ZoneLimits limits) {
    this.id = id;
    this.limits = limits;
  }

  void setListener(Consumer<Event> next) {
    listener = next;
  }

  /** As of a few seconds ago. */
  Map<TenantNumber, Long> byTenant() {
    return counts;
  }

  /** Returns at once. */
  void add(List<Zones.Use> zones) {
    zones.forEach(use -> owners.put(use.zone(), use.tenant()));
    if (!zones.isEmpty() && !started.getAndSet(true)) {
      Thread.startVirtualThread(this::watchUntilClosed);
    }
  }

  void keepOnly(List<Zones.Use> zones) {
    owners.keySet().retainAll(zones.stream().map(Zones.Use::zone).collect(Collectors.toSet()));
    add(zones);
  }

  private void watchUntilClosed() {
    try {
      for (Thread.sleep(PERIOD); !closed; Thread.sleep(PERIOD)) {
        try (var control = new JsonRpc(limits.controlSocket())) {
          count(control);
        } catch (IOException e) {
          log.debug("{} didn't say how many connections it tracks: {}", id, e.toString());
        }
      }
    } catch (InterruptedException _) {
      started.set(false);
    }
  }

  private void count(JsonRpc control) throws IOException {
    Map<Integer, TenantNumber> asked = Map.copyOf(owners);
    var found = new HashMap<TenantNumber, Long>();
    var nowFull = new HashSet<TenantNumber>();
    for (List<String> zones :
        asked.keySet().stream()
            .map(String::valueOf)
            .gather(Gatherers.windowFixed(ZoneLimits.ZONES_PER_CALL))
            .toList()) {
      control.send(COMMAND, limits.datapath(), "zone=" + String.join(",", zones));
      Matcher line =
          ZONE.matcher(control.receive(COMMAND).map(JsonElement::getAsString).orElse(""));
      while (line.find()) {
        if (asked.get(Integer.parseInt(line.group(1))) instanceof TenantNumber tenant) {
          long limit = Long.parseLong(line.group(2));
          long count = Long.parseLong(line.group(3));
          found.merge(tenant, count, Long::sum);
          if (limit > 0 && 100 * count >= FULL_PERCENT * limit) {
            nowFull.add(tenant);
          }
        }
      }
    }
    counts = found;
    if (!nowFull.equals(full)) {
      report(nowFull, found);
    }
  }

  private void report(Set<TenantNumber> nowFull, Map<TenantNumber, Long> found) {
    for (TenantNumber tenant : nowFull) {
      if (!full.contains(tenant)) {
        log.warn(
            "{} tracks {} connections of tenant number {}, whose zone is full. Further ones get no replies",
            id,
            found.get(tenant),
            tenant.value());
      }
    }
    full = nowFull;
    listener.accept(new Event.TrackersFull(Set.copyOf(nowFull)));
  }

  @Override
  public void close() {
    closed = true;
  }
}
