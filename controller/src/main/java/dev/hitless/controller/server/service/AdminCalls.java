package dev.hitless.controller.server.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.api.RequestId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Sha256;
import dev.hitless.wire.api.HandOverRequest;
import dev.hitless.wire.api.PutFabricRequest;
import dev.hitless.wire.api.RevokeCertificateRequest;
import dev.hitless.wire.api.RevokeTokenRequest;
import dev.hitless.wire.api.Role;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Begins the attempts at changes that are not commits. */
final class AdminCalls {
  /** They share the core's short queue with administrators, and must not fill it. */
  private static final int MAX_OPERATORS_RECORDS = 16;

  private final ServiceContext parts;
  private final Set<ByteString> running = ConcurrentHashMap.newKeySet();
  private final Semaphore operatorsRecords = new Semaphore(MAX_OPERATORS_RECORDS);

  AdminCalls(ServiceContext parts) {
    this.parts = parts;
  }

  /** Only one attempt under a request id runs in this process at a time. */
  <A> A run(Principal caller, Message request, Function<AdminCall, A> handler) {
    Optional<RequestId> id =
        RequestId.current().or(() -> madeUpFor(request)).filter(_ -> areIdsKept());
    byte[] type = (request.getDescriptorForType().getName() + ' ').getBytes(UTF_8);
    var fingerprint = ByteString.copyFrom(Sha256.of(type, essenceOf(request).toByteArray()));
    if (id.isPresent() && !isRevocation(request)) {
      requireRoom(id.get(), caller);
    }
    if (id.isPresent() && !running.add(id.get().key())) {
      throw ProblemException.askLater("an earlier attempt at this call is still under way");
    }
    try {
      return handler.apply(new AdminCall(parts, caller, id, fingerprint, operatorsRecords));
    } finally {
      id.map(RequestId::key).ifPresent(running::remove);
    }
  }

  /** Whoever has used the room up must not thereby keep its access. */
  private static boolean isRevocation(Message request) {
    return request instanceof RevokeTokenRequest || request instanceof RevokeCertificateRequest;
  }

  private void requireRoom(RequestId id, Principal caller) {
    boolean isOperator = caller.role() != Role.ADMIN;
    if (parts.coreQueries().peek(core -> core.ledger().calls().isFull(isOperator))
        && parts.coreQueries().read(ledger -> ledger.calls().find(id.key())).getRevision() == 0) {
      throw ProblemException.askLater(
          "the outcomes of the last day's calls fill their room, and new calls wait until the oldest"
              + " expire. See who makes them with hitless audit. Revocations still work");
    }
  }

  /** A repeat of a fabric file is one whether or not it has {@code --yes}. */
  private static Message essenceOf(Message request) {
    return request instanceof PutFabricRequest put
        ? put.toBuilder().clearUndoNothing().build()
        : request;
  }

  /** A handover is passed on to its controller, where only an id makes a late order void. */
  private static Optional<RequestId> madeUpFor(Message request) {
    return request instanceof HandOverRequest ? Optional.of(RequestId.random()) : Optional.empty();
  }

  private boolean areIdsKept() {
    return parts
        .coreQueries()
        .read(ledger -> FormatLevel.keepsRequestIds(ledger.ownership().level()));
  }
}
