package dev.hitless.controller.core.rollout;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Verdict;
import dev.hitless.wire.peer.Answer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The requests of one tenant that the decision in progress ends, with a refusal or with a 503. */
final class Endings {
  private static final int MAX_MESSAGE_LENGTH = 1_000;

  private final LedgerReplica replica;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final Set<String> refused = new HashSet<>();
  private final List<Verdict> refusals = new ArrayList<>();
  private final Map<String, Answer> unrecorded = new LinkedHashMap<>();

  Endings(LedgerReplica replica, Outbox out, CoreSettings coreSettings) {
    this.replica = replica;
    this.out = out;
    this.coreSettings = coreSettings;
  }

  /** It ends with that answer, and has no outcome. */
  void dismiss(String requestId, Answer answer) {
    unrecorded.put(requestId, answer);
  }

  void refuse(
      Tenant tenant,
      String requestId,
      ByteString fingerprint,
      Provenance provenance,
      Refusal found) {
    if (!refused.add(requestId)) {
      return;
    }
    Refusal refusal = asMetBy(requestId, tenant, found);
    String stays =
        tenant.version().equals(Version.NONE)
            ? ". Nothing has changed."
            : ". Version " + tenant.version() + " stays in force.";
    String account = RequestIdQuota.accountOf(tenant, provenance);
    String why = refusal.getMessage();
    why = why.length() > MAX_MESSAGE_LENGTH ? why.substring(0, MAX_MESSAGE_LENGTH) + "..." : why;
    Optional<Answer> instead =
        refusal.getReason() == Refusal.Reason.CANCELLED
            ? RequestIdQuota.of(replica.ledger(), coreSettings)
                .inPlaceOfCancellation(account, requestId)
            : RequestIdQuota.of(replica.ledger(), coreSettings)
                .inPlaceOfRefusal(account, requestId, why);
    if (instead.isPresent()) {
      dismiss(requestId, instead.get());
      return;
    }
    var verdict = Verdict.newBuilder();
    if (provenance.hasCaller()) {
      verdict
          .getProvenanceBuilder()
          .setAuthor(provenance.getAuthor())
          .setCaller(provenance.getCaller());
    }
    refusals.add(
        verdict
            .setRequestId(requestId)
            .setFingerprint(fingerprint)
            .setAccount(account)
            .setRefusal(refusal.toBuilder().setMessage(why + stays))
            .build());
    out.count(CoreCounters.Name.COMMITS_REFUSED);
  }

  /**
   * A rollback is as patient with a switch that says that it is full as with the ledger's count.
   */
  private Refusal asMetBy(String requestId, Tenant tenant, Refusal found) {
    return tenant
        .rollback()
        .filter(rollback -> rollback.isAttemptedBy(requestId))
        .filter(_ -> found.getReason() == Refusal.Reason.TABLE_FULL)
        .map(_ -> Rollback.waitingOut(found).refusal())
        .orElse(found);
  }

  boolean isBeingRefused(String requestId) {
    return refused.contains(requestId);
  }

  /** Whether it ends now, or only waits to be ended. */
  boolean isEnding(PendingCommit pendingCommit) {
    return out.nowMs() >= pendingCommit.deadlineMs()
        || refused.contains(pendingCommit.id())
        || unrecorded.containsKey(pendingCommit.id())
        || replica.ledger().lacksToken(pendingCommit.call().getTokenKey());
  }

  long refusalBytes() {
    long bytes = 0;
    for (Verdict refusal : refusals) {
      bytes += refusal.getSerializedSize();
    }
    return bytes;
  }

  /** For the next record, which must abort the open wave if one of them is in it. */
  List<Verdict> takeRefusals() {
    List<Verdict> taken = List.copyOf(refusals);
    refusals.clear();
    refused.clear();
    return taken;
  }

  Map<String, Answer> takeDismissed() {
    if (unrecorded.isEmpty()) {
      return Map.of();
    }
    var taken = new LinkedHashMap<>(unrecorded);
    unrecorded.clear();
    return taken;
  }
}
