package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.agent.LinkFinding.State;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * What is known of the far end of one link. A wrong answer or a lost carrier closes it, and only
 * the right answer opens it. Silence does neither, unless a lost carrier may have been missed.
 */
final class CablingCheck {
  private static final int CHECKS_PER_QUESTION = 3;

  /** The link is called silent when it is asked again after that many have had no answer. */
  private static final int MAX_UNANSWERED = 4;

  /** Enough for as long as it takes to call a link silent. */
  private static final int MAX_OPEN_QUESTIONS = 8;

  /** One for the carrier, and one each for the far end's entries and its opening. */
  private static final int MAX_PROMPTS_PER_CHECK = 3;

  /** Longer than a link that is whole may hold a frame. */
  private static final int CHECKS_OF_PROBATION = 16;

  final int port;
  final long expected;

  /** Of the last question, until it is answered. So no frame counts twice, or on another link. */
  private OptionalLong nonce = OptionalLong.empty();

  /** An answer to any of these shows that the link is slow rather than cut, or proves it. */
  private final Deque<Long> open = new ArrayDeque<>();

  private long lastDrain;
  private int askedSinceHeard;
  private long closedFor;
  private boolean farEndIsClosed;
  private int prompts;
  private boolean owesPrompt;
  private long expectedInstance;
  private long provenInstance;
  private State answered = State.UNKNOWN;
  private int unanswered;
  private int checksToWait;
  private boolean putOff;

  /** Until it closes for want of an answer; 0 if it never does. */
  private int checksLeft;

  /** It starts out closed if {@code lastAnswerFrom} is neither 0 nor the expected port. */
  CablingCheck(int port, long expected, long lastAnswerFrom) {
    this.port = port;
    this.expected = expected;
    closedFor = lastAnswerFrom == expected ? 0 : lastAnswerFrom;
    owesPrompt = closedFor != 0;
  }

  /**
   * The wrong port that has answered, or {@link LinkEntries#UNPROVEN}; 0 while this end is open.
   */
  long closedFor() {
    return closedFor;
  }

  boolean isWrong() {
    return closedFor != 0 && closedFor != LinkEntries.UNPROVEN;
  }

  /** Whether packets would be dropped at one end or the other, for want of an answer. */
  boolean isUnproven() {
    return closedFor == LinkEntries.UNPROVEN || (closedFor == 0 && farEndIsClosed);
  }

  /** The cable may be plugged in anywhere next, so all that it has answered is void. */
  void onCarrierLost() {
    closedFor = LinkEntries.UNPROVEN;
    answered = State.UNKNOWN;
    nonce = OptionalLong.empty();
    open.clear();
  }

  /** It was lost before, of which nobody was told. */
  void onCarrierReturned() {
    onCarrierLost();
    startOver();
  }

  /** Nobody has watched its carrier for a while, but it may well be carrying packets. */
  void putOnProbation() {
    checksLeft = CHECKS_OF_PROBATION;
  }

  /** This end could hear no answer so far, and give none. */
  void startOver() {
    if (closedFor != 0) {
      checksToWait = 0;
      unanswered = 0;
      owesPrompt = true;
    }
  }

  /** Something shows that a question may get an answer now. */
  void prompt() {
    if (prompts < MAX_PROMPTS_PER_CHECK
        && (closedFor != 0 || farEndIsClosed || state() == State.SILENT)) {
      prompts++;
      checksToWait = 0;
    }
  }

  /** Whether this end has begun to answer, or has opened, since the far end was last prompted. */
  boolean takeOwedPrompt() {
    boolean owed = owesPrompt;
    owesPrompt = false;
    return owed;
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
   * The next question waits for a survey to name the far end's instance, or else for its turn. It
   * is put off only once, so an agent that is paused again and again still asks.
   */
  void awaitSurvey() {
    checksToWait = putOff || closedFor != 0 ? checksToWait : CHECKS_PER_QUESTION;
    putOff = true;
  }

  /** Returns whether the link has just closed. */
  boolean onCheck(boolean couldHear) {
    prompts = 0;
    checksToWait = Math.max(0, checksToWait - 1);
    boolean closes = couldHear && checksLeft > 0 && --checksLeft == 0 && closedFor == 0;
    closedFor = closes ? LinkEntries.UNPROVEN : closedFor;
    return closes;
  }

  boolean isDue() {
    return checksToWait == 0;
  }

  void onAsked(long question) {
    nonce = OptionalLong.of(question);
    putOff = false;
    if (open.size() == MAX_OPEN_QUESTIONS) {
      open.removeFirst();
    }
    open.addLast(question);
    askedSinceHeard = Math.min(askedSinceHeard + 1, MAX_UNANSWERED + 1);
    unanswered = Math.min(unanswered + 1, MAX_UNANSWERED);
    boolean awaited = (answered != State.RIGHT || farEndIsClosed) && unanswered < MAX_UNANSWERED;
    checksToWait = awaited ? 1 : CHECKS_PER_QUESTION;
  }

  void take(LinkFrames.Answer answer) {
    if (!open.remove(answer.nonce())) {
      prompt();
      return;
    }
    onHeard(answer);
    if (answer.farEnd() == expected) {
      checksLeft = 0;
      owesPrompt |= closedFor != 0;
      // However slow a link is, it must open in the end.
      closedFor = closedFor == LinkEntries.UNPROVEN ? 0 : closedFor;
      farEndIsClosed = !answer.isFromAnOpenEnd();
      checksToWait = farEndIsClosed ? Math.min(checksToWait, 1) : checksToWait;
    }
    if (!nonce.equals(OptionalLong.of(answer.nonce()))) {
      return;
    }
    askedSinceHeard = 0;
    nonce = OptionalLong.empty();
    unanswered = 0;
    closedFor = answer.farEnd() == expected ? 0 : answer.farEnd();
    if (closedFor != 0) {
      answered = State.WRONG;
    } else {
      boolean isBound = expectedInstance == 0 || answer.isOf(expectedInstance);
      answered = isBound ? State.RIGHT : State.OTHER_INSTANCE;
      provenInstance = isBound ? expectedInstance : 0;
    }
  }

  /** Returns whether it is news, so that no frame counts twice. */
  boolean takeDrained(LinkFrames.Answer answer) {
    if (answer.errand().number() <= lastDrain) {
      return false;
    }
    lastDrain = answer.errand().number();
    onHeard(answer);
    return true;
  }

  private void onHeard(LinkFrames.Answer answer) {
    askedSinceHeard = answer.farEnd() == expected ? 0 : askedSinceHeard;
  }

  State state() {
    if (isWrong()) {
      return State.WRONG;
    }
    return askedSinceHeard > MAX_UNANSWERED ? State.SILENT : answered;
  }

  /** 0 unless the last answer was that of the instance which was bound at the time. */
  long provenInstance() {
    return state() == State.RIGHT ? provenInstance : 0;
  }

  LinkFinding finding() {
    return LinkFinding.newBuilder()
        .setPort(port)
        .setState(state())
        .setFarEnd(isWrong() ? closedFor : 0)
        .setExpectedInstance(state() == State.OTHER_INSTANCE ? expectedInstance : 0)
        .build();
  }
}
