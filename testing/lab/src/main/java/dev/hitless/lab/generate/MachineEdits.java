package dev.hitless.lab.generate;

import dev.hitless.checker.model.Attachment;
import dev.hitless.lab.LabException;
import dev.hitless.policy.Change;
import dev.hitless.policy.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sends machines as edits. A tenant in JSON can take none, so each has a twin with a network file,
 * on the same leaves, which gets its machines.
 */
final class MachineEdits implements MachineForm {
  private static final int HIGHEST_VLAN = 4_094;

  private final FileCompiler compiler;
  private final Operators operators;
  private final Room room;
  private final Map<String, MachineTenant> twins = new LinkedHashMap<>();
  private final Map<String, Integer> vlansUsed = new HashMap<>();

  MachineEdits(Clos clos, Operators operators, Room room) {
    compiler = FileCompiler.of(clos);
    this.operators = operators;
    this.room = room;
  }

  @Override
  public Attachment newAttachment(Clos.Node leaf) {
    int vlan = vlansUsed.merge(leaf.id(), 1, Integer::sum);
    if (vlan > HIGHEST_VLAN) {
      throw new LabException(leaf.id() + " would have too many machines. Use a larger scale");
    }
    return new Attachment(leaf.id(), MachineTenant.PORT, vlan);
  }

  @Override
  public Life add(OrdinaryTenant tenant, int number, Clos.Node leaf, Attachment place) {
    MachineTenant twin = twins.computeIfAbsent(tenant.name(), _ -> twinOf(tenant));
    var machine = new MachineTenant.Machine(twin.lasting().size() + number - 1, place);
    makeRoomFor(twin.arrivalOf(machine, compiler));
    operators.watch(twin.name(), twin.probesOf(machine));
    return new Life(
        new Commit.Line(() -> twin.lineOf(machine, false, compiler)),
        new Commit.Line(() -> twin.lineOf(machine, true, compiler)));
  }

  private MachineTenant twinOf(OrdinaryTenant tenant) {
    var lasting = new ArrayList<Attachment>();
    Stream.concat(tenant.sites().stream(), Stream.of(tenant.visitor()))
        .forEach(
            site -> MachineTenant.GROUPS.forEach(_ -> lasting.add(newAttachment(site.leaf()))));
    var twin = new MachineTenant(tenant.name() + "-machines", List.copyOf(lasting));
    makeRoomFor(compiler.compile(twin.file()));
    return twin;
  }

  /** The same capacity bounds the attachments. */
  private void makeRoomFor(Change change) {
    change
        .edits()
        .forEach(
            (id, edit) -> {
              Slice flows = edit.put().asFlows();
              room.allowFor(id.value(), Math.max(flows.ruleCount(), flows.attachmentFlowCount()));
            });
  }

  int tenantCount() {
    return twins.size();
  }

  void writeFirstPolicies(LineWriter out) throws IOException {
    for (MachineTenant twin : twins.values()) {
      String file = twin.file();
      out.writeValue(FileCompiler.lineOf(twin.name(), compiler.compile(file)).put("source", file));
    }
  }
}
