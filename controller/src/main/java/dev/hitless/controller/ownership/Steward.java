package dev.hitless.controller.ownership;

import dev.hitless.controller.event.Answers;
import dev.hitless.controller.event.CallId;
import dev.hitless.controller.event.Effect;
import dev.hitless.controller.reach.Clocks;
import dev.hitless.controller.reach.Replica;
import dev.hitless.controller.reach.Surroundings;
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
import dev.hitless.wire.peer.Heartbeat;
import dev.hitless.wire.peer.PeerMessage;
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

/**
 * Proposes ownership maps: this controller's joining and its handing over and, on the ledger's
 * leader, the moves away from failing controllers and back towards balance. Each names the epoch
 * that it read, so two stewards that disagree can't both succeed.
 */
public final class Steward {
  private static final long LOOK_EVERY_MS = 10;
  private static final long HANDOVER_TIMEOUT_MS = 2_000;

  /** A controller that some agents can't reach must still come to count as there. */
  private static final long LONGEST_ARRIVAL_MS = 15_000;

  /** After an outage the first to be fit would get every shard, if it didn't wait for the rest. */
  private static final long WAIT_FOR_OTHERS_MS = 500;

  private record Handover(CallId id, long deadlineMs) {}

  private final Surroundings around;
  private final DigestKey foundingKey;
  private final ControllerId self;
  private final Liveness liveness;
  private final List<Handover> handovers = new ArrayList<>();
  private SortedSet<ControllerId> members = new TreeSet<>();
  private Optional<ControllerId> leader = Optional.empty();
  private boolean proposing;
  private OptionalLong joinedMs = OptionalLong.empty();
  private boolean arrived;
  private long unwillingUntilMs;
  private long nextHeartbeatMs;
  private long nextLookMs;

  public Steward(Surroundings around, DigestKey foundingKey) {
    this.foundingKey = foundingKey;
    this.around = around;
    this.self = around.replica().self();
    this.liveness = new Liveness(around.tuning().silenceMs());
  }

  public void onLeader(Optional<ControllerId> next) {
    leader = next;
    nextLookMs = 0;
  }

  public void onMembers(Set<ControllerId> next) {
    members = new TreeSet<>(next);
  }

  public void onHeartbeat(ControllerId from, Heartbeat heartbeat) {
    liveness.heard(from, heartbeat, around.nowMs());
    if (heartbeat.hasClock()) {
      around.replica().clocks().onReading(from, heartbeat.getClock());
    }
  }

  public void handOver(CallId id, long forMs) {
    unwillingUntilMs = around.nowMs() + Math.clamp(forMs, HANDOVER_TIMEOUT_MS, Integer.MAX_VALUE);
    handovers.add(new Handover(id, around.nowMs() + HANDOVER_TIMEOUT_MS));
    nextHeartbeatMs = 0;
    nextLookMs = 0;
  }

  public void flush() {
    long nowMs = around.nowMs();
    if (joinedMs.isEmpty() && around.replica().hasJoined()) {
      joinedMs = OptionalLong.of(nowMs);
    }
    if (nowMs < nextLookMs) {
      return;
    }
    nextLookMs = nowMs + LOOK_EVERY_MS;
    liveness.look(nowMs, around.replica().lagMs());
    if (nowMs >= nextHeartbeatMs) {
      nextHeartbeatMs = nowMs + around.tuning().silenceMs() / 8;
      beat();
    }
    if (!proposing && around.replica().isInTouch()) {
      decide(around.ledger().ownership());
    }
    handovers.removeIf(this::answerIfOver);
    arrived = arrived || countsAsThere(nowMs);
  }

  /** Whether, since it started, the agents have found this controller, so that another may stop. */
  public boolean hasArrived() {
    return arrived;
  }

  private boolean countsAsThere(long nowMs) {
    return joinedMs.isPresent()
        && (liveness.isSteady(self, nowMs)
            || !around.replica().ownedShards().isEmpty()
            || nowMs - joinedMs.getAsLong() > LONGEST_ARRIVAL_MS);
  }

  private void beat() {
    Replica replica = around.replica();
    Clocks clocks = replica.clocks();
    clocks.compare(members);
    var heartbeat =
        Heartbeat.newBuilder()
            .setClockWrong(clocks.isWrong())
            .setWilling(
                replica.hasJoined() && replica.isInTouch() && around.nowMs() >= unwillingUntilMs)
            .setVouchesForLedger(around.switches().vouchesForLedger())
            .setSwitches(around.switches().reachableCount())
            .build();
    liveness.heard(self, heartbeat, around.nowMs());
    members.stream()
        .filter(member -> !member.equals(self))
        .forEach(
            member ->
                around
                    .post()
                    .send(
                        member,
                        PeerMessage.newBuilder()
                            .setHeartbeat(
                                heartbeat.toBuilder().setClock(clocks.readingFor(member)))));
  }

  private void decide(Ownership map) {
    long nowMs = around.nowMs();
    var joined = new TreeMap<>(map.members());
    List<ControllerId> fit =
        joined.keySet().stream()
            .filter(id -> members.contains(id) && liveness.isFit(id, nowMs))
            .toList();
    List<ControllerId> others = fit.stream().filter(id -> !id.equals(self)).toList();
    var placement =
        new Placement(
            map.shardCount() > 0
                ? map.owners()
                : Collections.nCopies(around.tuning().shardCount(), self));
    if (!around.replica().hasJoined()) {
      // If a later start under this name has joined, this process is the one that should be gone.
      if (joinedMs.isPresent() && (joined.containsKey(self) || !members.contains(self))) {
        return;
      }
      joined.put(
          self,
          Member.newBuilder()
              .setName(self.value())
              .setIncarnation(around.replica().incarnation())
              .setLevel(map.shardCount() == 0 ? FormatLevel.SUPPORTED : map.level())
              .setSupportedLevel(FormatLevel.SUPPORTED)
              .build());
      placement.evacuate(self::equals, others);
    } else if (leader.filter(self::equals).isPresent()) {
      lead(placement, fit);
      joined
          .keySet()
          .removeIf(
              id -> !members.contains(id) && !id.equals(self) && !placement.owners().contains(id));
    } else if (nowMs < unwillingUntilMs) {
      placement.evacuate(self::equals, others);
    }
    if (!placement.owners().equals(map.owners()) || !joined.equals(map.members())) {
      propose(map.epoch(), joined.values(), placement.owners());
    }
  }

  private void lead(Placement placement, List<ControllerId> fit) {
    long nowMs = around.nowMs();
    if (fit.stream().anyMatch(id -> liveness.hasBeenFitFor(WAIT_FOR_OTHERS_MS, id, nowMs))) {
      for (ControllerId owner : new TreeSet<>(placement.owners())) {
        (members.contains(owner) ? liveness.failing(owner, nowMs) : Optional.of("was removed"))
            .ifPresent(
                why -> {
                  around.out().emit(new Effect.Moving(owner + " " + why));
                  placement.evacuate(owner::equals, fit);
                });
      }
    }
    placement.spread(fit.stream().filter(id -> liveness.isSteady(id, nowMs)).toList());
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
              .setClusterId(around.replica().incarnation())
              .setDigestKey(DigestKeys.write(foundingKey)));
    }
    proposing = true;
    around
        .replica()
        .propose(
            LedgerRecord.newBuilder().setOwnership(record),
            _ -> {
              proposing = false;
              nextHeartbeatMs = 0;
              nextLookMs = 0;
            });
  }

  private boolean answerIfOver(Handover handover) {
    boolean done = around.replica().ownedShards().isEmpty();
    if (done || around.nowMs() > handover.deadlineMs()) {
      around
          .out()
          .emit(
              new Effect.Reply(
                  handover.id(),
                  done
                      ? Answers.DONE
                      : Answers.undecided("no other controller could take the shards of " + self)));
      return true;
    }
    return false;
  }
}
