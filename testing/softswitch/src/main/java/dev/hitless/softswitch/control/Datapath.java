package dev.hitless.softswitch.control;

import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.softswitch.table.TableChange;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * All that a switch knows between power-on and power-off, which its sessions share.
 *
 * @param witness told of each change before the change is acknowledged
 * @param sender takes the frames of packet-outs
 * @param carriers of the ports at which that has changed
 */
public record Datapath(
    String id,
    long datapathId,
    FlowTables tables,
    Roles<Session> roles,
    Consumer<TableChange> witness,
    Consumer<PortFrame> sender,
    Map<Integer, Carrier> carriers) {
  /** Whether a port has one, and how often that has changed. */
  public record Carrier(boolean isThere, long changes) {}

  public Datapath(
      String id,
      long datapathId,
      FlowTables tables,
      Consumer<TableChange> witness,
      Consumer<PortFrame> sender) {
    this(id, datapathId, tables, new Roles<>(), witness, sender, new ConcurrentSkipListMap<>());
  }

  public long carrierChanges(int port) {
    return carriers.get(port) instanceof Carrier carrier ? carrier.changes() : 0;
  }

  /** Only counts the change if there is no master. */
  public void tellOfCarrier(int port, boolean hasCarrier) {
    carriers.compute(
        port, (_, was) -> new Carrier(hasCarrier, was == null ? 1 : was.changes() + 1));
    roles.master().ifPresent(master -> master.tellOfPort(port, hasCarrier, hasCarrier));
  }

  /** As Open vSwitch tells of a BFD session. */
  public void tellOfLiveness(int port, boolean isLive) {
    roles.master().ifPresent(master -> master.tellOfPort(port, true, isLive));
  }

  /** Does nothing if there is no master. */
  public void handToMaster(int table, PortFrame frame) {
    roles.master().ifPresent(master -> master.hand(table, frame));
  }
}
