package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.List;

/**
 * A machine that a file left out while a block of a wider prefix stopped it on that switch. Files
 * are forgotten, so the policy keeps this, as a rule for IP protocol 0, which no packet reaches.
 */
record Absence(SwitchId on, Prefix address) {
  Rule rule() {
    return ruleFor(address);
  }

  static boolean isNotedBy(Rule rule) {
    return rule.match().ipProto() == 0 && rule.equals(ruleFor(rule.match().ipSrc()));
  }

  private static Rule ruleFor(Prefix address) {
    var none =
        List.of(Condition.of(MatchField.IP_SRC, address), Condition.of(MatchField.IP_PROTO, 0));
    return new Rule(Compiler.LOWEST_PRIORITY_OF_BLOCKS, Match.of(none), Action.DROP);
  }
}
