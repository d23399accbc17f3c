package dev.hitless.controller.core.health;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds a controller's symptoms by comparing it with the others. A delay is a symptom only if it is
 * long, and also several times what the median controller has lately had. So what slows them all,
 * such as a burst, an election or a starved host, counts against none. A pure function.
 */
final class SymptomDetector {
  /** What is known of one controller. */
  record Evidence(ControllerId id, Heartbeat said, long silentMs, PeakDelays lately) {}

  static final long MAX_HEARTBEAT_GAP_MS = 3_200;

  private static final long MAX_STALL_MS = 1_000;
  private static final long MAX_BEHIND_MS = 1_000;
  private static final long MAX_SYNC_MS = 150;
  private static final long MAX_SYNC_WAITING_MS = 500;
  private static final long MAX_ROUND_MS = 100;
  private static final long MAX_WARM_DELAY_MS = 100;
  private static final int OUTLIER_FACTOR = 4;

  /** Lower, since every failover waits for it. */
  private static final int SILENCE_FACTOR = 3;

  /** A delay of this many times its limit is compared with the best controller's. */
  private static final int FAR_OVER_FACTOR = 10;

  private static final int MIN_WORKING_CPU_PERCENT = 50;
  private static final int FULL_CPU_PERCENT = 95;
  private static final int BUSIER_BY_PERCENT = 10;

  /** More than the distance between two sites of a cluster adds to a round. */
  private static final long SLOWER_BY_MS = 40;

  /** This much of a deciding thread's work comes with its shards. The rest is applying records. */
  private static final double OWNING_SHARE = 0.5;

  // Shares of the switches that the best connected controller reaches.
  private static final double FIT_SHARE = 0.95;
  private static final double IMPAIRED_SHARE = 0.5;

  /** One kind of delay, of the median controller and of the best. */
  private record Usual(long medianMs, long bestMs) {
    boolean isExceededBy(long delayMs, long limitMs) {
      long comparedMs = delayMs > FAR_OVER_FACTOR * limitMs ? bestMs : medianMs;
      return delayMs > Math.max(limitMs, OUTLIER_FACTOR * comparedMs);
    }

    /** A backlog grows without bound at whoever has most to do, so its size alone says little. */
    boolean isBacklogOfOneAlone(long delayMs, long limitMs) {
      return isExceededBy(delayMs, limitMs)
          && (medianKeepsUp(limitMs) || delayMs > FAR_OVER_FACTOR * limitMs);
    }

    boolean medianKeepsUp(long limitMs) {
      return OUTLIER_FACTOR * medianMs <= limitMs;
    }
  }

  private final Collection<Evidence> all;
  private final long maxSilenceMs;
  private final boolean starved;

  /** Their disks may have slowed too since they were last heard. */
  private final boolean mostAreOverdue;

  private final Usual decider;
  private final Usual replica;
  private final Usual disk;
  private final int maxSwitches;

  /**
   * @param runningMs since this process last stood still. Heartbeats that waited for it seem fresh
   */
  SymptomDetector(Collection<Evidence> all, long silenceMs, long runningMs) {
    this.all = all;
    long gapMs = median(each -> each.lately.heartbeatMs());
    maxSilenceMs = Math.max(silenceMs, Math.min(SILENCE_FACTOR * gapMs, MAX_HEARTBEAT_GAP_MS));
    starved = maxSilenceMs > silenceMs;
    long overdueMs = 2 * HealthMonitor.MAX_HEARTBEAT_PERIOD_MS;
    mostAreOverdue = median(Evidence::silentMs) >= overdueMs || runningMs < overdueMs;
    // Hosts that are late with their heartbeats are late with everything.
    long lateMs = Math.max(0, gapMs - 2 * HealthMonitor.MAX_HEARTBEAT_PERIOD_MS);
    decider = usual(PeakDelays::deciderMs, lateMs);
    replica = usual(PeakDelays::replicaMs, decider.medianMs);
    disk = usual(PeakDelays::diskMs, lateMs);
    maxSwitches =
        all.stream()
            .filter(each -> isHeard(each) && !each.said.getLeaving())
            .mapToInt(each -> each.said.getSwitches())
            .max()
            .orElse(0);
  }

  Set<Symptom> symptomsOf(Evidence member, ControllerId self) {
    boolean isSelf = member.id.equals(self);
    Heartbeat said = member.said;
    if (!isHeard(member)) {
      return EnumSet.of(said.getJoined() ? Symptom.SILENT : Symptom.ABSENT);
    }
    Set<Symptom> found = EnumSet.noneOf(Symptom.class);
    if (decider.isExceededBy(said.getStalledMs(), MAX_STALL_MS)) {
      found.add(Symptom.STUCK);
    }
    if (!mostAreOverdue
        && (disk.isExceededBy(said.getSyncMs(), MAX_SYNC_MS)
            || disk.isExceededBy(said.getSyncWaitingMs(), MAX_SYNC_WAITING_MS))) {
      found.add(Symptom.SLOW_DISK);
    }
    if (replica.isBacklogOfOneAlone(behindMs(said), MAX_BEHIND_MS)) {
      if (replica.medianKeepsUp(MAX_BEHIND_MS)) {
        found.add(Symptom.OVERLOADED);
      }
      if (said.getCpuPercent() < MIN_WORKING_CPU_PERCENT) {
        boolean eventsWait = OUTLIER_FACTOR * (long) said.getOldestEventMs() > behindMs(said);
        found.add(eventsWait ? Symptom.STARVED : Symptom.REPLICA_BEHIND);
      }
    }
    if (said.getRoundMs() > MAX_ROUND_MS && canBeRelieved(member)) {
      found.add(Symptom.SLOW_ROUNDS);
    }
    if (isSelf && 2 * all.stream().filter(this::isSilent).count() > all.size()) {
      found.add(Symptom.CUT_OFF);
    }
    if (isSelf && 2 * all.stream().filter(each -> isDeafTo(each, self)).count() > all.size()) {
      found.add(Symptom.UNHEARD);
    }
    if (!isSelf && (said.getHearsCount() == 0 || hearsNoneOfTheMajority(member, self))) {
      found.add(Symptom.PEER_PORT_UNREACHABLE);
    }
    if (said.getLeaving()) {
      found.add(Symptom.LEAVING);
    }
    if (said.getWarmingUp()) {
      found.add(Symptom.WARMING_UP);
    }
    if (said.getClockWrong()) {
      found.add(Symptom.WRONG_CLOCK);
    }
    if (said.getSwitches() < FIT_SHARE * maxSwitches) {
      found.add(Symptom.SOME_SWITCHES_MISSING);
    }
    // A starved controller loses agents by its own slowness, and so would the next.
    if (!starved && said.getSwitches() < IMPAIRED_SHARE * maxSwitches) {
      found.add(Symptom.MAX_SWITCHES_MISSING);
    }
    return found;
  }

  private boolean isDeafTo(Evidence listener, ControllerId speaker) {
    return !listener.id.equals(speaker)
        && isHeard(listener)
        && !listener.said.getHearsList().contains(speaker.value());
  }

  /** Whether this controller is in touch with a majority, of which that member hears nobody. */
  private boolean hearsNoneOfTheMajority(Evidence member, ControllerId self) {
    List<String> inTouch =
        all.stream()
            .filter(each -> isHeard(each) && !isDeafTo(each, self))
            .map(each -> each.id.value())
            .toList();
    return 2 * inTouch.size() > all.size()
        && Collections.disjoint(inTouch, member.said.getHearsList());
  }

  /** Whether a majority are far quicker at the switches, and have room for its work. */
  private boolean canBeRelieved(Evidence slow) {
    List<Evidence> quicker =
        workingBeside(slow)
            .filter(each -> each.said.getRoundMs() > 0)
            .filter(each -> OUTLIER_FACTOR * each.lately.roundMs() < slow.said.getRoundMs())
            .toList();
    return 2 * quicker.size() > all.size()
        && quicker.stream()
            .mapToDouble(each -> each.said.getCpuPercent() * (1 + OWNING_SHARE / quicker.size()))
            .allMatch(cpuPercent -> cpuPercent <= FULL_CPU_PERCENT);
  }

  /**
   * Against the slowest of the others that work. One whose deciding thread runs for longer than
   * theirs is busy, or its code is cold, and that is no reason to take work from it.
   */
  ShareDamper.Pace paceOf(Evidence member) {
    List<Heartbeat> others =
        workingBeside(member).map(Evidence::said).filter(said -> said.getRoundMs() > 0).toList();
    long ownMs = member.said.getRoundMs();
    long theirMs = others.stream().mapToLong(Heartbeat::getRoundMs).max().orElse(0);
    int theirCpu = others.stream().mapToInt(Heartbeat::getCpuPercent).max().orElse(0);
    if (theirMs == 0) {
      return ownMs == 0 ? ShareDamper.Pace.IDLE : ShareDamper.Pace.EVEN;
    } else if (ownMs == 0 && behindMs(member.said) > MAX_WARM_DELAY_MS) {
      // It may be too slow to finish enough rounds.
      return ShareDamper.Pace.BUSY;
    } else if (ownMs <= Math.max(theirMs + SLOWER_BY_MS / 2, theirMs * 3 / 2)) {
      return ShareDamper.Pace.EVEN;
    } else if (ownMs <= Math.max(theirMs + SLOWER_BY_MS, 2 * theirMs)) {
      return ShareDamper.Pace.UNCLEAR;
    }
    return isHeard(member) && member.said.getCpuPercent() <= theirCpu + BUSIER_BY_PERCENT
        ? ShareDamper.Pace.SLOW
        : ShareDamper.Pace.BUSY;
  }

  /** Whether a majority work and keep up without it. */
  boolean isSpared(Evidence member) {
    return 2 * workingBeside(member).count() > all.size();
  }

  private Stream<Evidence> workingBeside(Evidence member) {
    return all.stream()
        .filter(each -> !each.id.equals(member.id) && isHeard(each))
        .filter(each -> !each.said.getLeaving() && !each.said.getWarmingUp())
        .filter(each -> behindMs(each.said) <= MAX_BEHIND_MS);
  }

  /** Whether it keeps up as well as the others do, so that it could take more work. */
  boolean keepsUp(Evidence member) {
    return behindMs(member.said) <= Math.max(MAX_WARM_DELAY_MS, replica.medianMs);
  }

  /** Whether its heartbeats arrive, even if it is still starting. */
  boolean isAudible(Evidence member) {
    return member.silentMs <= maxSilenceMs && member.said.getRunning();
  }

  /** How long events have lately waited for the median controller's deciding thread. */
  long usualDelayMs() {
    return decider.medianMs;
  }

  /** How long a silence is borne because most heartbeats are late; 0 if they are not. */
  long starvedSilenceMs() {
    return starved ? maxSilenceMs : 0;
  }

  private static long behindMs(Heartbeat said) {
    return Math.max(said.getOldestEventMs(), said.getReplicaLagMs());
  }

  private boolean isHeard(Evidence member) {
    return member.said.getJoined() && member.silentMs <= maxSilenceMs;
  }

  private boolean isSilent(Evidence member) {
    return member.said.getJoined() && !isHeard(member);
  }

  /** One that isn't heard is no excuse for the others, and no example to them either. */
  private Usual usual(ToLongFunction<PeakDelays> kind, long minMs) {
    long medianMs = median(each -> isHeard(each) ? kind.applyAsLong(each.lately) : 0);
    long bestMs =
        all.stream().filter(this::isHeard).map(Evidence::lately).mapToLong(kind).min().orElse(0);
    return new Usual(Math.max(minMs, medianMs), Math.max(minMs, bestMs));
  }

  /** The lower of the two in the middle, so that of two controllers each is held to the other. */
  private long median(ToLongFunction<Evidence> value) {
    return all.stream().mapToLong(value).sorted().toArray()[(all.size() - 1) / 2];
  }
}
