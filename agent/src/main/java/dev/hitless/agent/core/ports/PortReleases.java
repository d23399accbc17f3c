package dev.hitless.agent.core.ports;

import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.policy.Attachment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Ends a port's binding once commits have removed the attachments that it was made for: when they
 * are collected, or as soon as others wait for the port. Tables that are merely empty end none,
 * since that is how a switch restarts.
 */
public final class PortReleases {
  private final InstalledTables tables;
  private final PortBars bars;

  /** By port, the attachments that were added while its interface was missing. */
  private final Map<Integer, Set<Attachment>> newcomers = new HashMap<>();

  private final Set<Integer> released = new HashSet<>();

  public PortReleases(InstalledTables tables, PortBars bars) {
    this.tables = tables;
    this.bars = bars;
  }

  /**
   * The tables have taken a commit's write.
   *
   * @param waits whether an attachment is a newcomer to a port whose interface is missing
   */
  public void onCommit(InstalledSlice before, InstalledSlice after, Predicate<Attachment> waits) {
    for (Attachment claim : before.claims()) {
      if (!tables.edgePorts().contains(claim.port())) {
        released.add(claim.port());
      }
    }
    for (Attachment claim : after.claims()) {
      if (waits.test(claim) && after.isCurrent(claim) && !before.isCurrent(claim)) {
        addNewcomer(claim.place());
      }
    }
    releaseToNewcomers();
  }

  /** The attachment at that place was added anew, and its port's interface is missing. */
  public void onRetaken(int place) {
    addNewcomer(place);
    releaseToNewcomers();
  }

  private void addNewcomer(int place) {
    int port = Attachment.portOf(place);
    newcomers
        .computeIfAbsent(port, _ -> new HashSet<>())
        .add(new Attachment(port, Attachment.vlanOf(place), Attachment.NO_MAC));
  }

  private void releaseToNewcomers() {
    newcomers.forEach(
        (port, waiting) -> {
          waiting.removeIf(each -> !tables.isCurrent(each));
          if (!waiting.isEmpty()
              && tables
                  .attachmentsAt(port)
                  .filter(each -> tables.isCurrent(each) && !bars.has(each))
                  .allMatch(waiting::contains)) {
            released.add(port);
          }
        });
  }

  /** By port, the VLANs that wait there, for the next agent. */
  public Map<Integer, String> notes() {
    var notes = new TreeMap<Integer, String>();
    newcomers.forEach(
        (port, waiting) ->
            waiting.stream()
                .map(Attachment::vlan)
                .sorted()
                .forEach(
                    vlan -> notes.merge(port, vlan.toString(), (all, one) -> all + "," + one)));
    return notes;
  }

  public void recall(Map<Integer, String> notes) {
    notes.keySet().stream()
        .filter(tables.edgePorts()::contains)
        .flatMap(tables::attachmentsAt)
        .filter(each -> ("," + notes.get(each.port()) + ",").contains("," + each.vlan() + ","))
        .forEach(each -> newcomers.computeIfAbsent(each.port(), _ -> new HashSet<>()).add(each));
  }

  /** What is attached to a port that is served was meant for that interface. */
  public void forgetUnless(IntPredicate isMissing) {
    newcomers.keySet().removeIf(port -> !isMissing.test(port));
  }

  public boolean isEmpty() {
    return released.isEmpty();
  }

  /** Those bindings with the releases made, after which none is left. */
  public SortedMap<Integer, String> takeFrom(Map<Integer, String> bindings) {
    var rest = new TreeMap<>(bindings);
    for (int port : released) {
      rest.compute(port, (_, _) -> tables.edgePorts().contains(port) ? PortBindings.AWAITS : null);
      newcomers.remove(port);
    }
    released.clear();
    return rest;
  }
}
