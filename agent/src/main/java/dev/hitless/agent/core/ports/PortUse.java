package dev.hitless.agent.core.ports;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Version;
import dev.hitless.wire.agent.Write;
import java.util.HashSet;
import java.util.Set;

/** What a write says of its attachments: which are new, and which come back. */
public final class PortUse {
  /** How a port that the tables lack gets an attachment. */
  public enum Arrival {
    /** It was free. */
    REUSED,
    /** More of its tenants may follow. */
    REFILLED,
    /** Likewise, by a restore, or in place of a lost history. */
    RESTORED
  }

  private final boolean isRestore;
  private final boolean overwritesHistory;
  private final boolean isCommit;
  private final boolean listsAll;
  private final Slice committed;
  private final Set<Integer> used;
  private final Set<Integer> returning;
  private final Set<Integer> rolledBack;
  private final Set<Integer> late;
  private final Set<Integer> lateAndFree;
  private final Set<Integer> refilled = new HashSet<>();

  public PortUse(Write write, LiveSlice result) {
    isRestore = write.getKeepStamp() || write.getKeptStampsCount() > 0;
    overwritesHistory = isRestore || write.getOverwritesHistory();
    isCommit = !write.getBackground() && !isRestore;
    listsAll = write.hasKnownPorts();
    used = Set.copyOf(write.getKnownPorts().getUsedList());
    returning = Set.copyOf(write.getKnownPorts().getReturningList());
    rolledBack = Set.copyOf(write.getKnownPorts().getRolledBackList());
    late = Set.copyOf(write.getLatePortsList());
    lateAndFree = Set.copyOf(write.getLateFreePortsList());
    var version = new Version(write.getCommitted().getVersion());
    committed = result.at(version);
    result.rows().stream()
        .filter(row -> !version.isBefore(row.version()))
        .forEach(row -> row.slice().attachments().forEach(each -> refilled.add(each.port())));
  }

  /** For a port that the tables lack: whether it must get the interface that it had. */
  public boolean comesBack(int port) {
    return isPutBack(port) || returning.contains(port);
  }

  /** Whether it comes back by a refill or a restore, for which nobody has chosen the port anew. */
  public boolean isPutBack(int port) {
    return !late.contains(port) && (!isCommit || refilled.contains(port));
  }

  /** Whether all of the port's attachments were committed while the switch was isolated. */
  public boolean wasTakenUnseen(int port) {
    return lateAndFree.contains(port);
  }

  public boolean isRolledBack(int port) {
    return rolledBack.contains(port);
  }

  /** Whether a commit adds it while another tenant's rollback may need it. */
  public boolean isKeptForAnother(int port) {
    return returning.contains(port) && !rolledBack.contains(port) && !isPutBack(port);
  }

  public boolean isRefilled(int port) {
    return !overwritesHistory && isPutBack(port);
  }

  public Arrival arrivalAt(int port) {
    if (overwritesHistory && isPutBack(port)) {
      return Arrival.RESTORED;
    }
    return isPutBack(port) || isUsed(port) ? Arrival.REFILLED : Arrival.REUSED;
  }

  /** Whether attachments other than this write's new ones are known to name that port. */
  public boolean isUsed(int port) {
    return late.contains(port) ? !wasTakenUnseen(port) : used.contains(port);
  }

  /** Whether all attachments that the port has had are known to be gone for good. */
  public boolean isFree(int port) {
    return (listsAll || late.contains(port)) && !isUsed(port) && !comesBack(port);
  }

  /** Whether it may be meant for another interface than its port's earlier attachments. */
  public boolean isNewcomer(Attachment place) {
    return late.contains(place.port())
        || (isCommit
            && !returning.contains(place.port())
            && !committed.hasAttachment(place.port(), place.vlan()));
  }
}
