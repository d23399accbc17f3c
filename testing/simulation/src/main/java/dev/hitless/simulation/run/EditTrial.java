package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.fault.Fault;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.wire.ledger.Provenance;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;

/**
 * What follows a storm in which every commit was an edit of a machine. The referee has held each
 * version to the whole compiler's result for the edits so far.
 */
record EditTrial(Finale finale) {
  /** The model compiles for one fabric, so that stays as it is. */
  static final List<Fault> FAULTS =
      List.copyOf(EnumSet.complementOf(EnumSet.of(Fault.CHANGE_FABRIC, Fault.RETIRE_SWITCH)));

  private static final int LAST_EDITS = 10;

  /** After a restore, the callers send again what they had been told was made. */
  void play(boolean restores) {
    requireFilesAsEdited();
    List<Conversation> made = editAndSettle("after edits in calm");
    if (restores) {
      new BackupRestore(finale).playWithEverySwitchHeard();
      finale.settling().await("after a restore");
      requireFilesAsEdited();
    }
    requireMade(made.stream().map(finale.operators()::repeat).toList(), "after edits came again");
    editAndSettle("after the last edits");
  }

  private List<Conversation> editAndSettle(String occasion) {
    Engine engine = finale.cluster().engine();
    var edits = new ArrayList<Conversation>();
    while (edits.size() < LAST_EDITS) {
      edits.add(finale.operators().submitEdit(engine.dice().oneOf(finale.referee().histories())));
      engine.runFor(engine.dice().spread(10, 10 * MILLISECOND));
    }
    requireMade(edits, occasion);
    return edits;
  }

  private void requireMade(List<Conversation> edits, String occasion) {
    finale.settling().await(occasion);
    for (Conversation edit : edits) {
      Check.RIGHT_VERDICT.require(
          edit.answer().orElseThrow().hasCommitted(), () -> edit + " got " + edit.answer());
    }
    requireFilesAsEdited();
  }

  /** The next owner will have only the stored text to go by. */
  private void requireFilesAsEdited() {
    for (ControllerProcess process : finale.cluster().runningControllers()) {
      Ledger ledger = process.core().ledger();
      for (TenantHistory history : finale.referee().histories()) {
        Tenant tenant = ledger.tenantOrUnborn(history.id());
        String stored =
            ledger
                .archive()
                .files()
                .last(tenant)
                .flatMap(file -> ledger.archive().provenance(tenant, file.version()))
                .or(() -> ledger.archive().files().lastKept(tenant).map(each -> each.provenance()))
                .map(Provenance::getSource)
                .orElseThrow();
        Check.ACKNOWLEDGED_COMMIT_SURVIVES.require(
            machinesIn(stored).equals(machinesIn(history.file().text())),
            () -> "%s's file of %s is not what its edits made".formatted(process, history));
      }
    }
  }

  private static List<String> machinesIn(String file) {
    return NetworkReader.endpointsOf("the file", file).stream().map(EditTrial::describe).toList();
  }

  private static String describe(Endpoint machine) {
    return "%s on %s at %s".formatted(machine.name(), machine.switchId(), machine.attachment());
  }
}
