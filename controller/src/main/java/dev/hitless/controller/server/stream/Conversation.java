package dev.hitless.controller.server.stream;

import com.google.protobuf.ByteString;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Reports;
import io.grpc.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What a controller's dealings with an agent and with a hub have in common. Any thread may call.
 */
public abstract sealed class Conversation permits AgentConnection, HubConnection {
  private static final int MAX_RELAYS = 8;
  private static final int MAX_CHALLENGE_BYTES = 64;
  private static final Duration MIN_CHALLENGE_GAP = Duration.ofMillis(500);

  final Runnable onRevoked =
      () -> end(Status.PERMISSION_DENIED.withDescription("its certificate is revoked"));

  final ConnectedAgents connectedAgents;
  final MutualTlsServer.Caller caller;
  final Carrier carrier;
  private final List<String> via;
  private volatile Map<String, String> relays = Map.of();
  private volatile boolean ended;
  private RevocationUpdate told = RevocationUpdate.NONE;
  private long nextChallengeNanos = System.nanoTime();

  Conversation(
      ConnectedAgents connectedAgents,
      MutualTlsServer.Caller caller,
      List<String> via,
      Carrier carrier) {
    this.connectedAgents = connectedAgents;
    this.caller = caller;
    this.via = via;
    this.carrier = carrier;
  }

  /** One message, as it came. Its carrier calls this for one at a time. */
  abstract void onReports(ByteString raw);

  /** Called every {@link ConnectedAgents#CHECK_PERIOD}. */
  abstract void check();

  abstract void onEnded(Status why);

  public SerialNumber certificate() {
    return caller.certificate();
  }

  /** Of its certificate, unless the stream is relayed. */
  public Optional<Instant> expiry() {
    return caller.expiry();
  }

  public String address() {
    return caller.address();
  }

  /** Whether this stream comes through another controller. */
  public boolean isRelayed() {
    return !via.isEmpty();
  }

  /** The controllers that the caller last said it is cut from, each with the one that relays. */
  public Map<String, String> relays() {
    return relays;
  }

  void onSignOfLife(Reports sign) {
    relays =
        sign.getRelaysMap().entrySet().stream()
            .filter(each -> Identity.isName(each.getKey()) && Identity.isName(each.getValue()))
            .limit(MAX_RELAYS)
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Each costs the other controllers a read of the ledger and a signature. */
  synchronized void onChallenge(Challenge challenge) {
    if (System.nanoTime() - nextChallengeNanos >= 0
        && challenge.getSerializedSize() <= MAX_CHALLENGE_BYTES) {
      nextChallengeNanos = System.nanoTime() + MIN_CHALLENGE_GAP.toNanos();
      connectedAgents.countersign(challenge, this);
    }
  }

  void send(Orders orders) {
    if (!carrier.send(orders)) {
      end(Status.RESOURCE_EXHAUSTED.withDescription("the agent doesn't keep up"));
    }
  }

  /** The controller that relays a stream tells the caller itself. */
  public synchronized void tellOfRevocations() {
    if (!isRelayed()) {
      RevocationUpdate revocationUpdate = connectedAgents.revoked();
      revocationUpdate.since(told).ifPresent(this::send);
      told = revocationUpdate;
    }
  }

  synchronized boolean isAskedForRevocations() {
    return told.asks();
  }

  boolean isEnded() {
    return ended;
  }

  synchronized void end(Status why) {
    if (!ended) {
      ended = true;
      carrier.end(why);
      onEnded(why);
    }
  }
}
