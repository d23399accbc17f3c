package dev.hitless.ledger.state;

import dev.hitless.policy.DatapathId;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.RemovedHardware;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;

/** The hardware that left the fabric on an operator's word that it forwards nothing. */
public final class PoweredOffSwitches {
  private static final int MAX_REMEMBERED = 4_096;

  private final SequencedSet<RemovedHardware> oldestFirst = new LinkedHashSet<>();

  public boolean includes(SwitchId id) {
    return oldestFirst.stream().anyMatch(each -> each.getSwitch().equals(id.value()));
  }

  public boolean includes(SwitchId id, DatapathId datapath) {
    return oldestFirst.stream().anyMatch(each -> is(each, id, datapath));
  }

  /** Whether that switch was known to have that mark of lost commits when it was removed. */
  public boolean knewOf(SwitchId id, Mark mark) {
    return oldestFirst.stream()
        .anyMatch(
            each ->
                each.getSwitch().equals(id.value())
                    && each.hasLostMark()
                    && each.getLostMark().equals(mark));
  }

  void add(Collection<SwitchId> removed, SwitchBindings bindings, Quarantines quarantines) {
    for (SwitchId id : new TreeSet<>(removed)) {
      DatapathId datapath = bindings.of(id).datapath();
      var hardware =
          RemovedHardware.newBuilder().setSwitch(id.value()).setDatapathId(datapath.value());
      if (quarantines.current().get(id) instanceof Quarantine why
          && why.getReason() == Quarantine.Reason.UNKNOWN_MARK) {
        hardware.setLostMark(why.getMark());
      }
      forget(id, datapath);
      oldestFirst.addLast(hardware.build());
    }
    while (oldestFirst.size() > MAX_REMEMBERED) {
      oldestFirst.removeFirst();
    }
  }

  /** Hardware that has its place back is like any other when it next loses it. */
  void forgetReturned(SwitchBindings bindings) {
    oldestFirst.removeIf(
        each -> {
          DatapathId bound = bindings.of(new SwitchId(each.getSwitch())).datapath();
          return !bound.equals(DatapathId.NONE) && bound.value() == each.getDatapathId();
        });
  }

  void forget(SwitchId id, DatapathId datapath) {
    oldestFirst.removeIf(each -> is(each, id, datapath));
  }

  void load(List<RemovedHardware> stored) {
    oldestFirst.addAll(stored);
  }

  List<RemovedHardware> stored() {
    return List.copyOf(oldestFirst);
  }

  private static boolean is(RemovedHardware hardware, SwitchId id, DatapathId datapath) {
    return hardware.getSwitch().equals(id.value()) && hardware.getDatapathId() == datapath.value();
  }
}
