package dev.hitless.agent.core.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a network file's own lookups of errors change what release 0.10.0 did with fragments. */
class FragmentFlowsTest {
  private static final Condition STAGE = Condition.of(MatchField.STAGE, 0);
  private static final Condition REPLY = Condition.of(MatchField.REPLY, 1);
  private static final Match ERRORS =
      Match.of(
          List.of(Condition.of(MatchField.IN_PORT, 1), STAGE, Condition.of(MatchField.RELATED, 1)));
  private static final Rule LOOKUP = new Rule(1232, ERRORS.and(List.of(REPLY)), Action.DROP);
  private static final Rule TURNING =
      new Rule(
          1100,
          Match.of(List.of(STAGE, REPLY)),
          new Action.NextStage(
              Action.NextStage.HIGHEST, Action.NextStage.KEEP, Action.NextStage.KEEP, true));

  @Test
  void aFilesLookupOfErrorsKeepsNoFragmentFromPassing() {
    assertThat(FragmentFlows.mayPassUntracked(Slice.of(TURNING, LOOKUP))).isTrue();
  }

  @Test
  void suchARuleWithoutAFileDoes() {
    assertThat(FragmentFlows.mayPassUntracked(Slice.of(LOOKUP))).isFalse();
  }

  @Test
  void soDoesATenantsOwnRuleForErrorsBesideAFile() {
    var own = new Rule(1500, ERRORS, Action.DROP);

    assertThat(FragmentFlows.mayPassUntracked(Slice.of(TURNING, own))).isFalse();
  }
}
