package dev.hitless.softswitch.host;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.plane.Command;
import dev.hitless.softswitch.control.Datapath;
import dev.hitless.softswitch.table.TableChange;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Stands in for Open vSwitch's leases, as {@link LinkLiveness} does for BFD. A port at which the
 * master listens for the proofs of a link carries nothing else once its cable has been moved, until
 * the cable is back or the master has rewritten that entry.
 */
final class MovedCables {
  /** With the count of the port's changes of carrier until then. */
  private record Former(Command.Link link, long changes) {}

  private final BitSet listenedTo = new BitSet();
  private final Map<Integer, Former> moved = new HashMap<>();

  /** A cable that was pulled and put back before any master took note is not counted. */
  void onRecabled(
      Datapath datapath, int port, Optional<Command.Link> before, Optional<Command.Link> after) {
    if (before.isPresent() && listenedTo.get(port)) {
      moved.putIfAbsent(port, new Former(before.get(), datapath.carrierChanges(port)));
    }
    before.ifPresent(_ -> datapath.tellOfCarrier(port, false));
    after.ifPresent(_ -> datapath.tellOfCarrier(port, true));
    Former former = moved.get(port);
    if (former != null && after.equals(Optional.of(former.link()))) {
      moved.remove(port);
      datapath.carriers().put(port, new Datapath.Carrier(true, former.changes()));
    }
  }

  boolean stops(int port, byte[] frame) {
    return !moved.isEmpty()
        && moved.containsKey(port)
        && Headers.of(frame).get(Field.ETH_TYPE) != Field.ETH_TYPE_LOCAL;
  }

  void onChanged(TableChange.Step step) {
    Flow entry = step.entry();
    if (entry.table() == 0
        && entry.match().value(Field.ETH_TYPE) == Field.ETH_TYPE_LOCAL
        && entry.actions().contains(new Output(Output.CONTROLLER))) {
      int port = (int) entry.match().value(Field.IN_PORT);
      listenedTo.set(port, step.after() != null);
      moved.remove(port);
    }
  }

  void onTablesLost() {
    listenedTo.clear();
    moved.clear();
  }
}
