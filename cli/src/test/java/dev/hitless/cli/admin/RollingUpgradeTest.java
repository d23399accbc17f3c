package dev.hitless.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.SwitchList;
import dev.hitless.wire.api.SwitchStatus;
import dev.hitless.wire.api.UpgradeLease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RollingUpgradeTest implements RollingUpgrade.Outside {
  private final UpgradeOptions options = new UpgradeOptions();
  private final ClusterStatus.Builder cluster = ClusterStatus.newBuilder().setLeader("c1");
  private final ClusterStatus.Builder ofAnother = ClusterStatus.newBuilder().setAnsweredBy("c3");
  private final SwitchList.Builder switches = SwitchList.newBuilder();
  private final List<String> batches = new ArrayList<>();
  private final TreeMap<Long, Runnable> later = new TreeMap<>();

  /** What happens as the node of that name returns. */
  private final Map<String, Runnable> mishaps = new HashMap<>();

  private String failingCommand = "";
  private String lastSaid = "";
  private UpgradeLease lease = UpgradeLease.getDefaultInstance();
  private long nowMs;

  RollingUpgradeTest() {
    options.controllerCommand = "controller";
    options.agentCommand = "agent";
    options.release = "new";
    options.timeoutMs = 60_000;
    options.maxBatch = 3;
    for (String name : List.of("c1", "c2", "c3")) {
      atWork(cluster.addControllersBuilder().setName(name).setVoter(true), "old");
    }
    IntStream.rangeClosed(1, 8)
        .forEach(i -> serving(switches.addSwitchesBuilder().setId("s" + i), "old"));
  }

  @Test
  void theLeaderGoesLastAndThenAgentsInGrowingBatches() throws InterruptedException {
    upgrade();

    assertThat(batches).containsExactly("c2", "c3", "c1", "s1", "s2 s3", "s4 s5 s6", "s7 s8");
    assertThat(lastSaid).startsWith("All run release new.");
  }

  @Test
  void aFailedCommandStopsItAndASecondRunDoesOnlyWhatIsLeft() throws InterruptedException {
    failingCommand = "c3";
    assertStops(Exit.PARTLY_DONE, "c3 failed", "c2");

    failingCommand = "";
    upgrade();
    assertThat(batches).startsWith("c2", "c3", "c1", "s1");
  }

  @Test
  void aRestartOnTheSameReleaseIsWaitedForToo() throws InterruptedException {
    upgrade();
    batches.clear();
    upgrade();
    assertThat(batches).isEmpty();

    options.all = true;
    upgrade();
    assertThat(batches).hasSize(7);
  }

  @Test
  void aRestartOfAllThatWasStoppedIsResumed() throws InterruptedException {
    upgrade();
    batches.clear();
    options.all = true;
    failingCommand = "s4";
    assertStops(Exit.PARTLY_DONE, "s4 failed", "c2", "c3", "c1", "s1", "s2 s3");
    assertThat(lease.getForMs()).isZero();

    batches.clear();
    failingCommand = "";
    options.resume = true;
    upgrade();

    assertThat(batches).containsExactly("s4", "s5 s6", "s7 s8");
  }

  @Test
  void whatTheControllersHaveForgottenIsNotResumed() {
    options.resume = true;

    assertStops(Exit.REFUSED, "no upgrade to resume");
  }

  @Test
  void anotherControllersDeathStopsIt() {
    mishaps.put("c2", () -> down(controller("c1")));
    assertStops(Exit.PARTLY_DONE, "c1 is unreachable", "c2");
  }

  @Test
  void aControllerThatReturnsOnTheOldReleaseStopsIt() {
    mishaps.put("c2", () -> controller("c2").setRelease("old"));
    assertStops(Exit.PARTLY_DONE, "c2 runs release old", "c2");
  }

  @Test
  void aNewAlarmStopsItAndAnOldOneDoesNot() {
    cluster.addAlarms("a port is down");
    mishaps.put("c3", () -> cluster.addAlarms("tables differ"));
    assertStops(Exit.PARTLY_DONE, "new alarm: tables differ", "c2", "c3");
  }

  @Test
  void soItIsWithAlarmsThatOnlyAnotherControllerHas() {
    ofAnother.addAlarms("a port is down");
    mishaps.put("c2", () -> ofAnother.addAlarms("shop is not yet rolled back"));
    assertStops(Exit.PARTLY_DONE, "new alarm: shop is not yet rolled back", "c2");
  }

  @Test
  void anAgentThatDiesAfterItsUpgradeStopsIt() {
    mishaps.put("s3", () -> agent("s1").setReachable(false).clearRelease());
    assertStops(Exit.PARTLY_DONE, "s1 is unreachable", "c2", "c3", "c1", "s1", "s2 s3");
  }

  @Test
  void nothingIsRestartedWhileAControllerIsDown() {
    down(controller("c3"));
    assertStops(Exit.REFUSED, "c3 is unreachable");
  }

  @Test
  void aLostMachineIsLeftOutIfTheOthersRestartUnaided() throws InterruptedException {
    cluster.getControllersBuilderList().forEach(each -> each.setRestartsUnaided(true));
    mishaps.put("c2", () -> down(controller("c3")));
    failingCommand = "c3";

    upgrade();

    assertThat(batches).startsWith("c2", "c1", "s1");
    assertThat(lastSaid).endsWith("or unreachable: c3.");
  }

  @Test
  void aControllerThatTheReleaseKeepsDownStopsASecondRunToo() {
    cluster.getControllersBuilderList().forEach(each -> each.setRestartsUnaided(true));
    down(controller("c2"));
    mishaps.put("c2", () -> down(controller("c2")));

    assertStops(Exit.PARTLY_DONE, "c2 is unreachable", "c2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aControllerThatAnEarlierRunStoppedIsLostOnlyIfTheOperatorSaysSo(boolean resume)
      throws InterruptedException {
    cluster.getControllersBuilderList().forEach(each -> each.setRestartsUnaided(true));
    failingCommand = "c2";
    assertStops(Exit.PARTLY_DONE, "c2 failed");
    down(controller("c2"));

    options.resume = resume;
    assertStops(Exit.REFUSED, "give --without c2");

    options.without = List.of("c2");
    upgrade();
    assertThat(batches).startsWith("c3", "c1");
  }

  @Test
  void aControllerThatIsPausedAtTheStartIsRestartedToo() throws InterruptedException {
    upgrade();
    batches.clear();
    ControllerStatus before = controller("c3").build();
    down(controller("c3"));
    later.put(nowMs + 3_000, () -> controller("c3").mergeFrom(before));
    options.all = true;

    upgrade();

    assertThat(batches).startsWith("c2", "c3", "c1");
    assertThat(lastSaid).startsWith("All run release new.");
  }

  @Test
  void whatAResumedRunLeavesOutIsNamedAndStaysDue() throws InterruptedException {
    upgrade();
    options.all = true;
    options.skipUnreachable = true;
    agent("s1").setReachable(false).clearRelease();
    failingCommand = "c1";
    batches.clear();
    assertStops(Exit.PARTLY_DONE, "c1 failed", "c2", "c3");
    agent("s1").setReachable(true).setRelease("new");
    failingCommand = "";
    options.resume = true;
    options.agentCommand = "";
    upgrade();
    assertThat(lastSaid).startsWith("Not restarted").contains("s1");

    batches.clear();
    options.agentCommand = "agent";
    upgrade();

    assertThat(batches).containsExactly("s1", "s2 s3", "s4 s5 s6", "s7 s8");
  }

  @Test
  void anAlarmThatCountsFewerOrNamesAnotherPortIsOldAndOneThatCountsMoreIsNew() {
    String unheard =
        "nothing has been heard from %d of the switches since all controllers started: %s";
    String turnedAway = "an agent for s1, at 127.0.0.1:%d with certificate 1f, is turned away";
    cluster.addAlarms(unheard.formatted(3, "s1")).addAlarms(turnedAway.formatted(4001));
    mishaps.put("c2", () -> cluster.setAlarms(0, unheard.formatted(2, "s2")));
    mishaps.put("c3", () -> cluster.setAlarms(1, turnedAway.formatted(4002)));
    mishaps.put("c1", () -> cluster.setAlarms(0, unheard.formatted(4, "s2")));

    assertStops(Exit.PARTLY_DONE, "new alarm: nothing has been heard from 4", "c2", "c3", "c1");
  }

  @ParameterizedTest
  @CsvSource({
    "s1 port %d is closed: no interface has it, %d more ports are missing or changed",
    "the link between s1:%d and s2:1 is down, %d more links are down",
    "s1:%d leads to s3:1, %d more links are wrong or silent"
  })
  void anAlarmThatMovesUpIntoTheFirstTenIsOld(String named, String rest) {
    showAlarms(named, rest, 1, 12);
    mishaps.put("c2", () -> showAlarms(named, rest, 2, 12));
    mishaps.put("c3", () -> showAlarms(named, rest, 3, 12));
    mishaps.put("c1", () -> showAlarms(named, rest, 0, 12));

    assertStops(Exit.PARTLY_DONE, "new alarm: " + named.formatted(0), "c2", "c3", "c1");
  }

  @Test
  void aTenantsMachineThatIsOffStopsItOnlyIfItGoesWithItsAgentsRestart() {
    String named = "s2 port %d is closed: the switch has no free interface with external_ids:x";
    String rest = "%d more ports are missing or changed";
    mishaps.put("c2", () -> showAlarms(named, rest, 1, 12));
    mishaps.put("s1", () -> showAlarms(named, rest, 2, 20));
    mishaps.put("s2", () -> showAlarms(named, rest, 1, 20));

    assertStops(Exit.PARTLY_DONE, "new alarm: s2 port 1 is", "c2", "c3", "c1", "s1", "s2 s3");
  }

  private void showAlarms(String named, String rest, int first, int last) {
    cluster.clearAlarms();
    IntStream.rangeClosed(first, last)
        .limit(10)
        .forEach(n -> cluster.addAlarms(named.formatted(n)));
    if (last - first >= 10) {
      cluster.addAlarms(rest.formatted(last - first - 9));
    }
  }

  @Test
  void anIsolatedSwitchThatIsDownIsNotWaitedForButNamed() throws InterruptedException {
    agent("s8").setReachable(false).clearRelease().setEvicted(true).getIsolationBuilder();

    upgrade();

    assertThat(lastSaid).endsWith("or unreachable: s8.");
  }

  @Test
  void noticesOfCertificatesDoNotStopIt() throws InterruptedException {
    String notice = "the certificates of %d agents expire within 30 days, first that of %s";
    cluster.addAlarms(notice.formatted(3, "s1"));
    mishaps.put("c2", () -> cluster.addAlarms("the certificate of controller c2 expires at noon"));
    mishaps.put("s1", () -> cluster.setAlarms(0, notice.formatted(2, "s2")));

    upgrade();

    assertThat(lastSaid).startsWith("All run release new.");
  }

  @Test
  void aReleaseThatIsTooOldForTheLevelIsRefused() {
    cluster.setLevel(FormatLevel.THIRD_RELEASE);
    options.release = "0.2.0";

    assertStops(Exit.REFUSED, "0.2.0 doesn't understand format level 6");
  }

  @Test
  void aLevelThatIsTooLowForTheReleaseIsRefusedBeforeAnyRestart() {
    cluster.setLevel(FormatLevel.LOWEST - 1);

    assertStops(Exit.REFUSED, "needs format level 12, and the cluster is at 11");
    assertThat(batches).isEmpty();
  }

  @Test
  void neitherOfTwoVotersIsRestarted() {
    controller("c3").setVoter(false);
    assertStops(Exit.REFUSED, "takes the majority");
  }

  @Test
  void aSwitchThatIsDownIsLeftOutOnlyOnRequest() throws InterruptedException {
    agent("s1").setReachable(false).clearRelease();
    assertStops(Exit.REFUSED, "no agent answers for s1");

    options.skipUnreachable = true;
    upgrade();
    assertThat(batches).doesNotContain("s1").contains("s2");
    assertThat(lastSaid).endsWith("or unreachable: s1.");
  }

  @Test
  void aDryRunRestartsNothing() throws InterruptedException {
    options.dryRun = true;
    upgrade();

    assertThat(batches).isEmpty();
    assertThat(lastSaid).contains("3 controllers and 8 agents");
  }

  @Test
  void aNameReachesTheShellAsTextAndAFailureShowsItsOutput() {
    assertThat(
            RestartCommands.run(
                "echo \"$1\"; test \"$1\" = a", List.of("a", "$(echo b)"), Duration.ofMinutes(1)))
        .containsExactly("the command for $(echo b) exited with 1: $(echo b)");
    assertThat(RestartCommands.run("sleep 600", List.of("a"), Duration.ofMillis(100)))
        .containsExactly("the command for a did not end in time");
  }

  @Test
  void anAgentWhoseSwitchHasRestartedSinceTheStopIsStillDue() throws InterruptedException {
    upgrade();
    batches.clear();
    options.all = true;
    failingCommand = "s4";
    assertStops(Exit.PARTLY_DONE, "s4 failed", "c2", "c3", "c1", "s1", "s2 s3");
    agent("s4").setStartId(-4);
    agent("s7").setStartId(-7);

    batches.clear();
    failingCommand = "";
    options.resume = true;
    upgrade();

    assertThat(batches).containsExactly("s4", "s5 s6", "s7 s8");
  }

  private void upgrade() throws InterruptedException {
    RollingUpgrade.run(options, this, look(true).orElseThrow());
  }

  private void assertStops(Exit exit, String why, String... restarted) {
    assertThatThrownBy(this::upgrade)
        .hasMessageContaining(why)
        .isInstanceOfSatisfying(
            CommandFailure.class, stop -> assertThat(stop.exit()).isEqualTo(exit));
    assertThat(batches).containsExactly(restarted);
  }

  /** As with systemd, the command returns first. Until a second later nothing seems to happen. */
  @Override
  public List<String> run(String command, List<String> names) {
    assertThat(later).as("restarts that are still under way").isEmpty();
    assertThat(lease.getForMs()).isPositive();
    if (names.contains(failingCommand)) {
      return List.of(failingCommand + " failed");
    }
    batches.add(String.join(" ", names));
    for (String name : names) {
      long atMs = nowMs + 1_000 + 5_000L * names.indexOf(name);
      if (command.equals("controller")) {
        later.put(atMs, () -> down(controller(name)));
        later.put(atMs + 1_000, () -> atWork(controller(name), "new").setShardCount(0));
        later.put(atMs + 2_001, () -> controller(name).setShardCount(20));
      } else {
        later.put(atMs + 2_001, () -> serving(agent(name), "new"));
      }
      later.put(atMs + 2_002, mishaps.getOrDefault(name, () -> {}));
    }
    return List.of();
  }

  private static ControllerStatus.Builder atWork(ControllerStatus.Builder one, String release) {
    return one.setReachable(true)
        .setCaughtUp(true)
        .setShardCount(20)
        .setRelease(release)
        .setStartId(one.getStartId() + 1);
  }

  private static void down(ControllerStatus.Builder one) {
    one.setReachable(false).setCaughtUp(false).setShardCount(0).clearRelease();
  }

  private static void serving(SwitchStatus.Builder one, String release) {
    one.setReachable(true).setRelease(release).setStartId(one.getStartId() + 1);
  }

  private ControllerStatus.Builder controller(String name) {
    return cluster.getControllersBuilder(Integer.parseInt(name.substring(1)) - 1);
  }

  private SwitchStatus.Builder agent(String name) {
    return switches.getSwitchesBuilder(Integer.parseInt(name.substring(1)) - 1);
  }

  @Override
  public Optional<ClusterSnapshot> look(boolean withSwitches) {
    return Optional.of(
        new ClusterSnapshot(
            List.of(cluster.build(), ofAnother.build()),
            withSwitches ? switches.build().getSwitchesList() : List.of()));
  }

  @Override
  public List<Integer> lease(UpgradeLease.Builder wanted) {
    List<Integer> due = lease.getDueStartIdsList();
    lease = (wanted.getKeepDue() ? wanted.addAllDueStartIds(due) : wanted).build();
    return due;
  }

  @Override
  public void say(String progress) {
    lastSaid = progress;
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public void sleep(long ms) {
    nowMs += ms;
    while (!later.isEmpty() && later.firstKey() <= nowMs) {
      later.pollFirstEntry().getValue().run();
    }
  }
}
