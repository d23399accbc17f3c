package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.Optional;

/** What one switch should hold, summed over its tenants and kept up to date record by record. */
final class Holdings {
  final Room room = new Room();
  private final long[] digestByShard;
  private final Int2IntOpenHashMap tenantByPlace = new Int2IntOpenHashMap();
  private final IntOpenHashSet tenants = new IntOpenHashSet();

  Holdings(int shardCount) {
    digestByShard = new long[shardCount];
  }

  /** Adds a tenant's share, or with a sign of -1 takes it away. */
  void count(Tenant tenant, SwitchId switchId, int sign) {
    LiveSlice all = tenant.sliceOn(switchId);
    if (all.isAbsent()) {
      return;
    }
    if (sign > 0) {
      tenants.add(tenant.number().value());
    } else {
      tenants.remove(tenant.number().value());
    }
    Slice current = all.at(tenant.version());
    room.count(
        all,
        current,
        tenant.open().isEmpty() ? current : all.at(tenant.open().get().result().version()),
        sign);
    digestByShard[tenant.number().shard(digestByShard.length)] +=
        sign * all.digest(tenant.number());
    for (Slice generation : all.generations()) {
      for (Attachment attachment : generation.attachments()) {
        if (sign > 0) {
          tenantByPlace.put(attachment.place(), tenant.number().value());
        } else {
          tenantByPlace.remove(attachment.place());
        }
      }
    }
  }

  /** An edge that a commit only flips: nothing moves but its digest. */
  void restamp(TenantNumber tenant, LiveSlice flipped, Version before) {
    var unflipped = new LiveSlice(flipped.rows(), flipped.openEnded(), before);
    digestByShard[tenant.shard(digestByShard.length)] +=
        flipped.digest(tenant) - unflipped.digest(tenant);
  }

  long digest(int shard) {
    return digestByShard[shard];
  }

  List<TenantNumber> tenants() {
    return tenants.intStream().sorted().mapToObj(TenantNumber::new).toList();
  }

  /** The tenant that has this port and VLAN in a live or open version. */
  Optional<TenantNumber> claimant(Attachment attachment) {
    int number = tenantByPlace.get(attachment.place());
    return number == 0 ? Optional.empty() : Optional.of(new TenantNumber(number));
  }
}
