package dev.hitless.simulation.run;

import java.util.Optional;
import java.util.stream.Stream;

/** What a run is narrowed to: one kind of trial, one ending of the storm, or both. */
record Selection(Optional<Trial> trial, Optional<Finale.Kind> finale) {
  Stream<Trial> trialsOf(long seed) {
    return trial
        .map(Stream::of)
        .orElseGet(() -> Stream.of(Trial.values()))
        .filter(each -> each.isPartOf(seed));
  }

  boolean isEverything() {
    return trial.isEmpty() && finale.isEmpty();
  }

  /** The options that select it, each after a space. */
  String options() {
    return trial.map(only -> " --trial " + only).orElse("")
        + finale.map(kind -> " --finale " + kind).orElse("");
  }
}
