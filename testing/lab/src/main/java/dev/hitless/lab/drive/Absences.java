package dev.hitless.lab.drive;

import dev.hitless.lab.fault.FaultLog;
import dev.hitless.lab.workload.Fault;
import dev.hitless.lab.workload.Workload.Scheduled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** When faults have switches down, or cut off from every controller. Times are the run's, in ms. */
final class Absences {
  /** An answer may still name a switch for so long after its fault has ended. */
  private static final double AFTERMATH_MS = 5_000;

  private record Absence(double fromMs, double untilMs) {}

  private final Map<String, List<Absence>> bySwitch = new HashMap<>();

  private Absences() {}

  /** As they are due. */
  static Absences planned(List<Scheduled> schedule) {
    var absences = new Absences();
    for (Scheduled one : schedule) {
      absences.add(one.fault(), one.atMs());
    }
    return absences;
  }

  /** As they were. */
  static Absences logged(FaultLog log, long startWallNanos) {
    var absences = new Absences();
    for (FaultLog.Occurrence one : log.occurrences()) {
      absences.add(one.fault(), (one.span().fromNanos() - startWallNanos) / 1e6);
    }
    return absences;
  }

  private void add(Fault fault, double fromMs) {
    Optional<Duration> length =
        switch (fault) {
          case Fault.KillAgents kill -> Optional.of(kill.length());
          case Fault.RebootSwitches reboot -> Optional.of(reboot.length());
          case Fault.CutControl cut -> Optional.of(cut.length());
          case Fault.Freeze freeze -> Optional.of(freeze.length());
          default -> Optional.empty();
        };
    if (length.isPresent() && fault instanceof Fault.OnSwitches on) {
      var absence = new Absence(fromMs, fromMs + length.get().toMillis());
      on.switches()
          .forEach(id -> bySwitch.computeIfAbsent(id, _ -> new ArrayList<>()).add(absence));
    }
  }

  /** Whether an answer that waits only for those switches counts as in force at that time. */
  boolean excuse(List<String> pending, double atMs) {
    return pending.stream().allMatch(id -> backAtMs(id, atMs) + AFTERMATH_MS > atMs);
  }

  /** When the last of them is back from the faults that have begun by that time. */
  double backAtMs(List<String> switches, double atMs) {
    return switches.stream().mapToDouble(id -> backAtMs(id, atMs)).max().orElse(atMs);
  }

  private double backAtMs(String id, double atMs) {
    return bySwitch.getOrDefault(id, List.of()).stream()
        .filter(absence -> absence.fromMs() <= atMs)
        .mapToDouble(Absence::untilMs)
        .max()
        .orElse(Double.NEGATIVE_INFINITY);
  }
}
