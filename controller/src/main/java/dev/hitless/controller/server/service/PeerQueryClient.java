package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.stream.PeerStreams;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.protocol.Problems;
import dev.hitless.wire.peer.PeerQueriesGrpc;
import dev.hitless.wire.peer.PeerQueriesGrpc.PeerQueriesBlockingStub;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Asks other controllers for their {@link LocalQueries}. */
final class PeerQueryClient {
  private static final Duration GLANCE_PATIENCE = Duration.ofSeconds(2);

  private final PeerStreams peers;

  PeerQueryClient(PeerStreams peers) {
    this.peers = peers;
  }

  <A> A ask(ControllerId id, Duration patience, Function<PeerQueriesBlockingStub, A> query) {
    Channel channel = peers.channelTo(id).orElseThrow(() -> unreachable(id));
    try {
      return query.apply(PeerQueriesGrpc.newBlockingStub(channel).withDeadlineAfter(patience));
    } catch (StatusRuntimeException e) {
      throw Problems.in(e).map(ProblemException::new).orElseGet(() -> unreachable(id));
    }
  }

  /** Empty for each that didn't answer. */
  <A> SortedMap<ControllerId, Optional<A>> askAll(Function<PeerQueriesBlockingStub, A> query) {
    return askAll(GLANCE_PATIENCE, query);
  }

  <A> SortedMap<ControllerId, Optional<A>> askAll(
      Duration patience, Function<PeerQueriesBlockingStub, A> query) {
    var answers = new TreeMap<ControllerId, Optional<A>>();
    for (ControllerId id : peers.others()) {
      try {
        answers.put(id, Optional.of(ask(id, patience, query)));
      } catch (ProblemException _) {
        answers.put(id, Optional.empty());
      }
    }
    return answers;
  }

  private static ProblemException unreachable(ControllerId id) {
    return ProblemException.askElsewhere("controller " + id + " can't be reached from here");
  }
}
