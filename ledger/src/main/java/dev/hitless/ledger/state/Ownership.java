package dev.hitless.ledger.state;

import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.Shards;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.ledger.OwnershipRecord;
import dev.hitless.wire.ledger.StoredOwnership;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Who owns which shard. The epoch is this map's version. */
public final class Ownership {
  static final Ownership NONE = new Ownership(StoredOwnership.getDefaultInstance());

  private final StoredOwnership stored;
  private final List<ControllerId> owners;
  private final SortedMap<ControllerId, Member> members = new TreeMap<>();

  Ownership(StoredOwnership stored) {
    this.stored = stored;
    this.owners = stored.getMap().getOwnersList().stream().map(ControllerId::new).toList();
    stored
        .getMap()
        .getMembersList()
        .forEach(member -> members.put(new ControllerId(member.getName()), member));
  }

  public Epoch epoch() {
    return new Epoch(stored.getMap().getEpoch());
  }

  /** By shard. Empty until the first controller has joined. */
  public List<ControllerId> owners() {
    return owners;
  }

  public SortedMap<ControllerId, Member> members() {
    return Collections.unmodifiableSortedMap(members);
  }

  /** The format level in use. It never falls. */
  public int level() {
    return stored.getLevel();
  }

  /** The highest format level that a member understands; 0 if it hasn't joined. */
  public int supportedBy(ControllerId controller) {
    return members.getOrDefault(controller, Member.getDefaultInstance()).getSupportedLevel();
  }

  /** This map under a later epoch, in which every shard counts as having just moved. */
  Ownership skippedTo(Epoch epoch) {
    var next = stored.toBuilder().setMap(again(epoch.value())).clearSince();
    owners.forEach(_ -> next.addSince(epoch.value()));
    return new Ownership(next.build());
  }

  /** A record that keeps this map, under a later epoch. */
  public OwnershipRecord.Builder again(long epoch) {
    return stored.getMap().toBuilder().setReadEpoch(epoch().value()).setEpoch(epoch);
  }

  /** A record that keeps this map, and raises the format level. */
  public OwnershipRecord.Builder raisedTo(int level) {
    OwnershipRecord.Builder raised = again(epoch().value() + 1);
    raised.getMembersBuilderList().forEach(member -> member.setLevel(level));
    return raised;
  }

  public int shardCount() {
    return owners.size();
  }

  /** Known from the name alone, so that even a tenant's first commit has an owner. */
  public int shardOf(TenantId tenant) {
    return Shards.of(tenant.value(), shardCount());
  }

  public boolean includes(ControllerId controller, long incarnation) {
    Member member = members.get(controller);
    return member != null && member.getIncarnation() == incarnation;
  }

  public boolean gives(int shard, ControllerId controller, long incarnation) {
    return owners.get(shard).equals(controller) && includes(controller, incarnation);
  }

  /** The epoch since which the same start of the same controller has owned the shard. */
  public Epoch since(int shard) {
    return new Epoch(stored.getSince(shard));
  }

  DigestKey digestKey() {
    if (stored.getFounding().getDigestKey().isEmpty()) {
      throw new IllegalStateException(
          "this ledger was written before release 0.2.0, and can't be read. Found a new cluster in"
              + " empty folders, and commit the policies to it");
    }
    return DigestKeys.read(stored.getFounding().getDigestKey());
  }

  StoredOwnership stored() {
    return stored;
  }

  /** The next map, unless the record is stale or would admit a release that is too old. */
  Optional<Ownership> after(OwnershipRecord record) {
    int common = record.getMembersList().stream().mapToInt(Member::getLevel).min().orElse(0);
    if (record.getReadEpoch() != epoch().value() || common < level()) {
      return Optional.empty();
    }
    var next = new Ownership(StoredOwnership.newBuilder().setMap(record).build());
    var result = next.stored.toBuilder().setLevel(common);
    result.setFounding(stored.hasFounding() ? stored.getFounding() : record.getFounding());
    for (int shard = 0; shard < next.shardCount(); shard++) {
      ControllerId owner = next.owners.get(shard);
      long incarnation = Objects.requireNonNull(next.members.get(owner)).getIncarnation();
      boolean kept = !owners.isEmpty() && gives(shard, owner, incarnation);
      result.addSince(kept ? stored.getSince(shard) : record.getEpoch());
    }
    return Optional.of(new Ownership(result.build()));
  }
}
