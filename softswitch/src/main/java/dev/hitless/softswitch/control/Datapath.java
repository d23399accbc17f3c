package dev.hitless.softswitch.control;

import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.softswitch.table.TableChange;
import java.util.function.Consumer;

/**
 * All that a switch knows between power-on and power-off, which its sessions share.
 *
 * @param witness told of each change before the change is acknowledged
 */
public record Datapath(
    String id,
    long datapathId,
    FlowTables tables,
    Roles<Session> roles,
    Consumer<TableChange> witness) {
  public Datapath(String id, long datapathId, FlowTables tables, Consumer<TableChange> witness) {
    this(id, datapathId, tables, new Roles<>(), witness);
  }
}
