package dev.hitless.checker;

import static dev.hitless.checker.Scene.ARRIVE_MARKED;
import static dev.hitless.checker.Scene.GO_NORTH;
import static dev.hitless.checker.Scene.GO_SOUTH;
import static dev.hitless.checker.Scene.IN;
import static dev.hitless.checker.Scene.MOVE_SOUTH;
import static dev.hitless.checker.Scene.NORTH;
import static dev.hitless.checker.Scene.OUT;
import static dev.hitless.checker.Scene.PACKET;
import static dev.hitless.checker.Scene.delete;
import static dev.hitless.checker.Scene.nanos;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Ending.Cause;
import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.Event.Outage.Kind;
import dev.hitless.checker.model.Action;
import dev.hitless.checker.model.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExcusesTest {
  private static final String LOSS = "dropped: no loss";

  private static Scene lostAt(long atMs) {
    return new Scene().probe(atMs, new Ending.Lost());
  }

  @Test
  void aFaultOnItsPathExcusesALostProbe() {
    for (Scene scene :
        List.of(
            lostAt(50).outage(Kind.PAUSED, "north", 0, 0, 100),
            lostAt(50).outage(Kind.REBOOTED, "east", 0, 0, 100),
            lostAt(50).outage(Kind.LINK_CUT, "west", 10, 0, 100),
            lostAt(50).outage(Kind.LINK_CUT, "east", 10, 0, 100))) {
      scene.isClean();
      assertThat(scene.verdict().probesExcused()).isEqualTo(1);
    }
  }

  @Test
  void aFaultElsewhereExcusesNothing() {
    lostAt(50).outage(Kind.PAUSED, "south", 0, 0, 100).finds(LOSS);
    lostAt(50).outage(Kind.LINK_CUT, "west", 11, 0, 100).finds(LOSS);
  }

  @Test
  void aCarriedProbeIsExcusedOnlyUntilTheSwitchesMustHaveGoneAround() {
    carriedAndLostAt(1_030).outage(Kind.LINK_CUT, "west", 10, 1_000, 5_000).isClean();
    carriedAndLostAt(1_031).outage(Kind.LINK_CUT, "west", 10, 1_000, 5_000).finds(LOSS);
    carriedAndLostAt(1_100).outage(Kind.PAUSED, "south", 0, 1_000, 5_000).isClean();
    carriedAndLostAt(1_101).outage(Kind.PAUSED, "south", 0, 1_000, 5_000).finds(LOSS);
    carriedAndLostAt(4_000).outage(Kind.REBOOTED, "south", 0, 1_000, 5_000).finds(LOSS);
    carriedAndLostAt(4_000).outage(Kind.REBOOTED, "west", 0, 1_000, 5_000).isClean();
  }

  private static Scene carriedAndLostAt(long atMs) {
    var towards = new Rule("west", 100, Scene.WEB, Action.carryTo("east"));
    return new Scene()
        .commit(2, 100, 200, Scene.put("acme", towards))
        .probe(atMs, new Ending.Lost(), towards);
  }

  @Test
  void aFaultAtAnotherTimeExcusesNothing() {
    lostAt(101).outage(Kind.PAUSED, "north", 0, 0, 100).finds(LOSS);
    lostAt(50).outage(Kind.PAUSED, "north", 0, 60, 100).finds(LOSS);
  }

  @Test
  void theWaitForALostProbeDoesNotReachALaterFault() {
    new Scene()
        .record(
            new Event.Probe(
                "acme", IN, PACKET, 0, nanos(30_000), true, List.of(), new Ending.Lost()))
        .outage(Kind.PAUSED, "north", 0, 5_000, 6_000)
        .finds(LOSS);
  }

  @Test
  void aSlowProbeThatASwitchSawEndOnACutLinkIsExcused() {
    var hops = List.of(new Event.Hop("acme", Scene.GO_NORTH));
    var lost = new Event.Probe("acme", IN, PACKET, 0, nanos(1_200), true, hops, new Ending.Lost());
    new Scene().record(lost).outage(Kind.LINK_CUT, "west", 10, 1_100, 6_000).isClean();
    new Scene().record(lost).outage(Kind.LINK_CUT, "west", 10, 1_300, 6_000).finds(LOSS);
  }

  @Test
  void onlyThePathOfAPossibleVersionCounts() {
    lostAt(150).commit(2, 100, 200, MOVE_SOUTH).outage(Kind.PAUSED, "north", 0, 0, 999).isClean();
    lostAt(250).commit(2, 100, 200, MOVE_SOUTH).outage(Kind.PAUSED, "north", 0, 0, 999).finds(LOSS);
  }

  @Test
  void aTraceShowsWhichPathWasItsOwn() {
    new Scene()
        .commit(2, 100, 200, MOVE_SOUTH)
        .outage(Kind.REBOOTED, "north", 0, 0, 999)
        .probe(150, new Ending.Dropped("south", Cause.BEFORE_RULES), GO_SOUTH)
        .finds(LOSS);
  }

  @Test
  void anOutageNeverExcusesAMix() {
    new Scene()
        .commit(2, 100, 200, MOVE_SOUTH)
        .outage(Kind.REBOOTED, "east", 0, 0, 999)
        .probe(150, new Ending.Delivered(OUT, 7), GO_NORTH, NORTH, ARRIVE_MARKED)
        .finds("mixed: one version per packet");
  }

  @Test
  void aCorruptedSliceExcusesWrongProbesUntilItMustBeMended() {
    var scene = new Scene().record(new Event.Corrupted("east", "acme", nanos(10), nanos(100)));
    scene.probe(50, new Ending.Delivered(OUT, 7), GO_NORTH, NORTH, ARRIVE_MARKED).isClean();
    scene.probe(101, new Ending.Lost()).finds(LOSS);
  }

  @Test
  void anotherTenantsCorruptedSliceExcusesNothing() {
    lostAt(50).record(new Event.Corrupted("east", "other", 0, nanos(100))).finds(LOSS);
  }

  @Test
  void aRebootThatLooksLikeALaterVersionDoesNotMoveTheEdgeOn() {
    new Scene()
        .commit(2, 100, 900, delete("acme", IN))
        .outage(Kind.REBOOTED, "west", 0, 110, 200)
        .probe(150, new Ending.Dropped("west", Cause.NOT_ADMITTED))
        .wentNorth(300)
        .isClean();
  }
}
