package dev.hitless.controller.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.ControllerId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three health lanes on a stepped clock, beside controllers that are only their readings. */
class HealthMonitorTest {
  private static final long STEP_MS = 50;

  private static final class Member {
    final ControllerId id;
    final HealthMonitor monitor;
    final Set<Member> deafTo = new HashSet<>();
    ClusterHealth verdict = ClusterHealth.NONE;
    boolean paused;
    boolean cutOff;
    boolean stuck;
    boolean applies = true;
    long batches;
    long applied;
    long cpuMs;
    long cpuPercent;
    long oldestEventMs;
    long syncMs;
    long roundMs;
    long syncWaitingMs;

    Member(String name) {
      id = new ControllerId(name);
      monitor = new HealthMonitor(id, 400, 0);
    }
  }

  private final Member a = new Member("a");
  private final Member b = new Member("b");
  private final Member c = new Member("c");
  private final List<Member> all = new ArrayList<>(List.of(a, b, c));
  private final Set<Symptom> everFound = EnumSet.noneOf(Symptom.class);
  private long nowMs;

  @BeforeEach
  void settle() {
    run(2_000);
    assertThat(a.verdict.members().values()).allMatch(MemberHealth::warm);
    everFound.clear();
  }

  private void run(long forMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; ) {
      nowMs += STEP_MS;
      all.stream().filter(each -> !each.paused).forEach(this::beat);
    }
  }

  private void beat(Member member) {
    member.batches += member.stuck ? 0 : 1;
    member.applied = member.applies ? nowMs : member.applied;
    member.cpuMs += STEP_MS * member.cpuPercent / 100;
    var progress =
        new CoreProgress(
            member.batches,
            all.stream().map(each -> each.id).collect(Collectors.toSet()),
            true,
            false,
            false,
            false,
            member.applied,
            0,
            5,
            member.roundMs);
    var readings =
        new HealthReadings(
            progress, member.oldestEventMs, member.cpuMs, member.syncMs, member.syncWaitingMs);
    HealthMonitor.Beat beat = member.monitor.beat(readings, nowMs);
    member.verdict = beat.verdict();
    beat.verdict().members().values().forEach(each -> each.symptom().ifPresent(everFound::add));
    all.stream()
        .filter(to -> to != member && !to.paused && !to.cutOff && !member.cutOff)
        .filter(to -> !to.deafTo.contains(member))
        .forEach(to -> to.monitor.onHeartbeat(member.id, beat.heartbeat(), nowMs));
  }

  private List<ControllerId> successorsOf(Member owner, Member asSeenBy) {
    return asSeenBy.verdict.successorsOf(owner.id, List.of(a.id, b.id, c.id));
  }

  private void assertMakesWay(Member sick, Symptom symptom) {
    for (Member judge : all) {
      assertThat(judge.verdict.of(sick.id).symptom()).contains(symptom);
      assertThat(judge.verdict.mayLead(sick.id)).isFalse();
      assertThat(successorsOf(sick, judge)).isNotEmpty().doesNotContain(sick.id);
    }
    assertThat(sick.verdict.shouldTurnCallersAway(sick.id)).isTrue();
  }

  private void runRounds(long ofA, long ofB, long ofC, long forMs) {
    a.roundMs = ofA;
    b.roundMs = ofB;
    c.roundMs = ofC;
    run(forMs);
  }

  @Test
  void oneWhoseRoundsStaySlowMakesWay() {
    all.forEach(each -> each.cpuPercent = 65);
    runRounds(250, 16, 21, 1_500);
    assertThat(everFound).isEmpty();

    run(1_000);
    assertMakesWay(a, Symptom.SLOW_ROUNDS);
  }

  @Test
  void roundsCountOnlyIfTheyAreLongAndAMajorityAreFarQuicker() {
    runRounds(90, 2, 2, 10_000);
    runRounds(900, 300, 20, 10_000);
    runRounds(900, 0, 20, 10_000);
    runRounds(900, 0, 0, 10_000);

    assertThat(everFound).isEmpty();
  }

  @Test
  void slowRoundsAreBorneIfAnotherHasNoRoomForMore() {
    b.cpuPercent = 85;
    run(2_000);
    runRounds(900, 20, 20, 30_000);

    assertThat(everFound).isEmpty();
  }

  @Test
  void oneThatIsAlwaysSlowIsTriedEverMoreRarely() {
    for (long probationMs = 20_000; probationMs <= 320_000; probationMs *= 2) {
      runRounds(250, 20, 20, 2_500);
      assertMakesWay(a, Symptom.SLOW_ROUNDS);
      runRounds(0, 30, 30, probationMs - 500);
      assertThat(b.verdict.of(a.id).warm()).isFalse();
      run(1_000);
      assertThat(b.verdict.of(a.id).warm()).isTrue();
    }
  }

  @Test
  void oneThatWasSlowHelpsAgainAsSoonAsAnotherFallsBehindOrDies() {
    runRounds(250, 20, 20, 2_500);
    runRounds(0, 30, 30, 3_000);
    assertThat(b.verdict.of(a.id).warm()).isFalse();

    c.oldestEventMs = 1_500;
    run(200);
    assertThat(b.verdict.of(a.id).warm()).isTrue();

    c.oldestEventMs = 0;
    run(200);
    c.paused = true;
    b.monitor.onGone(c.id, nowMs);
    run(STEP_MS);
    assertThat(successorsOf(c, b)).containsExactly(a.id, b.id);
  }

  @Test
  void aSlowDiskMakesWay() {
    a.syncMs = 300;
    run(100);

    assertMakesWay(a, Symptom.SLOW_DISK);
  }

  @Test
  void soDoesOneWhoseSyncHasNotReturned() {
    a.syncWaitingMs = 600;
    run(100);

    assertMakesWay(a, Symptom.SLOW_DISK);
  }

  @Test
  void aMendedDiskDoesNotExcuseTheNextToBeSlow() {
    a.syncMs = 1_000;
    run(5_000);
    a.syncMs = 0;
    b.syncMs = 300;
    run(200);

    assertMakesWay(b, Symptom.SLOW_DISK);
  }

  @Test
  void aReplicaThatAppliesNothingMakesWay() {
    a.applies = false;
    run(1_500);

    assertMakesWay(a, Symptom.REPLICA_BEHIND);
  }

  @Test
  void oneThatIsBehindForWantOfCpuMakesWayLongBeforeABusyOne() {
    a.cpuPercent = 100;
    run(2_000);
    a.oldestEventMs = 2_000;
    run(10_000);
    assertThat(everFound).isEmpty();

    a.cpuPercent = 10;
    run(6_000);
    assertMakesWay(a, Symptom.STARVED);
  }

  @Test
  void aThreadThatWorksOnOneBatchIsStuckOnlyIfItNeverEnds() {
    a.stuck = true;
    a.cpuPercent = 100;
    run(9_000);
    assertThat(everFound).isEmpty();

    run(3_000);
    assertMakesWay(a, Symptom.STUCK);
  }

  @Test
  void twoThatAreOverloadedDoNotPassAllTheirWorkToTheThird() {
    all.forEach(each -> each.cpuPercent = 100);
    run(2_000);
    a.oldestEventMs = 15_000;
    b.oldestEventMs = 12_000;
    run(60_000);

    assertThat(everFound).isEmpty();
  }

  @Test
  void whatSlowsThemAllCountsAgainstNone() {
    for (int i = 0; i < all.size(); i++) {
      all.get(i).syncMs = 100;
      all.get(i).oldestEventMs = 900;
    }
    run(100);
    for (int i = 0; i < all.size(); i++) {
      all.get(i).syncMs = 200 * (i + 1);
      all.get(i).oldestEventMs = 1_500 * (i + 1);
    }
    run(60_000);

    assertThat(everFound).isEmpty();
  }

  @Test
  void aDiskIsNotComparedWithWhatTheOthersSaidBeforeAllSlowedDown() {
    b.paused = true;
    c.paused = true;
    run(100);
    all.forEach(each -> each.syncMs = 300);
    run(200);
    b.paused = false;
    c.paused = false;
    run(2_000);

    assertThat(everFound).isEmpty();
  }

  @Test
  void norWithHeartbeatsThatWaitedWhileThisOneStoodStill() {
    a.paused = true;
    run(300);
    a.paused = false;
    beat(b);
    beat(c);
    b.paused = true;
    c.paused = true;
    all.forEach(each -> each.syncMs = 300);
    run(50);
    b.paused = false;
    c.paused = false;
    run(2_000);

    assertThat(everFound).isEmpty();
  }

  @Test
  void onAStarvedHostTheLongestBacklogIsNoSymptom() {
    all.forEach(each -> each.oldestEventMs = 400);
    a.oldestEventMs = 5_000;
    run(60_000);

    assertThat(everFound).isEmpty();
  }

  @Test
  void twoThatAreStuckMakeWayInTheEnd() {
    a.stuck = true;
    b.stuck = true;
    run(11_000);

    assertMakesWay(a, Symptom.STUCK);
    assertThat(successorsOf(b, c)).containsExactly(c.id);
  }

  @Test
  void aStallDoesNotSendTheShardsBackToThoseThatHaveJustStalled() {
    for (Member each : List.of(a, b)) {
      each.stuck = true;
      run(1_500);
      assertMakesWay(each, Symptom.STUCK);
      each.stuck = false;
      run(1_500);
    }
    c.stuck = true;
    run(5_000);

    for (Member judge : all) {
      assertThat(judge.verdict.of(c.id).symptom()).contains(Symptom.STUCK);
      assertThat(successorsOf(c, judge)).isEmpty();
      assertThat(judge.verdict.mayLead(c.id)).isTrue();
    }
  }

  @Test
  void thoseOnProbationTakeOverFromOneThatStaysSickOrIsGone() {
    for (int relapse = 0; relapse < 3; relapse++) {
      for (Member each : List.of(a, b)) {
        each.stuck = true;
        run(1_500);
        each.stuck = false;
        run(1_500);
      }
    }
    c.stuck = true;
    run(11_500);
    assertThat(a.verdict.bestOwners(List.of(a.id, b.id)))
        .allMatch(id -> a.verdict.of(id).recoveringFrom().isPresent());
    assertMakesWay(c, Symptom.STUCK);

    b.paused = true;
    a.monitor.onGone(b.id, nowMs);
    run(STEP_MS);
    assertThat(successorsOf(b, a)).containsExactly(a.id);
  }

  @Test
  void afterMostHaveStoodStillForLongTheNextPauseIsBorneForLonger() {
    for (Member each : List.of(a, b)) {
      each.paused = true;
      run(4_000);
      each.paused = false;
      run(200);
    }
    c.paused = true;
    run(2_000);

    assertThat(a.verdict.of(c.id).symptom()).isEmpty();
    assertThat(a.verdict.starvedSilenceMs()).isGreaterThan(2_000);
  }

  @Test
  void eachRelapseDoublesTheProbation() {
    for (long probationMs = 10_000; probationMs <= 40_000; probationMs *= 2) {
      a.stuck = true;
      run(1_200);
      assertMakesWay(a, Symptom.STUCK);
      a.stuck = false;
      run(probationMs - 500);
      assertThat(b.verdict.of(a.id).warm()).isFalse();
      run(1_000);
      assertThat(b.verdict.of(a.id).warm()).isTrue();
    }
  }

  @Test
  void aWokenControllerFindsNobodySilentOrGone() {
    a.paused = true;
    run(10_000);
    a.paused = false;
    a.oldestEventMs = 10_000;
    a.monitor.onGone(b.id, nowMs);
    run(STEP_MS);

    assertThat(a.verdict.members().values()).allMatch(each -> each.symptom().isEmpty());
  }

  @Test
  void aLongPauseDoesNotSlowTheNextFailover() {
    a.paused = true;
    run(10_000);
    a.paused = false;
    run(2_000);
    a.paused = true;
    run(500);

    assertThat(successorsOf(a, b)).containsExactly(b.id, c.id);
  }

  @Test
  void afterAllHaveBeenSlowASilenceIsBorneForLongerForAWhile() {
    for (Member each : all) {
      each.paused = true;
      run(300);
      each.paused = false;
      run(100);
    }
    c.paused = true;
    run(700);
    assertThat(everFound).isEmpty();
    assertThat(a.verdict.starvedSilenceMs()).isGreaterThan(700);
    run(2_000);
    assertThat(successorsOf(c, a)).isNotEmpty();

    c.paused = false;
    run(30_000);
    c.paused = true;
    run(500);
    assertThat(successorsOf(c, a)).isNotEmpty();
  }

  @Test
  void oneThatStuttersAloneLosesItsShardsOnceAndIsNotGivenThemAgain() {
    for (int stutter = 0; stutter < 20; stutter++) {
      c.paused = true;
      run(700);
      c.paused = false;
      run(stutter == 0 ? 900 : 1_500);
      assertThat(a.verdict.of(c.id).warm()).isFalse();
    }
  }

  /** Each knows of its own probation, and not of the other's. */
  @Test
  void twoOnProbationDoNotBothLeaveTheLeadToTheOther() {
    b.cutOff = c.cutOff = true;
    b.stuck = c.stuck = true;
    run(2_000);
    b.stuck = c.stuck = false;
    run(1_500);
    b.cutOff = c.cutOff = false;
    run(3_000);
    a.cutOff = true;
    run(500);

    assertThat(List.of(b, c))
        .allMatch(each -> each.verdict.of(each.id).toLead() == Fitness.DOUBTFUL)
        .anyMatch(each -> each.verdict.mayLead(each.id));
  }

  @Test
  void twoOfFiveThatHearOnlyEachOtherLoseTheirShards() {
    List<Member> site = List.of(new Member("d"), new Member("e"));
    all.addAll(site);
    run(2_000);

    site.forEach(each -> each.deafTo.addAll(List.of(a, b, c)));
    run(1_500);

    List<ControllerId> ids = all.stream().map(each -> each.id).toList();
    for (Member deaf : site) {
      assertThat(a.verdict.successorsOf(deaf.id, ids)).containsExactly(a.id, b.id, c.id);
    }
  }

  @Test
  void aLeaderThatNobodyHearsMakesWayAndOneThatAThirdHearsDoesNot() {
    b.deafTo.add(a);
    run(3_000);
    assertThat(a.verdict.mayLead(a.id)).isTrue();
    assertThat(a.verdict.members().values()).allMatch(each -> each.symptom().isEmpty());

    c.deafTo.add(a);
    run(3_000);
    assertThat(a.verdict.mayLead(a.id)).isFalse();
    assertThat(b.verdict.mayLead(b.id)).isTrue();
  }

  @Test
  void aLeaderThatHearsNobodyMakesWay() {
    a.cutOff = true;
    run(500);

    assertThat(a.verdict.mayLead(a.id)).isFalse();
    assertThat(b.verdict.mayLead(b.id)).isTrue();
  }
}
