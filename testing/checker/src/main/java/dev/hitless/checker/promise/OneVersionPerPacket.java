package dev.hitless.checker.promise;

import dev.hitless.checker.history.Event.Probe;
import dev.hitless.checker.verdict.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 1, and the probes of promise 4: all that happens to a packet is what one committed
 * version gives, and that version was possible at the time. Tags play no part in it. One that
 * crosses to a peer meets one version of each tenant.
 */
final class OneVersionPerPacket {
  private final Excuses excuses;
  private final Crossings crossings;
  private final Verdict verdict;
  private final EdgeOrder edgeOrder = new EdgeOrder();
  private final Map<String, Replies> replies = new HashMap<>();
  private long probes;
  private long excused;

  OneVersionPerPacket(Excuses excuses, Crossings crossings, Verdict verdict) {
    this.crossings = crossings;
    this.excuses = excuses;
    this.verdict = verdict;
  }

  /** A packet belongs to whoever holds its attachment, which may be any one of the holders. */
  void check(Probe probe, List<Tenant> holders) {
    probes++;
    List<Candidate> possible = candidates(probe, holders);
    List<Candidate> explaining = possible.stream().filter(Candidate::explains).toList();
    if (explaining.isEmpty()) {
      if (isExcused(possible)) {
        excused++;
      } else {
        new Diagnosis(probe, holders, possible).report(verdict);
      }
    } else if (explaining.getFirst().tenant() == explaining.getLast().tenant()
        && !isExcused(possible)) {
      // Left out otherwise: a fault's doing can look like a later version's by chance.
      edgeOrder.add(explaining);
    }
  }

  /** Call after the last probe. */
  void finish() {
    edgeOrder.check(verdict);
    verdict.countProbes(probes, excused);
  }

  private List<Candidate> candidates(Probe probe, List<Tenant> holders) {
    var candidates = new ArrayList<Candidate>();
    boolean mayBeVacant = true;
    for (Tenant tenant : holders) {
      int oldest = tenant.lineage().inForceBefore(probe.sentNanos(), probe.entry().switchId());
      int newest = tenant.lineage().newestPossibleAt(probe.endedNanos());
      boolean mayLackIt = false;
      List<Boolean> isReply =
          replies
              .computeIfAbsent(tenant.name(), _ -> new Replies(tenant, excuses.facts()))
              .possibleFor(probe);
      for (int version = oldest; version <= newest; version++) {
        for (boolean reply : isReply) {
          candidates.addAll(crossings.continuing(Candidate.of(probe, tenant, version, reply)));
        }
        mayLackIt |= !candidates.getLast().admits();
      }
      mayBeVacant &= mayLackIt;
    }
    if (!mayBeVacant) {
      candidates.removeIf(candidate -> !candidate.admits());
    }
    return candidates;
  }

  private boolean isExcused(List<Candidate> possible) {
    for (Candidate candidate : possible) {
      Probe probe = candidate.probe();
      for (Candidate leg = candidate; leg != null; leg = leg.onward()) {
        if (excuses.forAnything(probe, leg.tenant(), leg.walk())
            || (candidate.wasCutShort() && excuses.forLoss(probe, leg.walk()))) {
          return true;
        }
      }
    }
    return false;
  }
}
