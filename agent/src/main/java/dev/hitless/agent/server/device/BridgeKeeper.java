package dev.hitless.agent.server.device;

import static java.util.stream.Collectors.joining;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.server.device.BridgeSettings.Flaw;
import dev.hitless.policy.SwitchId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a bridge's settings safe, as the core keeps its flows right. */
final class BridgeKeeper {
  private static final Logger log = LoggerFactory.getLogger(BridgeKeeper.class);
  private static final String COMMITS_HELD = "hitless-commits-held";

  private final SwitchId id;
  private final List<Event> untold = new ArrayList<>();
  private @Nullable Consumer<Event> listener;
  private List<Flaw> known = List.of();
  private Event.RestartAnnounced restart = Event.RestartAnnounced.NONE;

  BridgeKeeper(SwitchId id) {
    this.id = id;
  }

  /** Throws {@link UnfitSwitchException} if it is unsafe, and no agent has served it so far. */
  void admit(BridgeSettings bridge) throws IOException {
    if (!bridge.flaws().isEmpty() && !bridge.mayBeRepairedAs(id)) {
      throw new UnfitSwitchException(
          bridge.flaws().stream().map(Flaw::toString).collect(joining("; ")));
    }
    keep(bridge);
  }

  /** For one thread at a time. */
  void keep(BridgeSettings bridge) throws IOException {
    tellOfInterfaces();
    if (!restart.equals(bridge.restart())) {
      restart = bridge.restart();
      tell(restart);
    }
    note(bridge.flaws());
    if (!bridge.flaws().isEmpty() && bridge.mayBeRepairedAs(id)) {
      bridge.repair();
      log.warn("The agent has put the settings of {} right", id);
      note(List.of());
    }
    disableInBand(bridge);
  }

  /** If this fails, hitless-restart-ovs gives up before it has stopped anything. */
  void permitRestart(BridgeSettings bridge, long restartId) {
    List<List<?>> noting =
        List.of(
            Ovsdb.delete("external_ids", COMMITS_HELD),
            Ovsdb.insert("external_ids", COMMITS_HELD, Long.toString(restartId)));
    try {
      bridge
          .database()
          .transact(List.of(Ovsdb.mutate("Bridge", Ovsdb.named(bridge.name()), noting)));
    } catch (IOException e) {
      log.warn("Can't note that {} is ready for its restart: {}", id, e.getMessage());
    }
  }

  /** It also hears what has happened so far. */
  synchronized void setListener(Consumer<Event> next) {
    listener = next;
    untold.forEach(next);
    untold.clear();
  }

  /** A listener that is yet to come reads them anyway. */
  private synchronized void tellOfInterfaces() {
    if (listener != null) {
      listener.accept(new Event.InterfacesChanged());
    }
  }

  private synchronized void note(List<Flaw> flaws) {
    if (!flaws.equals(known)) {
      known = flaws;
      flaws.forEach(flaw -> log.error("Switch {} has been set up wrongly: {}", id, flaw.problem()));
      tell(new Event.BridgeJudged(flaws.stream().map(Flaw::kind).distinct().toList()));
    }
  }

  private synchronized void tell(Event event) {
    if (listener == null) {
      untold.add(event);
    } else {
      listener.accept(event);
    }
  }

  /** Any host could use those flows, by writing that address into its packets. */
  private void disableInBand(BridgeSettings bridge) {
    try {
      bridge.disableInBand();
    } catch (IOException e) {
      log.error(
          "Hidden flows of {} may let a host past every rule ({}). Run: ovs-vsctl set bridge {}"
              + " other_config:disable-in-band=true",
          id,
          e.getMessage(),
          bridge.name());
    }
  }
}
