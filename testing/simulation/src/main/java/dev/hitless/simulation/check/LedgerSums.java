package dev.hitless.simulation.check;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.TableUsage;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.reference.Blocks;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/** Works out afresh the digests, room and claims that the ledger keeps up record by record. */
final class LedgerSums {
  private LedgerSums() {}

  static long[] digests(Ledger ledger, SwitchId on) {
    var digests = new long[ledger.ownership().shardCount()];
    for (Tenant tenant : ledger.tenants()) {
      digests[tenant.number().shard(digests.length)] +=
          tenant.sliceOn(on).digest(tenant.number(), ledger.digestKey(on));
    }
    return digests;
  }

  static void check(Ledger ledger, Fabric.Switch on) {
    long[] digests = digests(ledger, on.id());
    for (int shard = 0; shard < digests.length; shard++) {
      Check.INCREMENTAL_EQUALS_RECOMPUTED.require(
          digests[shard] == ledger.digest(on.id(), shard),
          () -> "the ledger's digest of " + on.id() + " is not the sum of its slices'");
    }
    var claims = new HashMap<Integer, TenantId>();
    int held = 0;
    int committed = 0;
    for (Tenant tenant : ledger.tenants()) {
      held += claimAndCountRules(tenant, on.id(), claims);
      committed +=
          (int)
              tenant.committed().sliceOn(on.id()).rules().stream()
                  .flatMap(Blocks::of)
                  .distinct()
                  .count();
    }
    TableUsage.Use use = ledger.use(on.id());
    Check.INCREMENTAL_EQUALS_RECOMPUTED.require(
        use.heldRules() == held && use.committedRules() == committed,
        () -> "the ledger's count for " + on.id() + " is wrong: " + use);
    Check.TABLE_BOUNDS.require(
        held <= on.capacity(), () -> on.id() + " is promised more than its capacity: " + use);
  }

  private static int claimAndCountRules(Tenant tenant, SwitchId on, Map<Integer, TenantId> claims) {
    var entries = new HashSet<Entry>();
    for (LiveSlice.Row row : tenant.sliceOn(on).rows()) {
      row.slice().forEach(entries::add);
    }
    for (Entry entry : entries) {
      if (entry instanceof Attachment attachment) {
        TenantId other = claims.put(attachment.place(), tenant.id());
        Check.TENANT_ISOLATION.require(
            other == null || other.equals(tenant.id()),
            () -> "%s and %s both have %s on %s".formatted(other, tenant.id(), attachment, on));
      }
    }
    return (int) entries.stream().filter(Rule.class::isInstance).count();
  }
}
