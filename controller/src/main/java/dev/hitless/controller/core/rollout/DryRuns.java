package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.controller.core.queue.CallMemoryPool;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Generations;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.WorkBudget;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeakUse;
import dev.hitless.wire.peer.Preview;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Checks and describes changes that are not to be made. They have no place in a queue of commits,
 * so all go to the workers, however small. What a change would wait for is no refusal. A draft can
 * be as large as its tenant, so only a few of a token's dry runs have one at a time.
 */
final class DryRuns {
  private static final int MAX_BEGUN_PER_TOKEN = 4;
  private static final Answer TOO_LATE =
      CallAnswers.undecided(
          "this change was not checked by its deadline. Give it a longer timeoutMs");

  private final LedgerReplica replica;
  private final LinkStates linkStates;
  private final PeerMessenger peerMessenger;
  private final JobScheduler jobScheduler;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final Admission admission;
  private final Map<ReplyAddress, Run> runs = new LinkedHashMap<>();
  private final Map<String, SequencedSet<Run>> byToken = new LinkedHashMap<>();

  DryRuns(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peerMessenger,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings coreSettings) {
    this.replica = replica;
    linkStates = sessions.linkStates();
    this.peerMessenger = peerMessenger;
    this.jobScheduler = jobScheduler;
    this.out = out;
    this.coreSettings = coreSettings;
    admission = new Admission(replica, sessions, coreSettings);
  }

  /** Call it after a read of the ledger. A call that is sent again joins its first sending. */
  void take(ReplyAddress caller, Call call) {
    if (runs.containsKey(caller)) {
      return;
    } else if (call.getById()) {
      peerMessenger.answer(caller, CallAnswers.SEND_CHANGE);
    } else {
      out.count(CoreCounters.Name.DRY_RUNS);
      var run = new Run(caller, call);
      runs.put(caller, run);
      byToken.computeIfAbsent(CallMemoryPool.tokenOf(call), _ -> new LinkedHashSet<>()).add(run);
    }
  }

  void expire() {
    runs.values().stream().filter(Run::isLate).toList().forEach(run -> run.answer(TOO_LATE));
  }

  /** Begins those whose turn has come. One that is answered at once makes way at the next call. */
  void beginNext() {
    byToken.values().stream()
        .flatMap(line -> line.stream().limit(MAX_BEGUN_PER_TOKEN))
        .filter(run -> !run.begun)
        .toList()
        .forEach(Run::advance);
  }

  /** Whoever took them sends them again. */
  void dropAll() {
    runs.clear();
    byToken.clear();
  }

  private final class Run {
    private final ReplyAddress caller;
    private final Call call;
    private final long deadlineMs;
    private final ChangeResolver changeResolver;
    private boolean begun;

    /** The answer if the rules are valid, as of the moment when their examination began. */
    private Optional<Answer> preview = Optional.empty();

    Run(ReplyAddress caller, Call call) {
      this.caller = caller;
      this.call = call;
      deadlineMs = out.nowMs() + Integer.toUnsignedLong(call.getTimeoutMs());
      changeResolver =
          new ChangeResolver(
              replica,
              linkStates,
              jobScheduler,
              out,
              coreSettings,
              call,
              () -> runs.get(caller) == this,
              List::of,
              this::advance);
    }

    boolean isLate() {
      return out.nowMs() >= deadlineMs;
    }

    void advance() {
      begun = true;
      if (preview.isPresent()) {
        answer(
            changeResolver.latest().orElseThrow() instanceof ResolvedChange.Invalid invalid
                ? refusal(invalid.obstacle())
                : preview.get());
        return;
      }
      Tenant tenant = replica.ledger().tenantOrUnborn(new TenantId(call.getTenant()));
      Optional<Blocker> obstacle = admission.obstacleToCall(call, tenant, tenant.committed());
      if (obstacle.isPresent()) {
        answer(refusal(obstacle.get()));
      } else {
        changeResolver
            .draft(tenant, tenant.committed(), new WorkBudget(0))
            .ifPresent(draft -> onDraft(tenant, draft));
      }
    }

    private void onDraft(Tenant tenant, ResolvedChange draft) {
      switch (draft) {
        case ResolvedChange.Invalid invalid -> answer(refusal(invalid.obstacle()));
        case ResolvedChange.Edits edits when changeResolver.dropsForTakenPorts(tenant, edits) ->
            advance();
        case ResolvedChange.Edits edits -> {
          Optional<Blocker> obstacle =
              admission
                  .obstacleToEdits(call, tenant, edits, changeResolver.growthOf(edits))
                  .filter(found -> !found.passing());
          if (admission.seeksRelief(obstacle, call, tenant, edits, changeResolver)) {
            return;
          } else if (obstacle.filter(Admission::cannotFit).isPresent()) {
            answer(refusal(obstacle.get()));
          } else {
            preview = obstacle.map(DryRuns::refusal).or(() -> Optional.of(describe(tenant, edits)));
            changeResolver.examineOnWorker(tenant, edits);
          }
        }
      }
    }

    void answer(Answer answer) {
      runs.remove(caller);
      byToken.computeIfPresent(
          CallMemoryPool.tokenOf(call),
          (_, line) -> line.remove(this) && line.isEmpty() ? null : line);
      peerMessenger.answer(caller, answer);
    }
  }

  private static Answer refusal(Blocker obstacle) {
    return CallAnswers.refused(obstacle.refusal());
  }

  private Answer describe(Tenant tenant, ResolvedChange.Edits edits) {
    Ledger ledger = replica.ledger();
    var preview =
        Preview.newBuilder()
            .setBaseVersion(edits.basis().policy().version().value())
            .setBaseTag(ledger.tagOf(tenant.id(), edits.basis().policy()))
            .setVersion(edits.result().version().value())
            .setDifference(edits.packed())
            .addAllWarnings(edits.provenance().getWarningsList());
    for (SwitchId id : edits.difference().edits().keySet()) {
      int added = edits.flowsAddedOn(id);
      Slice slice = edits.result().sliceOn(id);
      int entries = slice.asFlows().ruleCount();
      preview.addPeaks(
          PeakUse.newBuilder()
              .setSwitch(id.value())
              .setPeak(ledger.use(id).committedRules() + added)
              .setCapacity(ledger.fabric().require(id).capacity())
              .setAdded(added)
              .setRemoved(
                  edits.basis().policy().sliceOn(id).asFlows().ruleCount() + added - entries)
              .setEntries(entries)
              .setAttachmentEntries(
                  slice.attachmentFlowCount() + Generations.ipv6Twins(List.of(slice))));
    }
    return Answer.newBuilder().setPreview(preview).build();
  }
}
