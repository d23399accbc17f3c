package dev.hitless.agent.server.stream;

import static dev.hitless.trust.Endorsement.LEASE;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.trust.Endorsement;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import dev.hitless.wire.agent.HubOffer;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Reports;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import javax.net.ssl.X509TrustManager;

/**
 * When a second controller last vouched for the one at the end of a direct stream, and what that
 * has said which waits until one does. Confined to its dialer's loop.
 */
final class EndorsementGate {
  /** The rest of the lease is for asking another, if the controller that vouched has failed. */
  private static final Duration RENEWAL = Duration.ofSeconds(3);

  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final int BYTES_PER_MESSAGE = 1_000;
  private static final SecureRandom RANDOM = new SecureRandom();

  private record Batch(
      X509TrustManager trust, String words, ByteString certificates, ByteString signature) {}

  /** Many agents of one process get the same signature from a hub, and a check takes 2 ms. */
  private static final Map<Batch, Optional<Endorsement.Signer>> CHECKED_BATCHES =
      CacheBuilder.newBuilder()
          .maximumSize(64)
          .expireAfterWrite(LEASE)
          .<Batch, Optional<Endorsement.Signer>>build()
          .asMap();

  private final ControllerStream call;
  private final SerialNumber certificate;
  private final boolean isOneOfSeveral;
  private final ListedRevocations listed;
  private final ConnectionContext dialer;
  private final Deque<Orders> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private boolean hasListed;
  private boolean isCutOff;

  /** The latest, if there is a hub at the end of this stream. */
  private HubOffer hubOffer = HubOffer.getDefaultInstance();

  private long vouchedNanos = System.nanoTime() - LEASE.toNanos();
  private OptionalLong nonce = OptionalLong.empty();
  private long challengedNanos;
  private boolean wasAccusedAtChallenge;

  EndorsementGate(ControllerStream call, ListedRevocations listed, ConnectionContext dialer) {
    this.listed = listed;
    this.call = call;
    this.dialer = dialer;
    certificate = call.certificate();
    isOneOfSeveral = call.isOneOfSeveral();
  }

  ControllerStream call() {
    return call;
  }

  /** False if that leaves more waiting than is allowed. */
  boolean add(Orders orders) {
    hasListed |= orders.hasRevoked();
    if (orders.getOrdersCount() == 1 && orders.getOrders(0).hasHubOffer()) {
      hubOffer = orders.getOrders(0).getHubOffer();
    }
    waiting.add(orders);
    waitingBytes += BYTES_PER_MESSAGE + orders.getSerializedSize();
    return waiting.size() == 1 || waitingBytes <= MAX_WAITING_BYTES;
  }

  void setCutOff(boolean cutOff) {
    isCutOff = cutOff;
  }

  boolean offersControllers() {
    return hubOffer.getControllersCount() > 0;
  }

  boolean isCutOff() {
    return isCutOff;
  }

  SerialNumber certificate() {
    return certificate;
  }

  boolean isOneOfSeveral() {
    return isOneOfSeveral;
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  Orders take() {
    Orders orders = waiting.remove();
    waitingBytes -= BYTES_PER_MESSAGE + orders.getSerializedSize();

    return orders;
  }

  boolean isValid() {
    return !isAccused() && System.nanoTime() - vouchedNanos < LEASE.toNanos();
  }

  boolean isDue() {
    return isAccused() || System.nanoTime() - vouchedNanos >= RENEWAL.toNanos();
  }

  /** One controller has called it revoked. Only the answer to a later challenge clears it. */
  private boolean isAccused() {
    return dialer.revoked().contains(certificate);
  }

  /** A controller that has sent its list tells of any change within a second, or falls silent. */
  void renewBy(EndorsementGate other) {
    boolean vouches =
        other.hasListed
            ? !other.isCutOff
                && !other.listed.names(certificate)
                && other.waiting.stream().noneMatch(this::isRevokedBy)
            : other.hubOffer.getUnrevokedList().contains(certificate.toString());
    if (vouches
        && !isAccused()
        && !other.isAccused()
        && !other.call.controller().equals(call.controller())) {
      renewAsOf(System.nanoTime() - other.call.silence().toNanos());
    }
  }

  private boolean isRevokedBy(Orders orders) {
    return orders.getRevoked().getSerialsList().stream()
        .map(ListedRevocations::serialOf)
        .anyMatch(certificate::equals);
  }

  private void renewAsOf(long nanos) {
    vouchedNanos = nanos - vouchedNanos > 0 ? nanos : vouchedNanos;
  }

  /** It repeats the last one while an answer to that would still be of use. */
  void challenge() {
    if (nonce.isEmpty()
        || System.nanoTime() - challengedNanos > LEASE.toNanos()
        || wasAccusedAtChallenge != isAccused()) {
      wasAccusedAtChallenge = isAccused();
      nonce = OptionalLong.of(RANDOM.nextLong());
      challengedNanos = System.nanoTime();
    }
    var challenge =
        Challenge.newBuilder().setNonce(nonce.getAsLong()).setCertificate(certificate.toString());
    call.sendSignOfLife(Reports.newBuilder().setChallenge(challenge).build());
  }

  void onCountersigned(Countersignature given) {
    if (isDue()
        && (wasAccusedAtChallenge || !isAccused())
        && nonce.equals(OptionalLong.of(given.getNonce()))
        && signerOf(given)
            .filter(signer -> !signer.name().equals(call.controller()))
            .filter(signer -> !dialer.revoked().isCertain(signer.certificate()))
            .isPresent()) {
      nonce = OptionalLong.empty();
      dialer.revoked().acquit(certificate, dialer.disk());
      renewAsOf(challengedNanos);
    }
  }

  private Optional<Endorsement.Signer> signerOf(Countersignature given) {
    var endorsement =
        new Endorsement(given.getCertificates().toByteArray(), given.getSignature().toByteArray());
    if (!given.getNoncesList().contains(given.getNonce())) {
      return endorsement.signer(certificate, given.getNonce(), dialer.trust());
    }
    byte[] digest = ChannelSteps.digestOf(given.getNoncesList()).toByteArray();
    String words = Endorsement.notRevokedAtAll(certificate, digest);
    return CHECKED_BATCHES.computeIfAbsent(
        new Batch(dialer.trust(), words, given.getCertificates(), given.getSignature()),
        _ -> endorsement.signer(words, dialer.trust()));
  }
}
