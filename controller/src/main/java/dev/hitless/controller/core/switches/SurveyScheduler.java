package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.links.LinkStates;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells each switch of a new epoch or fabric, and asks it for its digests. It asks again now and
 * then without a reason, so that no lost repair lasts.
 */
public final class SurveyScheduler {
  /** The most that are sent, of all kinds. */
  private static final int SURVEYS_PER_MS = 2;

  /**
   * Those that only tell of a new epoch are spread over this long, because they fall due just when
   * the commits that a handover has held up need the controllers and the agents. See
   * journal/decisions/surveys-after-a-handover.md.
   */
  private static final int SPREAD_OVER_MS = 8_000;

  /** But a small fabric's are no slower than this. */
  private static final int LONGEST_SPREAD_GAP_MS = 3;

  /**
   * While a change of the guards goes out. That reaches 2,400 switches in a quarter of a second.
   */
  private static final int GUARD_SURVEYS_PER_MS = 10;

  private static final int LONGEST_BURST_MS = 20;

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
   */
  public record Findings(
      SwitchId switchId,
      long revision,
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
  private final LinkedHashSet<AgentSession> setAside = new LinkedHashSet<>();
  private final LinkedHashSet<AgentSession> declined = new LinkedHashSet<>();

  /** When each open line was last surveyed, the earliest first. */
  private final LinkedHashMap<AgentSession, Long> surveyedMs = new LinkedHashMap<>();

  /** When each unanswered survey that nothing waits for was sent. */
  private final Map<AgentSession, Long> unansweredMs = new LinkedHashMap<>();

  private @Nullable Ownership followed;

  /** A survey from before this epoch no longer counts. */
  private Epoch neededEpoch = Epoch.NONE;

  private long nextRoutineMs;
  private long nextRetryMs;
  private long lastFlushMs;
  private double nextSpreadMs;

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
    return due.size() + setAside.size();
  }

  /**
   * Queues a line that is open, and forgets one that isn't. Repairs are dropped while a line is
   * closed, however briefly, so no survey from before then counts.
   */
  void follow(AgentSession agentSession) {
    setAside.remove(agentSession);
    if (agentSession.open && (isAwaited(agentSession) || isWrong(agentSession))) {
      due.addFirst(agentSession);
    } else if (agentSession.open) {
      due.add(agentSession);
    } else {
      due.remove(agentSession);
      surveyedMs.remove(agentSession);
      agentSession.surveyedEpoch = Epoch.NONE;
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
      neededEpoch =
          followed != null && isLeftToOthers(followed, ownership) ? neededEpoch : ownership.epoch();
      followed = ownership;
    }
  }

  /** Whoever has gained shards or has just joined tells the switches, and the rest needn't. */
  private boolean isLeftToOthers(Ownership before, Ownership ownership) {
    var announcers = new HashSet<>(ownership.members().keySet());
    announcers.removeIf(
        id -> Objects.equals(ownership.members().get(id), before.members().get(id)));
    IntStream.range(0, ownership.shardCount())
        .filter(shard -> ownership.since(shard).equals(ownership.epoch()))
        .forEach(shard -> announcers.add(ownership.owners().get(shard)));
    return ownership.epoch().value() == before.epoch().value() + 1
        && ownership.level() == before.level()
        && !announcers.isEmpty()
        && !announcers.contains(replica.self());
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
    for (; allowed > 0 && hasDue(nowMs); allowed--) {
      boolean isUrgent = bringsGuards || isAwaited(due.getFirst()) || isWrong(due.getFirst());
      if (!isUrgent && unansweredMs.size() >= MAX_UNANSWERED) {
        break;
      }
      AgentSession next = due.removeFirst();
      if (sendIfStale(next) && !isUrgent) {
        unansweredMs.put(next, nowMs);
      }
    }
    var earliest = surveyedMs.firstEntry();
    if (earliest != null
        && nowMs >= Math.max(nextRoutineMs, earliest.getValue() + ROUTINE_EVERY_MS)) {
      nextRoutineMs = nowMs + ROUTINE_GAP_MS;
      earliest.getKey().surveyedEpoch = Epoch.NONE;
      sendIfStale(earliest.getKey());
    }
  }

  /** Those that lack only the epoch are set aside, and come back one at a time. */
  private boolean hasDue(long nowMs) {
    while (!due.isEmpty() && lacksOnlyTheEpoch(due.getFirst())) {
      setAside.add(due.removeFirst());
    }
    if (due.isEmpty()
        && !setAside.isEmpty()
        && nowMs >= nextSpreadMs
        && unansweredMs.size() < MAX_UNANSWERED) {
      double gapMs = (double) SPREAD_OVER_MS / replica.ledger().fabric().switches().size();
      nextSpreadMs =
          Math.max(nextSpreadMs, nowMs - LONGEST_BURST_MS) + Math.min(gapMs, LONGEST_SPREAD_GAP_MS);
      due.add(setAside.removeFirst());
    }
    return !due.isEmpty();
  }

  /** Whether the switch has confirmed its present settings, and nothing has put it in doubt. */
  private boolean lacksOnlyTheEpoch(AgentSession agentSession) {
    Ledger ledger = replica.ledger();
    return !agentSession.surveyedEpoch.equals(Epoch.NONE)
        && agentSession.surveyedEpoch.isBefore(neededEpoch)
        && agentSession.unansweredSurveys == 0
        && agentSession.surveyedRevision == ledger.surveyRevisions().of(agentSession.switchId)
        && agentSession.surveyedLevel == ledger.ownership().level()
        && !suspectSlices.hasFirmSign(agentSession.switchId);
  }

  /**
   * A survey brings the switch its links and guards, so it goes ahead of any other order. A new
   * epoch is no reason for that, since every order carries the epoch.
   */
  void sendAheadOfOrder(AgentSession agentSession) {
    followOwnership();
    if (!lacksOnlyTheEpoch(agentSession)) {
      sendIfStale(agentSession);
    }
  }

  /** Says whether one was sent. */
  boolean sendIfStale(AgentSession agentSession) {
    Ledger ledger = replica.ledger();
    Epoch epoch = ledger.ownership().epoch();
    long revision = ledger.surveyRevisions().of(agentSession.switchId);
    followOwnership();
    boolean isRecent =
        !agentSession.surveyedEpoch.isBefore(neededEpoch)
            && !epoch.isBefore(agentSession.surveyedEpoch);
    if (!agentSession.open
        || ledger.isTooOldToCommit()
        || (isRecent && agentSession.surveyedRevision == revision)) {
      return false;
    }
    agentSession.surveyedEpoch = epoch;
    agentSession.lastSurveyEpoch = epoch;
    agentSession.surveyedRevision = revision;
    agentSession.surveyedLevel = ledger.ownership().level();
    agentSession.everSurveyed = true;
    agentSession.unansweredSurveys++;
    due.remove(agentSession);
    setAside.remove(agentSession);
    surveyedMs.putLast(agentSession, lastFlushMs);
    Survey.Builder survey = orderFor(ledger, agentSession.switchId);
    sender.send(
        agentSession,
        Order.newBuilder().setSurvey(survey),
        answer -> {
          unansweredMs.remove(agentSession);
          agentSession.unansweredSurveys--;
          if (answer.isPresent()
              && answer.get().getSurveyed().getDigestsCount() == survey.getShardCount()) {
            agentSession.declinedSurveys = 0;
            links.onOpenLinks(agentSession.switchId, survey.getLinkPortsList());
            onFindings.accept(
                new Findings(
                    agentSession.switchId,
                    revision,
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
