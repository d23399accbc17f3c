package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Isolation.Stage;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.StoredAdmin;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Why each switch is isolated, and how far it has got on its way out or back. {@link
 * IsolatedSwitches} has what makes it safe to go on without them.
 */
public final class Isolations {
  /** Further attachments are bound as warily as those that a rollback brings back. */
  private static final int MAX_ADDED_PLACES = 4_096;

  private final SortedMap<SwitchId, Isolation> bySwitch = new TreeMap<>();

  Isolations(StoredAdmin stored) {
    stored.getIsolationsList().forEach(each -> bySwitch.put(new SwitchId(each.getSwitch()), each));
  }

  /** A live view. A switch that an eviction cut off below format level 11 may be missing. */
  public SortedMap<SwitchId, Isolation> all() {
    return Collections.unmodifiableSortedMap(bySwitch);
  }

  public Stage stageOf(SwitchId id) {
    return bySwitch.getOrDefault(id, Isolation.getDefaultInstance()).getStage();
  }

  /**
   * Whether it has come with other tables than it was isolated with, and is sent no slice. If they
   * are blank they then stay blank, so its links can open whatever commits it has missed.
   */
  public boolean isUnwritten(SwitchId id) {
    return bySwitch.get(id) instanceof Isolation isolation
        && isolation.getUnwritten()
        && !isolation.getMayHoldLostHistory();
  }

  /** Whether no isolation keeps packets away from it, or is about to. */
  public boolean isInUse(SwitchId id) {
    return stageOf(id) == Stage.IN || stageOf(id) == Stage.REFILLING;
  }

  public List<SwitchId> inStage(Stage stage) {
    return bySwitch.keySet().stream().filter(id -> stageOf(id) == stage).toList();
  }

  /** Another instance has been bound to a switch whose links are closed. */
  void noteUnwritten(SwitchId id) {
    bySwitch.computeIfPresent(id, (_, was) -> was.toBuilder().setUnwritten(true).build());
  }

  /** Its agent must still be told which attachments were added while it was away. */
  void beginRefill(SwitchId id) {
    bySwitch.computeIfPresent(
        id, (_, was) -> was.toBuilder().setStage(Stage.REFILLING).clearUnwritten().build());
  }

  /**
   * Takes a switch towards the stage that a record names.
   *
   * @param isCutOff whether its links are closed already
   * @return whether they must be closed now
   */
  boolean move(Isolation wanted, boolean isCutOff) {
    var id = new SwitchId(wanted.getSwitch());
    Stage from = stageOf(id);
    Stage to = stageAfter(from, wanted.getStage(), isCutOff);
    if (to == Stage.IN) {
      bySwitch.remove(id);
      return false;
    }
    Isolation.Builder next = bySwitch.getOrDefault(id, wanted).toBuilder().setStage(to);
    if (from == Stage.REFILLING && to != from) {
      next = wanted.toBuilder().setStage(to).addAllAddedPlaces(next.getAddedPlacesList());
    } else if (wanted.getStage() == Stage.LEAVING) {
      next.setCause(wanted.getCause()).setInstance(wanted.getInstance()).clearUnwritten();
    } else if (from == Stage.OUT && wanted.getStage() == Stage.OUT) {
      next.clearUnwritten();
    }
    bySwitch.put(id, next.build());
    return to != Stage.LEAVING && to != Stage.REFILLING && !isCutOff;
  }

  private static Stage stageAfter(Stage from, Stage wanted, boolean isCutOff) {
    return switch (wanted) {
      case LEAVING -> isCutOff ? Stage.AWAITING_REBOOT : Stage.LEAVING;
      case AWAITING_REBOOT -> from == Stage.LEAVING ? wanted : from;
      case OUT -> Stage.OUT;
      case RETURNING -> from == Stage.OUT ? wanted : from;
      // Only its tables can open its links.
      case IN -> isCutOff ? Stage.OUT : from == Stage.REFILLING ? from : Stage.IN;
      case REFILLING, UNRECOGNIZED -> from;
    };
  }

  void noteLostHistory(Collection<SwitchId> switches) {
    for (SwitchId id : List.copyOf(switches)) {
      bySwitch.computeIfPresent(
          id, (_, was) -> was.toBuilder().setMayHoldLostHistory(true).build());
    }
  }

  /**
   * Notes the attachments that a wave, which is being committed, adds on isolated switches. Those
   * of a rollback are not new, and must get the interfaces that they had. Returns whether any is.
   */
  boolean noteAdded(Wave wave, Policy before) {
    if (bySwitch.isEmpty()) {
      return false;
    }
    boolean isRollback =
        wave.steps().stream()
            .map(Step::getProvenance)
            .anyMatch(made -> made.hasRollbackTo() || made.getRerouted());
    boolean changed = false;
    for (SwitchId id : wave.touched()) {
      if (bySwitch.get(id) instanceof Isolation isolation) {
        Slice had = before.sliceOn(id);
        Set<Integer> places = new TreeSet<>(isolation.getAddedPlacesList());
        for (Attachment each : wave.result().sliceOn(id).attachments()) {
          if (!had.hasAttachment(each.port(), each.vlan())) {
            changed |=
                isRollback
                    ? places.remove(each.place())
                    : places.size() < MAX_ADDED_PLACES && places.add(each.place());
          }
        }
        bySwitch.put(
            id, isolation.toBuilder().clearAddedPlaces().addAllAddedPlaces(places).build());
      }
    }
    return changed;
  }

  /** They have returned, or have left the fabric. */
  void removeAll(Collection<SwitchId> ended) {
    ended.forEach(bySwitch::remove);
  }

  void addTo(StoredAdmin.Builder stored) {
    stored.addAllIsolations(bySwitch.values());
  }
}
