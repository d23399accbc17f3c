package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.peer.Unwitnessed;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which switches have shown, since the cluster last started cold, that they saw no commit which the
 * ledger lacks. Every commit is written to every edge, so one such edge speaks for its tenant.
 * Without one, the next version's number may be a lost one's, whose packets a silent edge stamps. A
 * tenant with no edge has no packets, and weaker witnesses: one of its switches or, if it has none,
 * half of the fabric.
 *
 * <p>A controller starts out knowing nothing, and takes over what its peers know. So the doubt
 * outlasts a rolling restart, and only a cold start brings it back.
 *
 * <p>All that is for a ledger at format level 9, which has no hold after an unproven start if a
 * controller of an earlier release joins it. From level 10 no switch is unheard here, and {@link
 * UnprovenStartCheck} waits for them all.
 */
public final class LedgerWitnesses {
  private final LedgerReplica replica;

  /** Until the fabric is known. */
  private final Set<SwitchId> heardEarly = new HashSet<>();

  private final SortedSet<SwitchId> unheard = new TreeSet<>();

  /** Those that had lost their tables. It matters only while some are unheard. */
  private final SortedSet<SwitchId> blank = new TreeSet<>();

  /** Those that have shown their receipts, and not yet tables that the ledger agrees with. */
  private final Set<SwitchId> disagreeing = new HashSet<>();

  /** One that was added later has no receipt from before. */
  private final Set<SwitchId> atStart = new HashSet<>();

  /** Nor has an agent whose disk was emptied since. It too matters only while some are unheard. */
  private final SortedSet<SwitchId> emptied = new TreeSet<>();

  private boolean knowsFabric;
  private long positionAtStart = Long.MAX_VALUE;

  LedgerWitnesses(LedgerReplica replica) {
    this.replica = replica;
  }

  /** Called whenever the replica is in touch with the ledger. */
  void onInTouch() {
    if (knowsFabric) {
      return;
    }
    knowsFabric = true;
    positionAtStart = replica.ledger().marks().newest().getPosition();
    replica.ledger().fabric().switches().forEach(on -> atStart.add(on.id()));
    if (!replica.ledger().has(Feature.UNPROVEN_STARTS)) {
      atStart.stream().filter(id -> !heardEarly.contains(id)).forEach(unheard::add);
    }
    heardEarly.clear();
    tidy();
  }

  /** An agent of this cluster has shown its receipts, even if its switch is then quarantined. */
  void onHeard(SwitchId id, Hello hello) {
    disagreeing.add(id);
    if ((!knowsFabric || unheard.contains(id)) && hasNewerDisk(hello)) {
      emptied.add(id);
    }
  }

  private boolean hasNewerDisk(Hello hello) {
    Ledger ledger = replica.ledger();
    Mark since = hello.getWitnessed().getSince();
    boolean isOlder =
        ledger.quarantines().isGivenUp(since)
            || (ledger.marks().includes(since) && since.getPosition() <= positionAtStart);
    return hello.hasWitnessed() && !(hello.getWitnessed().hasSince() && isOlder);
  }

  /** The ledger has whatever that hello has shown. Returns whether that is news. */
  boolean onAgreed(SwitchId id, Hello hello) {
    disagreeing.remove(id);
    boolean news = knowsFabric ? unheard.remove(id) : heardEarly.add(id);
    if (news && hello.getMark().getPosition() == 0 && !replica.ledger().tenantsOn(id).isEmpty()) {
      blank.add(id);
    }
    tidy();
    return news;
  }

  /** From a peer that vouches for the ledger. Returns whether that is news. */
  boolean onTold(Unwitnessed told) {
    if (unheard.isEmpty()) {
      return false;
    }
    Set<String> stillUnheard = Set.copyOf(told.getUnheardList());
    boolean news = unheard.removeIf(id -> !stillUnheard.contains(id.value()));
    told.getBlankList().forEach(id -> blank.add(new SwitchId(id)));
    told.getEmptiedList().forEach(id -> emptied.add(new SwitchId(id)));
    tidy();
    return news;
  }

  /** The fabric may have changed. */
  void follow() {
    List<SwitchId> removed =
        unheard.stream().filter(id -> replica.ledger().fabric().find(id).isEmpty()).toList();
    removed.forEach(unheard::remove);
    removed.forEach(atStart::remove);
    tidy();
  }

  private void tidy() {
    if (knowsFabric && unheard.isEmpty()) {
      blank.clear();
      emptied.clear();
    }
  }

  /** For a peer. */
  public Unwitnessed told() {
    var told = Unwitnessed.newBuilder();
    unheard.forEach(id -> told.addUnheard(id.value()));
    blank.forEach(id -> told.addBlank(id.value()));
    emptied.forEach(id -> told.addEmptied(id.value()));
    return told.build();
  }

  /** Those that are unheard, and that nobody has given up. */
  List<SwitchId> awaited() {
    return awaitedAmong(unheard);
  }

  /** The switches of which some must be heard before that tenant can commit; mostly none. */
  public List<SwitchId> awaitedFor(Tenant tenant) {
    if (unheard.isEmpty() || tenant.version().equals(Version.NONE)) {
      return List.of();
    }
    Policy policy = tenant.committed();
    if (policy.switches().isEmpty()) {
      return awaitedOfFabric(tenant);
    }
    List<SwitchId> own = policy.edges().isEmpty() ? policy.switches() : policy.edges();
    return own.stream().anyMatch(id -> isWitness(id, tenant)) ? List.of() : awaitedAmong(own);
  }

  /**
   * The first to be heard may be one that no commit wrote to. One that never had an agent is none.
   */
  private List<SwitchId> awaitedOfFabric(Tenant tenant) {
    Ledger ledger = replica.ledger();
    List<SwitchId> awaited = awaitedWithAgents();
    long heard =
        ledger.fabric().switches().stream().filter(on -> isWitness(on.id(), tenant)).count();
    return heard >= awaited.size() ? List.of() : awaited;
  }

  private List<SwitchId> awaitedWithAgents() {
    return awaited().stream()
        .filter(id -> replica.ledger().bindings().of(id).instance() != 0)
        .toList();
  }

  /** Whether a lost revocation may have reached most agents, and none that has been heard. */
  public boolean awaitsMostAgents() {
    long silent = awaitedWithAgents().stream().filter(id -> !disagreeing.contains(id)).count();
    return atStart.stream()
            .filter(id -> !emptied.contains(id))
            .filter(id -> !unheard.contains(id) || disagreeing.contains(id))
            .limit(silent)
            .count()
        < silent;
  }

  /** Whether that agent's disk must stay no witness, at the next start too. */
  boolean isEmptiedAndAwaiting(SwitchId id) {
    return emptied.contains(id) && (!knowsFabric || awaitsMostAgents());
  }

  public boolean isAwaited(SwitchId id) {
    Ledger ledger = replica.ledger();
    return unheard.contains(id) && !ledger.distrusts(id) && !ledger.evicted().contains(id);
  }

  /** An edge that is pinned was not being written to. */
  private boolean isWitness(SwitchId id, Tenant tenant) {
    return !unheard.contains(id) && !blank.contains(id) && !tenant.pins().containsKey(id);
  }

  private List<SwitchId> awaitedAmong(Collection<SwitchId> switches) {
    return switches.stream().filter(this::isAwaited).toList();
  }
}
