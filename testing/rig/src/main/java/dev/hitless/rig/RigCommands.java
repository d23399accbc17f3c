package dev.hitless.rig;

import static java.util.Map.entry;

import dev.hitless.cli.TestRig;
import dev.hitless.lab.LabException;
import dev.hitless.lab.command.DemoCommand;
import dev.hitless.lab.command.LabCommand;
import dev.hitless.simulation.run.SimulateCommand;
import dev.hitless.softswitch.AdminSwitchCommand;
import dev.hitless.softswitch.RunSwitchCommand;
import java.util.List;
import java.util.Map;

/** The commands of the lab, the simulation and the built-in switch. */
public final class RigCommands implements TestRig {
  @Override
  public List<Map.Entry<String, Class<?>>> commands() {
    return List.of(
        entry("probe", ProbeCommand.class),
        entry("demo", DemoCommand.class),
        entry("lab", LabCommand.class),
        entry("simulate", SimulateCommand.class));
  }

  @Override
  public List<Class<?>> switchCommands() {
    return List.of(RunSwitchCommand.class, AdminSwitchCommand.class);
  }

  @Override
  public boolean explains(Throwable failure) {
    return failure instanceof LabException;
  }
}
