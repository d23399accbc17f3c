package dev.hitless.ledger.raft;

import static java.util.stream.Collectors.toSet;

import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.replication.RollCallAnswer;
import dev.hitless.wire.replication.RollCallAnswer.GatePhase;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Learns from the other voters which certificates are revoked, for a member that votes and can't
 * yet read its own state. Those who ask during one roll call share the next. Any thread.
 */
final class RevocationPoll {
  private final MemberStatusPoll memberStatusPoll;
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<Optional<Set<SerialNumber>>> next;

  RevocationPoll(MemberStatusPoll memberStatusPoll) {
    this.memberStatusPoll = memberStatusPoll;
  }

  synchronized CompletableFuture<Optional<Set<SerialNumber>>> ask() {
    if (next == null) {
      next = last.handle((_, _) -> true).thenComposeAsync(_ -> begin());
      last = next;
    }
    return next;
  }

  private CompletableFuture<Optional<Set<SerialNumber>>> begin() {
    synchronized (this) {
      next = null;
    }
    return memberStatusPoll
        .askVotersForRevocations()
        .thenApply(answers -> revokedBy(answers.values(), memberStatusPoll.own().getTerm()))
        .thenApply(revoked -> revoked.map(this::withOwn));
  }

  /**
   * Leaves out the certificate's holder, and is empty if no voter holds it. Where none is known to,
   * a voter that has not been heard may be the holder.
   */
  CompletableFuture<List<String>> votersThatMayAccept(SerialNumber serial, List<String> voters) {
    String self = memberStatusPoll.own().getName();
    PeerAuthorizer peerAuthorizer = memberStatusPoll.peerAuthorizer;
    Optional<String> holder =
        Stream.concat(
                voters.stream().filter(name -> peerAuthorizer.hasStated(name, serial)),
                voters.stream()
                    .filter(
                        name -> !name.equals(self) && !peerAuthorizer.knowsCertificatesOf(name)))
            .findFirst();
    if (holder.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return memberStatusPoll
        .askVotersForRevocations()
        .thenApplyAsync(
            answers ->
                voters.stream()
                    .filter(name -> !name.equals(self) && !name.equals(holder.get()))
                    .filter(
                        name ->
                            !answers
                                .getOrDefault(name, RollCallAnswer.getDefaultInstance())
                                .getRevokedCertificatesList()
                                .contains(serial.toString()))
                    .toList());
  }

  private Set<SerialNumber> withOwn(Set<SerialNumber> others) {
    var all = new HashSet<>(others);
    all.addAll(memberStatusPoll.peerAuthorizer.revoked());
    return all;
  }

  /** Empty unless a majority follows a leader of that term which has caught up. */
  static Optional<Set<SerialNumber>> revokedBy(Collection<RollCallAnswer> answers, long term) {
    List<RollCallAnswer> inTerm =
        answers.stream()
            .filter(each -> each.getPhase() == GatePhase.OPEN && each.getTerm() == term)
            .toList();
    Set<String> present = inTerm.stream().map(RollCallAnswer::getName).collect(toSet());
    boolean isLed =
        inTerm.stream()
            .filter(each -> each.getLeads() && each.getServing())
            .anyMatch(leader -> MemberStatusPoll.forGate(leader).voters().isMajority(present));
    if (!isLed) {
      return Optional.empty();
    }
    return Optional.of(
        answers.stream()
            .flatMap(each -> each.getRevokedCertificatesList().stream())
            .map(SerialNumber::parse)
            .collect(toSet()));
  }
}
