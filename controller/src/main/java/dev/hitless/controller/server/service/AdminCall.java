package dev.hitless.controller.server.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.CallDeadline;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.api.RequestId;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.trust.Secrets;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Role;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.CallNote;
import dev.hitless.wire.ledger.CallState;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.peer.HandOverOrder;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * One attempt at a change that is not a commit. Of all the attempts under one request id at most
 * one takes effect, and all give the first outcome that the ledger has for it. A call without an id
 * is simply carried out. Confined to the call's thread.
 */
final class AdminCall {
  /** A change that the ledger's records can't make. */
  interface Work {
    /**
     * @param resumed whether an earlier attempt may have done some of it, or all
     */
    void run(boolean resumed);
  }

  private final ServiceContext parts;
  private final Principal caller;
  private final Optional<RequestId> id;
  private final ByteString fingerprint;
  private final Semaphore operatorsRecords;
  private ByteString salt = ByteString.EMPTY;
  private long claimedRevision;

  AdminCall(
      ServiceContext parts,
      Principal caller,
      Optional<RequestId> id,
      ByteString fingerprint,
      Semaphore operatorsRecords) {
    this.parts = parts;
    this.caller = caller;
    this.id = id;
    this.fingerprint = fingerprint;
    this.operatorsRecords = operatorsRecords;
  }

  Principal caller() {
    return caller;
  }

  /**
   * Runs the attempt unless the id has an outcome, and gives the first. A refusal is recorded too,
   * as is an answer that changed nothing: a late attempt might find something to change.
   *
   * @param attempt changes the ledger only through {@link #make} and {@link #makePart}
   */
  <A extends Message> A once(Parser<A> answers, Supplier<A> attempt) {
    if (id.isEmpty()) {
      return attempt.get();
    }
    CallState state = recorded();
    if (state.getRevision() == 0) {
      CallState.Builder outcome = outcomeOf(attempt);
      state = recorded();
      if (state.getRevision() == 0) {
        state = record(state, outcome);
      }
    }
    return replay(state, answers);
  }

  /** Returns once the change and its answer are in the ledger, or another attempt's outcome is. */
  <A extends Message> A make(AdminRecord.Builder change, A answer) {
    if (id.isPresent()) {
      change.setCall(note().setState(state().setAnswer(answer.toByteString())));
    }
    CoreAnswers.administer(parts.coreQueries(), change);
    return answer;
  }

  /** A change that more will follow. It isn't made once the id has an outcome. */
  void makePart(AdminRecord.Builder change) {
    if (id.isPresent()) {
      change.setCall(note());
    }
    CoreAnswers.administer(parts.coreQueries(), change);
  }

  /** A token's secret. Once {@link #once} has returned, it is that of the attempt that counted. */
  Supplier<String> secret() {
    String random = Secrets.generate();
    if (id.isEmpty()) {
      return () -> random;
    }
    salt = ByteString.copyFromUtf8(Secrets.hash(random));
    return () -> id.get().secret(salt);
  }

  /**
   * Nothing can stop such work once it has begun, so an attempt first has the ledger name its
   * controller. No other begins until that one has given up, or its process has ended.
   */
  void alone(Work work) {
    if (id.isEmpty()) {
      CallDeadline.requireInTime();
      work.run(false);
      return;
    }
    CallState state = recorded();
    if (!isDecided(state)) {
      state = claim(state);
    }
    if (!isDecided(state)) {
      claimedRevision = state.getRevision();
      state = record(state, outcomeOf(work, state));
    }
    replay(state, Empty.parser());
  }

  /** For the work of {@link #alone}. It is void once this attempt has ended. */
  HandOverOrder.Builder order() {
    return HandOverOrder.newBuilder()
        .setCallKey(id.map(RequestId::key).orElse(ByteString.EMPTY))
        .setCallRevision(claimedRevision);
  }

  private CallState claim(CallState read) {
    var members = parts.coreQueries().read(Ledger::ownership).members();
    Member self = members.get(parts.self());
    if (self == null) {
      throw ProblemException.askElsewhere("this controller has yet to join the others");
    }
    Member worker = read.getWorker();
    boolean free =
        worker.getName().isEmpty()
            || worker.getName().equals(self.getName())
            || members.getOrDefault(new ControllerId(worker.getName()), worker).getIncarnation()
                != worker.getIncarnation();
    CallState state = free ? record(read, state().setWorker(self)) : read;
    if (!isDecided(state) && !state.getWorker().equals(self)) {
      throw ProblemException.askLater(
          "controller %s has begun this call. If it has failed for good, see hitless cluster status, and use a new request id"
              .formatted(state.getWorker().getName()));
    }
    return state;
  }

  private CallState.Builder outcomeOf(Work work, CallState claimed) {
    boolean resumed = claimed.getRevision() > 1;
    try {
      ByteString key = id.orElseThrow().key();
      if (resumed && !parts.coreQueries().read(ledger -> ledger.calls().latestWork()).equals(key)) {
        throw ProblemException.unfinished(
            "an earlier attempt may have done it, and to go on now might undo a later change of"
                + " the controllers. See hitless cluster status, and use a new request id");
      }
      CallDeadline.requireInTime();
      CallState.Builder outcome =
          outcomeOf(
              () -> {
                work.run(resumed);
                return Empty.getDefaultInstance();
              });
      if (resumed && outcome.hasProblem()) {
        throw ProblemException.unfinished(
            "an earlier attempt may have done a part, and this one was refused: "
                + parse(Problem.parser(), outcome.getProblem()).getMessage());
      }
      return outcome;
    } catch (RuntimeException unknown) {
      record(claimed, state().setWorker(Member.getDefaultInstance()));
      throw unknown;
    }
  }

  private CallState.Builder outcomeOf(Supplier<? extends Message> attempt) {
    Problem problem;
    try {
      ByteString answer = attempt.get().toByteString();
      return state().setAnswer(answer);
    } catch (InvalidPolicyException e) {
      problem = ProblemException.invalid(String.valueOf(e.getMessage())).problem();
    } catch (ProblemException e) {
      problem = e.problem();
    }
    if (problem.getReason() == Problem.Reason.UNKNOWN) {
      throw new ProblemException(problem);
    }
    return state().setProblem(problem.toByteString());
  }

  /** A refusal names the id, which tells the client that it speaks for every attempt. */
  private <A> A replay(CallState state, Parser<A> answers) {
    if (state.hasProblem()) {
      Problem refusal = parse(Problem.parser(), state.getProblem());
      throw new ProblemException(
          refusal.toBuilder().setRequestId(id.orElseThrow().toString()).build());
    } else if (!state.hasAnswer()) {
      throw ProblemException.askLater("the ledger has no outcome for this call");
    }
    salt = state.getSalt();
    return parse(answers, state.getAnswer());
  }

  private static boolean isDecided(CallState state) {
    return state.hasAnswer() || state.hasProblem();
  }

  /** Gives what the ledger has afterwards, which is another attempt's if that came first. */
  private CallState record(CallState read, CallState.Builder next) {
    CallNote note = note().setReadRevision(read.getRevision()).setState(next).build();
    if (note.getByOperator() && !operatorsRecords.tryAcquire()) {
      throw ProblemException.askLater("too many such calls are under way");
    }
    try {
      CoreAnswers.note(parts.coreQueries(), note);
    } finally {
      operatorsRecords.release(note.getByOperator() ? 1 : 0);
    }
    return recorded();
  }

  private CallState recorded() {
    ByteString key = id.orElseThrow().key();
    CallState state = parts.coreQueries().read(ledger -> ledger.calls().find(key));
    if (state.getRevision() > 0 && !state.getFingerprint().equals(fingerprint)) {
      throw new ProblemException(
          Problem.newBuilder()
              .setReason(Problem.Reason.REQUEST_ID_REUSED)
              .setMessage("the request id belongs to another call. Use a new one")
              .setRequestId(id.orElseThrow().toString())
              .build());
    }
    return state;
  }

  private CallNote.Builder note() {
    return CallNote.newBuilder()
        .setKey(id.orElseThrow().key())
        .setByOperator(caller.role() != Role.ADMIN);
  }

  private CallState.Builder state() {
    return CallState.newBuilder().setFingerprint(fingerprint).setSalt(salt);
  }

  static <A> A parse(Parser<A> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException damaged) {
      throw new IllegalStateException("the ledger holds a note that can't be read", damaged);
    }
  }
}
