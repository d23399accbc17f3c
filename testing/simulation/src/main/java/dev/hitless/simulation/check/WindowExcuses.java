package dev.hitless.simulation.check;

import dev.hitless.simulation.engine.Engine;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which of a tenant's commits were rightly refused behind a confirm window. A commit that confirms
 * nothing waits for every window, however many follow each other.
 */
final class WindowExcuses {
  /** The window of a version, without any extension. */
  record Window(int version, long beginMicros, long endMicros) {}

  /** As much as a backup has. */
  record Saved(Map<String, Long> decidedMicros, Set<String> excused) {}

  /** An owner sees a window begin, and records a refusal, each a little after the fact. */
  private static final long RECORDING_MICROS = 100 * Engine.MILLISECOND;

  /** A window is extended only for a confirmation that is held back this near to its end. */
  private static final long MARGIN_MICROS = 2 * Engine.SECOND;

  private static final long EXTENSION_MICROS = 4 * Engine.SECOND;

  private final List<Call> submitted = new ArrayList<>();
  private final Map<String, Long> decidedMicros = new HashMap<>();
  private final Set<String> excused = new HashSet<>();

  void submitted(Call call) {
    submitted.add(call);
  }

  void decided(String requestId, long nowMicros) {
    decidedMicros.putIfAbsent(requestId, nowMicros);
  }

  /**
   * @param onlyStated whether the format level lets only a commit confirm that says so
   */
  void refused(String requestId, Refusal refusal, Window open, boolean onlyStated, long nowMicros) {
    if (!refusal.getMessage().startsWith("version " + open.version() + " awaits")) {
      return;
    }
    boolean mayBeExtended =
        submitted.stream()
            .filter(call -> !call.getRequestId().equals(requestId))
            .filter(call -> mayConfirm(call, open, onlyStated))
            .map(call -> decidedMicros.getOrDefault(call.getRequestId(), Long.MAX_VALUE))
            .anyMatch(
                micros ->
                    micros > open.beginMicros() && micros >= open.endMicros() - MARGIN_MICROS);
    if (nowMicros <= open.endMicros() + (mayBeExtended ? EXTENSION_MICROS : RECORDING_MICROS)) {
      excused.add(requestId);
    }
  }

  /** An empty commit puts nothing on a switch, and so is never held back. */
  private static boolean mayConfirm(Call call, Window open, boolean onlyStated) {
    if (call.hasBaseVersion()) {
      return call.getBaseVersion() >= open.version();
    }
    return onlyStated
        ? Integer.toUnsignedLong(call.getConfirmsUpTo()) >= open.version()
        : call.getConfirmWithinMs() != 0;
  }

  boolean covers(String requestId) {
    return excused.contains(requestId);
  }

  Saved save() {
    return new Saved(Map.copyOf(decidedMicros), Set.copyOf(excused));
  }

  void goBackTo(Saved saved) {
    decidedMicros.keySet().retainAll(saved.decidedMicros().keySet());
    excused.retainAll(saved.excused());
  }
}
