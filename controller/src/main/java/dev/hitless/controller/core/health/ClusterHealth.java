package dev.hitless.controller.core.health;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;

/**
 * Who should lead and who should own, as one controller sees it. Nothing is fenced on it, so a
 * wrong verdict costs a handover and never an answer.
 *
 * @param usualDelayMs how long events have lately waited for the median controller
 * @param starvedSilenceMs a silence that means nothing, because all are late; 0 if they are not
 */
public record ClusterHealth(
    SortedMap<ControllerId, MemberHealth> members, long usualDelayMs, long starvedSilenceMs) {
  public static final ClusterHealth NONE = new ClusterHealth(Collections.emptySortedMap(), 0, 0);

  private static final long HEARD_MS = 1_000;

  public MemberHealth of(ControllerId id) {
    return members.getOrDefault(id, MemberHealth.UNKNOWN);
  }

  /** How long a majority's disks take over a sync. 0 if no majority is heard. */
  public long majoritySyncMs() {
    return members.values().stream()
        .filter(each -> each.silentMs() < HEARD_MS)
        .mapToLong(each -> each.said().getSyncMs())
        .sorted()
        .skip(members.size() / 2)
        .findFirst()
        .orElse(0);
  }

  /** For the log: what that controller last reported. */
  public String figuresOf(ControllerId id) {
    Heartbeat said = of(id).said();
    return "stalled %d ms, oldest event %d ms, CPU %d%%, replica %d ms, sync %d ms, round %d ms; usual wait %d ms"
        .formatted(
            said.getStalledMs(),
            said.getOldestEventMs(),
            said.getCpuPercent(),
            said.getReplicaLagMs(),
            Math.max(said.getSyncMs(), said.getSyncWaitingMs()),
            said.getRoundMs(),
            usualDelayMs);
  }

  /** One that is cut off can't tell who is better, so it leaves that to whoever would take over. */
  public boolean mayLead(ControllerId id) {
    return !isCutOff(id) && !hasBetterLeaderThan(of(id).toLead(), of(id));
  }

  public boolean isCutOff(ControllerId id) {
    return of(id)
        .symptom()
        .filter(each -> each == Symptom.CUT_OFF || each == Symptom.UNHEARD)
        .isPresent();
  }

  /** Whether it would delay a call, and another would not. */
  public boolean shouldTurnCallersAway(ControllerId id) {
    return of(id).symptom().filter(Symptom::isDelay).isPresent()
        && hasBetterLeaderThan(Fitness.IMPAIRED, of(id));
  }

  private boolean hasBetterLeaderThan(Fitness fitness, MemberHealth sick) {
    return members.values().stream()
        .anyMatch(other -> other.wouldLeadBetterThan(fitness) && other.mayRelieve(sick));
  }

  /** The fittest of these to own shards. None, if all are down. */
  public List<ControllerId> bestOwners(Collection<ControllerId> among) {
    Fitness best =
        among.stream()
            .map(id -> of(id).toOwn())
            .min(Comparator.naturalOrder())
            .orElse(Fitness.DOWN);
    return among.stream().filter(id -> best != Fitness.DOWN && of(id).toOwn() == best).toList();
  }

  /** Which of these should have that owner's shards in its place. None, if it should keep them. */
  public List<ControllerId> successorsOf(ControllerId owner, Collection<ControllerId> among) {
    MemberHealth sick = among.contains(owner) ? of(owner) : MemberHealth.UNKNOWN;
    Fitness present = sick.toOwn();
    if (present.isBetterThan(Fitness.IMPAIRED)) {
      return List.of();
    }
    List<ControllerId> best = bestOwners(among);
    return best.stream()
            .map(this::of)
            .anyMatch(
                other ->
                    other.settled()
                        && other.toOwn().isBetterThan(present)
                        && other.mayRelieve(sick))
        ? best
        : List.of();
  }
}
