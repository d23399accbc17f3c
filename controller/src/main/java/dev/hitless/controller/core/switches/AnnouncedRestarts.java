package dev.hitless.controller.core.switches;

import com.google.common.collect.Sets;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.switches.RestartNotes.Note;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.CommitsHeld;
import dev.hitless.wire.agent.Order;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The switches whose Open vSwitch is being restarted while the kernel forwards by its cached flows.
 * No cached flow covers a new stamp, so a tenant whose packets cross one must not commit meanwhile,
 * even if the commit leaves that switch alone. What an agent has said outlasts its stream, which
 * ends with the daemon.
 */
public final class AnnouncedRestarts {
  /** By then the neighbours' BFD has given up too. */
  private static final long MAX_MS = 120_000;

  private record Announced(Note note, long untilMs) {}

  private record Told(StreamId stream, Epoch epoch) {}

  private final LedgerReplica replica;
  private final Outbox out;
  private final Function<SwitchId, Optional<StreamId>> streams;
  private final RestartNotes notes;

  /** What the agents have said here, and what the ledger has. Either holds commits back. */
  private final SortedMap<SwitchId, Announced> heard = new TreeMap<>();

  private final SortedMap<SwitchId, Announced> noted = new TreeMap<>();
  private final Map<SwitchId, Told> told = new HashMap<>();

  /** The restarts that may have been let begin. */
  private final Map<SwitchId, Note> permitted = new HashMap<>();

  AnnouncedRestarts(
      LedgerReplica replica, Outbox out, Function<SwitchId, Optional<StreamId>> streams) {
    this.replica = replica;
    this.out = out;
    this.streams = streams;
    notes = new RestartNotes(replica);
  }

  /** Returns whether a commit may have been waiting for this. */
  boolean onReport(SwitchId id, Cabling cabling) {
    if (cabling.getRestart() == Cabling.Restart.NO_RESTART) {
      told.remove(id);
      return heard.remove(id) != null;
    }
    var note = new Note(cabling.getRestart(), cabling.getRestartId());
    if (!has(heard, id, note)) {
      told.remove(id);
      heard.put(id, new Announced(note, out.nowMs() + MAX_MS));
    }
    return false;
  }

  /** Takes up the ledger's notes. Returns whether a commit may have been waiting for this. */
  boolean followLedger() {
    boolean hasEnded = notes.readIfChanged().map(this::takeUp).orElse(false);
    permitted.keySet().removeIf(id -> !includes(id));
    // The owners need no word from a controller that has no shard, and this one may get some later.
    if (!noted.isEmpty() && replica.ownedShards().isEmpty()) {
      noted.forEach((id, announced) -> permitted.put(id, announced.note()));
    }
    return hasEnded;
  }

  private boolean takeUp(SortedMap<SwitchId, Note> present) {
    boolean hasEnded = noted.keySet().retainAll(present.keySet());
    present.forEach(
        (id, note) -> {
          if (!has(noted, id, note)) {
            noted.put(id, new Announced(note, out.nowMs() + MAX_MS));
          }
        });
    return hasEnded;
  }

  /** Makes the ledger say what the agents that are connected do. */
  private void record() {
    for (SwitchId id : Sets.union(heard.keySet(), noted.keySet())) {
      boolean isConnected = streams.apply(id).isPresent();
      if (isConnected && isOn(heard, id)) {
        Note note = Objects.requireNonNull(heard.get(id)).note();
        if (!has(noted, id, note)) {
          notes.write(id, Optional.of(note), out.nowMs());
        }
      } else if (noted.containsKey(id)
          && (!isOn(noted, id) || (isConnected && !heard.containsKey(id)))
          && !replica.ownedShards().isEmpty()) {
        notes.write(id, Optional.empty(), out.nowMs());
      }
    }
  }

  /**
   * Tells each agent when its restart may begin. It is said again in each epoch, since a shard may
   * bring a flip with it.
   *
   * @param mayFlipAcross whether a tenant that depends on that switch is about to get a new stamp
   */
  void confirm(Predicate<SwitchId> mayFlipAcross) {
    Ownership ownership = replica.ledger().ownership();
    if ((heard.isEmpty() && noted.isEmpty())
        || !Feature.CONFIRMED_RESTARTS.isOnAt(ownership.level())) {
      return;
    }
    // A ledger that is held may be the wrong one, and takes no commit anyway.
    boolean isHeld = replica.ledger().quarantines().isHeld();
    if (!isHeld) {
      record();
    }
    heard.forEach(
        (id, announced) -> {
          Told now = streams.apply(id).map(on -> new Told(on, ownership.epoch())).orElse(null);
          if (now != null
              && !now.equals(told.get(id))
              && isOn(heard, id)
              && (isHeld || has(noted, id, announced.note()))
              && !mayFlipAcross.test(id)) {
            permitted.put(id, announced.note());
            told.put(id, now);
            var held =
                CommitsHeld.newBuilder()
                    .setRestartId(announced.note().id())
                    .setEpoch(now.epoch().value())
                    .setController(replica.self().value())
                    .addAllOwners(
                        ownership.owners().stream().map(ControllerId::value).distinct().toList());
            out.emit(
                new Effect.TellAgent(
                    now.stream(), Order.newBuilder().setCommitsHeld(held).build()));
          }
        });
  }

  boolean includes(SwitchId id) {
    return isOn(heard, id) || isOn(noted, id);
  }

  /** Whether its daemon may be away by now, so that it is too late to finish a flip. */
  public boolean mayHaveBegun(SwitchId id) {
    return streams.apply(id).isEmpty()
        || (permitted.get(id) instanceof Note note
            && (has(heard, id, note) || has(noted, id, note)));
  }

  /** Those at which that policy's packets would be dropped if it got a new stamp now. */
  public List<SwitchId> inTheWayOf(Policy policy) {
    if (heard.isEmpty() && noted.isEmpty()) {
      return List.of();
    }
    return Stream.concat(heard.entrySet().stream(), noted.entrySet().stream())
        .filter(each -> out.nowMs() < each.getValue().untilMs())
        .filter(
            each ->
                !policy.sliceOn(each.getKey()).isEmpty()
                    || (each.getValue().note().kind() == Cabling.Restart.ON_ROUTES
                        && policy.usesUnderlay()))
        .map(Map.Entry::getKey)
        .distinct()
        .toList();
  }

  private boolean isOn(Map<SwitchId, Announced> restarts, SwitchId id) {
    return restarts.get(id) instanceof Announced announced && out.nowMs() < announced.untilMs();
  }

  private static boolean has(Map<SwitchId, Announced> restarts, SwitchId id, Note note) {
    return restarts.get(id) instanceof Announced announced && announced.note().equals(note);
  }
}
