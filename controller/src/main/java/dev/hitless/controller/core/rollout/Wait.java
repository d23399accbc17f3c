package dev.hitless.controller.core.rollout;

import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Refusal;
import java.util.List;
import java.util.Optional;

/** What a commit that has no outcome was last found waiting for. */
sealed interface Wait {
  Wait TURN = new Turn();
  Wait ORDER = new Order();
  Wait BEGIN = new Begin();
  Wait PREPARE = new Prepare();

  /** Nothing is known to be in its way but other commits. */
  record Turn() implements Wait {}

  /** It could begin, but keeps its place behind a waiting commit that names the same rules. */
  record Order() implements Wait {}

  /** Those switches have only just been asked whether they still answer. */
  record Echoes(List<SwitchId> switches) implements Wait {}

  /** The record that begins its wave is on its way. */
  record Begin() implements Wait {}

  /** Its wave is open. */
  record Prepare() implements Wait {}

  /** Something keeps it from beginning, and later commits may pass it. */
  sealed interface Blocked extends Wait {
    Refusal why();
  }

  /** Switches that it needs can't be reached. */
  record Switches(List<SwitchId> switches, Refusal why) implements Blocked {}

  /**
   * Older versions have the table space, the attachment or the row that it needs.
   *
   * @param on the switches that lack it; none if the limit is its tenant's or its token's
   * @param revision of all that this was worked out from
   */
  record Room(List<SwitchId> on, long revision, Refusal why) implements Blocked {}

  /** Those switches have declined a write. */
  record Declined(List<SwitchId> by, Refusal why) implements Blocked {}

  /** The room that it would take is held for a commit that is starved of it. */
  record Held(long sinceMs, Refusal why) implements Blocked {}

  /** Another tenant has its attachment, and a commit on its way that gives that up. */
  record Removal(Refusal why) implements Blocked {}

  /** It is invalid as things stand, but an earlier commit may bring what is missing. */
  record Earlier(Refusal why) implements Blocked {}

  /** It would end a rollback that is due, or the window of a commit that came after it. */
  record Rollback(Refusal why) implements Blocked {}

  /** The switches that it waits to hear from before it begins. */
  default List<SwitchId> switches() {
    return List.of();
  }

  default Optional<String> heldFor() {
    return this instanceof Blocked blocked
        ? Optional.of(blocked.why().getMessage())
        : Optional.empty();
  }
}
