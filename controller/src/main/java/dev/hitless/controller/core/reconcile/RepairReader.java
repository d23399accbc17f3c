package dev.hitless.controller.core.reconcile;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.ReadAhead;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tenants that repairs need, which is most of what those cost. For a few switches it
 * reads only their slices. Reading a tenant whole costs as much as six of those, so while most
 * switches are being refilled it does that once, and has workers do it ahead of the refill.
 */
final class RepairReader {
  private static final String WORKERS_TURN = JobScheduler.duty("refill");
  private static final TenantId NO_TENANT = new TenantId("refill");
  private static final int TENANTS_PER_JOB = 512;

  /** What is read ahead and not used soon is dropped, to make room for commits' tenants. */
  private static final int MAX_UNUSED = 3_000;

  private final LedgerReplica replica;
  private final JobScheduler jobScheduler;

  /** Of the tenants that repairs have come to. Only the store has a name by its number. */
  private final Map<TenantNumber, Optional<TenantId>> names = new HashMap<>();

  private final Set<TenantNumber> expected = new HashSet<>();
  private final NavigableSet<TenantNumber> unread = new TreeSet<>();
  private final Set<TenantNumber> unused = new HashSet<>();
  private boolean readsWhole;

  /** Of the ledger for which a job is under way. */
  private @Nullable ReadAhead reading;

  RepairReader(LedgerReplica replica, JobScheduler jobScheduler) {
    this.replica = replica;
    this.jobScheduler = jobScheduler;
  }

  /** A switch lacks a slice of that tenant. */
  void expect(TenantNumber number) {
    if (expected.add(number)) {
      unread.add(number);
    }
  }

  /** Before repairs begin, with that many switches being refilled from that tenant onwards. */
  @SuppressWarnings("ReferenceEquality") // A snapshot brings another, and closes the old store.
  void readAhead(int switches, TenantNumber from) {
    ReadAhead readAhead = replica.ledger().readAhead();
    readsWhole = 2 * switches > replica.ledger().fabric().switches().size();
    if (!readsWhole || unread.isEmpty() || reading == readAhead || unused.size() >= MAX_UNUSED) {
      return;
    }
    var next = new ArrayList<TenantNumber>();
    while (next.size() < TENANTS_PER_JOB && !unread.isEmpty()) {
      next.add(unread.ceiling(from) instanceof TenantNumber later ? later : unread.first());
      unread.remove(next.getLast());
    }
    unused.addAll(next);
    reading = readAhead;
    jobScheduler.submit(
        new JobScheduler.Job<>(
            WORKERS_TURN,
            NO_TENANT,
            () -> readAhead == replica.ledger().readAhead(),
            () -> read(readAhead, next),
            found -> {
              reading = null;
              found.keySet().retainAll(expected);
              names.putAll(found);
            }));
  }

  private static Map<TenantNumber, Optional<TenantId>> read(
      ReadAhead readAhead, List<TenantNumber> numbers) {
    var found = new HashMap<TenantNumber, Optional<TenantId>>();
    numbers.forEach(number -> found.put(number, readAhead.forTenant(number)));
    return found;
  }

  /** It may lack its slices on other switches. */
  Optional<Tenant> find(TenantNumber number, SwitchId on) {
    Ledger ledger = replica.ledger();
    if (!expected.contains(number)) {
      return ledger.tenant(number);
    } else if (!unused.remove(number) && !names.containsKey(number)) {
      unread.remove(number);
    }
    return names
        .computeIfAbsent(number, ledger::nameOf)
        .flatMap(name -> readsWhole ? ledger.tenant(name) : ledger.tenantAsOn(name, on))
        .filter(named -> named.number().equals(number))
        .or(() -> ledger.tenant(number));
  }

  /** When no repair is left. */
  void clear() {
    if (!expected.isEmpty()) {
      names.clear();
      expected.clear();
      unread.clear();
      unused.clear();
    }
  }
}
