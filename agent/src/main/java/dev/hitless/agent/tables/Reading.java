package dev.hitless.agent.tables;

import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.SliceReader;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.ForeignFlow;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a dump of one part showed in the agent's own tables.
 *
 * @param unowned the entries of no tenant: fixtures, and strays
 * @param foreign entries that use what the pipeline never does
 */
public record Reading(
    Part part,
    SortedMap<Integer, Holding> holdings,
    List<Flow> unowned,
    List<ForeignFlow> foreign) {

  public static Reading of(Part part, List<Flow> flows, List<ForeignFlow> foreign) {
    var byTenant = new HashMap<Integer, List<Flow>>();
    var unowned = new ArrayList<Flow>();
    for (Flow flow : flows) {
      if (part.holds(flow.table(), flow.cookie())) {
        List<Flow> owner =
            SliceReader.belongsToTenant(flow)
                ? byTenant.computeIfAbsent(Layout.tenantOf(flow.cookie()), _ -> new ArrayList<>())
                : unowned;
        owner.add(flow);
      }
    }
    var holdings = new TreeMap<Integer, Holding>();
    byTenant.forEach(
        (tenant, own) -> holdings.put(tenant, Holding.read(new TenantNumber(tenant), own)));
    return new Reading(
        part,
        holdings,
        unowned,
        foreign.stream().filter(flow -> part.holds(flow.table(), flow.cookie())).toList());
  }

  public int ruleCount() {
    return holdings.values().stream().mapToInt(holding -> holding.usage().rules()).sum();
  }

  public boolean hasDamage() {
    return holdings.values().stream().anyMatch(Holding.Damaged.class::isInstance);
  }
}
