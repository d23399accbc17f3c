package dev.hitless.agent.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.wire.agent.Order;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a switch's mark can show a ledger that it has lost what a survey brought. */
class FirstSurveyTest {
  private final Order.Builder survey = Examples.survey(1, Rig.CAPACITY);

  @Test
  void aGuardThatCameWhileNoAgentRanLeavesItsMark() {
    survey
        .getSurveyBuilder()
        .getGuardsBuilder()
        .addGuardsBuilder()
        .setName("smb")
        .addDenyBuilder()
        .setIpProto(6);

    assertThat(leavesItsMark()).isTrue();
  }

  @Test
  void soDoesTheRemovalOfALink() {
    survey.getSurveyBuilder().clearLinkPorts();

    assertThat(leavesItsMark()).isTrue();
  }

  @Test
  void oneThatChangesNothingLeavesNone() {
    assertThat(leavesItsMark()).isFalse();
  }

  private boolean leavesItsMark() {
    var rig = new Rig();
    rig.serving().die();
    survey.getMarkBuilder().setEpoch(1).setPosition(9);
    rig.starting().ask(survey);
    return MarkEntry.among(List.copyOf(rig.flows())).getPosition() == 9;
  }
}
