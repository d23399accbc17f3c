package dev.hitless.controller.server.api;

import dev.hitless.wire.ledger.Caller;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** The call that this thread serves, and how much of its audit entry the ledger has taken over. */
public final class AuditedCall {
  private static final ScopedValue<AuditedCall> CURRENT = ScopedValue.newInstance();

  private final Caller caller;
  private boolean isInRecords;
  private boolean isOutcomeEntered;

  AuditedCall(String controller, String address) {
    long id = ThreadLocalRandom.current().nextLong() | 1;
    caller =
        Caller.newBuilder().setController(controller).setAddress(address).setCallId(id).build();
  }

  /** Has the ledger's records of that commit say who called. */
  public static Call withCaller(Call commit) {
    AuditedCall current = CURRENT.get();
    current.isInRecords = true;
    Call.Builder named = commit.toBuilder();
    named.getProvenanceBuilder().setCaller(current.caller);
    return named.build();
  }

  public static void onAnswer(Answer answer) {
    AuditedCall current = CURRENT.get();
    current.isOutcomeEntered = answer.getAuditedCallId() == current.id();
  }

  <T> T serve(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  long id() {
    return caller.getCallId();
  }

  /** Whether it can change nothing without a record that names its caller. */
  boolean isInRecords() {
    return isInRecords;
  }

  /** False for a repeat, whose outcome was entered under the first call. */
  boolean isOutcomeEntered() {
    return isOutcomeEntered;
  }
}
