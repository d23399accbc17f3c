package dev.hitless.checker.history;

import static dev.hitless.checker.Scene.ARRIVE;
import static dev.hitless.checker.Scene.ARRIVE_MARKED;
import static dev.hitless.checker.Scene.FABRIC;
import static dev.hitless.checker.Scene.GO_NORTH;
import static dev.hitless.checker.Scene.IN;
import static dev.hitless.checker.Scene.MOVE_BACK;
import static dev.hitless.checker.Scene.MOVE_SOUTH;
import static dev.hitless.checker.Scene.OUT;
import static dev.hitless.checker.Scene.PACKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.checker.Checker;
import dev.hitless.checker.model.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskHistoryTest {
  private static final List<Event.Hop> HOPS = List.of(new Event.Hop("acme", GO_NORTH));
  private static final List<Event> EVENTS =
      List.of(
          new Event.Loaded(MOVE_BACK),
          new Event.Submitted("a", 1L << 60, MOVE_SOUTH, Event.Expectation.EITHER, 1),
          new Event.Submitted(
              "b",
              -2,
              new Change("x", false, List.of(), List.of(), "bad"),
              Event.Expectation.REFUSE,
              -1),
          new Event.Answered("acme", "a", 3, Event.Outcome.REFUSED, 4, "TABLE_FULL"),
          new Event.InForceElsewhere("acme", 3, 4, List.of("east", "west")),
          new Event.LookedUp("acme", "a", 5, Event.Outcome.NOT_FOUND, 6),
          new Event.VersionRead("acme", 7, 8, 9),
          new Event.Probe("acme", IN, PACKET, 1, 2, true, HOPS, new Ending.Delivered(OUT, 7)),
          new Event.Probe(
              "acme",
              IN,
              PACKET,
              1,
              2,
              true,
              HOPS,
              new Ending.Dropped("north", Ending.Cause.NO_MATCH)),
          new Event.Probe("acme", IN, PACKET, 1, 2, false, List.of(), new Ending.Lost()),
          new Event.Outage("west", 10, Event.Outage.Kind.PAUSED, 11, 12),
          new Event.Corrupted("west", "acme", 13, 14),
          new Event.TableChanged(
              "east", "acme", 15, 3, List.of(ARRIVE), List.of(ARRIVE_MARKED, OUT)),
          new Event.AgentAccepted("west", 16, 17, true),
          new Event.FinalTable("west", "acme", List.of(IN, GO_NORTH), 18),
          new Event.TablesRead("west"));

  @TempDir Path folder;

  @BeforeEach
  void recordEveryKindOfEvent() throws IOException {
    try (var history = DiskHistory.create(folder, FABRIC)) {
      EVENTS.forEach(history::record);
    }
  }

  @Test
  void everythingComesBackAsItWasRecorded() throws IOException {
    History history = DiskHistory.read(folder);
    assertThat(history.fabric().capacities()).isEqualTo(FABRIC.capacities());
    assertThat(history.fabric().links()).isEqualTo(FABRIC.links());
    assertThat(
            IntStream.range(0, history.parts())
                .boxed()
                .flatMap(part -> history.part(part).stream()))
        .containsExactlyInAnyOrderElementsOf(EVENTS);
  }

  @Test
  void aHistoryThatWasCutOffGivesNoVerdict() throws IOException {
    Path file = folder.resolve("events-007.gz");
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 3));
    assertThatThrownBy(() -> Checker.check(DiskHistory.read(folder)))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("events-007.gz");
  }
}
