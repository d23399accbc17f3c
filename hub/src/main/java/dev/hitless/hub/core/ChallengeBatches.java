package dev.hitless.hub.core;

import com.google.protobuf.ByteString;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Gathers the agents' challenges of this hub, so that a controller signs once for many. While the
 * other hub is away, every agent of the hall challenges every few seconds. Confined to one thread.
 */
public final class ChallengeBatches {
  /** An agent has no use for an answer that comes later than this many calls of {@link #take}. */
  private static final int MAX_AGE = 50;

  /** The nonces by link. */
  private record Batch(long born, Map<Long, Long> nonces) {}

  /** By the certificate that the agents were shown. */
  private final Map<String, Map<Long, Long>> gathered = new LinkedHashMap<>();

  private final Map<ByteString, Batch> asked = new HashMap<>();
  private long takings;

  public void add(long link, Challenge challenge) {
    gathered
        .computeIfAbsent(challenge.getCertificate(), _ -> new LinkedHashMap<>())
        .put(link, challenge.getNonce());
  }

  /** What the controllers are to be asked. Call it ten times a second. */
  public List<Challenge> take() {
    takings++;
    asked.values().removeIf(batch -> takings - batch.born() > MAX_AGE);
    var challenges = new ArrayList<Challenge>();
    gathered.forEach(
        (certificate, nonces) -> {
          ByteString digest = ChannelSteps.digestOf(List.copyOf(nonces.values()));
          asked.put(digest, new Batch(takings, nonces));
          challenges.add(
              Challenge.newBuilder().setCertificate(certificate).setNoncesDigest(digest).build());
        });
    gathered.clear();
    return challenges;
  }

  /** Only the first controller's answer is passed on, to each link that has asked. */
  public void onSigned(Countersignature given, BiConsumer<Long, Countersignature> answer) {
    Batch batch = asked.remove(given.getNoncesDigest());
    if (batch != null) {
      var shared =
          given.toBuilder().clearNoncesDigest().addAllNonces(batch.nonces().values()).build();
      batch
          .nonces()
          .forEach(
              (link, nonce) -> answer.accept(link, shared.toBuilder().setNonce(nonce).build()));
    }
  }
}
