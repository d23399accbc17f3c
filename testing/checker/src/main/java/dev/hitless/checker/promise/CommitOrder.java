package dev.hitless.checker.promise;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.Event.Outcome;
import dev.hitless.checker.promise.Request.Word;
import dev.hitless.checker.verdict.Breach;
import dev.hitless.checker.verdict.Verdict;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Promises 2 and 3, as far as the answers show them: an acknowledged commit stays committed, a
 * refused one stays refused, and versions count up one by one in an order that real time allows.
 */
final class CommitOrder {
  private final Dossier dossier;
  private final Collection<Request> requests;
  private final Verdict verdict;
  private final int loadedVersion;
  private final NavigableMap<Integer, Request> makers = new TreeMap<>();

  CommitOrder(Dossier dossier, Collection<Request> requests, Verdict verdict) {
    this.dossier = dossier;
    this.requests = requests;
    this.verdict = verdict;
    loadedVersion = dossier.all(Event.Loaded.class).isEmpty() ? 0 : 1;
  }

  Lineage check() {
    for (Request request : requests) {
      verdict.countCommit(request.committed(), request.refused() && !request.committed());
      request.first(Outcome::committed).ifPresent(word -> place(request, word));
    }
    var lineage = new Lineage(loadedVersion, makers, dossier.all(Event.InForceElsewhere.class));
    for (int version = loadedVersion + 1; version <= lineage.lastVersion(); version++) {
      checkPlace(version, lineage);
    }
    dossier.all(Event.VersionRead.class).forEach(read -> checkRead(read, lineage));
    return lineage;
  }

  private void place(Request request, Word acknowledgement) {
    checkOneOutcome(request, acknowledgement);
    long version = acknowledgement.version();
    if (version <= loadedVersion) {
      verdict.add(
          Breach.LOST_COMMIT, "unique versions", () -> request + " repeats a loaded version");
    } else if (version > loadedVersion + requests.size()) {
      verdict.add(Breach.OUT_OF_ORDER, "gapless versions", () -> request + " skips versions");
    } else if (makers.put((int) version, request) instanceof Request other) {
      verdict.add(Breach.LOST_COMMIT, "unique versions", () -> other + "\n  and " + request);
    }
  }

  private void checkOneOutcome(Request request, Word acknowledgement) {
    for (Word word : request.words()) {
      boolean later = word.nanos() > acknowledgement.nanos();
      if (word.outcome().committed() && word.version() != acknowledgement.version()) {
        verdict.add(Breach.OUT_OF_ORDER, "one version per request", request::toString);
      } else if (word.outcome() == Outcome.REFUSED && !later) {
        verdict.add(Breach.REFUSED_TOOK_EFFECT, "refusals are final", request::toString);
      } else if (later
          && (word.outcome() == Outcome.REFUSED || word.outcome() == Outcome.NOT_FOUND)) {
        verdict.add(Breach.LOST_COMMIT, "acknowledged commits survive", request::toString);
      } else {
        continue;
      }
      return;
    }
  }

  private void checkPlace(int version, Lineage lineage) {
    Request maker = lineage.maker(version);
    if (maker == null) {
      unexplained(version);
    } else if (maker.firstNanos(Outcome::committed) < lineage.possibleFrom(version)) {
      verdict.add(
          Breach.OUT_OF_ORDER,
          "real-time order",
          () -> maker + ", before an earlier version's request was even submitted");
    }
  }

  private void checkRead(Event.VersionRead read, Lineage lineage) {
    int oldest = lineage.committedBefore(read.askedNanos());
    String seen =
        "%s was at version %d at %s"
            .formatted(dossier.tenant(), read.version(), Times.show(read.answeredNanos()));
    if (read.version() < oldest) {
      verdict.add(
          Breach.LOST_COMMIT,
          "acknowledged commits survive",
          () -> seen + ", after version " + oldest + " was acknowledged");
    } else if (read.version() > lineage.lastVersion()) {
      unexplained(read.version());
    } else if (read.version() > lineage.newestPossibleAt(read.answeredNanos())) {
      verdict.add(Breach.OUT_OF_ORDER, "real-time order", () -> seen + ", before it was submitted");
    }
  }

  /** If a request that supposedly didn't commit exists, it is the likely source. */
  private void unexplained(long version) {
    var suspects = requests.stream().filter(request -> !request.committed()).limit(3).toList();
    verdict.add(
        suspects.isEmpty() ? Breach.OUT_OF_ORDER : Breach.REFUSED_TOOK_EFFECT,
        "gapless versions",
        () ->
            "no committed request made version %d of %s. Not committed: %s"
                .formatted(version, dossier.tenant(), suspects));
  }
}
