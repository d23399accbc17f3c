package dev.hitless.agent.core.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RuleFlowsTest {
  @ParameterizedTest
  @EnumSource(MatchField.class)
  void everyFieldIsWrittenToAnEntryAndReadBack(MatchField field) {
    var conditions =
        new ArrayList<>(List.of(Condition.of(field, field == MatchField.IP_VERSION ? 6 : 1)));
    if (field.form() == MatchField.Form.NUMBER_OR_RANGE) {
      conditions.add(new Condition(field, 4, 7));
    }
    if (field.form() == MatchField.Form.PREFIX) {
      Stream.of("2001:db8::/32", "2001:db8::8000:0/97", "::1")
          .forEach(text -> conditions.add(Condition.of(field, Prefix.parse(text))));
    }
    for (Condition condition : conditions) {
      Match match =
          IntStream.range(0, 256)
              .boxed()
              .flatMap(it -> under(it, condition))
              .findFirst()
              .orElseThrow();
      var rule = new Rule(1, match, Action.DROP);

      assertThat(RuleFlows.read(RuleFlows.write(new TenantNumber(7), rule, 0))).isEqualTo(rule);
    }
  }

  /** Empty if that protocol has no such field. */
  private static Stream<Match> under(int ipProto, Condition condition) {
    var all = new ArrayList<>(List.of(condition));
    if (condition.field() != MatchField.IP_PROTO) {
      all.add(Condition.of(MatchField.IP_PROTO, ipProto));
    }
    if (condition.field() == MatchField.CONNECTION_END && condition.prefix().isIpv6()) {
      all.add(Condition.of(MatchField.IP_VERSION, 6));
    }
    try {
      return Stream.of(Match.of(all));
    } catch (InvalidPolicyException lacking) {
      return Stream.empty();
    }
  }
}
