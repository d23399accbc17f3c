package dev.hitless.client;

import java.net.URI;
import java.time.Duration;
import java.util.Optional;

/**
 * One sending of a call to one controller.
 *
 * @param sent since the call was made, as is the end
 * @param hedge whether an earlier attempt was still unanswered
 * @param end empty if the call was over first
 */
public record Attempt(URI controller, Duration sent, boolean hedge, Optional<End> end) {
  /**
   * @param failure why it gave no outcome: what the controller said, or how the connection broke
   */
  public record End(Duration at, Optional<String> failure) {}

  Attempt ended(Duration at, Optional<String> failure) {
    return new Attempt(controller, sent, hedge, Optional.of(new End(at, failure)));
  }

  /** How long it took, if it is the one that gave the call its outcome. */
  public Optional<Duration> timeToOutcome() {
    return end.filter(ended -> ended.failure().isEmpty()).map(ended -> ended.at().minus(sent));
  }
}
