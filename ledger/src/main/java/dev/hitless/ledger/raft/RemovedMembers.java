package dev.hitless.ledger.raft;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The members that were removed last, each with the index of the log at that time. They are noted
 * in the list of members, so that a change and its note are one entry.
 */
record RemovedMembers(Map<String, Long> indexes) {
  private static final int MAX_NOTED = 16;

  static RemovedMembers parse(String note) {
    return new RemovedMembers(
        note.lines()
            .map(line -> line.split(" ", 2))
            .collect(toUnmodifiableMap(words -> words[1], words -> Long.parseLong(words[0]))));
  }

  /** Zero if none is noted. */
  long indexOf(String name) {
    return indexes.getOrDefault(name, 0L);
  }

  /** Likewise, but no earlier than a removal of it that may have been pushed out of the note. */
  long latestPossibleOf(String name) {
    return indexes.getOrDefault(
        name, indexes.size() < MAX_NOTED ? 0L : Collections.min(indexes.values()));
  }

  RemovedMembers with(String name, long index) {
    var next = new HashMap<>(indexes);
    next.put(name, index);
    return new RemovedMembers(next);
  }

  String toNote() {
    return indexes.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_NOTED)
        .map(removal -> removal.getValue() + " " + removal.getKey())
        .collect(joining("\n"));
  }
}
