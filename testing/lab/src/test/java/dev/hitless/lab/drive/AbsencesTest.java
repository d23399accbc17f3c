package dev.hitless.lab.drive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.workload.Fault;
import dev.hitless.lab.workload.Workload.Scheduled;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsencesTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final Absences absences =
      Absences.planned(
          List.of(
              at(10_000, new Fault.RebootSwitches(List.of("dark"), MINUTE, false)),
              at(20_000, new Fault.KillAgents(List.of("mute"), MINUTE)),
              at(0, new Fault.SlowControl(List.of("slow"), MINUTE, Duration.ofSeconds(1)))));

  @Test
  void anAnswerCountsFromTheFaultUntilFiveSecondsAfterIt() {
    assertThat(absences.excuse(List.of("dark"), 9_999)).isFalse();
    assertThat(absences.excuse(List.of("dark"), 10_000)).isTrue();
    assertThat(absences.excuse(List.of("dark"), 74_999)).isTrue();
    assertThat(absences.excuse(List.of("dark"), 75_000)).isFalse();
  }

  @Test
  void everyPendingSwitchMustBeDownOrCutOff() {
    assertThat(absences.excuse(List.of("dark", "mute"), 30_000)).isTrue();
    assertThat(absences.excuse(List.of("dark", "slow"), 30_000)).isFalse();
    assertThat(absences.excuse(List.of("dark", "sound"), 30_000)).isFalse();
    assertThat(absences.backAtMs(List.of("dark", "mute"), 30_000)).isEqualTo(80_000);
  }

  private static Scheduled at(long atMs, Fault fault) {
    return new Scheduled(atMs, fault, false, Long.MAX_VALUE);
  }
}
