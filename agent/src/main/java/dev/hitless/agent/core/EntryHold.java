package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.openflow.flow.Flow;
import java.util.List;

/**
 * Lets no packet enter at a switch that has been off, until a survey has brought the guards that
 * came meanwhile. A switch must come back with no controller too, so the wait is short.
 */
final class EntryHold {
  private static final int CHECKS_FOR_A_STREAM = 2;
  private static final int CHECKS_FOR_A_SURVEY = 6;

  private boolean isOn;
  private boolean awaitsSurvey;
  private int checks;
  private boolean isStale;

  void begin() {
    isOn = true;
    awaitsSurvey = true;
  }

  void end() {
    isOn = false;
    awaitsSurvey = false;
  }

  void onCheck(boolean hasStream) {
    if (isOn && ++checks >= (hasStream ? CHECKS_FOR_A_SURVEY : CHECKS_FOR_A_STREAM)) {
      isOn = false;
      isStale = true;
    }
  }

  /** The switch has lost its place while it was off, however late that is heard. */
  void onTurnedAway() {
    isStale |= awaitsSurvey && !isOn;
    isOn = awaitsSurvey;
  }

  /** Whether the caller must write the fixtures anew. */
  boolean takeStale() {
    boolean wasStale = isStale;
    isStale = false;
    return wasStale;
  }

  List<Flow> addTo(List<Flow> fixtures, Ipv6Fixtures ipv6) {
    return isOn ? GuardEntries.DENYING_ALL.addTo(fixtures, ipv6) : fixtures;
  }
}
