package dev.hitless.checker.promise;

import dev.hitless.checker.history.Event.Hop;
import dev.hitless.checker.history.Event.Probe;
import dev.hitless.checker.verdict.Breach;
import dev.hitless.checker.verdict.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Says which promise was broken by a probe that no possible version explains, and shows why. */
record Diagnosis(Probe probe, List<Tenant> holders, List<Candidate> possible) {
  private static final int VERSIONS_SEARCHED_EACH_WAY = 64;
  private static final int VERSIONS_SHOWN = 4;
  private static final int HOPS_SHOWN = 8;

  void report(Verdict verdict) {
    if (holders.stream().noneMatch(this::ownsEveryHop)
        && possible.stream().noneMatch(this::crossesEveryHopsTenant)) {
      verdict.add(Breach.MIXED, "tenant isolation", () -> evidence("met another tenant's rules"));
    } else if (possible.stream().anyMatch(Candidate::wasCutShort)) {
      verdict.add(Breach.DROPPED, "no loss", () -> evidence("was lost with no fault on its path"));
    } else if (holders.stream().anyMatch(this::hitUncommittedRule)) {
      verdict.add(
          Breach.REFUSED_TOOK_EFFECT,
          "only commits take effect",
          () -> evidence("hit a rule of a request that did not commit"));
    } else {
      impossibleExplanation()
          .ifPresentOrElse(
              other ->
                  verdict.add(
                      Breach.OUT_OF_ORDER,
                      "possible version",
                      () ->
                          evidence(
                              "was handled as by version "
                                  + other.version()
                                  + ", out of its time")),
              () ->
                  verdict.add(
                      Breach.MIXED,
                      "one version per packet",
                      () -> evidence("fits no one version")));
    }
  }

  static String describe(Probe probe) {
    return "probe of %s at %s, %s, sent %s and ended %s"
        .formatted(
            probe.tenant(),
            probe.entry(),
            probe.packet(),
            Times.show(probe.sentNanos()),
            Times.show(probe.endedNanos()));
  }

  private boolean ownsEveryHop(Tenant tenant) {
    return probe.hops().stream().allMatch(hop -> hop.tenant().equals(tenant.name()));
  }

  private boolean crossesEveryHopsTenant(Candidate candidate) {
    return probe.hops().stream()
        .allMatch(
            hop -> candidate.legs().anyMatch(leg -> leg.tenant().name().equals(hop.tenant())));
  }

  private boolean hitUncommittedRule(Tenant tenant) {
    return probe.hops().stream().map(Hop::rule).anyMatch(tenant::neverCommitted);
  }

  private Optional<Candidate> impossibleExplanation() {
    for (Tenant tenant : holders) {
      int near = tenant.lineage().inForceBefore(probe.sentNanos());
      int last = Math.min(near + VERSIONS_SEARCHED_EACH_WAY, tenant.policy().version());
      Optional<Candidate> found =
          IntStream.rangeClosed(Math.max(1, near - VERSIONS_SEARCHED_EACH_WAY), last)
              .mapToObj(version -> Candidate.of(probe, tenant, version, false))
              .filter(Candidate::explains)
              .findFirst();
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  private String evidence(String what) {
    var text = new StringBuilder(describe(probe) + ", " + what + "\n  seen:");
    for (Hop hop : probe.hops().stream().limit(HOPS_SHOWN).toList()) {
      text.append("\n    ").append(hop.rule());
      text.append(hop.tenant().equals(probe.tenant()) ? "" : " of " + hop.tenant());
    }
    text.append("\n    ").append(probe.ending());
    for (Candidate candidate : possible.stream().limit(VERSIONS_SHOWN).toList()) {
      Request maker = candidate.tenant().lineage().maker(candidate.version());
      text.append(
          "\n  version %d of %s%s gives:\n%s"
              .formatted(
                  candidate.version(),
                  candidate.tenant().name(),
                  maker == null ? "" : " (" + maker + ")",
                  candidate.walk().describe("    ")));
      candidate
          .legs()
          .skip(1)
          .forEach(
              leg ->
                  text.append(
                      "\n  and then version %d of %s:\n%s"
                          .formatted(
                              leg.version(), leg.tenant().name(), leg.walk().describe("    "))));
    }
    if (possible.size() > VERSIONS_SHOWN) {
      text.append("\n  and so on up to version ").append(possible.getLast().version());
    }
    return text.toString();
  }
}
