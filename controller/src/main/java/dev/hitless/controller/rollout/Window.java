package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Counters;
import dev.hitless.controller.reach.Surroundings;
import java.util.LinkedHashSet;

/**
 * Lets wide waves begin only as fast as the switches answer. One of them is the work of a hundred
 * ordinary commits, which would queue behind it at every step. While it waits, later commits of its
 * tenant join it, so the busier the fabric is, the less each commit costs.
 *
 * <p>It counts orders and not waves, so that a wave which waits for one slow switch holds up
 * nobody.
 */
final class Window {
  /** A wave is wide if it takes more than this part of the window. */
  private static final int WIDE_FRACTION = 8;

  /** One rollout's standing in the queue. */
  final class Place {
    private final Runnable onTurn;
    private int writes;
    private boolean hasTurn;

    private Place(Runnable onTurn) {
      this.onTurn = onTurn;
    }

    /** Whether a wave of that many writes may begin. If not, it is told when. */
    boolean ask(int expectedWrites) {
      if (hasTurn || expectedWrites <= around.tuning().writeWindow() / WIDE_FRACTION) {
        return true;
      }
      writes = expectedWrites;
      if (queue.isEmpty() && hasRoom()) {
        takeTurn();
      } else if (queue.add(this)) {
        around.out().count(Counters.Name.WAVES_QUEUED);
      }
      return hasTurn;
    }

    private void takeTurn() {
      hasTurn = true;
      promised += writes;
    }

    /** Its writes have been sent, and now count for themselves; or there will be none. */
    void leave() {
      queue.remove(this);
      promised -= hasTurn ? writes : 0;
      hasTurn = false;
    }
  }

  private final Surroundings around;
  private final LinkedHashSet<Place> queue = new LinkedHashSet<>();
  private int promised;

  Window(Surroundings around) {
    this.around = around;
  }

  Place newPlace(Runnable onTurn) {
    return new Place(onTurn);
  }

  void giveTurns() {
    while (!queue.isEmpty() && hasRoom()) {
      Place next = queue.removeFirst();
      next.takeTurn();
      next.onTurn.run();
    }
  }

  private boolean hasRoom() {
    return promised + around.switches().unansweredCount() < around.tuning().writeWindow();
  }
}
