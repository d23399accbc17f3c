package dev.hitless.controller.server.service;

import dev.hitless.controller.core.cluster.PeerRoutes;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.MemberHealth;
import dev.hitless.controller.core.health.Symptom;
import dev.hitless.controller.core.ownership.WarmUpPeriod;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.trust.Endorsement;
import dev.hitless.wire.ledger.AbandonedRollback;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.peer.Heartbeat;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Whether this controller should be sent requests, and whether it takes them. It stops being ready
 * before it stops serving, so clients that watch it move away without meeting an error.
 */
public final class Readiness {
  /** Longer than most elections, during which no other controller would do better. */
  private static final Duration UNHEARD_LEADER = Duration.ofSeconds(5);

  private static final long LEADERLESS_NANOS = Duration.ofMillis(500).toNanos();

  /** A shorter one counts only if the other controllers don't share it. */
  private static final long LONGEST_STALL_MS = 10_000;

  private static final String AWAITING_AGENTS =
      "this controller is starting: it is warming up while the agents connect";
  private static final int KEPT_ALARMS = 10;
  private static final Optional<String> STOPPING = Optional.of("this controller is stopping");

  private final ControllerId self;
  private final Supplier<ClusterHealth> verdict;
  private volatile Supplier<String> whyStarting = () -> "it has only just begun";
  private volatile boolean started;
  private volatile boolean inTouch;
  private volatile boolean arrived;
  private volatile WarmUpPeriod.Stage warmUpStage = WarmUpPeriod.Stage.LISTENING;
  private volatile Optional<ControllerId> leader = Optional.empty();
  private volatile boolean leads;
  private volatile long leaderChangedNanos = System.nanoTime();
  private volatile boolean leaving;
  private volatile int level;
  private volatile List<Boolean> ownsShard = List.of();
  private volatile boolean closed;
  private volatile List<String> restrictions = List.of();
  private volatile List<String> spareAlarms = List.of();
  private volatile Optional<Hold> unprovenHold = Optional.empty();
  private volatile List<AbandonedRollback> abandonedRollbacks = List.of();
  private volatile OutdatedPolicyWatch.Found outdatedTenants =
      OutdatedPolicyWatch.Found.NOTHING_YET;
  private final Deque<Effect.Alarm> alarms = new ArrayDeque<>();

  public Readiness(ControllerId self, Supplier<ClusterHealth> verdict) {
    this.self = self;
    this.verdict = verdict;
  }

  public void startingUp(Supplier<String> waitingFor) {
    whyStarting = waitingFor;
  }

  public void started() {
    started = true;
  }

  public void setInTouch(boolean joinedAndInTouch) {
    inTouch = joinedAndInTouch;
  }

  public void setArrived(boolean foundByAgents) {
    arrived = foundByAgents;
  }

  public void setWarmUpStage(WarmUpPeriod.Stage stage) {
    warmUpStage = stage;
  }

  public WarmUpPeriod.Stage warmUpStage() {
    return leaving ? WarmUpPeriod.Stage.OVER : warmUpStage;
  }

  public void setLeader(Optional<ControllerId> leader) {
    leaderChangedNanos = System.nanoTime();
    this.leader = leader;
    leads = leader.equals(Optional.of(self));
  }

  public void setOwners(List<ControllerId> byShard) {
    ownsShard = byShard.stream().map(self::equals).toList();
  }

  List<Boolean> ownsShard() {
    return ownsShard;
  }

  public void setLevel(int formatLevel) {
    level = formatLevel;
  }

  /** The format level that this replica has reached. */
  int level() {
    return level;
  }

  public void setRestrictions(List<String> current) {
    restrictions = current;
  }

  /** What the ledger says of the hold and of quarantines. They don't make a controller unready. */
  public List<String> restrictions() {
    return restrictions;
  }

  public void setUnprovenHold(Optional<Hold> current) {
    unprovenHold = current;
  }

  /** The hold, for as long as an unproven start lasts. */
  Optional<Hold> unprovenHold() {
    return unprovenHold;
  }

  public void setAbandonedRollbacks(List<AbandonedRollback> current) {
    abandonedRollbacks = current;
  }

  void setSpareAlarms(List<String> current) {
    spareAlarms = current;
  }

  void setOutdatedTenants(OutdatedPolicyWatch.Found found) {
    outdatedTenants = found;
  }

  OutdatedPolicyWatch.Found outdatedTenants() {
    return outdatedTenants;
  }

  private static Effect.Alarm alarmOf(AbandonedRollback rollback) {
    return new Effect.Alarm(
        "%s still has an unconfirmed commit that could not be rolled back: %s"
            .formatted(rollback.getTenant(), rollback.getWhy()),
        Optional.of(new TenantId(rollback.getTenant())));
  }

  public synchronized void raise(Effect.Alarm alarm) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    alarms.add(new Effect.Alarm(now + ": " + alarm.message(), alarm.tenant()));
    if (alarms.size() > KEPT_ALARMS) {
      alarms.remove();
    }
  }

  public void leave() {
    leaving = true;
  }

  public void close() {
    closed = true;
  }

  /** Only the leader moves shards, and one that is still warming up would not. */
  public boolean canLead() {
    return started && verdict.get().mayLead(self);
  }

  public MemberHealth of(ControllerId id) {
    return verdict.get().of(id);
  }

  /**
   * Whether it may lack a revocation, with its list at that revision. Not one that is only busy, or
   * overload would have every agent ask for signatures.
   */
  public boolean tellsAgentsItIsCutOff(long revokedRevision) {
    ClusterHealth now = verdict.get();
    return (!hasLeader() && now.isCutOff(self))
        || now.members().values().stream()
            .filter(other -> other.silentMs() < Endorsement.LEASE.toMillis())
            .anyMatch(other -> other.said().getRevokedRevision() > revokedRevision);
  }

  /** Lets the others see whether they lack a revocation. */
  public Heartbeat withRevokedRevision(Heartbeat beat, long revision) {
    return beat.toBuilder().setRevokedRevision(revision).build();
  }

  public PeerRoutes routes() {
    return new PeerRoutes(self, verdict.get());
  }

  public boolean hasLeader() {
    return leader.isPresent();
  }

  /**
   * The restrictions, the controllers that are sick, the rollbacks that were given up, and the
   * latest others since this controller started. One about a tenant is only for those who may read
   * that tenant.
   */
  public synchronized List<String> alarms(Principal reader) {
    var all = new ArrayList<>(restrictions);
    if (FormatLevel.isTooOld(level)) {
      all.add(FormatLevel.TOO_OLD_TO_COMMIT);
    }
    verdict
        .get()
        .members()
        .forEach(
            (id, member) ->
                member
                    .symptom()
                    .filter(Symptom::isFault)
                    .ifPresent(symptom -> all.add(id + " " + symptom.description())));
    all.addAll(spareAlarms);
    OutdatedPolicyWatch.alarmOf(outdatedTenants.tenants().stream().filter(reader::sees).toList())
        .ifPresent(all::add);
    Stream.concat(abandonedRollbacks.stream().map(Readiness::alarmOf), alarms.stream())
        .filter(alarm -> alarm.tenant().map(id -> reader.sees(id.value())).orElse(true))
        .forEach(alarm -> all.add(reader.view(alarm.message())));
    return all;
  }

  public Optional<String> whyNotServing() {
    if (closed) {
      return STOPPING;
    }
    if (!started) {
      return Optional.of("this controller is starting: " + whyStarting.get());
    }
    ClusterHealth now = verdict.get();
    if (now.shouldTurnCallersAway(self) || (now.isCutOff(self) && !leads)) {
      return now.of(self).whyUnfit().map(why -> "this controller " + why);
    }
    boolean hearsNobody = now.members().size() > 1 && now.of(self).said().getHearsCount() == 0;
    if (inTouch && !leads && (hearsNobody || hasLongMissedTheLeader(now))) {
      return Optional.of("this controller " + Symptom.PEER_PORT_UNREACHABLE.description());
    }
    return inTouch
        ? Optional.empty()
        : Optional.of("this controller is not in touch with a majority of the ledger");
  }

  /** Neither this controller hears it, nor any that this one hears, though it goes on leading. */
  private boolean hasLongMissedTheLeader(ClusterHealth now) {
    return System.nanoTime() - leaderChangedNanos > UNHEARD_LEADER.toNanos()
        && leader
            .filter(now.members()::containsKey)
            .filter(id -> now.of(id).silentMs() > UNHEARD_LEADER.toMillis())
            .filter(id -> !new PeerRoutes(self, now).isRunning(id))
            .isPresent();
  }

  public boolean isReady() {
    return whyNotReady().isEmpty();
  }

  public Optional<String> whyNotReady() {
    if (leaving) {
      return STOPPING;
    }
    if (of(self).said().getStalledMs() > LONGEST_STALL_MS) {
      return Optional.of("this controller's deciding thread is stuck");
    }
    return whyNotServing()
        .or(() -> arrived ? Optional.empty() : Optional.of(AWAITING_AGENTS))
        .or(
            () ->
                hasLeader() || System.nanoTime() - leaderChangedNanos < LEADERLESS_NANOS
                    ? Optional.empty()
                    : Optional.of("this controller knows no leader of the ledger"));
  }
}
