package dev.hitless.simulation.cluster;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.simulation.engine.Engine;
import java.util.ArrayList;
import java.util.List;

/** Writes to a switch behind its agent's back. */
public record Stranger(Engine engine, SwitchNode switchNode) {
  /** Removes one rule, makes it drop, or puts an entry of no tenant in its place. */
  public void corruptRule() {
    List<Flow> rules = switchNode.tables().flows(FlowFilter.ALL.table(PipelineLayout.RULES));
    if (rules.isEmpty()) {
      return;
    }
    Flow victim = engine.faultDice().oneOf(rules);
    var stray = new Flow(victim.table(), victim.priority(), 0, victim.match(), List.of());
    FlowMod mod =
        engine
            .faultDice()
            .oneOf(
                List.of(
                    FlowMod.deleteStrict(victim),
                    FlowMod.modifyStrict(victim.withActions(List.of())),
                    FlowMod.add(stray)));
    engine.note(switchNode, () -> "has " + victim + " hit by " + mod);
    switchNode.applyAsAStranger(List.of(mod));
  }

  /** Empties one table, or all. */
  public void flush() {
    int table = engine.faultDice().between(0, 2 * PipelineLayout.TABLE_COUNT);
    FlowFilter doomed =
        table < PipelineLayout.TABLE_COUNT ? FlowFilter.ALL.table(table) : FlowFilter.ALL;
    engine.note(switchNode, () -> "has table " + doomed.table() + " flushed");
    switchNode.applyAsAStranger(List.of(FlowMod.delete(doomed)));
  }

  /** As {@code ovs-ofctl replace-flows}: one bundle of what differs. */
  public void restore(List<Flow> saved) {
    List<Flow> present = switchNode.flows();
    var mods = new ArrayList<FlowMod>();
    present.stream().filter(f -> !saved.contains(f)).map(FlowMod::deleteStrict).forEach(mods::add);
    saved.stream().filter(f -> !present.contains(f)).map(FlowMod::add).forEach(mods::add);
    engine.note(switchNode, () -> "has its saved flows put back, by " + mods.size() + " changes");
    switchNode.applyAsAStranger(mods);
  }
}
