package dev.hitless.controller.core.links;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.api.LinkStatus.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The faults that each connected agent has last reported of its links. */
public final class LinkStates {
  private static final long LOG_EVERY_MS = 10_000;
  private static final int MAX_ALARMS = 10;

  /** An agent that is only being started again is back by then. */
  private static final long AGENT_RESTART_MS = 3_000;

  private static final Set<State> DEAD = Set.of(State.NO_CARRIER, State.BFD_DOWN);

  /** More switches than this have unproven links only while much of the fabric is starting. */
  private static final int MAX_SWITCHES_COMPILED_AROUND = 500;

  private final LedgerReplica replica;
  private final Outbox out;
  private final LinkEvidence evidence;
  private final Set<SwitchId> heard = new HashSet<>();
  private final SortedMap<SwitchId, SortedMap<Integer, State>> faults = new TreeMap<>();

  /**
   * Those of them that are worth an alarm. While a large fabric starts, all its links have a fault.
   */
  private final SortedMap<SwitchId, SortedMap<Integer, State>> alarming = new TreeMap<>();

  /** The switches that keep their links' BFD down until they have routes over those links. */
  private final Set<SwitchId> withholdingBfd = new HashSet<>();

  private final Map<SwitchId, Set<Integer>> downOnlyByBfd = new HashMap<>();

  private final Map<SwitchId, List<Integer>> openLinks = new HashMap<>();

  private final Set<Port> justFailed = new HashSet<>();

  private SortedMap<Port, State> lastDown = Collections.emptySortedMap();
  private Fabric downIn = Fabric.EMPTY;
  private long downChanges;

  /** Null once an agent has come or gone. */
  private @Nullable UnusableLinks unusable;

  private @Nullable Ledger unusableIn;
  private long unusableRevision;

  private long changes;
  private long loggedChanges;
  private long nextLogMs;
  private List<String> logged = List.of();

  public LinkStates(LedgerReplica replica, Outbox out) {
    this.replica = replica;
    this.out = out;
    evidence = new LinkEvidence(out);
  }

  public LinkEvidence evidence() {
    return evidence;
  }

  public void onReport(SwitchId id, Cabling cabling) {
    unusable = heard.add(id) ? null : unusable;
    changes +=
        (cabling.getWithholdsBfd() ? withholdingBfd.add(id) : withholdingBfd.remove(id)) ? 1 : 0;
    SortedMap<Integer, State> now = LinkFaults.in(cabling);
    Set<Integer> ports =
        replica.ledger().fabric().find(id).map(on -> on.links().keySet()).orElse(Set.of());
    now.keySet().retainAll(ports);
    evidence.onReport(id, cabling, ports);
    var onlyBfd = new HashSet<>(now.keySet());
    if (!onlyBfd.isEmpty()) {
      onlyBfd.removeAll(LinkFaults.apartFromBfdIn(cabling).keySet());
    }
    changes += onlyBfd.equals(downOnlyByBfd.getOrDefault(id, Set.of())) ? 0 : 1;
    downOnlyByBfd.compute(id, (_, _) -> onlyBfd.isEmpty() ? null : onlyBfd);
    SortedMap<Integer, State> before = now.isEmpty() ? faults.remove(id) : faults.put(id, now);
    alarming.compute(id, (_, _) -> Collections.disjoint(now.values(), DEAD) ? null : now);
    changes += now.equals(before == null ? Map.of() : before) ? 0 : 1;
    now.forEach(
        (port, state) -> {
          if (DEAD.contains(state) && (before == null || !before.containsKey(port))) {
            Fabric.LinkEnd link = replica.ledger().fabric().require(id).links().get(port);
            justFailed.add(nameOf(new Port(id, port), Objects.requireNonNull(link)));
          }
        });
  }

  /** By {@linkplain #nameOf name}, those that have died since the last call, even if now back. */
  public Set<Port> takeJustFailed() {
    Set<Port> taken = Set.copyOf(justFailed);
    justFailed.clear();
    return taken;
  }

  /** The other end's agent goes on reporting the link. */
  public void onLost(SwitchId id) {
    unusable = heard.remove(id) ? null : unusable;
    evidence.onLost(id);
    openLinks.remove(id);
    changes += withholdingBfd.remove(id) ? 1 : 0;
    alarming.remove(id);
    downOnlyByBfd.remove(id);
    changes += faults.remove(id) == null ? 0 : 1;
  }

  /** Rises whenever a fault comes or goes. */
  public long changes() {
    return changes;
  }

  /** By {@linkplain #nameOf name}. It is immutable, and the same until a fault comes or goes. */
  @SuppressWarnings("ReferenceEquality")
  public SortedMap<Port, State> down() {
    if (downChanges != changes || downIn != replica.ledger().fabric()) {
      downChanges = changes;
      downIn = replica.ledger().fabric();
      lastDown = Collections.unmodifiableSortedMap(byLink(faults));
    }
    return lastDown;
  }

  private SortedMap<Port, State> byLink(SortedMap<SwitchId, SortedMap<Integer, State>> bySwitch) {
    var down = new TreeMap<Port, State>();
    Fabric fabric = replica.ledger().fabric();
    bySwitch.forEach(
        (id, byPort) ->
            byPort.forEach(
                (port, state) ->
                    fabric
                        .find(id)
                        .map(on -> on.links().get(port))
                        .filter(link -> !isOnlyWithheld(id, port, link))
                        .ifPresent(
                            link ->
                                down.merge(
                                    nameOf(new Port(id, port), link), state, LinkFaults::graver))));
    return down;
  }

  private boolean isOnlyWithheld(SwitchId at, int port, Fabric.LinkEnd link) {
    return (withholdingBfd.contains(at) || withholdingBfd.contains(link.peer().switchId()))
        && downOnlyByBfd.getOrDefault(at, Set.of()).contains(port);
  }

  /** It is worked out again only after a link, an agent or the ledger's lists have changed. */
  @SuppressWarnings("ReferenceEquality")
  public UnusableLinks unusable() {
    Ledger ledger = replica.ledger();
    SortedMap<Port, State> down = down();
    if (unusable == null
        || unusable.down() != down
        || unusableIn != ledger
        || unusableRevision != ledger.adminRevision()) {
      unusableIn = ledger;
      unusableRevision = ledger.adminRevision();
      unusable = unusableWith(down, ImmutableSet.copyOf(ledger.isolations().all().keySet()));
    }
    return unusable;
  }

  private UnusableLinks unusableWith(SortedMap<Port, State> down, Set<SwitchId> isolated) {
    SortedMap<Port, SwitchId> awaiting = findAwaitingAgents();
    var closed = new ArrayList<>(awaiting.keySet());
    isolated.forEach(id -> closed.addAll(linksOf(id)));
    Set<Port> all = ImmutableSet.copyOf(Iterables.concat(down.keySet(), closed));
    Set<Port> faulty = Maps.filterValues(down, state -> state != State.UNPROVEN).keySet();
    Set<Port> avoided =
        faults.size() > MAX_SWITCHES_COMPILED_AROUND
            ? ImmutableSet.copyOf(Iterables.concat(faulty, closed))
            : all;
    return new UnusableLinks(down, awaiting, isolated, all, avoided);
  }

  /** By {@linkplain #nameOf name}. */
  public List<Port> linksOf(SwitchId id) {
    return linksOf(replica.ledger().fabric().require(id));
  }

  public static List<Port> linksOf(Fabric.Switch on) {
    return on.links().entrySet().stream()
        .map(link -> nameOf(new Port(on.id(), link.getKey()), link.getValue()))
        .toList();
  }

  /** A link is named by the end that sorts first. */
  public static Port nameOf(Port end, Fabric.LinkEnd link) {
    return end.compareTo(link.peer()) < 0 ? end : link.peer();
  }

  public LinkSnapshot snapshot() {
    Fabric fabric = replica.ledger().fabric();
    var down = new TreeMap<>(down());
    for (SwitchId id : heard) {
      closedByLedger(id)
          .forEach(
              (port, link) -> down.putIfAbsent(nameOf(new Port(id, port), link), State.DISTRUSTED));
    }
    unusable()
        .awaitingAgents()
        .keySet()
        .forEach(link -> down.putIfAbsent(link, State.AWAITS_AGENT));
    return new LinkSnapshot(fabric, Set.copyOf(heard), down);
  }

  /**
   * By {@linkplain #nameOf name}, the links that only a silent agent can open, each with its
   * switch. They answer, so the far agent takes them for up. One that has yet to confirm a closing
   * may have left its link open all along.
   */
  private SortedMap<Port, SwitchId> findAwaitingAgents() {
    Ledger ledger = replica.ledger();
    var links = new TreeMap<Port, SwitchId>();
    for (SwitchId id : ledger.unready()) {
      if (!heard.contains(id)
          && !ledger.distrusts(id)
          && !ledger.isolatedSwitches().closing().contains(id)) {
        ledger
            .fabric()
            .require(id)
            .links()
            .forEach(
                (port, link) -> {
                  var end = new Port(id, port);
                  if (ledger.isUnready(id, port) && !ledger.closes(end, link)) {
                    links.put(nameOf(end, link), id);
                  }
                });
      }
    }
    return Collections.unmodifiableSortedMap(links);
  }

  /** As its hello shows them, or a survey that it has taken. */
  public void onOpenLinks(SwitchId id, List<Integer> ports) {
    openLinks.put(id, ports);
  }

  /** Its agent reports no fault of these. A hold or a quarantine may keep the order from it. */
  public Map<Integer, Fabric.LinkEnd> closedByLedger(SwitchId id) {
    Ledger ledger = replica.ledger();
    var closed = new HashMap<Integer, Fabric.LinkEnd>();
    ledger.fabric().find(id).ifPresent(on -> closed.putAll(on.links()));
    closed
        .entrySet()
        .removeIf(link -> !ledger.closes(new Port(id, link.getKey()), link.getValue()));
    closed.keySet().removeAll(openLinks.getOrDefault(id, List.of()));
    return closed;
  }

  /** Links that are silent or miswired have alarms of their own, and every link starts unproven. */
  public List<String> alarms() {
    SortedMap<Port, State> dead = byLink(alarming);
    dead.values().retainAll(DEAD);
    dead.keySet().removeIf(this::leadsToIsolatedSwitch);
    var alarms = new ArrayList<String>();
    dead.entrySet().stream()
        .limit(MAX_ALARMS)
        .forEach(each -> alarms.add(describe(each.getKey(), each.getValue())));
    if (dead.size() > MAX_ALARMS) {
      alarms.add(
          "%d more links are down. See: hitless link list --down"
              .formatted(dead.size() - MAX_ALARMS));
    }
    findAwaitingAgents().values().stream()
        .distinct()
        .filter(id -> evidence.silentForMs(id) >= AGENT_RESTART_MS)
        .limit(MAX_ALARMS)
        .map(
            ("%1$s keeps a link closed that it could open, since its agent is silent. Tenants whose"
                    + " own rules cross that link lose their packets. Start the agent. See: hitless link list --down --switch %1$s")
                ::formatted)
        .forEach(alarms::add);
    return alarms;
  }

  /** The isolation is shown in its place. */
  private boolean leadsToIsolatedSwitch(Port end) {
    Ledger ledger = replica.ledger();
    Fabric.LinkEnd link = ledger.fabric().require(end.switchId()).links().get(end.number());
    return ledger.isolations().all().containsKey(end.switchId())
        || ledger.isolations().all().containsKey(Objects.requireNonNull(link).peer().switchId());
  }

  private String describe(Port end, State state) {
    Fabric.LinkEnd link =
        replica.ledger().fabric().require(end.switchId()).links().get(end.number());
    return "the link between %s and %s is %s. Check the cable and both switches"
        .formatted(end, Objects.requireNonNull(link).peer(), LinkFaults.describe(state));
  }

  /** Logs the links that have gone down, but not so often that one which flaps fills the log. */
  public void flush() {
    evidence.flush();
    if (loggedChanges != changes && out.nowMs() >= nextLogMs) {
      loggedChanges = changes;
      List<String> before = logged;
      logged = alarms();
      List<String> fresh = logged.stream().filter(alarm -> !before.contains(alarm)).toList();
      fresh.forEach(alarm -> out.emit(new Effect.LinkDown(alarm)));
      nextLogMs = out.nowMs() + (fresh.isEmpty() ? LOG_EVERY_MS / 100 : LOG_EVERY_MS);
    }
  }
}
