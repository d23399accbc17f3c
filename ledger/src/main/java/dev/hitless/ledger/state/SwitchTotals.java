package dev.hitless.ledger.state;

import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** What one switch should hold, summed over its tenants and kept up to date record by record. */
final class SwitchTotals {
  final TableUsage room;
  final RollbackReservations reservations = new RollbackReservations();
  final DigestKey key;

  /** Rises whenever the use of the tables, or what is kept for rollbacks, may have changed. */
  long revision;

  private final long[] digestByShard;
  private final StoredSums.Sums digestByTenant;
  private final StoredSums.Sums tenantByPlace;
  private final StoredSums.Sums committedRulesByOutput;

  SwitchTotals(SwitchId id, StoredSums sums, int shardCount, DigestKey key) {
    this.key = key;
    room = new TableUsage(sums.named("tables of " + id));
    digestByTenant = sums.named("digests on " + id);
    tenantByPlace = sums.named("attachments on " + id);
    committedRulesByOutput = sums.named("outputs of " + id);
    digestByShard = new long[shardCount];
    for (var each : Int2LongMaps.fastIterable(digestByTenant.all())) {
      digestByShard[new TenantNumber(each.getIntKey()).shard(shardCount)] += each.getLongValue();
    }
  }

  /** Takes away a tenant's share as it was, and adds it as it is. */
  void recount(SwitchId switchId, Tenant before, Tenant after) {
    revision++;
    LiveSlice was = before.sliceOn(switchId);
    LiveSlice is = after.sliceOn(switchId);
    restamp(after.number(), is);
    Slice wasCommitted = was.at(before.version());
    Slice committed = is.at(after.version());
    room.expect(wasCommitted, nextOf(before, was), -1);
    room.expect(committed, nextOf(after, is), 1);
    if (!committed.equals(wasCommitted)) {
      countOutputs(committed.editFrom(wasCommitted));
    }
    // A commit changes only the stamp, and what follows is most of the work.
    if (!was.rows().equals(is.rows())) {
      room.hold(was, -1);
      room.hold(is, 1);
      claim(after.number(), placesOf(was), placesOf(is));
    }
    room.save();
  }

  private void claim(TenantNumber tenant, IntSet before, IntSet places) {
    if (!before.equals(places)) {
      before.removeAll(places);
      before.forEach((int place) -> tenantByPlace.set(place, 0));
      places.forEach((int place) -> tenantByPlace.set(place, tenant.value()));
    }
  }

  private void countOutputs(Edit edit) {
    var added = new Int2IntOpenHashMap(4);
    edit.put().forEachOutput(port -> added.addTo(port, 1));
    edit.delete().forEachOutput(port -> added.addTo(port, -1));
    Int2IntMaps.fastForEach(added, each -> committedRulesByOutput.add(each.getIntKey(), each.getIntValue()));
  }

  /** Whether a rule of a committed policy outputs to that port. */
  boolean sendsTo(int port) {
    return committedRulesByOutput.get(port) > 0;
  }

  /** Whether a live or open version has an attachment on one of those ports. */
  boolean hasAttachmentOn(IntPredicate port) {
    return tenantByPlace.all().keySet().intStream().map(Attachment::portOf).anyMatch(port);
  }

  private static Slice nextOf(Tenant tenant, LiveSlice all) {
    return all.at(tenant.open().map(wave -> wave.result().version()).orElse(tenant.version()));
  }

  private static IntSet placesOf(LiveSlice all) {
    var places = new IntOpenHashSet(0);
    for (LiveSlice.Row row : all.rows()) {
      row.slice().attachments().forEach(attachment -> places.add(attachment.place()));
    }
    return places;
  }

  /** At an edge that a commit only flips, nothing else moves. */
  void restamp(TenantNumber tenant, LiveSlice slice) {
    long digest = slice.digest(tenant, key);
    digestByShard[tenant.shard(digestByShard.length)] += digest - digestByTenant.set(tenant.value(), digest);
  }

  /** 0 if it has nothing here. */
  long digest(TenantNumber tenant) {
    return digestByTenant.get(tenant.value());
  }

  long digest(int shard) {
    return digestByShard[shard];
  }

  List<TenantNumber> tenants() {
    return digestByTenant.all().keySet().intStream().sorted().mapToObj(TenantNumber::new).toList();
  }

  /** The tenant that has this port and VLAN in a live or open version. */
  Optional<TenantNumber> claimant(Attachment attachment) {
    int number = (int) tenantByPlace.get(attachment.place());
    return number == 0 ? Optional.empty() : Optional.of(new TenantNumber(number));
  }
}
