package dev.hitless.ledger.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.BoolValue;
import dev.hitless.ledger.gate.Answer;
import dev.hitless.ledger.gate.CleanStop;
import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.StopWitness;
import dev.hitless.ledger.gate.Voters;
import dev.hitless.ledger.log.transport.Transport;
import dev.hitless.wire.replication.LastState;
import dev.hitless.wire.replication.RollCallAnswer;
import dev.hitless.wire.replication.RollCallRequest;
import dev.hitless.wire.replication.StopNotice;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Leaves this member's {@link CleanStop} with its witnesses, and keeps those of others. */
final class CleanStops {
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  private final Transport transport;
  private final StopWitness witness = new StopWitness(new SecureRandom().nextLong());

  CleanStops(Transport transport) {
    this.transport = transport;
    transport.serve(Calls.STOP, notice -> completedFuture(BoolValue.of(keep(notice))));
  }

  private synchronized boolean keep(StopNotice notice) {
    return witness.onStop(notice.getName(), notice.getTicket(), fromWire(notice.getStop()));
  }

  synchronized RollCallAnswer addTo(RollCallAnswer own, RollCallRequest request) {
    Answer answer = RollCall.forGate(own);
    var reply = witness.onRollCall(request.getName(), request.getStartId(), answer.voters());
    var extended = own.toBuilder().setTicket(reply.ticket());
    reply.previousStop().map(CleanStops::toWire).ifPresent(extended::setAskersStop);
    return extended.build();
  }

  /** The witnesses, if they all have it now. */
  Optional<Set<String>> leave(Answer last, Map<String, RollCallAnswer> others) {
    List<Answer> answers = others.values().stream().map(RollCall::forGate).toList();
    Optional<CleanStop> stop = CleanStop.of(last, answers);
    if (stop.isEmpty()) {
      return Optional.empty();
    }
    var notice = StopNotice.newBuilder().setName(last.member()).setStop(toWire(stop.get()));
    for (var other : others.entrySet()) {
      if (stop.get().witnesses().contains(other.getKey())
          && !tell(other.getKey(), notice.setTicket(other.getValue().getTicket()).build())) {
        return Optional.empty();
      }
    }
    return stop.map(CleanStop::witnesses);
  }

  private boolean tell(String member, StopNotice notice) {
    return transport
        .call(member, Calls.STOP, notice, DEADLINE)
        .handle((kept, _) -> kept != null && kept.getValue())
        .join();
  }

  static CleanStop fromWire(LastState wire) {
    return new CleanStop(
        wire.getTerm(),
        new LogPosition(wire.getLastTerm(), wire.getLastIndex()),
        new Voters(Set.copyOf(wire.getVotersList()), Set.copyOf(wire.getOutgoingVotersList())),
        Set.copyOf(wire.getWitnessesList()));
  }

  private static LastState toWire(CleanStop stop) {
    return LastState.newBuilder()
        .setTerm(stop.term())
        .setLastTerm(stop.log().term())
        .setLastIndex(stop.log().index())
        .addAllVoters(stop.voters().current())
        .addAllOutgoingVoters(stop.voters().outgoing())
        .addAllWitnesses(stop.witnesses())
        .build();
  }
}
