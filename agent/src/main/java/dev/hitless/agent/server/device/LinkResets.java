package dev.hitless.agent.server.device;

import dev.hitless.agent.core.Event;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads how often Open vSwitch has seen each interface's carrier change since it started. */
final class LinkResets {
  static final String COLUMN = "link_resets";

  private static final String IDS = "external_ids";

  /** By hitless-restart-ovs. It stays until that runs again. */
  private static final String LOST_IN_RESTART = "hitless-lost-carrier";

  private static final Logger log = LoggerFactory.getLogger(LinkResets.class);

  private final BridgeInterfaces interfaces;
  private final boolean followsRestart;
  private final Set<Integer> toldAsLost = new HashSet<>();
  private volatile @Nullable Consumer<Event> listener;
  private @Nullable Consumer<Event> lastListener;

  LinkResets(BridgeInterfaces interfaces, boolean followsRestart) {
    this.followsRestart = followsRestart;
    this.interfaces = interfaces;
  }

  /** Returns at once. If the database is down, the {@link BridgeWatch} reads on its return. */
  void setListener(Consumer<Event> next) {
    listener = next;
    Thread.startVirtualThread(
        () -> {
          try {
            read();
          } catch (IOException e) {
            log.debug("Can't count the changes of carrier at {}", interfaces.id(), e);
          }
        });
  }

  synchronized void read() throws IOException {
    Consumer<Event> told = listener;
    if (told == null) {
      return;
    }
    if (!told.equals(lastListener)) {
      lastListener = told;
      toldAsLost.clear();
    }
    var lost = new HashSet<Integer>();
    var counts = new HashMap<Integer, Long>();
    for (Ovsdb.Row row : interfaces.rows(List.of("ofport", COLUMN, IDS))) {
      Optional<Integer> port = row.optional("ofport").map(Integer::valueOf);
      Optional<Long> changes = row.optional(COLUMN).map(Long::valueOf);
      if (followsRestart && row.map(IDS).containsKey(LOST_IN_RESTART)) {
        port.filter(toldAsLost::add).ifPresent(lost::add);
      }
      if (port.isPresent() && changes.isPresent()) {
        counts.put(port.get(), Event.CarriersCounted.count(row.id(), changes.get()));
      }
    }
    told.accept(new Event.CarriersMissed(lost));
    told.accept(new Event.CarriersCounted(counts, 0));
  }
}
