package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.DigestKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks, while the takeover is still under way, over the links whose carrier has changed unseen. One
 * that the right port has answered by its end need not be closed.
 */
final class TakeoverQuestions {
  /** It was sent after the switch had shown that count of changes. */
  private record Question(long nonce, long farEnd, long count) {}

  /** To the switch, so some milliseconds. A link that leads to a host leaks for that long too. */
  private static final int MAX_ROUND_TRIPS = 30;

  private final Outbox outbox;
  private final Map<Integer, Question> asked = new HashMap<>();
  private final Map<Integer, Long> provenCounts = new HashMap<>();

  TakeoverQuestions(Outbox outbox) {
    this.outbox = outbox;
  }

  void ask(List<Flow> fixtures, Event.CarriersCounted counted, DigestKey nonces) {
    LinkEntries.carrierCountsAmong(fixtures)
        .forEach(
            (port, noted) -> {
              long count = counted.of(port);
              if (count != 0
                  && count != noted
                  && !LinkEntries.wrongAmong(fixtures).containsKey(port)) {
                long nonce = nonces.seal(-port, count, 0);
                long farEnd = LinkEntries.expectedAmong(fixtures).getOrDefault(port, 0L);
                asked.put(port, new Question(nonce, farEnd, count));
                byte[] frame = LinkFrames.question(nonce, LinkFrames.Errand.NONE);
                outbox.emit(new Effect.SendFrames(List.of(new PortFrame(port, frame))));
              }
            });
  }

  void awaitBriefly(Runnable then) {
    await(MAX_ROUND_TRIPS, then);
  }

  private void await(int roundTrips, Runnable then) {
    if (roundTrips == 0 || provenCounts.size() == asked.size()) {
      then.run();
    } else {
      outbox.confirmMaster(() -> await(roundTrips - 1, then));
    }
  }

  void onAnswer(int port, LinkFrames.Answer answer) {
    if (asked.get(port) instanceof Question(long nonce, long farEnd, long count)
        && answer.nonce() == nonce
        && answer.farEnd() == farEnd) {
      provenCounts.put(port, count);
    }
  }

  /** Whether the right port has answered, and the carrier has not changed since. */
  boolean proves(int port, long count) {
    return provenCounts.getOrDefault(port, 0L) == count;
  }
}
