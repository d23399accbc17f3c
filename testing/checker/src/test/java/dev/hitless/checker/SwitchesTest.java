package dev.hitless.checker;

import static dev.hitless.checker.Scene.IN;
import static dev.hitless.checker.Scene.MOVE_SOUTH;
import static dev.hitless.checker.Scene.NORTH;
import static dev.hitless.checker.Scene.SOUTH;
import static dev.hitless.checker.Scene.nanos;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.Event.Outage.Kind;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Prefix;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class SwitchesTest {
  private static final String REMOVED = "committedRuleRemoved: committed rules stay";
  private static final String LEFTOVER = "leftoverRules: settled tables";
  private static final Prefix FIRST_SOURCE = Prefix.parse("10.0.0.1/32");
  private static final Prefix SECOND_SOURCE = Prefix.parse("10.0.0.2/32");

  private static Event bundle(long atMs, List<Entry> removed, List<Entry> added) {
    String switchId = (removed.isEmpty() ? added : removed).getFirst().switchId();
    return new Event.TableChanged(switchId, "acme", nanos(atMs), 0, removed, added);
  }

  private static Event removal(long atMs, Entry entry) {
    return bundle(atMs, List.of(entry), List.of());
  }

  private static Event addition(long atMs, Entry entry) {
    return bundle(atMs, List.of(), List.of(entry));
  }

  private static Scene northHolds(int strayFlows, Entry... entries) {
    return new Scene()
        .record(new Event.TablesRead("north"))
        .record(new Event.FinalTable("north", "acme", List.of(entries), strayFlows));
  }

  @Test
  void wipingAndReinstallingRemovesACommittedRule() {
    new Scene().record(removal(10, NORTH)).record(addition(11, NORTH)).finds(REMOVED);
    new Scene().record(removal(10, IN)).finds(REMOVED);
  }

  @Test
  void rewritingARuleInOneBundleRemovesNothing() {
    new Scene().record(bundle(10, List.of(NORTH), List.of(NORTH))).isClean();
  }

  @Test
  void onlyTheLastCopyOfARuleCounts() {
    var scene = new Scene().record(addition(10, NORTH)).record(removal(20, NORTH));
    scene.isClean();
    scene.record(removal(30, NORTH)).finds(REMOVED);
  }

  @Test
  void aSourceMayGoOnceACommitHasDroppedItAlsoAfterAReboot() {
    withTwoSources()
        .outage(Kind.REBOOTED, "west", 0, 300, 400)
        .record(bundle(350, List.of(), List.of(from(FIRST_SOURCE), from(SECOND_SOURCE))))
        .commit(3, 500, 600, Scene.put("acme", from(FIRST_SOURCE)))
        .record(removal(550, from(SECOND_SOURCE)))
        .isClean();
  }

  @Test
  void aSourceThatACommitAddedMustStay() {
    withTwoSources().isClean();
    withTwoSources().record(removal(300, from(SECOND_SOURCE))).finds(REMOVED);
    withTwoSources()
        .commit(3, 500, 600, Scene.put("acme", from(FIRST_SOURCE)))
        .record(removal(550, from(FIRST_SOURCE)))
        .finds(REMOVED);
  }

  private static Scene withTwoSources() {
    return new Scene()
        .commit(2, 100, 200, Scene.put("acme", from(FIRST_SOURCE, SECOND_SOURCE)))
        .record(bundle(150, List.of(IN), List.of(from(FIRST_SOURCE), from(SECOND_SOURCE))));
  }

  private static Entry from(Prefix... sources) {
    return IN.withSources(Set.of(sources));
  }

  @Test
  void aRuleMayGoOnceACommitMayHaveDeletedIt() {
    new Scene().commit(2, 100, 200, MOVE_SOUTH).record(removal(150, NORTH)).isClean();
    new Scene().commit(2, 100, 200, MOVE_SOUTH).record(removal(99, NORTH)).finds(REMOVED);
  }

  @Test
  void aRemovalGetsTheSlackThatItsHostsClockWasMeasuredToNeedAndNoMore() {
    LongFunction<Scene> withSpreadMs =
        ms ->
            new Scene()
                .commit(2, 100, 200, MOVE_SOUTH)
                .record(
                    new Event.TableChanged(
                        "north",
                        "acme",
                        nanos(97),
                        nanos(97 + ms) - nanos(97),
                        List.of(NORTH),
                        List.of()));

    withSpreadMs.apply(4).isClean();
    withSpreadMs.apply(2).finds(REMOVED);
  }

  @Test
  void aPreparedRuleMayBeUndoneOnlyUntilItsCommit() {
    new Scene()
        .commit(2, 100, 200, MOVE_SOUTH)
        .record(addition(110, SOUTH))
        .record(removal(120, SOUTH))
        .isClean();
    new Scene()
        .commit(2, 100, 200, MOVE_SOUTH)
        .record(addition(110, SOUTH))
        .record(removal(201, SOUTH))
        .finds(REMOVED);
  }

  @Test
  void aRebuildAfterARebootIsNotASecondCopy() {
    new Scene()
        .outage(Kind.REBOOTED, "north", 0, 10, 50)
        .record(addition(20, NORTH))
        .record(removal(90, NORTH))
        .finds(REMOVED);
  }

  @Test
  void theLabsOwnCorruptionIsNoRemoval() {
    new Scene()
        .record(new Event.Corrupted("north", "acme", nanos(5), nanos(50)))
        .record(removal(10, NORTH))
        .isClean();
  }

  @Test
  void aWriteMayNotFollowANewerEpoch() {
    var scene =
        new Scene()
            .record(new Event.AgentAccepted("west", 10, 4, true))
            .record(new Event.AgentAccepted("west", 30, 5, false))
            .record(new Event.AgentAccepted("west", 20, 4, true))
            .record(new Event.AgentAccepted("east", 40, 4, true));
    scene.isClean();
    scene.record(new Event.AgentAccepted("west", 30, 4, true)).finds("staleWriteAccepted: fencing");
  }

  @Test
  void settledTablesHoldExactlyTheLastVersion() {
    northHolds(0, NORTH).isClean();
    northHolds(0, NORTH, NORTH).finds(LEFTOVER);
    northHolds(1, NORTH).finds(LEFTOVER);
    northHolds(0, NORTH).commit(2, 100, 200, MOVE_SOUTH).finds(LEFTOVER);
    northHolds(0).commit(2, 100, 200, MOVE_SOUTH).finds(LEFTOVER);
  }

  @Test
  void aCommittedRuleThatNeverArrivedIsALostCommit() {
    new Scene()
        .commit(2, 100, 200, MOVE_SOUTH)
        .record(new Event.TablesRead("south"))
        .finds("lostCommit: settled tables");
  }

  @Test
  void anUnknownTenantsRulesAreLeftovers() {
    new Scene().record(new Event.FinalTable("north", "#9", List.of(NORTH), 0)).finds(LEFTOVER);
  }
}
