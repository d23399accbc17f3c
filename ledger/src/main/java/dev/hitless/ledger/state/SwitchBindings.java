package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.BindingChange;
import dev.hitless.wire.ledger.BindingRecord;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.StoredBinding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The bindings of the fabric's switches. No datapath is ever bound to two. */
public final class SwitchBindings {
  /** One that is forgotten while it still runs is simply found out again. */
  private static final int MAX_CLONES = 16;

  private final Store store;
  private final Map<SwitchId, SwitchBinding> bySwitch = new HashMap<>();
  private final Map<DatapathId, SwitchId> byDatapath = new HashMap<>();
  private long changes;

  SwitchBindings(Store store) {
    this.store = store;
    store.scan(
        Keys.BINDINGS,
        Keys.end(Keys.BINDINGS),
        (key, value) -> {
          var stored = Keys.parse(StoredBinding.parser(), value);
          index(new SwitchId(Keys.rest(key)), SwitchBinding.of(stored));
          return true;
        });
  }

  public SwitchBinding of(SwitchId id) {
    return bySwitch.getOrDefault(id, SwitchBinding.NONE);
  }

  /** Rises whenever any binding changes. Replicas differ in it. */
  public long changes() {
    return changes;
  }

  /** Whether an agent has ever been admitted there, perhaps on hardware that was then replaced. */
  public boolean hasServed(SwitchId id) {
    // The fabric's datapath id makes the first revision.
    return of(id).instance() != 0 || of(id).revision() > 1;
  }

  /** The switch other than this one that the datapath is bound to. */
  public Optional<SwitchId> otherHolder(DatapathId datapath, SwitchId than) {
    return Optional.ofNullable(byDatapath.get(datapath)).filter(holder -> !holder.equals(than));
  }

  Applied apply(BindingRecord record, Fabric fabric, long fabricRevision) {
    var changed = new ArrayList<SwitchId>();
    if (record.getReadFabricRevision() == fabricRevision) {
      for (BindingChange change : record.getChangesList()) {
        var id = new SwitchId(change.getSwitch());
        if (fabric.find(id).isPresent() && fits(id, change)) {
          put(id, after(of(id), change));
          changed.add(id);
        }
      }
    }
    return changed.isEmpty() ? new Applied.Stale() : new Applied.Rebound(changed);
  }

  private boolean fits(SwitchId id, BindingChange change) {
    var datapath = new DatapathId(change.getDatapathId());
    return change.getReadRevision() == of(id).revision()
        && of(id).allows(datapath)
        && otherHolder(datapath, id).isEmpty();
  }

  private static StoredBinding.Builder after(SwitchBinding old, BindingChange change) {
    StoredBinding.Builder next = old.stored().setDatapathId(change.getDatapathId());
    return switch (change.getKind()) {
      case BIND -> next.setInstance(change.getInstance());
      case REJECT_CLONE ->
          next.clearClones()
              .addAllClones(
                  old.clones().subList(old.clones().size() / MAX_CLONES, old.clones().size()))
              .addClones(change.getInstance());
      case DISPUTE, UNRECOGNIZED -> next.setDisputed(true);
    };
  }

  /**
   * An operator's word, which also ends a dispute and pardons the clones. A repeat does nothing.
   */
  Optional<Blocker> replace(Fabric.Switch target, DatapathId datapath) {
    SwitchId id = target.id();
    if (!target.datapath().equals(DatapathId.NONE) && !target.datapath().equals(datapath)) {
      return conflict(
          "the fabric gives %s the datapath id %s. Change it there"
              .formatted(id, target.datapath()));
    }
    Optional<SwitchId> other = otherHolder(datapath, id);
    if (other.isPresent()) {
      return conflict(
          "datapath %s is bound to %s. If that is wrong, give both their datapathId in the fabric"
              .formatted(datapath, other.get()));
    }
    SwitchBinding old = of(id);
    if (!old.datapath().equals(datapath) || old.disputed() || !old.clones().isEmpty()) {
      bindAfresh(id, datapath);
    }
    return Optional.empty();
  }

  private static Optional<Blocker> conflict(String message) {
    return Optional.of(Blocker.lasting(Refusal.Reason.CONFLICT, message));
  }

  /**
   * A switch that has left the fabric loses its binding, and what the fabric gives prevails.
   * Returns those of the fabric whose bindings that changes.
   */
  List<SwitchId> follow(Fabric fabric, List<SwitchId> touched) {
    var changed = new ArrayList<SwitchId>();
    touched.stream()
        .filter(id -> bySwitch.containsKey(id) && fabric.find(id).isEmpty())
        .forEach(this::remove);
    for (Fabric.Switch each : fabric.findAll(touched)) {
      DatapathId given = each.datapath();
      if (!given.equals(DatapathId.NONE) && !given.equals(of(each.id()).datapath())) {
        Optional<SwitchId> other = otherHolder(given, each.id());
        other.ifPresent(this::remove);
        other.ifPresent(changed::add);
        bindAfresh(each.id(), given);
        changed.add(each.id());
      }
    }
    return changed;
  }

  private void bindAfresh(SwitchId id, DatapathId datapath) {
    put(id, StoredBinding.newBuilder().setDatapathId(datapath.value()));
  }

  private void put(SwitchId id, StoredBinding.Builder next) {
    StoredBinding stored = next.setRevision(of(id).revision() + 1).build();
    byDatapath.remove(of(id).datapath());
    index(id, SwitchBinding.of(stored));
    store.put(Keys.binding(id), stored.toByteArray());
  }

  private void index(SwitchId id, SwitchBinding binding) {
    changes++;
    bySwitch.put(id, binding);
    byDatapath.put(binding.datapath(), id);
  }

  private void remove(SwitchId id) {
    byDatapath.remove(of(id).datapath());
    changes++;
    bySwitch.remove(id);
    store.delete(Keys.binding(id));
  }
}
