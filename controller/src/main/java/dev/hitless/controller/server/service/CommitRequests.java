package dev.hitless.controller.server.service;

import com.google.protobuf.ByteString;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.CallArrivalTime;
import dev.hitless.controller.server.api.CallDeadline;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.Fingerprints;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.protocol.PackedRequests;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Role;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/** Puts an operator's commit in the form that the core takes. */
final class CommitRequests {
  static final int DEFAULT_TIMEOUT_MS = 10_000;

  private static final int LONGEST_TIMEOUT_MS = 3_600_000;
  private static final int LONGEST_REQUEST_ID = 256;
  private static final int LONGEST_COMMENT = 4096;
  static final int LONGEST_SOURCE = NetworkReader.LONGEST_FILE;

  /** What the HTTP server takes for one. */
  private static final Pattern PARENT_SEGMENT = Pattern.compile("(^|[/\\\\])\\.\\.($|[/\\\\;])");

  private CommitRequests() {}

  /**
   * A change that makes no sense still goes to the ledger, to be refused there: an earlier attempt
   * under its request id may have committed, and a later one must not.
   */
  static Call of(Principal caller, CommitRequest request, int level) {
    String requestId =
        request.getRequestId().isEmpty() ? UUID.randomUUID().toString() : request.getRequestId();
    if (Rollback.isReserved(requestId)) {
      throw ProblemException.invalid(
          "a requestId that begins unconfirmed-VERSION- is for automatic rollbacks. Use another");
    } else if (PARENT_SEGMENT.matcher(requestId).find()) {
      throw ProblemException.invalid(
          "a requestId with .. as a path segment couldn't be looked up or cancelled. Use another");
    }
    if (request.getIsolateSilent() && caller.role() != Role.ADMIN) {
      throw new ProblemException(
          Problem.newBuilder()
              .setReason(Problem.Reason.FORBIDDEN)
              .setMessage("isolateSilent cuts off other tenants too, so it needs an admin token")
              .build());
    }
    Call.Builder call =
        about(request.getTenant(), requestId)
            .setKind(request.getValidateOnly() ? Call.Kind.VALIDATE : Call.Kind.COMMIT)
            .setTimeoutMs(timeoutMs(request))
            .setDatedBack(CallArrivalTime.isDatedBack())
            .setTimed(request.getTimed())
            .setIsolateSilent(request.getIsolateSilent())
            .setTokenKey(caller.tokenKey())
            .setBounded(caller.role() != Role.ADMIN)
            .setProvenance(Provenance.newBuilder().setAuthor(caller.name()))
            .setWait(Stage.IN_FORCE);
    if (!request.getSameAs().isEmpty()) {
      return byId(call, request);
    }
    try {
      Change change = PackedRequests.changeOf(request);
      call.setFingerprint(Fingerprints.of(request, change));
      Optional<String> lacking = needsHigherLevel(request, level);
      require(lacking.isEmpty(), lacking.orElse("") + ". Raise the level first");
      describe(call, request, change);
    } catch (InvalidPolicyException e) {
      call.setMalformed(e.reason());
      if (call.getFingerprint().isEmpty()) {
        call.setFingerprint(Fingerprints.ofMalformed(request));
      }
    }
    return call.setLarge(isLarge(call, request)).build();
  }

  /** The packed change is measured first, since that takes no look at each rule. */
  private static boolean isLarge(Call.Builder call, CommitRequest request) {
    return call.getChange().getSerializedSize() >= Fingerprints.LARGE_BYTES
        || request.getSerializedSize() >= Fingerprints.LARGE_BYTES;
  }

  /** Says which of its fields that level lacks. */
  static Optional<String> needsHigherLevel(CommitRequest request, int level) {

    return PolicyReader.fieldAbove(level, request.getPut())
        .or(() -> PolicyReader.fieldAbove(level, request.getDelete()))
        .or(() -> NetworkRequests.needOfHigherLevel(request, level))
        .or(
            () ->
                Optional.of("isolateSilent needs format level " + Feature.ISOLATION.since())
                    .filter(_ -> request.getIsolateSilent() && !Feature.ISOLATION.isOnAt(level)));
  }

  /** Whatever is wrong with it speaks for this request only, as it holds no change to refuse. */
  private static Call byId(Call.Builder call, CommitRequest request) {
    require(
        !request.getRequestId().isEmpty()
            && request.getSameAs().matches("[0-9a-f]{64}")
            && request.equals(Fingerprints.byId(request, request.getSameAs())),
        "sameAs must be 64 hex digits, and goes only with requestId, wait, timeoutMs, timed and isolateSilent");
    return call.setById(true)
        .setFingerprint(ByteString.fromHex(request.getSameAs()))
        .setWait(stage(request.getWait()))
        .build();
  }

  /** Refuses names under which nothing can ever have been recorded. */
  static Call.Builder about(String tenant, String requestId) {
    if (requestId.length() > LONGEST_REQUEST_ID
        || requestId.codePoints().anyMatch(CommitRequests::isUnprintable)) {
      throw ProblemException.invalid(
          "requestId must be at most " + LONGEST_REQUEST_ID + " printable characters");
    }
    return Call.newBuilder()
        .setTenant(new TenantId(tenant).value())
        .setRequestId(requestId)
        .setTimeoutMs(DEFAULT_TIMEOUT_MS);
  }

  private static boolean isUnprintable(int character) {
    return Character.isISOControl(character) || Character.getType(character) == Character.SURROGATE;
  }

  private static int timeoutMs(CommitRequest request) {
    long asked = Integer.toUnsignedLong(request.getTimeoutMs());
    Duration timeout =
        Duration.ofMillis(asked == 0 ? DEFAULT_TIMEOUT_MS : Math.min(asked, LONGEST_TIMEOUT_MS));
    return (int) CallDeadline.shorten(timeout, CallArrivalTime.nanos()).toMillis();
  }

  private static void describe(Call.Builder call, CommitRequest request, Change change) {
    call.setWait(stage(request.getWait()));
    require(
        request.getComment().length() <= LONGEST_COMMENT,
        "comment may have " + LONGEST_COMMENT + " characters at most");
    require(
        request.getSource().length() <= LONGEST_SOURCE,
        "source may have " + LONGEST_SOURCE + " characters at most");
    require(request.getBaseVersion() >= 0, "baseVersion is beyond any version");
    require(request.getRollbackTo() >= 0, "rollbackTo is beyond any version");
    if (request.getDeleteTenant()) {
      describeDeletion(call, request);
    } else if (isRerouted(request)) {
      call.setChange(PackedChanges.packWithinLimit(change))
          .setReroutedVersion(request.getRollbackTo())
          .getProvenanceBuilder()
          .setRerouted(true);
    } else if (request.hasRollbackTo()) {
      require(
          !request.hasPut() && !request.hasDelete() && !request.getReplace(),
          "rollbackTo stands in place of put, delete and replace. Leave those out");
      call.setRollbackTo(request.getRollbackTo());
      call.getProvenanceBuilder().setRollbackTo(request.getRollbackTo());
    } else {
      call.setChange(PackedChanges.packWithinLimit(change));
    }
    if (request.hasBaseVersion()) {
      call.setBaseVersion(request.getBaseVersion());
    }
    if (!request.getBaseTag().isEmpty()) {
      require(
          request.hasBaseVersion() && request.getBaseTag().matches("[0-9a-f]{16}"),
          "baseTag must be a versionTag, and goes only with its baseVersion");
      call.setBaseTag(request.getBaseTag());
    }
    call.setConfirmWithinMs(Integer.toUnsignedLong(request.getConfirmWithinMs()))
        .setConfirmsUpTo(request.getConfirmsUpTo())
        .getProvenanceBuilder()
        .setComment(request.getComment())
        .setSource(request.getSource());
    NetworkRequests.describe(call, request);
  }

  /** The caller has compiled that version's file onto other paths. */
  private static boolean isRerouted(CommitRequest request) {
    return request.getRollbackTo() > 0
        && request.getPut().getRulesCount() > 0
        && request.getReplace()
        && !request.getSource().isEmpty();
  }

  /** Version 0 is the tenant before it existed. */
  private static void describeDeletion(Call.Builder call, CommitRequest request) {
    require(
        !(request.hasPut()
                || request.hasDelete()
                || request.getReplace()
                || request.hasRollbackTo())
            && request.getSource().isEmpty()
            && !NetworkRequests.isOne(request),
        "deleteTenant stands in place of a change, a network, a source and rollbackTo. Leave those out");
    call.setRollbackTo(0).getProvenanceBuilder().setRollbackTo(0).setDeletes(true);
  }

  static Stage stage(CommitState wait) {
    return switch (wait) {
      case COMMITTED -> Stage.COMMITTED;
      case IN_FORCE, STATE_UNSPECIFIED -> Stage.IN_FORCE;
      case COLLECTED -> Stage.COLLECTED;
      case VALIDATED, UNRECOGNIZED ->
          throw new InvalidPolicyException("wait must be COMMITTED, IN_FORCE or COLLECTED");
    };
  }

  static void require(boolean condition, String complaint) {
    if (!condition) {
      throw new InvalidPolicyException(complaint);
    }
  }
}
