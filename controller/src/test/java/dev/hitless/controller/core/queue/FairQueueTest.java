package dev.hitless.controller.core.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.Outbox;
import dev.hitless.policy.TenantId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A thousand tenants that always have another commit, and how many of them are let out at once. */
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
    for (int number = 0; number < 1_000; number++) {
      ask(places.computeIfAbsent(new TenantId("t" + number), queue::newPlace));
    }
  }

  @Test
  void aLongRoundTripDoesNotLimitAnOwnerThatKeepsUp() {
    assertThat(underWayAfterWavesOf(100)).isBetween(3 * NARROWEST, 5 * NARROWEST);
    assertThat(underWayAfterWavesOf(400)).isEqualTo(8 * NARROWEST);
  }

  @Test
  void theWindowNarrowsAgainWhenTheOwnerFallsBehind() {
    underWayAfterWavesOf(400);
    behind = true;

    assertThat(underWayAfterWavesOf(400)).isEqualTo(NARROWEST);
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
    assertThat(underWayAfterWavesOf(600)).isEqualTo(NARROWEST);
  }

  private int underWayAfterWavesOf(long waveMs) {
    for (int round = 0; round < 12; round++) {
      out.advanceTo(out.nowMs() + waveMs);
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
