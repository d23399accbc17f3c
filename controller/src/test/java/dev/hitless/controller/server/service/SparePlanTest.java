package dev.hitless.controller.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.ledger.Vacancy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SparePlanTest {
  private static final long WAIT_MS = 600_000;
  private static final Vacancy OF_C3 =
      Vacancy.newBuilder().setDead("c3").setSpare("c4").setVoters(3).build();

  private final Set<String> voters = new HashSet<>(List.of("c1", "c2", "c3"));
  private final Map<String, Long> downMs = new HashMap<>(Map.of("c3", WAIT_MS));
  private final SortedMap<String, Long> ready = new TreeMap<>(Map.of("c4", WAIT_MS));
  private final Set<String> unlisted = new HashSet<>();

  private Optional<SparePlan.Step> next(Optional<Vacancy> vacancy) {
    return new SparePlan(voters, downMs, ready, unlisted, vacancy).next();
  }

  private Optional<SparePlan.Step> nextForC3() {
    return next(Optional.of(OF_C3));
  }

  @Test
  void oneStepRemovesTheDeadVoterAndLetsTheSpareVote() {
    assertThat(next(Optional.empty())).contains(new SparePlan.Open(OF_C3));
    assertThat(nextForC3()).contains(new SparePlan.Replace("c3", "c4"));
    voters.remove("c3");
    assertThat(nextForC3()).as("if another has removed it").contains(new SparePlan.Promote("c4"));
    ready.clear();
    voters.add("c4");
    assertThat(nextForC3()).contains(new SparePlan.Close());
  }

  @Test
  void nobodyIsRemovedEarlyEvenIfAnEarlierLeaderMeantTo() {
    downMs.put("c3", WAIT_MS - 1);

    assertThat(next(Optional.empty())).isEmpty();
    assertThat(nextForC3()).contains(new SparePlan.Close());
  }

  @Test
  void norWithoutASpareThatIsReady() {
    ready.clear();

    assertThat(next(Optional.empty())).isEmpty();
    assertThat(nextForC3()).contains(new SparePlan.Close());
  }

  @Test
  void ofTwoDeadVotersTheFirstToDieGoesFirst() {
    voters.addAll(List.of("c5", "c6"));
    downMs.put("c6", WAIT_MS + 1);

    assertThat(next(Optional.empty()))
        .contains(new SparePlan.Open(OF_C3.toBuilder().setDead("c6").setVoters(5).build()));
  }

  @Test
  void aPlaceWhoseSpareHasFailedWaitsForItOrForAnother() {
    voters.remove("c3");
    ready.clear();
    assertThat(nextForC3()).isEmpty();

    unlisted.add("c4");
    assertThat(nextForC3()).contains(new SparePlan.Readmit("c4"));

    ready.put("c5", WAIT_MS);
    assertThat(nextForC3()).contains(new SparePlan.Open(OF_C3.toBuilder().setSpare("c5").build()));
  }

  @Test
  void aSpareThatABrokenOffStepHasLeftOutIsTakenBackThoughTheVoterHasReturned() {
    ready.clear();
    downMs.clear();
    unlisted.add("c4");

    assertThat(nextForC3()).contains(new SparePlan.Close());
    assertThat(next(Optional.empty())).contains(new SparePlan.Readmit("c4"));
  }

  @Test
  void aPlaceThatAnOperatorHasFilledUsesNoSpare() {
    voters.remove("c3");
    voters.add("c9");

    assertThat(nextForC3()).contains(new SparePlan.Close());
  }
}
