package dev.hitless.controller.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.VersionInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SharedDescriptionsTest {
  private static final int NO_LONGER_KEPT = 2;

  private final List<Integer> described = new ArrayList<>();
  private int turns;
  private Runnable whileWaiting = () -> {};
  private final SharedDescriptions<Integer> descriptions =
      new SharedDescriptions<>(this::awaitTurn);

  @Test
  void thousandsOfWatchersHaveEachCommitDescribedOnceAndWaitForNoTurn() {
    for (int watcher = 0; watcher < 3_000; watcher++) {
      assertThat(versionsOf(1, NO_LONGER_KEPT, 3)).containsExactly(1, 3);
    }

    assertThat(described).containsExactly(1, NO_LONGER_KEPT, 3);
    assertThat(turns).isOne();
  }

  @Test
  void aWatcherDescribesOnlyWhatThoseAheadOfItHaveLeft() {
    whileWaiting = () -> versionsOf(3, 4);

    assertThat(versionsOf(3, 4, 5)).containsExactly(3, 4, 5);
    assertThat(described).containsExactly(3, 4, 5);
  }

  private void awaitTurn() {
    turns++;
    Runnable others = whileWaiting;
    whileWaiting = () -> {};
    others.run();
  }

  private List<Integer> versionsOf(Integer... commits) {
    return descriptions
        .of(List.of(commits), missing -> missing.stream().map(this::describe).toList())
        .stream()
        .map(VersionInfo::getVersion)
        .toList();
  }

  private Optional<VersionInfo> describe(int version) {
    described.add(version);
    return Optional.of(VersionInfo.newBuilder().setVersion(version).build())
        .filter(_ -> version != NO_LONGER_KEPT);
  }
}
