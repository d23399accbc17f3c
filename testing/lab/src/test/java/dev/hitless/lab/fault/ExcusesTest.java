package dev.hitless.lab.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.Event.Outage;
import dev.hitless.lab.fault.FaultLog.Absence;
import dev.hitless.lab.fault.FaultLog.Damage;
import dev.hitless.lab.fault.FaultLog.Occurrence;
import dev.hitless.lab.workload.Fault;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExcusesTest {
  private static final long SECOND = 1_000_000_000;
  private static final List<String> LEAF = List.of("leaf");

  private final FaultLog log = new FaultLog();

  @Test
  void controllerAndAgentFaultsExcuseNothing() {
    happen(new Fault.KillAgents(LEAF, Duration.ZERO), 0, 10);
    happen(new Fault.CutControl(LEAF, Duration.ZERO), 0, 10);
    happen(new Fault.SlowControl(LEAF, Duration.ZERO, Duration.ZERO), 0, 10);
    List.of("c1", "c2", "c3").forEach(name -> absent(name, 0, 10));

    assertThat(events()).isEmpty();
  }

  @Test
  void aHungSwitchIsExcusedAsAPausedOne() {
    happen(new Fault.HangSwitches(LEAF, Duration.ZERO), 1, 3);

    assertThat(events())
        .containsExactly(new Outage("leaf", 0, Outage.Kind.PAUSED, SECOND, 3 * SECOND));
  }

  @Test
  void aCutFromOneControllerDoesNotProlongAReboot() {
    reboot(1, 3);
    happen(new Fault.CutFromSwitches(Fault.Target.LEADER, LEAF, Duration.ZERO), 0, 60);

    assertThat(events()).containsExactly(rebooted(1, 8));
  }

  @Test
  void rebootedSwitchIsDownForFiveSecondsMoreThoughOneControllerIsAway() {
    reboot(1, 3);
    absent("c1", 0, 60);
    absent("c1", 2, 30);

    assertThat(events()).containsExactly(rebooted(1, 8));
  }

  @Test
  void fiveSecondsPassOnlyWhileAWorkingClusterIsInReachAndNeverBeginAgain() {
    reboot(1, 3);
    happen(new Fault.CutControl(LEAF, Duration.ZERO), 2, 10);
    absent("c1", 0, 60);
    absent("c2", 12, 20);

    assertThat(events()).containsExactly(rebooted(1, 23));
  }

  @Test
  void anAgentThatStartsSlowlyDoesNotProlongAReboot() {
    var restart = Optional.of(new Span(3 * SECOND, 28 * SECOND));
    var fault = new Fault.RebootSwitches(LEAF, Duration.ofSeconds(2), false);
    log.add(new Occurrence(fault, LEAF, new Span(SECOND, 28 * SECOND), restart));

    assertThat(events()).containsExactly(rebooted(1, 8));
  }

  @Test
  void killingTheAgentProlongsARebootOnlyIfItKeepsTheAgentFromBeingStarted() {
    reboot(1, 3);
    happen(new Fault.KillAgents(LEAF, Duration.ZERO), 6, 20);
    assertThat(events()).containsExactly(rebooted(1, 8));

    happen(new Fault.KillAgents(LEAF, Duration.ZERO), 2, 4);
    assertThat(events()).containsExactly(rebooted(1, 9));
  }

  @Test
  void controllersThatWarmUpMakeAMajorityButServeNoSwitch() {
    reboot(1, 3);
    log.absences.add(new Absence("c1", new Span(0, 60 * SECOND), SECOND));
    log.absences.add(new Absence("c2", new Span(0, 20 * SECOND), 10 * SECOND));
    assertThat(events()).containsExactly(rebooted(1, 8));

    absent("c3", 0, 60);
    assertThat(events()).containsExactly(rebooted(1, 25));
  }

  @Test
  void laterOrForeignTroubleDoesNotProlongAReboot() {
    reboot(1, 3);
    happen(new Fault.CutControl(List.of("spine"), Duration.ZERO), 2, 10);
    happen(new Fault.CutControl(LEAF, Duration.ZERO), 9, 20);

    assertThat(events()).containsExactly(rebooted(1, 8));
  }

  @Test
  void corruptionExcusesOnlyItsTenantsAndForFiveSeconds() {
    log.damages.add(new Damage("leaf", Set.of(7), new Span(SECOND, 2 * SECOND)));

    assertThat(events()).containsExactly(corrupted(1, 7));
  }

  @Test
  void nothingProlongsCorruptionWhileAnAgentCanReachAController() {
    log.damages.add(new Damage("leaf", Set.of(7), new Span(SECOND, 2 * SECOND)));
    happen(new Fault.PauseSwitches(LEAF, Duration.ZERO), 3, 9);
    happen(new Fault.SlowControl(LEAF, Duration.ZERO, Duration.ZERO), 0, 60);
    happen(new Fault.CutControl(List.of("spine"), Duration.ZERO), 0, 60);
    happen(new Fault.CutControl(LEAF, Duration.ZERO), 7, 60);
    List.of("c1", "c2").forEach(name -> absent(name, 0, 60));

    assertThat(events()).contains(corrupted(1, 7));
  }

  @Test
  void timeWithNoAgentOrNoControllerInReachIsAddedToTheFiveSeconds() {
    log.damages.add(new Damage("leaf", Set.of(7), new Span(SECOND, 2 * SECOND)));
    happen(new Fault.KillAgents(LEAF, Duration.ofSeconds(3)), 3, 30);
    assertThat(events()).containsExactly(corrupted(1, 10));

    happen(new Fault.CutControl(LEAF, Duration.ZERO), 5, 8);
    assertThat(events()).containsExactly(corrupted(1, 12));

    List.of("c1", "c2", "c3").forEach(name -> absent(name, 11, 20));
    assertThat(events()).containsExactly(corrupted(1, 21));
  }

  private static Event corrupted(long from, long until) {
    return new Event.Corrupted("leaf", "t7", from * SECOND, until * SECOND);
  }

  private List<Event> events() {
    return new Excuses(log, 3).events(number -> "t" + number);
  }

  private void reboot(long from, long until) {
    happen(new Fault.RebootSwitches(LEAF, Duration.ZERO, false), from, until);
  }

  private void happen(Fault.OnSwitches fault, long from, long until) {
    log.add(new Occurrence(fault, fault.switches(), new Span(from * SECOND, until * SECOND)));
  }

  private void absent(String controller, long from, long until) {
    log.absences.add(new Absence(controller, new Span(from * SECOND, until * SECOND)));
  }

  private static Outage rebooted(long from, long until) {
    return new Outage("leaf", 0, Outage.Kind.REBOOTED, from * SECOND, until * SECOND);
  }
}
