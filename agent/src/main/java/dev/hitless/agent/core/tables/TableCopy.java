package dev.hitless.agent.core.tables;

import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.TenantNumber;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The tenants' entries as a switch's master knew them at one moment, for its successor. Immutable.
 *
 * @param generation under which it was the master
 * @param unvouched the parts in which the switch may have something else
 * @param summing how controllers last asked for digests
 */
public record TableCopy(
    DatapathId datapath,
    long generation,
    List<Held> slices,
    List<TablePartition> unvouched,
    FlowDump.Key fingerprintKey,
    Optional<Summing> summing) {
  /** It has a fingerprint if it has been seen in a dump since it last changed. */
  public record Held(TenantNumber tenant, InstalledSlice.Intact slice, OptionalLong fingerprint) {}

  public record Summing(int shardCount, DigestKey key) {}
}
