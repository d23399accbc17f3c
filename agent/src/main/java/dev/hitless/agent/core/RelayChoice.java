package dev.hitless.agent.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when an agent asks one controller to relay a stream to another. Each sign of life offers
 * the controllers that its sender reaches. So a relay is asked for only when one controller is
 * heard while another that it reaches is not, and neither a dead controller nor a stalled agent
 * looks like that.
 */
public final class RelayChoice {
  /** Signs of life come every second. */
  public static final long MAX_SILENCE_MS = 1_250;

  /** A controller that nobody has offered for this long was away. */
  private static final long MAX_OFFER_GAP_MS = 2_500;

  /** All agents dial one that returns at once, and relays would only add to its work. */
  private static final long RETURN_TIMEOUT_MS = 3_000;

  /** For a controller that was lately overdue and only late. Asking would add to its work. */
  private static final long MAX_LATE_SILENCE_MS = 3_000;

  private static final long LATE_MEMORY_MS = 20_000;

  private static final int MAX_CONTROLLERS = 64;

  private static final class Times {
    long dueMs;
    long offeredMs;
    long lateUntilMs = Long.MIN_VALUE;
  }

  private final Map<String, Times> controllers = new HashMap<>();
  private final long startMs;

  public RelayChoice(long nowMs) {
    startMs = nowMs;
  }

  /** Its stream, direct or relayed, brought something at that time, or the agent ended it. */
  public void onHeard(String controller, long atMs) {
    Times times = of(controller);
    long silenceMs = atMs < times.lateUntilMs ? MAX_LATE_SILENCE_MS : MAX_SILENCE_MS;
    times.dueMs = Math.max(times.dueMs, atMs + silenceMs);
  }

  /** A relay was asked for, and the controller was heard without it. */
  public void onFalseAlarm(String controller, long nowMs) {
    of(controller).lateUntilMs = nowMs + LATE_MEMORY_MS;
  }

  public boolean isOverdue(String controller, long nowMs) {
    return nowMs > of(controller).dueMs;
  }

  /** Which of those that a controller offers it should be asked to relay to. */
  public List<String> onOffer(List<String> offered, long nowMs) {
    List<String> bounded = offered.subList(0, Math.min(offered.size(), MAX_CONTROLLERS));
    var overdue = new ArrayList<String>(0);
    for (String controller : bounded) {
      Times times = of(controller);
      if (nowMs - times.offeredMs > MAX_OFFER_GAP_MS && isOverdue(controller, nowMs)) {
        times.dueMs = nowMs + RETURN_TIMEOUT_MS;
      }
      times.offeredMs = nowMs;
      if (nowMs > times.dueMs) {
        overdue.add(controller);
      }
    }
    if (controllers.size() > MAX_CONTROLLERS) {
      controllers.keySet().retainAll(bounded);
    }
    return overdue;
  }

  private Times of(String controller) {
    Times times = controllers.get(controller);
    if (times == null) {
      times = new Times();
      times.dueMs = startMs + MAX_SILENCE_MS;
      times.offeredMs = startMs;
      controllers.put(controller, times);
    }
    return times;
  }
}
