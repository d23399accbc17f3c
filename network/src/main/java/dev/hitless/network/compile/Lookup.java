package dev.hitless.network.compile;

import static dev.hitless.policy.Match.ANY;

import dev.hitless.policy.Action;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import java.util.Optional;

/**
 * Where a switch looks an address up, among entries of which the longest prefix counts.
 *
 * @param port the one by which a source enters, and else {@link Match#ANY}
 */
record Lookup(Kind kind, IpVersion version, int stage, int port) {
  enum Kind {
    SOURCE_GROUPS,
    TARGET_GROUPS,
    WAY_ON
  }

  static Lookup ofWaysOn(IpVersion version) {
    return new Lookup(Kind.WAY_ON, version, StagePlan.LAST_STAGE, ANY);
  }

  /** Empty if the rule is no entry of a lookup. */
  static Optional<Lookup> of(Rule rule) {
    Match match = rule.match();
    if (match.stage() == ANY) {
      return Optional.empty();
    }
    Kind kind = match.inPort() == ANY ? Kind.TARGET_GROUPS : Kind.SOURCE_GROUPS;
    Lookup lookup =
        match.stage() == StagePlan.LAST_STAGE
            ? ofWaysOn(match.version())
            : new Lookup(kind, match.version(), match.stage(), match.inPort());
    return Optional.of(lookup)
        .filter(it -> it.entry(it.prefixOf(rule), rule.action()).equals(rule));
  }

  Prefix prefixOf(Rule entry) {
    return kind == Kind.SOURCE_GROUPS ? entry.match().ipSrc() : entry.match().ipDst();
  }

  Rule entry(Prefix prefix, Action action) {
    int priority =
        switch (kind) {
          case SOURCE_GROUPS -> Priorities.SOURCE_GROUPS + prefix.length();
          case TARGET_GROUPS -> Priorities.DESTINATION_GROUPS + prefix.length();
          case WAY_ON -> GroupRules.allowedPriority(prefix);
        };
    Match match =
        kind == Kind.SOURCE_GROUPS
            ? GroupRules.between(port, prefix, Prefix.ANY)
            : GroupRules.between(ANY, Prefix.ANY, prefix);
    return new Rule(priority, GroupRules.at(stage, match).in(version), action);
  }
}
