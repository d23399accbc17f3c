package dev.hitless.ledger.raft;

import com.google.protobuf.ByteString;
import dev.hitless.policy.ClusterId;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Endorsement;
import dev.hitless.trust.Identity;
import dev.hitless.wire.replication.MemberReference;
import dev.hitless.wire.replication.RollCallAnswer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets a newer member show that it is one, to a member that missed its addition and has nobody left
 * to ask. Each member gives it a reference, which under TLS is signed. Any thread.
 */
final class MemberReferences {
  private final LocalRaft raft;
  private final ClusterIdFile clusterIdFile;
  private final Optional<Credentials> own;
  private final Map<String, MemberReference> given = new ConcurrentHashMap<>();
  private final Map<String, MemberReference> received = new ConcurrentHashMap<>();
  private final Set<String> unaware = ConcurrentHashMap.newKeySet();

  MemberReferences(
      LocalRaft raft,
      ClusterIdFile clusterIdFile,
      Optional<Credentials> own,
      Map<String, MemberReference> stored) {
    received.putAll(stored);
    this.raft = raft;
    this.clusterIdFile = clusterIdFile;
    this.own = own;
  }

  Optional<MemberReference> giveTo(String name) {
    return raft.roster()
        .find(name)
        .filter(member -> member.addedAt() != Member.FOUNDING)
        .map(this::referenceFor);
  }

  private MemberReference referenceFor(Member member) {
    var claim =
        MemberReference.Claim.newBuilder()
            .setClusterId(clusterIdFile.cluster().value())
            .setMember(member.toWire())
            .setTerm(raft.term())
            .setListIndex(listIndex())
            .build();
    return given.compute(
        member.name(),
        (_, last) -> last != null && last.getClaim().equals(claim) ? last : sign(claim));
  }

  private MemberReference sign(MemberReference.Claim claim) {
    if (own.isEmpty()) {
      return MemberReference.newBuilder().setClaim(claim).build();
    }
    var signed = Endorsement.of(words(claim), own.get().keys());
    return MemberReference.newBuilder()
        .setClaim(claim)
        .setCertificates(ByteString.copyFrom(signed.certificates()))
        .setSignature(ByteString.copyFrom(signed.signature()))
        .build();
  }

  void onAnswer(RollCallAnswer answer) {
    if (answer.hasReference()) {
      received.put(answer.getName(), answer.getReference());
      unaware.remove(answer.getName());
    } else {
      unaware.add(answer.getName());
    }
  }

  List<MemberReference> toShow(String member) {
    return unaware.contains(member) ? List.copyOf(received.values()) : List.of();
  }

  Map<String, MemberReference> received() {
    return Map.copyOf(received);
  }

  void judge(List<MemberReference> shown, PeerAuthorizer peerAuthorizer) {
    for (MemberReference each : shown) {
      MemberReference.Claim claim = each.getClaim();
      if (isNews(claim) && own.isEmpty()) {
        peerAuthorizer.onReferred(claim.getMember());
      } else if (isNews(claim)) {
        new Endorsement(each.getCertificates().toByteArray(), each.getSignature().toByteArray())
            .signer(words(claim), own.orElseThrow().trusting(Identity.Kind.CONTROLLER))
            .ifPresent(signer -> peerAuthorizer.onReference(signer, claim.getMember()));
      }
    }
  }

  /** It must be newer than this member's list, so that a removed member gains nothing. */
  private boolean isNews(MemberReference.Claim claim) {
    return claim.getListIndex() > listIndex()
        && claim.getTerm() >= raft.lastPosition().term()
        && !clusterIdFile.contradicts(new ClusterId(claim.getClusterId()));
  }

  private long listIndex() {
    return raft.division().getRaftConf().getLogEntryIndex();
  }

  private static String words(MemberReference.Claim claim) {
    return "member " + HexFormat.of().formatHex(claim.toByteArray());
  }
}
