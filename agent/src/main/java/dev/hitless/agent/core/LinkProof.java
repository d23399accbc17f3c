package dev.hitless.agent.core;

import dev.hitless.agent.pipeline.LinkFrames;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.agent.LinkFinding.State;
import java.util.OptionalLong;

/** What is known of the far end of one link. Only an answer closes it, or opens it again. */
final class LinkProof {
  private static final int CHECKS_PER_QUESTION = 3;

  /** The link is called silent when it is asked again after that many have had no answer. */
  private static final int MAX_UNANSWERED = 4;

  final int port;
  final long expected;

  /** Of the last question, until it is answered. So no frame counts twice, or on another link. */
  private OptionalLong nonce = OptionalLong.empty();

  private long wrongFarEnd;
  private long expectedInstance;
  private long provenInstance;
  private State answered = State.UNKNOWN;
  private int unanswered;
  private int checksToWait;

  /** It starts out closed if {@code lastAnswerFrom} is neither 0 nor the expected port. */
  LinkProof(int port, long expected, long lastAnswerFrom) {
    this.port = port;
    this.expected = expected;
    wrongFarEnd = lastAnswerFrom == expected ? 0 : lastAnswerFrom;
  }

  /** 0 while the link is open. */
  long wrongFarEnd() {
    return wrongFarEnd;
  }

  /** An answer that is on its way may be from before that instance was bound, and is void. */
  void expectInstance(long instance) {
    if (instance != expectedInstance) {
      expectedInstance = instance;
      answered = answered == State.OTHER_INSTANCE ? State.RIGHT : answered;
      nonce = OptionalLong.empty();
      checksToWait = 0;
    }
  }

  /**
   * The fabric may have changed while no agent ran, so that the right answer would close the link.
   * The first question waits for a survey to name the far end's instance, or else for its turn.
   */
  void awaitSurvey() {
    checksToWait = CHECKS_PER_QUESTION;
  }

  void onCheck() {
    checksToWait = Math.max(0, checksToWait - 1);
  }

  boolean isDue() {
    return checksToWait == 0;
  }

  void onAsked(long question) {
    nonce = OptionalLong.of(question);
    unanswered = Math.min(unanswered + 1, MAX_UNANSWERED + 1);
    boolean awaited = answered != State.RIGHT && unanswered < MAX_UNANSWERED;
    checksToWait = awaited ? 1 : CHECKS_PER_QUESTION;
  }

  /** Returns whether it answers the last question. */
  boolean take(LinkFrames.Answer answer) {
    if (!nonce.equals(OptionalLong.of(answer.nonce()))) {
      return false;
    }
    nonce = OptionalLong.empty();
    unanswered = 0;
    wrongFarEnd = answer.farEnd() == expected ? 0 : answer.farEnd();
    if (wrongFarEnd != 0) {
      answered = State.WRONG;
    } else {
      boolean isBound = expectedInstance == 0 || answer.isOf(expectedInstance);
      answered = isBound ? State.RIGHT : State.OTHER_INSTANCE;
      provenInstance = isBound ? expectedInstance : 0;
    }
    return true;
  }

  State state() {
    if (wrongFarEnd != 0) {
      return State.WRONG;
    }
    return unanswered > MAX_UNANSWERED ? State.SILENT : answered;
  }

  /** 0 unless the last answer was that of the instance which was bound at the time. */
  long provenInstance() {
    return state() == State.RIGHT ? provenInstance : 0;
  }

  LinkFinding finding() {
    return LinkFinding.newBuilder()
        .setPort(port)
        .setState(state())
        .setFarEnd(wrongFarEnd)
        .setExpectedInstance(state() == State.OTHER_INSTANCE ? expectedInstance : 0)
        .build();
  }
}
