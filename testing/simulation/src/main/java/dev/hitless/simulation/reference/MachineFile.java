package dev.hitless.simulation.reference;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchLabels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * What a tenant's edits must add up to. The file is written afresh and compiled whole, so this
 * shares nothing with the code that edits a text, stores its splices or compiles a part.
 *
 * @param head all of the file but its endpoints
 * @param machines the keys of each, by name
 */
public record MachineFile(String head, SequencedMap<String, String> machines) {
  public static final MachineFile NONE = new MachineFile("", new LinkedHashMap<>());

  /** Sets the machine, or removes it if there are no keys. */
  public MachineFile with(String name, Optional<String> keys) {
    var edited = new LinkedHashMap<>(machines);
    edited.compute(name, (_, _) -> keys.orElse(null));
    return new MachineFile(head, edited);
  }

  public String text() {
    var text = new StringBuilder(head).append(machines.isEmpty() ? "endpoints: {}" : "endpoints:");
    for (Map.Entry<String, String> each : machines.entrySet()) {
      text.append("\n  ").append(each.getKey()).append(": ").append(each.getValue());
    }
    return text.append('\n').toString();
  }

  public Intent compiledFor(Fabric cabling) {
    var items = new ArrayList<Item>();
    Fabric fabric = cabling.labelled(SwitchLabels.NONE);
    fabric
        .labels()
        .applyTo(Compiler.compile(NetworkReader.read("the model", text()), fabric, Policy.NONE))
        .edits()
        .forEach((on, edit) -> edit.put().forEach(entry -> items.add(new Item(on, entry))));
    return Intent.EMPTY.after(Amendment.replacingWith(items));
  }
}
