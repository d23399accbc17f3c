package dev.hitless.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a fault strike exactly between two steps of the protocol, and at those who took the step.
 * The windows that matter last microseconds, so faults at random times seldom meet them.
 */
public final class Tripwire {
  /** The step that has just been taken. */
  public enum Moment {
    BEGIN_PROPOSED,
    COMMIT_PROPOSED,
    ABORT_PROPOSED,
    PROGRESS_PROPOSED,
    OWNERSHIP_PROPOSED,
    LEDGER_READ,
    SURVEY_SENT,
    WRITE_SENT,
    HELLO_SENT,
    EPOCH_STORED,
    BUNDLE_SENT,
    BUNDLE_APPLIED,
    WRITE_CONFIRMED
  }

  /** Who took part in the step. */
  public record Scene(@Nullable ControllerNode controller, @Nullable SwitchNode switchNode) {}

  private record Trap(Moment moment, Consumer<Scene> action) {}

  private final List<Trap> traps = new ArrayList<>();

  public void arm(Moment moment, Consumer<Scene> action) {
    traps.add(new Trap(moment, action));
  }

  public void disarm() {
    traps.clear();
  }

  void pass(Moment moment, @Nullable ControllerNode controller, @Nullable SwitchNode switchNode) {
    for (int i = 0; i < traps.size(); i++) {
      if (traps.get(i).moment() == moment) {
        traps.remove(i).action().accept(new Scene(controller, switchNode));
        return;
      }
    }
  }
}
