package dev.hitless.policy;

import java.util.ArrayList;
import java.util.List;

/**
 * Everything that one switch holds for one tenant: a row for each version that packets may carry,
 * and the version to stamp. A packet whose version has no row is dropped.
 *
 * @param rows in rising order of version, none of them empty
 * @param openEnded whether the last row also serves every later version; its own is then the floor
 * @param stamp the version given to packets that enter here, or {@link Version#NONE}. Only the
 *     attachments of that version's row admit packets; those of the other rows are reserved.
 */
public record LiveSlice(List<Row> rows, boolean openEnded, Version stamp) {
  /** Bounds a tenant's live versions, the one being prepared included. */
  public static final int MOST_ROWS = 32;

  public static final LiveSlice ABSENT = new LiveSlice(List.of(), false, Version.NONE);

  /** What packets of one version see. */
  public record Row(Version version, Slice slice) {}

  /** Table entries, counting once those that several rows share. */
  public record Size(int rules, int attachments) {}

  /** What a switch should hold, given the tenant's live policies from oldest to newest. */
  public static LiveSlice of(SwitchId switchId, List<Policy> policies, Policy committed) {
    Policy newest = policies.getLast();
    Slice last = newest.sliceOn(switchId);
    Version floor = last.isEmpty() ? newest.version() : newest.changedAt(switchId);
    var rows = new ArrayList<Row>(2);
    for (Policy policy : policies) {
      if (policy.version().isBefore(floor)) {
        Slice slice = policy.sliceOn(switchId);
        if (!slice.isEmpty()) {
          rows.add(new Row(policy.version(), slice));
        }
      }
    }
    if (!last.isEmpty()) {
      rows.add(new Row(floor, last));
    }
    boolean edge = (committed == newest ? last : committed.sliceOn(switchId)).attachmentCount() > 0;
    return rows.isEmpty()
        ? ABSENT
        : new LiveSlice(rows, !last.isEmpty(), edge ? committed.version() : Version.NONE);
  }

  public boolean isAbsent() {
    return rows.isEmpty();
  }

  /** Whether it holds nothing for older versions, and so has nothing to be collected. */
  public boolean isTidy() {
    return rows.isEmpty() || (openEnded && rows.size() == 1);
  }

  /** What a packet of that version sees. */
  public Slice at(Version version) {
    for (Row row : rows) {
      if (row.version().equals(version)) {
        return row.slice();
      }
    }
    return openEnded && rows.getLast().version().isBefore(version)
        ? rows.getLast().slice()
        : Slice.EMPTY;
  }

  /**
   * This slice, with a row in front for each of those versions that shows its packets what {@code
   * held} shows them.
   *
   * @param versions in rising order, and below this slice's
   * @param keepStamp whether to stamp as {@code held} does, if that version still has a row
   */
  public LiveSlice keeping(LiveSlice held, List<Version> versions, boolean keepStamp) {
    var all = new ArrayList<Row>();
    versions.forEach(version -> all.add(new Row(version, held.at(version))));
    all.removeIf(row -> row.slice().isEmpty());
    all.addAll(rows);
    boolean stampHasRow =
        all.stream()
            .anyMatch(row -> row.version().equals(held.stamp) && row.slice().attachmentCount() > 0);
    return all.isEmpty()
        ? ABSENT
        : new LiveSlice(List.copyOf(all), openEnded, keepStamp && stampHasRow ? held.stamp : stamp);
  }

  /** The distinct slices among the rows, oldest first. */
  public List<Slice> generations() {
    var generations = new ArrayList<Slice>(rows.size());
    for (Row row : rows) {
      if (!generations.contains(row.slice())) {
        generations.add(row.slice());
      }
    }
    return generations;
  }

  public Size size() {
    List<Slice> generations = generations();
    int rules = 0;
    int attachments = 0;
    for (int i = 0; i < generations.size(); i++) {
      Slice fresh = generations.get(i);
      for (int earlier = i - 1; earlier >= 0 && !fresh.isEmpty(); earlier--) {
        fresh = fresh.minus(generations.get(earlier));
      }
      rules += fresh.ruleCount();
      attachments += fresh.attachmentCount();
    }
    return new Size(rules, attachments);
  }

  /** 0 when absent. A shard's digest on a switch is the sum of its tenants'. */
  public long digest(TenantNumber tenant, DigestKey key) {
    if (isAbsent()) {
      return 0;
    }
    long[] words = new long[1 + 2 * rows.size()];
    int at = 0;
    words[at++] = (long) tenant.value() << 32 | (long) stamp.value() << 1 | (openEnded ? 1 : 0);
    for (Row row : rows) {
      words[at++] = row.version().value();
      words[at++] = row.slice().digest(key);
    }
    return key.hash(words);
  }
}
