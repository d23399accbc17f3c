package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.GuardSet;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Survey;
import dev.hitless.wire.ledger.Isolation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells each switch of a new epoch or fabric, and asks it for its digests. It asks again now and
 * then without a reason, so that no lost repair lasts.
 */
public final class SurveyScheduler {
  /** Those that nothing is waiting for are spread out, so that commits don't queue behind them. */
  private static final int SURVEYS_PER_MS = 2;

  /**
   * While a change of the guards goes out. That reaches 2,400 switches in a quarter of a second.
   */
  private static final int GUARD_SURVEYS_PER_MS = 10;

  private static final int LONGEST_BURST_MS = 20;

  /**
   * After a handover, where nothing is known to be wrong. That spreads 2,400 over 7 s, and leaves
   * the new owner to its commits. See journal/decisions/surveys-after-a-handover.md.
   */
  private static final long SWEEP_GAP_MS = 3;

  /**
   * Where agents or this thread can't keep that pace, a commit queues behind no more than these.
   * See journal/decisions/what-a-failover-costs.md.
   */
  private static final int MAX_UNANSWERED = 32;

  /** A switch that takes longer over its survey no longer holds up the others. */
  private static final long PATIENCE_MS = 100;

  /** A switch that declines a survey is set up wrongly, and will be until somebody fixes it. */
  private static final int DECLINED_RETRY_MS = 1_000;

  /** One or two may meet a table that the agent is just mending. */
  private static final int DECLINES_BEFORE_ALARM = 3;

  private static final int DECLINES_BETWEEN_ALARMS = 600;
  private static final long ROUTINE_EVERY_MS = 60_000;

  /** After a new epoch all fall due together. This spreads 2,400 of them over 24 s. */
  private static final long ROUTINE_GAP_MS = 10;

  /**
   * A switch's digests by shard, as they were when it accepted a survey of that revision. The
   * guards are that survey's, if they are the ones in effect.
   *
   * @param beforeReboot the survey was sent while the switch was isolated to await its reboot
   */
  public record Findings(
      SwitchId switchId,
      long revision,
      boolean beforeReboot,
      List<Long> digests,
      long routesDigest,
      Optional<GuardSet> guards) {}

  interface Sender {
    void send(AgentSession agentSession, Order.Builder order, Consumer<Optional<Report>> then);
  }

  private final LedgerReplica replica;
  private final Outbox out;
  private final Sender sender;
  private final LinkStates links;
  private final SuspectSlices suspectSlices;
  private final Consumer<Findings> onFindings;
  private final LinkedHashSet<AgentSession> due = new LinkedHashSet<>();

  /** The lines whose last survey still counts, though it came before a handover. */
  private final LinkedHashSet<AgentSession> toSweep = new LinkedHashSet<>();

  private final LinkedHashSet<AgentSession> declined = new LinkedHashSet<>();

  /** When each open line was last surveyed, the earliest first. */
  private final LinkedHashMap<AgentSession, Long> surveyedMs = new LinkedHashMap<>();

  /** When each unanswered survey that nothing waits for was sent. */
  private final Map<AgentSession, Long> unansweredMs = new LinkedHashMap<>();

  private @Nullable Ownership followed;

  /** A survey from before this epoch no longer counts. */
  private Epoch neededEpoch = Epoch.NONE;

  /** One from before this epoch is repeated in its turn, and no order waits for that. */
  private Epoch wantedEpoch = Epoch.NONE;

  private long nextSweepMs;
  private long nextRoutineMs;
  private long nextRetryMs;
  private long lastFlushMs;

  /** Of the guards that had been sent to all, when last none was due. */
  private long sentGuardsRevision;

  SurveyScheduler(
      LedgerReplica replica,
      Outbox out,
      Sender sender,
      LinkStates links,
      SuspectSlices suspectSlices,
      Consumer<Findings> onFindings) {
    this.links = links;
    this.suspectSlices = suspectSlices;
    this.out = out;
    this.replica = replica;
    this.sender = sender;
    this.onFindings = onFindings;
  }

  public static Survey.Builder orderFor(Ledger ledger, SwitchId switchId) {
    Fabric.Switch spec = ledger.fabric().require(switchId);
    return Survey.newBuilder()
        .setShardCount(ledger.ownership().shardCount())
        .setRevision(ledger.surveyRevisions().of(switchId))
        .addAllLinkPorts(
            spec.links().entrySet().stream()
                .filter(link -> !ledger.closes(new Port(switchId, link.getKey()), link.getValue()))
                .map(Map.Entry::getKey)
                .toList())
        .addAllCables(
            spec.links().entrySet().stream()
                .map(link -> cable(link.getKey(), link.getValue().peer(), ledger))
                .toList())
        .setLevel(ledger.ownership().level())
        .setTurnsBfd(!ledger.fabric().labels().isEmpty())
        .setCapacity(spec.capacity())
        .setKeepsCapacity(ledger.quarantines().isRestoring())
        .setGuards(ledger.guards())
        .setDigestKey(DigestKeys.write(ledger.digestKey(switchId)));
  }

  static Cable cable(int port, Port farEnd, Ledger ledger) {
    return Cable.newBuilder()
        .setPort(port)
        .setFarEnd(farEnd.address())
        .setInstance(ledger.bindings().of(farEnd.switchId()).instance())
        .build();
  }

  int dueCount() {
    return due.size() + toSweep.size();
  }

  /**
   * Queues a line that is open, and forgets one that isn't. Repairs are dropped while a line is
   * closed, however briefly, so no survey from before then counts.
   */
  void follow(AgentSession agentSession) {
    followOwnership();
    boolean isBeforeHandover = agentSession.surveyedEpoch.isBefore(wantedEpoch);
    if (!agentSession.open) {
      due.remove(agentSession);
      toSweep.remove(agentSession);
      surveyedMs.remove(agentSession);
      agentSession.surveyedEpoch = Epoch.NONE;
    } else if (isAwaited(agentSession) || isWrong(agentSession)) {
      agentSession.surveyedEpoch = isBeforeHandover ? Epoch.NONE : agentSession.surveyedEpoch;
      due.addFirst(agentSession);
    } else if (isStale(agentSession)) {
      due.add(agentSession);
    } else if (isBeforeHandover && suspectSlices.differsInOwnShard(agentSession.switchId)) {
      toSweep.addFirst(agentSession);
    } else if (isBeforeHandover) {
      toSweep.add(agentSession);
    }
  }

  /**
   * Commits wait for a rewired switch to hear of its links, so its first survey goes ahead. An
   * isolated switch's hosts wait until a survey finds it right, so all of its surveys do.
   */
  private boolean isAwaited(AgentSession agentSession) {
    Ledger ledger = replica.ledger();
    SwitchId id = agentSession.switchId;
    return ledger.isolatedSwitches().contains(id)
        || (!ledger.surveyRevisions().isCurrent(id, agentSession.surveyedRevision)
            && (ledger.isUnready(id) || ledger.isolatedSwitches().closing().contains(id)));
  }

  /**
   * Its repair begins with the survey, and packets are lost until then. Only the first of an epoch
   * goes ahead, so that a switch which stays wrong can't keep the others waiting.
   */
  private boolean isWrong(AgentSession agentSession) {
    return !agentSession.lastSurveyEpoch.equals(replica.ledger().ownership().epoch())
        && suspectSlices.hasFirmSign(agentSession.switchId);
  }

  /** If it is queued. */
  void moveToFront(AgentSession agentSession) {
    if (due.contains(agentSession)) {
      due.addFirst(agentSession);
    }
  }

  /** Queues a survey even if the switch has heard all that there is. */
  void repeat(AgentSession agentSession) {
    agentSession.surveyedEpoch = Epoch.NONE;
    follow(agentSession);
  }

  private void followOwnership() {
    Ownership ownership = replica.ledger().ownership();
    if (followed == null || !followed.epoch().equals(ownership.epoch())) {
      Set<ControllerId> announcers = followed == null ? Set.of() : announcers(followed, ownership);
      neededEpoch = announcers.isEmpty() ? ownership.epoch() : neededEpoch;
      wantedEpoch = announcers.contains(replica.self()) ? ownership.epoch() : wantedEpoch;
      followed = ownership;
    }
  }

  /**
   * Whoever has gained shards or has just joined tells the switches, and the rest needn't. It is
   * empty unless the epoch is no more than such a handover.
   */
  private static Set<ControllerId> announcers(Ownership before, Ownership ownership) {
    if (ownership.epoch().value() != before.epoch().value() + 1
        || ownership.level() != before.level()) {
      return Set.of();
    }
    var announcers = new HashSet<>(ownership.members().keySet());
    announcers.removeIf(
        id -> Objects.equals(ownership.members().get(id), before.members().get(id)));
    IntStream.range(0, ownership.shardCount())
        .filter(shard -> ownership.since(shard).equals(ownership.epoch()))
        .forEach(shard -> announcers.add(ownership.owners().get(shard)));
    return announcers;
  }

  void flush(long nowMs) {
    followOwnership();
    if (!declined.isEmpty() && nowMs >= nextRetryMs) {
      nextRetryMs = nowMs + DECLINED_RETRY_MS;
      declined.forEach(this::repeat);
      declined.clear();
    }
    long guardsRevision = replica.ledger().guards().getRevision();
    sentGuardsRevision = due.isEmpty() ? guardsRevision : sentGuardsRevision;
    boolean bringsGuards = guardsRevision != sentGuardsRevision;
    int rate = bringsGuards ? GUARD_SURVEYS_PER_MS : SURVEYS_PER_MS;
    long allowed = Math.min(nowMs - lastFlushMs, LONGEST_BURST_MS) * rate;
    lastFlushMs = nowMs;
    unansweredMs.values().removeIf(sentMs -> nowMs - sentMs > PATIENCE_MS);
    for (; allowed > 0 && !due.isEmpty(); allowed--) {
      boolean isUrgent = bringsGuards || isAwaited(due.getFirst()) || isWrong(due.getFirst());
      if (!isUrgent && unansweredMs.size() >= MAX_UNANSWERED) {
        break;
      }
      AgentSession next = due.removeFirst();
      if (sendIfStale(next) && !isUrgent) {
        unansweredMs.put(next, nowMs);
      }
    }
    sweep(nowMs);
    var earliest = surveyedMs.firstEntry();
    if (earliest != null
        && nowMs >= Math.max(nextRoutineMs, earliest.getValue() + ROUTINE_EVERY_MS)) {
      nextRoutineMs = nowMs + ROUTINE_GAP_MS;
      earliest.getKey().surveyedEpoch = Epoch.NONE;
      sendIfStale(earliest.getKey());
    }
  }

  private void sweep(long nowMs) {
    nextSweepMs = Math.max(nextSweepMs, nowMs - LONGEST_BURST_MS);
    while (nextSweepMs <= nowMs && !toSweep.isEmpty() && unansweredMs.size() < MAX_UNANSWERED) {
      nextSweepMs += SWEEP_GAP_MS;
      AgentSession next = toSweep.removeFirst();
      next.surveyedEpoch = Epoch.NONE;
      if (sendIfStale(next)) {
        unansweredMs.put(next, nowMs);
      }
    }
  }

  private boolean isStale(AgentSession agentSession) {
    Ledger ledger = replica.ledger();
    return agentSession.surveyedEpoch.isBefore(neededEpoch)
        || ledger.ownership().epoch().isBefore(agentSession.surveyedEpoch)
        || agentSession.surveyedRevision != ledger.surveyRevisions().of(agentSession.switchId);
  }

  /**
   * The survey brings the switch its links, so it goes ahead of any other order. A handover alone
   * needs none, since every order fences the switch. Says whether one was sent.
   */
  boolean sendIfStale(AgentSession agentSession) {
    Ledger ledger = replica.ledger();
    followOwnership();
    if (!agentSession.open || ledger.isTooOldToCommit() || !isStale(agentSession)) {
      return false;
    }
    Epoch epoch = ledger.ownership().epoch();
    long revision = ledger.surveyRevisions().of(agentSession.switchId);
    agentSession.surveyedEpoch = epoch;
    agentSession.lastSurveyEpoch = epoch;
    agentSession.surveyedRevision = revision;
    agentSession.everSurveyed = true;
    due.remove(agentSession);
    toSweep.remove(agentSession);
    surveyedMs.putLast(agentSession, lastFlushMs);
    Survey.Builder survey = orderFor(ledger, agentSession.switchId);
    boolean beforeReboot =
        ledger.isolations().stageOf(agentSession.switchId) == Isolation.Stage.AWAITING_REBOOT;
    sender.send(
        agentSession,
        Order.newBuilder().setSurvey(survey),
        answer -> {
          unansweredMs.remove(agentSession);
          if (answer.isPresent()
              && answer.get().getSurveyed().getDigestsCount() == survey.getShardCount()) {
            agentSession.declinedSurveys = 0;
            links.onOpenLinks(agentSession.switchId, survey.getLinkPortsList());
            onFindings.accept(
                new Findings(
                    agentSession.switchId,
                    revision,
                    beforeReboot,
                    answer.get().getSurveyed().getDigestsList(),
                    answer.get().getSurveyed().getRoutesDigest(),
                    Optional.of(survey.getGuards())
                        .filter(
                            sent ->
                                sent.getRevision()
                                    == answer.get().getSurveyed().getGuardsRevision())));
          } else if (answer.isPresent()) {
            onDeclined(agentSession, answer.get().getDeclined().getDetail());
          } else if (agentSession.open && agentSession.surveyedEpoch.equals(epoch)) {
            repeat(agentSession);
          }
        });
    return true;
  }

  private void onDeclined(AgentSession agentSession, String why) {
    agentSession.surveyedEpoch = Epoch.NONE;
    declined.add(agentSession);
    if (++agentSession.declinedSurveys % DECLINES_BETWEEN_ALARMS == DECLINES_BEFORE_ALARM) {
      out.emit(
          new Effect.Alarm(
              ("switch %s refuses its links and table limits (%.200s), so its rules are neither"
                      + " checked nor refilled. Check its table limits and its agent's log")
                  .formatted(agentSession.switchId, why)));
    }
  }
}
