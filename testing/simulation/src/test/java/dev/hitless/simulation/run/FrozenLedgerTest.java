package dev.hitless.simulation.run;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a replica makes of a record is a format. Never record a released level's logs again. */
class FrozenLedgerTest {
  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9, 10, 11, 12, 13, 14})
  void theLogsOfAReleasedLevelGiveTheStoresThatItsOwnReleaseMade(int level) throws IOException {
    List<RecordedLogs.Log> logs =
        RecordedLogs.read(
            requireNonNull(getClass().getResourceAsStream("/level-" + level + "-logs.gz")));

    assertThat(logs).isNotEmpty();
    assertThat(
            logs.stream()
                .filter(log -> RecordedLogs.checksumAfter(log.records()) != log.checksum())
                .map(RecordedLogs.Log::seed))
        .as("logs that now give another store. Put the change behind a Feature of a new level")
        .isEmpty();
  }
}
