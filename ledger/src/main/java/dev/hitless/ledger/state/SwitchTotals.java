package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one switch should hold, summed over its tenants and kept up to date record by record. */
final class SwitchTotals {
  final TableUsage tableUsage;
  final RollbackReservations reservations = new RollbackReservations();
  final DigestKey key;

  /** Rises whenever the use of the tables, or what is kept for rollbacks, may have changed. */
  long revision;

  /** False only while no tenant has a VLAN at a port that an interface can get. */
  boolean mayHaveHighVlans = true;

  private final long[] digestByShard;
  private final StoredSums.Sums digestByTenant;
  private final StoredSums.Sums tenantByPlace;
  private final StoredSums.Sums rulesByOutput;
  private final StoredSums.Sums rulesByLabel;

  SwitchTotals(SwitchId id, StoredSums sums, int shardCount, DigestKey key) {
    this.key = key;
    tableUsage = new TableUsage(sums.named("tables of " + id));
    digestByTenant = sums.named("digests on " + id);
    tenantByPlace = sums.named("attachments on " + id);
    rulesByOutput = sums.named("outputs of " + id);
    rulesByLabel = sums.named("targets of " + id);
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
    tableUsage.expect(was.at(before.version()), nextOf(before, was), -1);
    tableUsage.expect(is.at(after.version()), nextOf(after, is), 1);
    tableUsage.holdRows(is.rows().size() - was.rows().size());
    for (Slice gone : entriesOnlyIn(was.rows().reversed(), is.rows().reversed())) {
      hold(gone, -1);
      for (Attachment each : gone.attachments()) {
        if (is.rows().stream().allMatch(row -> row.slice().indexOf(each) < 0)) {
          tenantByPlace.set(each.place(), 0);
        }
      }
    }
    for (Slice added : entriesOnlyIn(is.rows(), was.rows())) {
      hold(added, 1);
      for (Attachment each : added.attachments()) {
        tenantByPlace.set(each.place(), after.number().value());
        mayHaveHighVlans |= NamedInterfaces.isHighVlan(each.place());
      }
    }
    tableUsage.save();
  }

  /** As {@link #recount}, for the commit of a wave. That changes no row but an empty one. */
  void commit(SwitchId switchId, Tenant before, Tenant after) {
    Slice was = before.committed().sliceOn(switchId);
    Slice is = after.committed().sliceOn(switchId);
    if (was.isEmpty() && before.harmless().contains(switchId)) {
      recount(switchId, before, after);
      return;
    }
    revision++;
    if (was.attachmentCount() + is.attachmentCount() > 0) {
      restamp(after.number(), after.sliceOn(switchId));
    }
    tableUsage.expect(was, is, -1);
    tableUsage.expect(is, is, 1);
    tableUsage.save();
  }

  /**
   * Has each entry once. A row is compared first with the one before it, which leaves only an edit
   * to look for in the rest, so the rows should follow the others.
   */
  private static List<Slice> entriesOnlyIn(List<LiveSlice.Row> rows, List<LiveSlice.Row> others) {
    var known = new ReferenceArrayList<Slice>(others.size() + 1);
    others.forEach(row -> known.add(row.slice()));
    var found = new ArrayList<Slice>(1);
    for (LiveSlice.Row row : rows) {
      if (!known.contains(row.slice())) {
        Slice rest = row.slice();
        for (int index = known.size() - 1; index >= 0 && !rest.isEmpty(); index--) {
          rest = rest.minus(known.get(index));
        }
        found.add(rest);
        known.add(row.slice());
      }
    }
    return found;
  }

  private void hold(Slice entries, int sign) {
    tableUsage.hold(entries, sign);
    var byPort = new Int2IntOpenHashMap(4);
    entries.forEachOutput(port -> byPort.addTo(port, sign));
    Int2IntMaps.fastForEach(
        byPort, each -> rulesByOutput.add(each.getIntKey(), each.getIntValue()));
    entries.forEachLabel(label -> rulesByLabel.add(label, sign));
  }

  /** Those towards which a rule of a live or open version sends. */
  BitSet labels() {
    var labels = new BitSet();
    rulesByLabel.all().keySet().intStream().forEach(labels::set);
    return labels;
  }

  /** Likewise of a live version, given the tenants that may have an open one here. */
  BitSet liveLabels(SwitchId id, Stream<Tenant> untidy) {
    var rules = new Int2LongOpenHashMap(rulesByLabel.all());
    untidy.forEach(
        tenant ->
            entriesOnlyIn(
                    tenant.sliceOn(id).rows(),
                    LiveSlice.of(id, tenant.live(), tenant.committed()).rows())
                .forEach(open -> open.forEachLabel(label -> rules.addTo(label, -1))));
    var labels = new BitSet();
    rules.keySet().intStream().filter(label -> rules.get(label) > 0).forEach(labels::set);
    return labels;
  }

  /** Whether a rule of a live or open version outputs to that port. */
  boolean sendsTo(int port) {
    return rulesByOutput.get(port) > 0;
  }

  /** Whether a live or open version has an attachment on one of those ports. */
  boolean hasAttachmentOn(IntPredicate port) {
    return tenantByPlace.all().keySet().intStream().map(Attachment::portOf).anyMatch(port);
  }

  private static Slice nextOf(Tenant tenant, LiveSlice all) {
    return all.at(tenant.open().map(wave -> wave.result().version()).orElse(tenant.version()));
  }

  /** At an edge that a commit only flips, nothing else moves. */
  void restamp(TenantNumber tenant, LiveSlice slice) {
    long digest = slice.digest(tenant, key);
    digestByShard[tenant.shard(digestByShard.length)] +=
        digest - digestByTenant.set(tenant.value(), digest);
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

  /** Their numbers, by the places of their attachments in live or open versions. */
  Int2LongMap tenantsByPlace() {
    return tenantByPlace.all();
  }

  boolean isClaimedBy(Tenant tenant, int place) {
    long number = tenantByPlace.get(place);
    return number != 0 && number == tenant.number().value();
  }

  /** Whether another tenant has a VLAN of that port in a live or open version. */
  boolean hasOthersVlanAt(Tenant tenant, int port) {
    Int2LongMap all = tenantByPlace.all();
    IntStream places =
        all.size() < Attachment.HIGHEST_VLAN
            ? all.keySet().intStream().filter(place -> Attachment.portOf(place) == port)
            : IntStream.rangeClosed(1, Attachment.HIGHEST_VLAN)
                .map(vlan -> new Attachment(port, vlan, Attachment.NO_MAC).place());
    return places.anyMatch(
        place ->
            Attachment.vlanOf(place) != Attachment.UNTAGGED
                && all.get(place) != 0
                && !isClaimedBy(tenant, place));
  }

  /** The tenant that has this port and VLAN in a live or open version. */
  Optional<TenantNumber> claimant(Attachment attachment) {
    int number = (int) tenantByPlace.get(attachment.place());
    return number == 0 ? Optional.empty() : Optional.of(new TenantNumber(number));
  }
}
