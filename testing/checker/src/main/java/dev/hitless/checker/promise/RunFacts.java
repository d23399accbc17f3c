package dev.hitless.checker.promise;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.Event.Outage;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Fabric;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What must be known of the whole run before any tenant can be judged. Parts are added side by
 * side, and it is read only after the last.
 */
final class RunFacts {
  private final Fabric fabric;
  private final Map<String, List<Outage>> outages = new ConcurrentHashMap<>();
  private final Set<String> switchesRead = ConcurrentHashMap.newKeySet();
  private final Map<Attachment, String> firstUsers = new ConcurrentHashMap<>();
  private final Map<Attachment, Set<String>> sharers = new ConcurrentHashMap<>();
  private final Set<String> entangled = ConcurrentHashMap.newKeySet();

  RunFacts(Fabric fabric) {
    this.fabric = fabric;
  }

  void add(List<Event> part) {
    for (Event event : part) {
      switch (event) {
        case Event.Loaded loaded -> addUses(loaded.change());
        case Event.Submitted submitted -> addUses(submitted.change());
        case Event.Probe probe -> addUse(probe.entry(), probe.tenant());
        case Event.TablesRead read -> switchesRead.add(read.switchId());
        case Outage outage ->
            outages
                .computeIfAbsent(outage.switchId(), _ -> new CopyOnWriteArrayList<>())
                .add(outage);
        default -> {}
      }
    }
  }

  Fabric fabric() {
    return fabric;
  }

  List<Outage> outagesOf(String switchId) {
    return outages.getOrDefault(switchId, List.of());
  }

  boolean wasRead(String switchId) {
    return switchesRead.contains(switchId);
  }

  /** The attachments that several tenants claimed or probed, and those tenants. */
  Map<Attachment, Set<String>> sharers() {
    return sharers;
  }

  /**
   * Whether it can only be judged together with the tenants that it shares attachments or peers
   * with.
   */
  boolean isEntangled(String tenant) {
    return entangled.contains(tenant);
  }

  private void addUses(Change change) {
    for (Entry entry : change.put()) {
      if (entry instanceof Attachment attachment) {
        addUse(attachment.identity(), change.tenant());
        if (!attachment.peer().isEmpty()) {
          entangled.addAll(List.of(change.tenant(), attachment.peer()));
        }
      }
    }
  }

  private void addUse(Attachment attachment, String tenant) {
    String first = firstUsers.computeIfAbsent(attachment, _ -> tenant);
    if (!first.equals(tenant)) {
      List<String> both = List.of(first, tenant);
      entangled.addAll(both);
      synchronized (sharers) {
        sharers.computeIfAbsent(attachment, _ -> new TreeSet<>()).addAll(both);
      }
    }
  }
}
