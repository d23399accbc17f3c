package dev.hitless.ledger.raft;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.Empty;
import dev.hitless.ledger.raft.transport.Peer;
import dev.hitless.ledger.raft.transport.RpcMethod;
import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Endorsement;
import dev.hitless.trust.RevocationList;
import dev.hitless.trust.Revocations;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.replication.Introduction;
import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RollCallAnswer;
import dev.hitless.wire.replication.RollCallRequest;
import io.grpc.Context;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Decides who may call this member. Its own disk may be old or empty, so it also goes by the roll
 * calls that it makes, which reach only the members' addresses. Their answers say who votes, which
 * certificates are revoked, and which certificate each member has. Any thread.
 */
final class PeerAuthorizer {
  /** Several roll calls long. */
  private static final Duration HEARSAY_LASTS = Duration.ofSeconds(5);

  private static final Duration INTRODUCTION_DEADLINE = Duration.ofMillis(500);

  private final LocalRaft raft;
  private final LocalMemberState localMemberState;
  private final Transport transport;
  private final Optional<Credentials> own;
  private final Revocations revocations;
  private final Function<String, CompletableFuture<?>> ask;
  private final Map<String, Set<SerialNumber>> certificates = new ConcurrentHashMap<>();
  private final Map<String, Set<SerialNumber>> introduced = new ConcurrentHashMap<>();
  private final Set<String> beingIntroduced = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> namedAsVoterNanos = new ConcurrentHashMap<>();
  private final Set<String> beingAsked = ConcurrentHashMap.newKeySet();
  private final Map<String, Introduction> lastShown = new ConcurrentHashMap<>();

  /** The highest revision would let a thief's own list hide the one that names it. */
  private final Map<String, Set<SerialNumber>> revokedByMember = new ConcurrentHashMap<>();

  private final Set<String> foundSilent = ConcurrentHashMap.newKeySet();
  private final Map<String, MemberAddress> referred = new ConcurrentHashMap<>();

  /** {@code ask} calls the roll of one member, and passes its answer to {@link #onAnswer}. */
  PeerAuthorizer(
      LocalRaft raft,
      LocalMemberState localMemberState,
      Transport transport,
      Optional<Credentials> own,
      Function<String, CompletableFuture<?>> ask) {
    this.raft = raft;
    this.localMemberState = localMemberState;
    this.transport = transport;
    this.own = own;
    this.ask = ask;
    revocations = own.map(Credentials::revocations).orElseGet(Revocations::new);
    transport.admit(this::mayMake);
    transport.refuse(this::isSaidToBeRevoked);
    transport.serve(RaftRpcs.INTRODUCE, _ -> CompletableFuture.completedFuture(introduction()));
  }

  private boolean mayMake(RpcMethod<?, ?> rpcMethod, Peer caller) {
    if (rpcMethod.equals(RaftRpcs.CHECK_ADDRESSES)
        || rpcMethod.equals(RaftRpcs.INTRODUCE)
        || rpcMethod.equals(RaftRpcs.SHOW_REFERENCES)) {
      // A newcomer and a member need not know each other. None of these calls tells anything.
      return true;
    }
    if (isSaidToBeRevoked(caller.certificate())) {
      return false;
    }
    boolean isMember = isOnRoster(caller.name()) || isSaidToVote(caller.name());
    boolean isGenuine = isMember && isCertificateOf(caller.name(), caller.certificate());
    // A newcomer asks before it is added. Only a member that serves knows whether it is revoked.
    return isGenuine
        || (rpcMethod.equals(RaftRpcs.ROLL_CALL)
            && (localMemberState.isServing() || (isMember && isIntroduced(caller))));
  }

  /**
   * Two members that start together would each wait for the other's answer to a roll call. So each
   * first asks at the other's address for its certificates alone. A no asks again.
   */
  private boolean isIntroduced(Peer caller) {
    String name = caller.name();
    if (introduced.getOrDefault(name, Set.of()).contains(caller.certificate())) {
      return true;
    }
    if (!name.equals(raft.name()) && beingIntroduced.add(name)) {
      Context.ROOT.run(
          () ->
              transport
                  .call(name, RaftRpcs.INTRODUCE, Empty.getDefaultInstance(), INTRODUCTION_DEADLINE)
                  .thenAccept(answer -> introduced.put(name, parse(answer.getCertificatesList())))
                  .whenComplete((_, _) -> beingIntroduced.remove(name)));
    }
    return false;
  }

  private Introduction introduction() {
    var introduction = Introduction.newBuilder();
    ownCertificates().stream()
        .filter(each -> !revoked().contains(each))
        .forEach(each -> introduction.addCertificates(each.toString()));
    return introduction.build();
  }

  private boolean isSaidToBeRevoked(SerialNumber serial) {
    return !revocations.isCurrent()
        && revokedByMember.values().stream().anyMatch(list -> list.contains(serial));
  }

  private boolean isOnRoster(String name) {
    return name.equals(raft.name()) || raft.hasMember(name);
  }

  private boolean isSaidToVote(String name) {
    Long nanos = namedAsVoterNanos.get(name);
    return nanos != null && System.nanoTime() - nanos < HEARSAY_LASTS.toNanos();
  }

  /** Whether that member's last answer to a roll call named this certificate as its own. */
  boolean hasStated(String name, SerialNumber serial) {
    return certificates.getOrDefault(name, Set.of()).contains(serial);
  }

  /** False if that member has answered no roll call since this one started. */
  boolean knowsCertificatesOf(String name) {
    return certificates.containsKey(name);
  }

  /**
   * Whether the process at that member's address has this certificate. One that was replaced is
   * therefore of no use, even if its revocation has been lost. A no asks the member again.
   */
  boolean isCertificateOf(String name, SerialNumber serial) {
    if (name.equals(raft.name())) {
      return ownCertificates().contains(serial);
    }
    if (isSaidToBeRevoked(serial)) {
      return false;
    }
    Set<SerialNumber> stated = certificates.get(name);
    if (stated != null && (stated.isEmpty() || stated.contains(serial))) {
      return true;
    }
    if (beingAsked.add(name)) {
      // Otherwise gRPC would cancel it with the call that is being refused.
      Context.ROOT.run(() -> ask.apply(name).whenComplete((_, _) -> beingAsked.remove(name)));
    }
    return false;
  }

  private Set<SerialNumber> ownCertificates() {
    return own.map(Credentials::serialsHeld).orElse(Set.of());
  }

  Set<SerialNumber> revoked() {
    Set<SerialNumber> revoked = revocations.list().serials();
    if (revocations.isCurrent()) {
      return revoked;
    }
    var all = new HashSet<>(revoked);
    revokedByMember.values().forEach(all::addAll);
    return all;
  }

  RollCallRequest addTo(RollCallRequest request) {
    if (revocations.isCurrent()) {
      return request;
    }
    long known = localMemberState.gate().isTrusted() ? revocations.list().revision() : 0;
    return request.toBuilder().setRevocationsRevision(known).build();
  }

  RollCallAnswer addTo(RollCallAnswer answer, RollCallRequest request) {
    var extended = answer.toBuilder();
    ownCertificates().forEach(each -> extended.addCertificates(each.toString()));
    RevocationList list = revocations.list();
    if (request.hasRevocationsRevision() && request.getRevocationsRevision() < list.revision()) {
      extended.setRevocationsRevision(list.revision());
      list.serials().forEach(each -> extended.addRevokedCertificates(each.toString()));
    }
    return extended.build();
  }

  void onAnswer(RollCallAnswer answer) {
    if (answer.getRevocationsRevision() != 0) {
      onRevocations(answer);
    } else {
      revokedByMember.remove(answer.getName());
    }
    introduced.remove(answer.getName());
    certificates.put(answer.getName(), parse(answer.getCertificatesList()));
    if (own.isPresent()) {
      lastShown.put(
          answer.getName(),
          Introduction.newBuilder().addAllCertificates(answer.getCertificatesList()).build());
    }
    answer.getVotersList().forEach(this::meet);
    answer.getOutgoingVotersList().forEach(this::meet);
  }

  /** A member without a proof may be passing on a thief's list, so its word lifts no revocation. */
  private void onRevocations(RollCallAnswer answer) {
    Set<SerialNumber> serials = parse(answer.getRevokedCertificatesList());
    revokedByMember.put(answer.getName(), serials);
    if (MemberStatusPoll.forGate(answer).isTrusted()) {
      revocations.consider(new RevocationList(answer.getRevocationsRevision(), serials));
    }
  }

  /** It counts as that member's answer would, if its address has shown that certificate. */
  void onReference(Endorsement.Signer signer, MemberAddress added) {
    if (isOnRoster(signer.name())
        && wasShown(signer, added)
        && !revoked().contains(signer.certificate())) {
      onReferred(added);
    }
  }

  private boolean wasShown(Endorsement.Signer signer, MemberAddress added) {
    if (signer.name().equals(raft.name())) {
      // Any other waits for a member's answer, which tells of revocations too.
      return raft.voters().size() == 1 && ownCertificates().contains(signer.certificate());
    } else if (certificates.get(signer.name()) instanceof Set<SerialNumber> stated) {
      return stated.contains(signer.certificate());
    }
    // That key may have been stolen since, so it can't move a member, and is of no use alone.
    return foundSilent.contains(signer.name())
        && !isOnRoster(added.getName())
        && lastShown
            .getOrDefault(signer.name(), Introduction.getDefaultInstance())
            .getCertificatesList()
            .contains(signer.certificate().toString());
  }

  void onReferred(MemberAddress added) {
    referred.put(added.getName(), added);
    meet(added);
  }

  /** Those whose references have shown that this member's list is old. */
  List<MemberAddress> referred() {
    return List.copyOf(referred.values());
  }

  void onSilence(String member) {
    foundSilent.add(member);
  }

  /** Takes what {@link #lastShown} gave to an earlier process. */
  void recall(Map<String, Introduction> stored) {
    lastShown.putAll(stored);
  }

  Map<String, Introduction> lastShown() {
    return Map.copyOf(lastShown);
  }

  /** The leader may be one that was added while this member was away. */
  private void meet(MemberAddress voter) {
    transport.learn(voter.getName(), voter.getAddress(), voter.getAddedAt());
    namedAsVoterNanos.put(voter.getName(), System.nanoTime());
  }

  private static Set<SerialNumber> parse(List<String> serials) {
    return serials.stream().map(SerialNumber::parse).collect(toSet());
  }
}
