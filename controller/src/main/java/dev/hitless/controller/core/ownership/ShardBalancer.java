package dev.hitless.controller.core.ownership;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.Share;
import dev.hitless.controller.core.health.Symptom;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Epoch;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.Founding;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.ledger.OwnershipRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Proposes ownership maps: this controller's joining and its handing over and, on the ledger's
 * leader, the moves that the {@link ClusterHealth} calls for. Each names the epoch that it read, so
 * two balancers that disagree can't both succeed.
 */
public final class ShardBalancer {
  private static final long LOOK_EVERY_MS = 10;
  private static final long HANDOVER_TIMEOUT_MS = 2_000;

  /** A controller that handed over in order to stop is gone by then. */
  private static final long RESUME_AFTER_MS = 5_000;

  /** A controller that some agents can't reach must still come to count as there. */
  private static final long LONGEST_ARRIVAL_MS = 15_000;

  /** A leader that should make way leaves the moves to its successor, unless none comes. */
  private static final long SUCCESSOR_TIMEOUT_MS = 2_000;

  /** A cold controller loads its code on these few, and gets the rest of its share in one step. */
  private static final int FIRST_SHARDS = 5;

  private static final long STEP_PERIOD_MS = 500;

  /** Time to hear who could have the shards that an earlier start of this controller left. */
  private static final long LISTEN_BEFORE_JOINING_MS = 200;

  /** Of the usual silence, which is eight heartbeats. A majority have missed the leader too. */
  private static final double DEPOSED_SILENCE_SHARE = 3.0 / 8;

  private record Handover(CallId id, long deadlineMs) {}

  private final LedgerReplica replica;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final DigestKey foundingKey;
  private final ControllerId self;
  private final WarmUpPeriod warmUpPeriod;
  private final List<Handover> handovers = new ArrayList<>();
  private SortedSet<ControllerId> members = Collections.emptySortedSet();
  private Optional<ControllerId> leader = Optional.empty();
  private Optional<ControllerId> lastKnownLeader = Optional.empty();
  private Optional<ControllerId> deposed = Optional.empty();
  private long deposedMs;
  private boolean proposing;
  private OptionalLong startedMs = OptionalLong.empty();
  private OptionalLong joinedMs = OptionalLong.empty();
  private boolean arrived;
  private long unwillingUntilMs;
  private long sparedMs;
  private long fitToLeadMs;
  private Epoch seenEpoch = Epoch.NONE;
  private long nextStepMs;
  private long nextLookMs;

  public ShardBalancer(
      LedgerReplica replica, Outbox out, CoreSettings coreSettings, DigestKey foundingKey) {
    this.foundingKey = foundingKey;
    this.replica = replica;
    this.out = out;
    this.coreSettings = coreSettings;
    this.self = replica.self();
    warmUpPeriod = new WarmUpPeriod(replica);
  }

  public WarmUpPeriod warmUpPeriod() {
    return warmUpPeriod;
  }

  public void onLeader(Optional<ControllerId> next) {
    leader = next;
    if (next.isPresent() && !next.equals(lastKnownLeader)) {
      deposed = lastKnownLeader;
      deposedMs = out.nowMs();
      lastKnownLeader = next;
    }
    nextLookMs = 0;
  }

  public void onMembers(Set<ControllerId> next) {
    members = Collections.unmodifiableSortedSet(new TreeSet<>(next));
  }

  public Set<ControllerId> members() {
    return members;
  }

  public boolean isLeaving() {
    return out.nowMs() < unwillingUntilMs;
  }

  public void handOver(CallId id, long forMs) {
    unwillingUntilMs = out.nowMs() + Math.clamp(forMs, HANDOVER_TIMEOUT_MS, Integer.MAX_VALUE);
    handovers.add(new Handover(id, out.nowMs() + HANDOVER_TIMEOUT_MS));
    nextLookMs = 0;
  }

  public void flush() {
    long nowMs = out.nowMs();
    if (startedMs.isEmpty()) {
      startedMs = OptionalLong.of(nowMs);
    }
    if (joinedMs.isEmpty() && replica.hasJoined()) {
      joinedMs = OptionalLong.of(nowMs);
    }
    if (nowMs < nextLookMs) {
      return;
    }
    nextLookMs = nowMs + LOOK_EVERY_MS;
    fitToLeadMs = verdict().mayLead(self) ? nowMs : fitToLeadMs;
    if (!seenEpoch.equals(replica.ledger().ownership().epoch())) {
      seenEpoch = replica.ledger().ownership().epoch();
      nextStepMs = nowMs + STEP_PERIOD_MS;
    }
    joinedMs.ifPresent(sinceMs -> warmUpPeriod.observe(nowMs - sinceMs, hasItsShare()));
    if (!proposing && replica.isInTouch()) {
      decide(replica.ledger().ownership());
    }
    handovers.removeIf(this::answerIfOver);
    resumeIfNobodyElseCanOwn(nowMs);
    arrived = arrived || countsAsThere(nowMs);
  }

  private void resumeIfNobodyElseCanOwn(long nowMs) {
    boolean isNeeded =
        isLeaving()
            && replica.isInTouch()
            && verdict().bestOwners(members).isEmpty()
            && replica.ledger().ownership().owners().stream()
                .anyMatch(id -> !verdict().of(id).symptom().equals(Optional.of(Symptom.LEAVING)));
    if (!isNeeded) {
      sparedMs = nowMs;
    } else if (nowMs - sparedMs > RESUME_AFTER_MS) {
      unwillingUntilMs = nowMs;
    }
  }

  /** Whether, since it started, this controller has taken up its work, so that another may stop. */
  public boolean hasArrived() {
    return arrived;
  }

  private boolean countsAsThere(long nowMs) {
    return joinedMs.isPresent()
        && (warmUpPeriod.hasSettled(nowMs - joinedMs.getAsLong())
            || nowMs - joinedMs.getAsLong() > warmUpPeriod.lastedMs() + LONGEST_ARRIVAL_MS);
  }

  private boolean hasItsShare() {
    return replica.ownedShards().size()
        >= replica.ledger().ownership().shardCount() / Math.max(1, members.size());
  }

  private ClusterHealth verdict() {
    return replica.verdict();
  }

  private void decide(Ownership ownership) {
    var joined = new TreeMap<>(ownership.members());
    List<ControllerId> others =
        joined.keySet().stream().filter(id -> members.contains(id) && !id.equals(self)).toList();
    var placement =
        new ShardPlacement(
            ownership.shardCount() > 0
                ? ownership.owners()
                : Collections.nCopies(coreSettings.shardCount(), self),
            id -> verdict().of(id).share(),
            members.size());
    if (!replica.hasJoined()) {
      // If a later start under this name has joined, this process is the one that should be gone.
      if (joinedMs.isPresent() && (joined.containsKey(self) || !members.contains(self))) {
        return;
      }
      if (ownership.owners().contains(self)
          && !others.stream().allMatch(id -> verdict().of(id).said().getRunning())
          && out.nowMs() - startedMs.orElseThrow() < LISTEN_BEFORE_JOINING_MS) {
        return;
      }
      joined.put(
          self,
          Member.newBuilder()
              .setName(self.value())
              .setIncarnation(replica.incarnation())
              .setLevel(ownership.shardCount() == 0 ? FormatLevel.SUPPORTED : ownership.level())
              .setSupportedLevel(FormatLevel.SUPPORTED)
              .build());
      placement.evacuate(self::equals, verdict().bestOwners(others));
    } else if (leader.filter(self::equals).isPresent()) {
      if (isLeaving()) {
        placement.evacuate(self::equals, verdict().bestOwners(others));
      }
      Stream<ControllerId> willing =
          isLeaving() ? others.stream() : joined.keySet().stream().filter(members::contains);
      lead(placement, willing.filter(id -> !wasDeposedForSilence(id)).toList());
      joined
          .keySet()
          .removeIf(
              id -> !members.contains(id) && !id.equals(self) && !placement.owners().contains(id));
    } else if (isLeaving()) {
      placement.evacuate(self::equals, verdict().bestOwners(others));
    }
    if (!placement.owners().equals(ownership.owners()) || !joined.equals(ownership.members())) {
      propose(ownership.epoch(), joined.values(), placement.owners());
    }
  }

  /** Its shards go with the election, which comes before its silence counts as a symptom. */
  private boolean wasDeposedForSilence(ControllerId id) {
    double borneMs =
        Math.max(DEPOSED_SILENCE_SHARE * coreSettings.silenceMs(), verdict().starvedSilenceMs());
    return deposed.equals(Optional.of(id))
        && out.nowMs() - deposedMs < coreSettings.silenceMs()
        && verdict().of(id).silentMs() >= borneMs;
  }

  private void lead(ShardPlacement placement, List<ControllerId> willing) {
    ClusterHealth verdict = verdict();
    if (!verdict.mayLead(self) && out.nowMs() - fitToLeadMs < SUCCESSOR_TIMEOUT_MS) {
      return;
    }
    for (ControllerId owner : new TreeSet<>(placement.owners())) {
      List<ControllerId> successors = verdict.successorsOf(owner, willing);
      if (!successors.isEmpty()) {
        String why =
            members.contains(owner)
                ? verdict.of(owner).whyUnfit().orElse("fell silent, and was deposed")
                : "was removed";
        out.emit(new Effect.Moving(owner + " " + why + " (" + verdict.figuresOf(owner) + ")"));
        placement.evacuate(owner::equals, successors);
      }
    }
    if (out.nowMs() >= nextStepMs) {
      spread(placement, willing);
    }
  }

  /** One that has more than it can carry may never keep up for long enough to count as warm. */
  private void spread(ShardPlacement placement, List<ControllerId> willing) {
    ClusterHealth verdict = verdict();
    List<ControllerId> before = List.copyOf(placement.owners());
    Predicate<ControllerId> isWarm = id -> verdict.of(id).warm();
    Predicate<ControllerId> isSlow = id -> verdict.of(id).share() != Share.WHOLE;
    placement.spread(
        willing.stream().filter(isWarm.or(isSlow)).toList(),
        willing.stream().filter(isWarm).toList(),
        replica.ledger().tenants().isEmpty() ? Integer.MAX_VALUE : FIRST_SHARDS);
    for (ControllerId id : willing) {
      int kept = Collections.frequency(placement.owners(), id);
      if (isSlow.test(id) && kept < Collections.frequency(before, id)) {
        out.emit(
            new Effect.Moving(
                "%s has been slower than the others, and keeps %d shards (%s)"
                    .formatted(id, kept, verdict.figuresOf(id))));
      }
    }
  }

  private void propose(Epoch read, Collection<Member> joined, List<ControllerId> owners) {
    var record =
        OwnershipRecord.newBuilder()
            .setReadEpoch(read.value())
            .setEpoch(read.value() + 1)
            .addAllMembers(joined);
    owners.forEach(owner -> record.addOwners(owner.value()));
    if (read.equals(Epoch.NONE)) {
      record.setFounding(
          Founding.newBuilder()
              .setClusterId(replica.incarnation())
              .setDigestKey(DigestKeys.write(foundingKey)));
    }
    proposing = true;
    replica.propose(
        LedgerRecord.newBuilder().setOwnership(record),
        _ -> {
          proposing = false;
          nextLookMs = 0;
        });
  }

  private boolean answerIfOver(Handover handover) {
    boolean done = replica.ownedShards().isEmpty();
    if (done || out.nowMs() > handover.deadlineMs()) {
      out.emit(
          new Effect.Reply(
              handover.id(),
              done
                  ? CallAnswers.DONE
                  : CallAnswers.undecided("no other controller could take the shards of " + self)));
      return true;
    }
    return false;
  }
}
