package dev.hitless.protocol;

import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.PhaseTime;
import dev.hitless.wire.api.TimeSpent;
import java.util.Locale;

/** Adds up and names the phases that a commit's time is spent in. */
public final class Phases {
  private Phases() {}

  public static long totalMs(TimeSpent spent) {
    return spent.getPhasesList().stream().mapToLong(PhaseTime::getMs).sum();
  }

  /** Puts down to an outer phase whatever part of its time the inner ones don't account for. */
  public static TimeSpent within(CommitPhase outer, long elapsedMs, TimeSpent inner) {
    long restMs = elapsedMs - totalMs(inner);
    return restMs <= 0
        ? inner
        : inner.toBuilder()
            .addPhases(0, PhaseTime.newBuilder().setPhase(outer).setMs((int) restMs))
            .build();
  }

  public static String name(CommitPhase phase) {
    return phase.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** As in "preparing (last: leaf-1)". */
  public static String describe(CommitPhase phase, TimeSpent spent) {
    String detail =
        switch (phase) {
          case HELD_BACK -> spent.getHeldFor();
          case PREPARING -> spent.hasLastPrepared() ? "last: " + spent.getLastPrepared() : "";
          case FLIPPING -> spent.hasLastFlipped() ? "last: " + spent.getLastFlipped() : "";
          default -> "";
        };
    return detail.isEmpty() ? name(phase) : name(phase) + " (" + detail + ")";
  }
}
