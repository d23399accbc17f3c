package dev.hitless.checker;

import static dev.hitless.checker.Scene.ARRIVE;
import static dev.hitless.checker.Scene.ARRIVE_MARKED;
import static dev.hitless.checker.Scene.GO_NORTH;
import static dev.hitless.checker.Scene.IN;
import static dev.hitless.checker.Scene.MOVE_BACK;
import static dev.hitless.checker.Scene.MOVE_SOUTH;
import static dev.hitless.checker.Scene.NORTH;
import static dev.hitless.checker.Scene.OUT;
import static dev.hitless.checker.Scene.PACKET;
import static dev.hitless.checker.Scene.WEB;
import static dev.hitless.checker.Scene.delete;
import static dev.hitless.checker.Scene.nanos;
import static dev.hitless.checker.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Ending.Cause;
import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.history.Event.Hop;
import dev.hitless.checker.history.Event.Outcome;
import dev.hitless.checker.model.Action;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Match;
import dev.hitless.checker.model.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProbesTest {
  private static final String MIX = "mixed: one version per packet";
  private static final String LOSS = "dropped: no loss";
  private static final String OUT_OF_TIME = "outOfOrder: possible version";

  private final Scene moved = new Scene().commit(2, 100, 200, MOVE_SOUTH);

  @Test
  void eitherVersionMayHandleAPacketDuringItsCommit() {
    moved.wentNorth(50).wentNorth(120).wentSouth(150).wentSouth(300).isClean();
    assertThat(moved.verdict().probesSent()).isEqualTo(4);
  }

  @Test
  void oldPathWithNewLastHopIsAMix() {
    moved.probe(150, new Ending.Delivered(OUT, 7), GO_NORTH, NORTH, ARRIVE_MARKED).finds(MIX);
    assertThat(moved.verdict().describe())
        .contains("version 1 of acme", "version 2 of acme", ARRIVE_MARKED.toString(), "mixed=1");
  }

  @Test
  void theRightRulesWithTheWrongArrivalAreAMix() {
    moved.probe(50, new Ending.Delivered(OUT, 9), GO_NORTH, NORTH, ARRIVE);
    moved.probe(
        60, new Ending.Delivered(new Attachment("east", 1, 101), 0), GO_NORTH, NORTH, ARRIVE);
    moved.probe(70, new Ending.Delivered(OUT, 0), GO_NORTH, NORTH).finds(MIX, MIX, MIX);
  }

  @Test
  void oldVersionAfterInForceIsOutOfOrder() {
    moved.wentNorth(201).finds(OUT_OF_TIME);
  }

  @Test
  void anAnswerThatIsInForceElsewhereHoldsEveryEdgeThatItDoesNotName() {
    inForceExceptAt("east").wentNorth(190).wentNorth(201).finds(OUT_OF_TIME);
    inForceExceptAt(IN.switchId()).wentNorth(201).wentSouth(300).isClean();
  }

  private static Scene inForceExceptAt(String pending) {
    return new Scene()
        .submit("r", 100, MOVE_SOUTH, Expectation.EITHER)
        .answer("r", 200, Outcome.COMMITTED, 2)
        .record(new Event.InForceElsewhere("acme", Scene.nanos(200), 2, List.of(pending)));
  }

  @Test
  void newVersionBeforeItsSubmissionIsOutOfOrder() {
    moved.wentSouth(50).finds(OUT_OF_TIME);
  }

  @Test
  void committedButNotInForceLeavesTheOldVersionPossible() {
    new Scene()
        .submit("a", 100, MOVE_SOUTH, Expectation.EITHER)
        .answer("a", 110, Outcome.COMMITTED, 2)
        .wentNorth(5_000)
        .isClean();
  }

  @Test
  void anEdgeMayNotGoBackWithinACommit() {
    moved.wentSouth(120).wentNorth(150).finds("outOfOrder: edge order");
  }

  @Test
  void probesInFlightTogetherMayPassEachOther() {
    moved.wentSouth(120).wentNorth(121).isClean();
  }

  @Test
  void aLookAlikeCountsAsTheLaterVersionOnceTheEdgeHasMovedOn() {
    var scene = new Scene().commit(2, 100, 900, MOVE_SOUTH).commit(3, 110, 900, MOVE_BACK);
    scene.wentNorth(200).wentSouth(300).wentNorth(400).isClean();
    scene.wentSouth(500).finds("outOfOrder: edge order");
  }

  @Test
  void aVersionThatSharedAWaveNeedNeverBeSeen() {
    new Scene()
        .commit(2, 100, 200, MOVE_SOUTH)
        .commit(3, 101, 200, MOVE_BACK)
        .wentNorth(150)
        .wentNorth(300)
        .isClean();
  }

  @Test
  void aRefusedRuleMayNotBeHit() {
    new Scene()
        .submit("a", 100, MOVE_SOUTH, Expectation.EITHER)
        .answer("a", 200, Outcome.REFUSED, 0)
        .wentSouth(150)
        .finds("refusedTookEffect: only commits take effect");
  }

  @Test
  void anotherTenantsEqualRuleBreaksIsolation() {
    var hops = List.of(new Hop("acme", GO_NORTH), new Hop("other", NORTH), new Hop("acme", ARRIVE));
    new Scene()
        .record(new Event.Probe("acme", IN, PACKET, 0, 1, true, hops, new Ending.Delivered(OUT, 0)))
        .finds("mixed: tenant isolation");
  }

  @Test
  void aPacketWhoseNextRuleIsGoneIsDropped() {
    moved.probe(150, new Ending.Dropped("north", Cause.BEFORE_RULES), GO_NORTH);
    moved.probe(160, new Ending.Dropped("west", Cause.NOT_ADMITTED));
    moved.probe(170, new Ending.Lost()).finds(LOSS, LOSS, LOSS);
  }

  @Test
  void thePolicysOwnDropsAreNoLoss() {
    var deny = new Rule("north", 200, Match.ALL, Action.DROP);
    new Scene()
        .commit(2, 100, 110, put("acme", deny))
        .probe(120, new Ending.Dropped("north", Cause.DROP_RULE), GO_NORTH, deny)
        .commit(3, 200, 210, delete("acme", deny, NORTH))
        .probe(220, new Ending.Dropped("north", Cause.BEFORE_RULES), GO_NORTH)
        .commit(4, 300, 310, delete("acme", IN))
        .probe(320, new Ending.Dropped("west", Cause.NOT_ADMITTED))
        .isClean();
  }

  @Test
  void aSwitchWithRulesOfTheVersionMustLookAtThem() {
    var elsewhere = new Rule("north", 100, WEB.marked(9), Action.DROP);
    var scene =
        new Scene().commit(2, 1, 2, new Change("acme", false, List.of(elsewhere), List.of(NORTH)));
    scene.probe(10, new Ending.Dropped("north", Cause.NO_MATCH), GO_NORTH).isClean();
    scene.probe(20, new Ending.Dropped("north", Cause.BEFORE_RULES), GO_NORTH).finds(LOSS);
  }

  @Test
  void eitherOfTwoOverlappingRulesWithOneActionMayWin() {
    var twin = new Rule("north", 100, Match.ALL, NORTH.action());
    new Scene()
        .commit(2, 1, 2, put("acme", twin))
        .wentNorth(10)
        .probe(20, new Ending.Delivered(OUT, 0), GO_NORTH, twin, ARRIVE)
        .isClean();
  }

  @Test
  void onlyALoopMayEndAtTheHopLimit() {
    var back = new Rule("north", 100, WEB, Action.forward(1));
    var scene = new Scene().commit(2, 100, 110, put("acme", back));
    scene
        .probe(200, new Ending.Dropped("west", Cause.HOP_LIMIT), GO_NORTH, back, GO_NORTH)
        .isClean();
    scene.probe(50, new Ending.Dropped("west", Cause.HOP_LIMIT), GO_NORTH).finds(LOSS);
  }

  @Test
  void withoutTracesTheArrivalIsJudged() {
    moved
        .untraced(50, new Ending.Delivered(OUT, 0))
        .untraced(300, new Ending.Delivered(OUT, 7))
        .isClean();
    moved.untraced(150, new Ending.Lost()).untraced(160, new Ending.Delivered(OUT, 3));
    moved.untraced(400, new Ending.Delivered(OUT, 0)).finds(LOSS, MIX, OUT_OF_TIME);
  }

  @Test
  void withoutTracesALeakBetweenTwoDenyingVersionsIsCaught() {
    var first = new Rule("west", 200, WEB, Action.DROP);
    var last = new Rule("east", 200, WEB, Action.DROP);
    var scene = new Scene().commit(2, 1, 2, put("acme", first));
    scene.commit(3, 100, 200, new Change("acme", false, List.of(last), List.of(first)));
    scene.untraced(140, new Ending.Lost()).isClean();
    assertThat(scene.untraced(150, new Ending.Delivered(OUT, 0)).verdict().clean()).isFalse();
  }

  @Test
  void aPacketBelongsToWhoeverHoldsItsAttachment() {
    var deny = new Rule("west", 1, Match.ALL, Action.DROP);
    var scene =
        new Scene()
            .commit(2, 100, 110, delete("acme", IN))
            .commit(1, 200, 210, put("heir", IN, deny));
    var denied = new Ending.Dropped("west", Cause.DROP_RULE);
    scene.probe(150, new Ending.Dropped("west", Cause.NOT_ADMITTED));
    scene.record(
        new Event.Probe(
            "acme",
            IN,
            PACKET,
            nanos(300),
            nanos(301),
            true,
            List.of(new Hop("heir", deny)),
            denied));
    scene.isClean();
    scene.probe(400, new Ending.Dropped("west", Cause.NOT_ADMITTED)).finds(LOSS);
  }

  @Test
  void aFrameIsDeliveredToTheAddressOfItsOwnVersion() {
    var addressed = new Attachment("east", 1, 100, 0x0600_0000_0007L);
    Scene scene = new Scene().commit(2, 100, 200, Scene.put("acme", addressed, ARRIVE_MARKED));
    scene
        .wentNorth(150)
        .probe(250, new Ending.Delivered(addressed, 7), GO_NORTH, NORTH, ARRIVE_MARKED);
    scene.isClean();

    scene.probe(160, new Ending.Delivered(addressed, 0), GO_NORTH, NORTH, ARRIVE);
    scene.probe(260, new Ending.Delivered(OUT, 7), GO_NORTH, NORTH, ARRIVE_MARKED).finds(MIX, MIX);
  }
}
