package dev.hitless.agent.server.device;

import com.google.gson.JsonElement;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.pipeline.FragmentBan;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps any one tenant from filling the store in which Open vSwitch's user-space tracker holds the
 * fragments of incomplete datagrams for all zones. Nothing can be taken out of it, so what a banned
 * zone has there is added to its limit until that expires. See
 * journal/decisions/fragment-floods.md.
 */
final class FragmentStore implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(FragmentStore.class);

  private static final Duration PERIOD = Duration.ofMillis(100);

  /** A fragment is held for 15 s. */
  private static final Duration BAN = Duration.ofSeconds(30);

  /** When the zones that are not banned hold more, the one that holds most is banned. */
  private static final int CROWDED = 1_000;

  /** From here on a sender that holds over {@link #SENDERS_SHARE} is banned, to spare its zone. */
  private static final int FILLING = 600;

  private static final int SENDERS_SHARE = 200;

  /** What those zones may hold. Two floods at once leave a little of the largest limit. */
  private static final int ROOM = 2_400;

  /** Open vSwitch allows no more. */
  private static final int MAX_LIMIT = 5_000;

  private static final String STATUS = "dpctl/ipf-get-status";
  private static final Pattern LIMIT = Pattern.compile("max num frags \\(v4/v6\\): (\\d+)");
  private static final Pattern TOTAL = Pattern.compile("num frag: (\\d+)");
  private static final Pattern DATAGRAM =
      Pattern.compile("src=([^,]+),.*zone=(\\d+),.*num_fragments=(\\d+)");

  private final SwitchId id;
  private final Path controlSocket;
  private final String datapath;
  private final AtomicBoolean started = new AtomicBoolean();
  private final Map<FragmentBan, Long> bannedAtNanos = new HashMap<>();
  private volatile Consumer<Event> listener = _ -> {};
  private volatile boolean closed;

  FragmentStore(SwitchId id, Path controlSocket, String datapath) {
    this.id = id;
    this.controlSocket = controlSocket;
    this.datapath = datapath;
  }

  void setListener(Consumer<Event> next) {
    listener = next;
  }

  /** For a switch on which some tenant has a zone. Returns at once. */
  void watch() {
    if (!started.getAndSet(true)) {
      Thread.startVirtualThread(this::watchUntilClosed);
    }
  }

  private void watchUntilClosed() {
    try (var control = new JsonRpc(controlSocket)) {
      boolean hadBans = true; // The last agent may have left some.
      while (!closed) {
        Optional<String> status = status(control, datapath);
        if (status.isEmpty()) {
          return; // The kernel's datapath has no such store.
        }
        int limit = Math.min(MAX_LIMIT, ROOM + updateBans(control, number(TOTAL, status.get())));
        if (hadBans || !bannedAtNanos.isEmpty()) {
          listener.accept(new Event.FragmentsBanned(Set.copyOf(bannedAtNanos.keySet())));
        }
        hadBans = !bannedAtNanos.isEmpty();
        // Until its ban has taken effect, a flood would fill the new room too.
        Thread.sleep(PERIOD);
        if (!closed && limit != number(LIMIT, status.get())) {
          control.call("dpctl/ipf-set-max-nfrags", datapath, Integer.toString(limit));
        }
      }
    } catch (IOException | InterruptedException e) {
      log.debug("{} no longer watches its store of fragments: {}", id, e.toString());
      started.set(false);
    }
  }

  /** Returns how many of the store's fragments are in banned zones, if it is crowded. */
  private int updateBans(JsonRpc control, int total) throws IOException {
    long now = System.nanoTime();
    bannedAtNanos.values().removeIf(since -> now - since > BAN.toNanos());
    if (total <= FILLING) {
      return 0;
    }
    var held = new HashMap<Integer, Integer>();
    var bySender = new HashMap<FragmentBan, Integer>();
    Matcher datagram = DATAGRAM.matcher(listDatagrams(control));
    while (datagram.find()) {
      int zone = Integer.parseInt(datagram.group(2));
      int count = Integer.parseInt(datagram.group(3));
      held.merge(zone, count, Integer::sum);
      address(datagram.group(1))
          .ifPresent(
              sender ->
                  bySender.merge(new FragmentBan(zone, Optional.of(sender)), count, Integer::sum));
    }
    bySender.keySet().removeAll(bannedAtNanos.keySet());
    bySender.values().removeIf(count -> count <= SENDERS_SHARE);
    bySender.forEach((sender, count) -> ban(sender, count, now));
    int all = sum(held);
    held.keySet().removeIf(zone -> bannedAtNanos.containsKey(FragmentBan.ofZone(zone)));
    while (sum(held) > CROWDED) {
      int zone = Collections.max(held.entrySet(), Map.Entry.comparingByValue()).getKey();
      ban(FragmentBan.ofZone(zone), held.getOrDefault(zone, 0), now);
      held.remove(zone);
    }
    return all - sum(held);
  }

  /** Empty for one that no rule could name. */
  private static Optional<Prefix> address(String text) {
    try {
      return Optional.of(Prefix.parse(text));
    } catch (InvalidPolicyException unnameable) {
      return Optional.empty();
    }
  }

  private void ban(FragmentBan fragments, int waiting, long nowNanos) {
    bannedAtNanos.put(fragments, nowNanos);
    log.warn(
        "{} bans the IP fragments of {} in zone {} from its tracker for {} s, since {} of them wait for the rest of their datagrams",
        id,
        fragments.sender().map(String::valueOf).orElse("all senders"),
        fragments.zone(),
        BAN.toSeconds(),
        waiting);
  }

  /** Open vSwitch 3.1 takes only one argument, and so can list only a sole datapath's. */
  private String listDatagrams(JsonRpc control) throws IOException {
    Optional<String> list = status(control, "-m", datapath);
    return list.isPresent() ? list.get() : status(control, "-m").orElse("");
  }

  private static Optional<String> status(JsonRpc control, Object... arguments) throws IOException {
    control.send(STATUS, arguments);
    return control.receive(STATUS).map(JsonElement::getAsString);
  }

  private static int sum(Map<Integer, Integer> held) {
    return held.values().stream().mapToInt(Integer::intValue).sum();
  }

  private static int number(Pattern pattern, String status) throws IOException {
    Matcher found = pattern.matcher(status);
    if (!found.find()) {
      throw new IOException("Open vSwitch's answer lacks " + pattern);
    }
    return Integer.parseInt(found.group(1));
  }

  @Override
  public void close() {
    closed = true;
  }
}
