package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.List;

/**
 * The fixtures by which the tracker learns nothing from an address's former holder, whose edge
 * still stamps an older version. They end the copy that a delivery would commit. See
 * journal/decisions/connections-of-a-new-holder.md.
 */
public final class FormerHolderEntries {
  /** Above all that work the tracker. */
  private static final int PRIORITY = 75;

  private FormerHolderEntries() {}

  /** For the packets from that address whose version is below that one. */
  public static List<Flow> of(TenantNumber tenant, Prefix address, int version) {
    FlowMatch copies =
        RuleFlows.narrow(
            PipelineLayout.packetsOf(tenant)
                .with(Field.REG2, TrackerFlows.TO_COMMIT)
                .with(Field.ETH_TYPE, Ipv6Matches.ethTypeOf(address.version())),
            address.isIpv6() ? Field.IPV6_SRC : Field.IPV4_SRC,
            address);
    var flows = new ArrayList<Flow>();
    // A lower version agrees with it above one of its bits, and lacks that bit.
    for (int rest = version; rest != 0; rest &= rest - 1) {
      int bit = Integer.lowestOneBit(rest);
      FlowMatch older = copies.with(Field.ETH_SRC, rest - bit, -bit & Integer.MAX_VALUE);
      flows.add(TrackerFixtures.entry(PRIORITY, older));
    }
    return flows;
  }

  /** Whether the entry is in a place that only these take. */
  public static boolean isAt(Flow flow) {
    return flow.table() == PipelineLayout.EGRESS && flow.priority() == PRIORITY;
  }
}
