package dev.hitless.softswitch.control;

import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.softswitch.table.TableChange;
import java.util.function.Consumer;

/**
 * All that a switch knows between power-on and power-off, which its sessions share.
 *
 * @param witness told of each change before the change is acknowledged
 * @param sender takes the frames of packet-outs
 */
public record Datapath(
    String id,
    long datapathId,
    FlowTables tables,
    Roles<Session> roles,
    Consumer<TableChange> witness,
    Consumer<PortFrame> sender) {
  public Datapath(
      String id,
      long datapathId,
      FlowTables tables,
      Consumer<TableChange> witness,
      Consumer<PortFrame> sender) {
    this(id, datapathId, tables, new Roles<>(), witness, sender);
  }

  /** Does nothing if there is no master. */
  public void tellOfCarrier(int port, boolean hasCarrier) {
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
