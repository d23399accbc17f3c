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
 * A machine that a file left out while a block that doesn't name its address stopped it on that
 * switch. Files are forgotten, so the policy keeps this, as a rule for IP protocol 0, which no
 * packet reaches.
 *
 * @param port {@link Match#ANY} unless a block names it
 */
record Absence(SwitchId on, int port, Prefix address) {
  static Absence notedBy(SwitchId on, Rule rule) {
    return new Absence(on, rule.match().inPort(), rule.match().ipSrc());
  }

  Rule rule() {
    return ruleFor(port, address);
  }

  static boolean isNotedBy(Rule rule) {
    return rule.match().ipProto() == 0
        && rule.equals(ruleFor(rule.match().inPort(), rule.match().ipSrc()));
  }

  private static Rule ruleFor(int port, Prefix address) {
    Match none =
        Match.of(
            List.of(
                Condition.of(MatchField.IP_SRC, address), Condition.of(MatchField.IP_PROTO, 0)));
    return new Rule(
        Compiler.LOWEST_PRIORITY_OF_BLOCKS,
        port == Match.ANY ? none : none.and(List.of(Condition.of(MatchField.IN_PORT, port))),
        Action.DROP);
  }
}
