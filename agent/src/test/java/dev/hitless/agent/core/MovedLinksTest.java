package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.LINK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.LinkFrames.FabricWord;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an agent that hears no controller learns from its neighbour's. */
class MovedLinksTest extends UnprovenLinksTest {
  private static final long HERE = new Port(new SwitchId("leaf-1"), LINK).address();

  @Test
  void anAgentThatMissedAMoveWithinItsNeighbourOpensTheLinkOnTheFarAgentsWord() {
    missTheMoveTo(WRONG);
    assertThat(frames()).map(PortFrame::bytes).anyMatch(FabricWord::isAskedFor);

    arrive(new FabricWord(WRONG.address(), HERE, 1, 8).frame());
    assertClosed();
    answerFrom(WRONG, INSTANCE);
    assertOpen();

    restart();
    pass(3);
    answerFrom(WRONG, INSTANCE);
    assertOpen();
  }

  @Test
  void noWordCountsThatIsOlderOrIsOfOtherPorts() {
    missTheMoveTo(WRONG);

    for (FabricWord word :
        List.of(
            new FabricWord(WRONG.address(), HERE, 1, 7),
            new FabricWord(WRONG.address(), HERE + 1, 1, 8),
            new FabricWord(WRONG.address() + 1, HERE, 1, 8))) {
      arrive(word.frame());
      pass(1);
      answerFrom(WRONG, INSTANCE);
      assertClosed();
    }
  }

  @Test
  void norDoesOneFromAnotherSwitch() {
    var elsewhere = new Port(new SwitchId("spine-2"), 1);
    missTheMoveTo(elsewhere);

    arrive(new FabricWord(elsewhere.address(), HERE, 1, 8).frame());
    pass(1);
    answerFrom(elsewhere, INSTANCE);

    assertClosed();
  }

  @Test
  void anAgentTellsWhatItsLastSurveySaidOfTheLink() {
    agent.ask(survey(2, RIGHT).setMark(Mark.newBuilder().setEpoch(1).setPosition(7)));

    arrive(FabricWord.request());

    assertThat(FabricWord.in(frames().getLast().bytes()))
        .hasValue(new FabricWord(HERE, RIGHT.address(), 1, 7));
  }

  private void missTheMoveTo(Port farEnd) {
    agent.ask(survey(2, RIGHT).setMark(Mark.newBuilder().setEpoch(1).setPosition(7)));
    restart();
    pass(3);
    answerFrom(farEnd, INSTANCE);
    pass(3);
    assertClosed();
  }
}
