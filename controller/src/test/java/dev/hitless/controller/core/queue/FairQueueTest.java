package dev.hitless.controller.core.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.policy.TenantId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** Tenants that always have another commit, and how many of them are let out at once. */
class FairQueueTest {
  private static final int WINDOW = 600;
  private static final int COST = 8;
  private static final int NARROWEST = WINDOW / COST;

  private final Outbox out = new Outbox();
  private boolean behind;
  private int cost = COST;
  private final FairQueue queue = new FairQueue(WINDOW, out, () -> behind);
  private final Map<TenantId, FairQueue.Place> places = new HashMap<>();
  private List<FairQueue.Place> underWay = new ArrayList<>();

  FairQueueTest() {
    for (int number = 0; number < 2_000; number++) {
      ask(places.computeIfAbsent(new TenantId("t" + number), queue::newPlace));
    }
  }

  @Test
  void aLongRoundTripDoesNotLimitAnOwnerThatKeepsUp() {
    assertThat(underWayAfterWavesOf(100)).isBetween(3 * NARROWEST, 5 * NARROWEST);
    assertThat(underWayAfterWavesOf(400)).isEqualTo(16 * NARROWEST);
  }

  @Test
  void aWindowThatOnlyMakesWavesSlowerNarrowsAgain() {
    underWayAfterWavesOf(400);
    behind = true;

    // The owner takes 2 ms over each wave, so the narrowest window takes 150.
    assertThat(underWayAfter(40, waves -> 2L * waves)).isBetween(NARROWEST, 4 * NARROWEST);
  }

  @Test
  void wavesThatAreSlowHoweverFewTheyAreWidenItThoughTheOwnerIsBehind() {
    behind = true;

    assertThat(underWayAfter(20, _ -> 600)).isEqualTo(16 * NARROWEST);
  }

  @Test
  void aBacklogAfterACalmTimeIsLetOutAtOnceAndItsOwnSlownessDoesNotStopThat() {
    behind = true;
    calmWithWavesOf(200);

    places.values().forEach(this::ask);

    assertThat(underWay).hasSize(16 * NARROWEST);
    assertThat(underWayAfter(2, _ -> 1_000)).isEqualTo(16 * NARROWEST);
    assertThat(underWayAfter(8, _ -> 1_000)).isLessThan(4 * NARROWEST);
  }

  @Test
  void aFloodThatComesOnlyAsThereIsRoomStillNarrowsTheWindow() {
    behind = true;
    calmWithWavesOf(40);
    Iterator<FairQueue.Place> flood = Iterables.cycle(List.copyOf(places.values())).iterator();
    var oldestFirst = new ArrayDeque<FairQueue.Place>();

    // The owner ends a wave every millisecond, and no tenant ever waits for a turn.
    for (int ms = 0; ms < 4_000; ms++) {
      while (queue.roomForCommits() > 0) {
        oldestFirst.add(flood.next());
        ask(oldestFirst.getLast());
      }
      out.advanceTo(out.nowMs() + 1);
      oldestFirst.remove().leave();
    }

    assertThat(oldestFirst).hasSizeLessThan(3 * NARROWEST);
  }

  @Test
  void aBacklogFindsANarrowWindowWhereWavesAreVeryQuickOrVerySlow() {
    calmWithWavesOf(8);
    assertThat(queue.roomForCommits()).isEqualTo(NARROWEST);

    calmWithWavesOf(1_900);
    assertThat(queue.roomForCommits()).isEqualTo(2 * NARROWEST);
  }

  @Test
  void wideWavesGetAFewWindowsThoughTheyMakeTheOwnerFallBehind() {
    cost = WINDOW / 2;
    behind = true;
    places.values().forEach(FairQueue.Place::leave);
    underWay.clear();
    places.values().forEach(this::ask);

    assertThat(underWayAfterWavesOf(200)).isBetween(5, 7);
  }

  @Test
  void neitherQuickNorVerySlowWavesWidenIt() {
    assertThat(underWayAfterWavesOf(20)).isEqualTo(NARROWEST);
    assertThat(underWayAfterWavesOf(2_000)).isEqualTo(NARROWEST);
  }

  @Test
  void aTenantWhoseManySmallCommitsSharedAWaveDoesNotWaitForManyLongRounds() {
    FairQueue.Place busy = places.computeIfAbsent(new TenantId("busy"), queue::newPlace);
    ask(busy);
    while (!underWay.contains(busy)) {
      underWayAfter(1, _ -> 20);
    }
    busy.begin(200);
    long sinceMs = out.nowMs();
    do {
      underWayAfter(1, _ -> 20);
    } while (!underWay.contains(busy));

    // A round takes 540 ms, and its debt would last for 24 of them.
    assertThat(out.nowMs() - sinceMs).isBetween(1_000L, 2_000L);
  }

  private void calmWithWavesOf(long waveMs) {
    places.values().forEach(FairQueue.Place::leave);
    FairQueue.Place only = queue.newPlace(new TenantId("only"));
    for (int wave = 0; wave < 300; wave++) {
      ask(only);
      out.advanceTo(out.nowMs() + waveMs);
      only.leave();
    }
    underWay.clear();
  }

  private int underWayAfterWavesOf(long waveMs) {
    return underWayAfter(12, _ -> waveMs);
  }

  /** {@code waveMs} gives the time that so many waves take together. */
  private int underWayAfter(int rounds, IntToLongFunction waveMs) {
    for (int round = 0; round < rounds; round++) {
      out.advanceTo(out.nowMs() + waveMs.applyAsLong(underWay.size()));
      List<FairQueue.Place> ending = underWay;
      underWay = new ArrayList<>();
      for (FairQueue.Place place : ending) {
        place.leave();
        ask(place);
        for (var turn = queue.nextTurn(); turn.isPresent(); turn = queue.nextTurn()) {
          ask(places.computeIfAbsent(turn.get(), queue::newPlace));
        }
      }
    }
    return underWay.size();
  }

  private void ask(FairQueue.Place place) {
    if (place.ask(new LinkedHashSet<>(List.of("token")), 1, cost)) {
      place.begin(cost);
      underWay.add(place);
    }
  }
}
