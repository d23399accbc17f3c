package dev.hitless.agent.core.tables;

import dev.hitless.agent.core.pipeline.CookiePages;
import dev.hitless.agent.core.pipeline.LeaseEntries;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.SliceReader;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowSink;
import dev.hitless.openflow.flow.ForeignFlow;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.TenantNumber;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a dump of one part showed in the agent's own tables.
 *
 * @param fingerprints of the entries of each tenant that had to be decoded and has no strays
 * @param unowned the entries of no tenant: fixtures, and strays
 * @param foreign entries that use what the pipeline never does
 */
public record PartitionDump(
    TablePartition part,
    Map<Integer, InstalledSlice> holdings,
    Int2LongMap fingerprints,
    List<Flow> unowned,
    List<ForeignFlow> foreign) {

  /** Decodes only the tenants whose entries are not byte for byte as the tables last saw them. */
  public static PartitionDump of(TablePartition part, FlowDump dump, InstalledTables tables) {
    var fingerprints = new Int2LongOpenHashMap();
    dump.skim(
        tables.fingerprintKey(),
        (table, cookie, fingerprint) -> {
          if (part.holds(table, cookie)) {
            fingerprints.addTo(PipelineLayout.tenantOf(cookie), fingerprint);
          }
        });
    var reading =
        new PartitionDump(
            part, new HashMap<>(), fingerprints, new ArrayList<>(), new ArrayList<>());
    for (int tenant : fingerprints.keySet().toIntArray()) {
      tables
          .recognised(tenant, fingerprints.get(tenant))
          .ifPresent(
              holding -> {
                reading.holdings.put(tenant, holding);
                fingerprints.remove(tenant);
              });
    }
    if (!fingerprints.isEmpty()) {
      reading.decode(dump);
    }
    return reading;
  }

  private void decode(FlowDump dump) {
    var byTenant = new HashMap<Integer, List<Flow>>();
    dump.decode(
        cookie -> fingerprints.containsKey(PipelineLayout.tenantOf(cookie)),
        new FlowSink() {
          @Override
          public void accept(Flow found, long packets) {
            Flow flow = CookiePages.plain(found);
            if (part.holds(flow.table(), flow.cookie())) {
              int tenant = PipelineLayout.tenantOf(flow.cookie());
              List<Flow> owner =
                  SliceReader.belongsToTenant(flow)
                      ? byTenant.computeIfAbsent(tenant, _ -> new ArrayList<>())
                      : unowned;
              owner.add(flow);
            }
          }

          @Override
          public void foreign(ForeignFlow flow) {
            if (part.holds(flow.table(), flow.cookie())
                && !LeaseEntries.isLearned(flow.table(), flow.cookie())) {
              foreign.add(flow);
            }
          }
        });
    byTenant.forEach(
        (tenant, own) -> holdings.put(tenant, InstalledSlice.read(new TenantNumber(tenant), own)));
    unowned.forEach(stray -> fingerprints.remove(PipelineLayout.tenantOf(stray.cookie())));
    foreign.forEach(stray -> fingerprints.remove(PipelineLayout.tenantOf(stray.cookie())));
  }

  public int ruleCount() {
    return holdings.values().stream().mapToInt(holding -> holding.usage().rules()).sum();
  }
}
