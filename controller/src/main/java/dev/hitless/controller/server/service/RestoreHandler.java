package dev.hitless.controller.server.service;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.restore.RestorePlanner;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.api.FinishRestoreRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.RestorePlan;
import dev.hitless.wire.api.SwitchRewrite;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Quarantine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Backups, and the calls by which an operator sees what a held ledger would change and accepts it.
 * The core decides all that follows.
 */
public final class RestoreHandler {
  /** It is also shown when a folder is filled from a backup. */
  public static final String REVOCATIONS_RETURN =
      "Tokens and certificates may have been revoked since this ledger's state. So only the first admin"
          + " token can confirm the restore, which revokes every token that it is not told to"
          + " keep. Revoke such certificates again before that, unless the agents have. Tokens that were created since are gone.";

  private static final Duration DOUBT_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration DOUBT_POLL = Duration.ofMillis(20);

  private static final int MAX_KEPT_PLAN_BYTES = 4 << 20;

  private final ServiceContext parts;

  RestoreHandler(ServiceContext parts) {
    this.parts = parts;
  }

  /**
   * Throws if the ledger's tokens can't be trusted, since it may have lost their revocations. Just
   * after a start only the agents can show that, so it waits for them as commits do.
   */
  public static void requireRevocationsKnown(CoreQueries coreQueries) {
    long beganNanos = System.nanoTime();
    while (coreQueries.peek(
        core -> core.holdMayEndSoon() || (core.doubtsLedger() && !core.mayHaveLostRecords()))) {
      if (System.nanoTime() - beganNanos > DOUBT_TIMEOUT.toNanos()) {
        throw ProblemException.askElsewhere("this controller is still waiting for the agents");
      }
      CoreQueries.pause(DOUBT_POLL);
    }
    if (coreQueries.peek(Controller::mayHaveLostRecords)) {
      throw ProblemException.askElsewhere(
          "the cluster is held, and its ledger may have lost revocations. Only the first admin token"
              + " works until the hold has ended: hitless cluster status. If that token is gone, make one with"
              + " hitless certs --new-admin-token");
    }
  }

  /** Their names, by key. A repeated confirmation leaves alone what the first one kept. */
  private SortedMap<String, String> tokensToRevoke(FinishRestoreRequest request) {
    var names = new TreeMap<String, String>();
    if (!request.getKeepAllTokens()
        && parts
            .coreQueries()
            .read(ledger -> ledger.quarantines().isHeld() && !ledger.quarantines().isRestoring())) {
      Tokens.in(parts.coreQueries().read(Ledger::settings))
          .forEach((key, token) -> names.put(key, token.getName()));
      for (String kept : request.getKeepTokensList()) {
        if (!names.containsValue(kept)) {
          throw ProblemException.invalid(
              "there is no token %.80s to keep. See: hitless token list".formatted(kept));
        }
      }
      names.values().removeAll(Set.copyOf(request.getKeepTokensList()));
    }
    return names;
  }

  /** By key, so that none is kept which takes a kept one's name meanwhile. */
  private List<String> keysOfKeptTokens(FinishRestoreRequest request) {
    Set<String> names = Set.copyOf(request.getKeepTokensList());
    return Tokens.in(parts.coreQueries().read(Ledger::settings)).entrySet().stream()
        .filter(token -> names.contains(token.getValue().getName()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Fills an empty folder. Every founder that does this from one backup gets the same state. */
  public static void seed(Path backup, Path ledgerDirectory) throws IOException {
    ReplicatedLog.seed(backup, ledgerDirectory, RestoreHandler::hold);
  }

  private static void hold(Store store) {
    var ledger = new Ledger(store);
    var hold =
        AdminRecord.newBuilder()
            .setReadRevision(ledger.adminRevision())
            .setHold(Hold.Cause.RESTORED);
    ledger.apply(LedgerRecord.newBuilder().setAdmin(hold).build());
  }

  RestorePlan finish(AdminCall call, FinishRestoreRequest request) {
    if (request.getConfirm() && !call.caller().equals(Principal.FIRST_ADMIN)) {
      throw new ProblemException(
          Problem.Reason.FORBIDDEN,
          "only the first admin token may confirm a restore, since the ledger may have lost another's"
              + " revocation. If it is gone, make one with hitless certs --new-admin-token");
    }
    RestorePlan plan =
        request.getConfirm() ? confirm(call, request) : planIfHeld(tokensToRevoke(request)).build();
    return plan.toBuilder()
        .setLedgerEpoch((int) parts.coreQueries().read(Ledger::ownership).epoch().value())
        .setConfirmed(
            request.getConfirm()
                || parts.coreQueries().read(ledger -> ledger.quarantines().isRestoring()))
        .build();
  }

  private RestorePlan confirm(AdminCall call, FinishRestoreRequest request) {
    try {
      return confirmOnce(call, request);
    } finally {
      new TokenIssuer(parts).offerOwedReceipts();
    }
  }

  private RestorePlan confirmOnce(AdminCall call, FinishRestoreRequest request) {
    var own = new AtomicReference<RestorePlan>();
    RestorePlan first =
        call.once(
            RestorePlan.parser(),
            () -> {
              // The ledger would refuse a wrong name only once the tokens are gone.
              Fabric fabric = parts.coreQueries().read(Ledger::fabric);
              request.getWithoutSwitchesList().forEach(name -> fabric.require(new SwitchId(name)));
              List<String> kept = keysOfKeptTokens(request);
              Map<String, String> tokens = tokensToRevoke(request);
              new TokenIssuer(parts).oweReceipts(call, tokens.keySet());
              RestorePlan plan = planIfHeld(tokens).build();
              own.set(plan);
              return call.make(acceptance(request, plan, kept), abridged(plan));
            });
    RestorePlan whole = own.get();
    return whole != null && abridged(whole).equals(first) ? whole : first;
  }

  /** What the ledger keeps for a repeat. */
  private static RestorePlan abridged(RestorePlan plan) {
    return plan.getSerializedSize() <= MAX_KEPT_PLAN_BYTES
        ? plan
        : plan.toBuilder()
            .clearRewrites()
            .addWarnings(
                "The switches to rewrite are left out: this answer is a repeat, and the list was too long to keep.")
            .build();
  }

  private static AdminRecord.Builder acceptance(
      FinishRestoreRequest request, RestorePlan plan, List<String> keptKeys) {
    var accept = AcceptLedger.newBuilder().addAllKeptTokens(keptKeys);
    if (!request.getKeepAllTokens()) {
      accept.setRevokeUnder(Tokens.PREFIX);
    }
    request.getWithoutSwitchesList().forEach(name -> accept.addWithout(new SwitchId(name).value()));
    if (request.getWithoutUnreachable()) {
      accept.addAllWithout(plan.getUnreachableSwitchesList());
    }
    return AdminRecord.newBuilder().setAcceptLedger(accept);
  }

  private RestorePlan.Builder planIfHeld(Map<String, String> tokens) {
    if (!parts.coreQueries().read(ledger -> ledger.quarantines().isHeld())) {
      throw new ProblemException(
          Problem.Reason.CONFLICT, "the cluster is not held, so there is no restore to confirm");
    }
    return plan().addAllTokensToRevoke(tokens.values().stream().sorted().toList());
  }

  private RestorePlan.Builder plan() {
    // An agent names the revocations that it remembers before it answers a later echo.
    parts.agents().all().forEach(AgentConnection::tellOfRevocations);
    Map<SwitchId, Echoed> echoes = SwitchHandler.echo(parts.agents().all());
    new RevocationRecovery(parts).record();
    Set<SwitchId> unheard = Set.copyOf(parts.coreQueries().peek(Controller::unheardSwitches));
    Fabric fabric = parts.coreQueries().read(Ledger::fabric);
    int shardCount = parts.coreQueries().read(Ledger::ownership).shardCount();
    var comparison = new SliceComparison(parts.coreQueries(), shardCount);
    var plan = RestorePlan.newBuilder().addWarnings(REVOCATIONS_RETURN);
    parts.coreQueries().read(RestoreHandler::lostRecords).ifPresent(plan::addWarnings);
    parts
        .coreQueries()
        .peek(Controller::lostLevel)
        .ifPresent(level -> plan.addWarnings(RestorePlanner.whyLevelIsLost(level)));
    plan.addAllWarnings(parts.coreQueries().peek(Controller::restoreWarnings));
    for (Fabric.Switch each : fabric.switches()) {
      Echoed echoed = unheard.contains(each.id()) ? null : echoes.get(each.id());
      Optional<SwitchRewrite> rewrite =
          echoed == null ? Optional.empty() : compare(comparison, each.id(), echoed);
      if (echoed == null || rewrite.isEmpty()) {
        plan.addUnreachableSwitches(each.id().value());
      } else {
        plan.setHighestSwitchEpoch(Math.max(plan.getHighestSwitchEpoch(), (int) echoed.getEpoch()));
        rewrite
            .filter(found -> found.getChangedTenantsCount() + found.getUnknownSlices() > 0)
            .ifPresent(plan::addRewrites);
      }
    }
    Stream.concat(parts.agents().all().stream(), parts.agents().turnedAway().keySet().stream())
        .map(AgentConnection::switchId)
        .filter(id -> fabric.find(id).isEmpty())
        .distinct()
        .sorted()
        .forEach(id -> plan.addAgentsOutsideFabric(id.value()));
    return plan;
  }

  /** A lost edit of the fabric or a lost revocation changes no slice, so only the marks show it. */
  private static Optional<String> lostRecords(Ledger ledger) {
    List<String> witnesses =
        ledger.quarantines().current().values().stream()
            .filter(each -> each.getReason() == Quarantine.Reason.UNKNOWN_MARK)
            .map(Quarantine::getSwitch)
            .toList();
    if (witnesses.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        ("Records were lost that had reached %s%s. They may have removed switches or links, or revoked"
                + " keys. Confirming opens every link of this ledger's fabric, so repeat such changes first.")
            .formatted(
                witnesses.getFirst(),
                witnesses.size() > 1 ? " and " + (witnesses.size() - 1) + " more" : ""));
  }

  private Optional<SwitchRewrite> compare(SliceComparison comparison, SwitchId id, Echoed echoed) {
    DigestKey key = parts.coreQueries().peek(core -> core.ledger().digestKey(id));
    return parts
        .agents()
        .find(id)
        .flatMap(agentConnection -> comparison.of(agentConnection, echoed, key));
  }
}
