package dev.hitless.policy;

import static dev.hitless.policy.Action.NextStage.KEEP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagesTest {
  private static Match at(int stage, Condition... more) {
    return Match.of(List.of(more)).and(List.of(Condition.of(MatchField.STAGE, stage)));
  }

  private static boolean areAmbiguous(List<Rule> rules) {
    Slice slice = Slice.of(rules);
    return Ambiguity.find(slice, slice, new WorkBudget(Validation.MAX_STEPS)).isPresent();
  }

  @Test
  void aRuleThatLeadsOnIsStoredWholeAndReplacedByItsIdentity() {
    var first = new Rule(5, at(0), new Action.NextStage(48, KEEP, Groups.of(63, 127)));
    var second = new Rule(5, at(0), new Action.NextStage(48, Groups.of(0), KEEP));
    Slice stored = Slice.fromBytes(ByteBuffer.wrap(Slice.of(first).toBytes())).requireWellFormed();

    assertThat(stored.rules()).containsExactly(first);
    assertThat(stored.with(Slice.of(second)).rules()).containsExactly(second);
    assertThat(stored.minus(Slice.of(second)).rules()).containsExactly(first);
  }

  @Test
  void noRuleCanLeadBackToItself() {
    for (Match match : List.of(Match.ALL, at(3), at(4))) {
      assertThatThrownBy(() -> new Rule(5, match, new Action.NextStage(3, KEEP, KEEP)))
          .hasMessageContaining("must match a stage below");
    }
  }

  @Test
  void stagesKeepRulesApartButGroupsDoNot() {
    var onward = new Action.Output(49, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
    var dropping = new Rule(5, at(1, Condition.of(MatchField.SRC_GROUP, 1)), Action.DROP);

    assertThat(areAmbiguous(List.of(dropping, new Rule(5, at(2), onward)))).isFalse();
    assertThat(
            areAmbiguous(
                List.of(
                    dropping, new Rule(5, at(1, Condition.of(MatchField.SRC_GROUP, 2)), onward))))
        .isTrue();
  }

  @Test
  void rulesThatGiveOnePacketDifferentGroupsAreAmbiguous() {
    for (int count : List.of(1, 100)) {
      var rules = new ArrayList<Rule>();
      for (int host = 0; host < count; host++) {
        rules.add(
            new Rule(
                5,
                at(0, Condition.of(MatchField.IP_SRC, host)),
                new Action.NextStage(1, Groups.of(host), KEEP)));
      }
      Match narrower = at(0, Condition.of(MatchField.IP_SRC, 0), Condition.of(MatchField.DSCP, 1));
      rules.add(new Rule(5, narrower, new Action.NextStage(1, Groups.of(0), KEEP)));
      assertThat(areAmbiguous(rules)).isFalse();

      rules.add(new Rule(5, narrower, new Action.NextStage(1, Groups.of(64), KEEP)));
      assertThat(areAmbiguous(rules)).isTrue();
    }
  }
}
