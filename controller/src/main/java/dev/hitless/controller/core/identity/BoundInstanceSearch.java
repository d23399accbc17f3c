package dev.hitless.controller.core.identity;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.PeerRoutes;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.peer.HolderQuery;
import dev.hitless.wire.peer.HolderState;
import dev.hitless.wire.peer.PeerMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Asks every controller whether the instance that holds a switch's binding is still alive. It may
 * reach quite other controllers than the one that wants its place.
 */
final class BoundInstanceSearch {
  /** What a rebooted switch loses if its old stream is still open. It must forward within 5 s. */
  static final long ECHO_TIMEOUT_MS = 1_200;

  /** And what it loses if a controller has just gone down. */
  private static final long PEER_TIMEOUT_MS = 400;

  private static final long ASK_AGAIN_MS = 100;

  private static final class Search {
    final HolderQuery query;
    final Consumer<Boolean> then;
    final long begunMs;
    final SortedSet<ControllerId> silent;
    final SortedSet<ControllerId> asking = new TreeSet<>();
    long askedMs;

    Search(HolderQuery query, SortedSet<ControllerId> all, long nowMs, Consumer<Boolean> then) {
      this.query = query;
      this.then = then;
      silent = all;
      begunMs = nowMs;
    }
  }

  private final LedgerReplica replica;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private final StreamPings streamPings;
  private final Function<HolderQuery, Optional<StreamId>> streamOf;
  private final Map<Long, Search> searches = new LinkedHashMap<>();
  private long lastId;

  BoundInstanceSearch(
      LedgerReplica replica,
      PeerMessenger peerMessenger,
      Outbox out,
      StreamPings streamPings,
      Function<HolderQuery, Optional<StreamId>> streamOf) {
    this.replica = replica;
    this.peerMessenger = peerMessenger;
    this.out = out;
    this.streamPings = streamPings;
    this.streamOf = streamOf;
  }

  /** Tells, once, whether some controller has had an echo from it since now. */
  void begin(SwitchId switchId, long instance, Consumer<Boolean> then) {
    var query = HolderQuery.newBuilder().setSwitch(switchId.value()).setInstance(instance).build();
    var all = new TreeSet<>(replica.ledger().ownership().members().keySet());
    all.add(replica.self());
    var search = new Search(query, all, out.nowMs(), then);
    searches.put(++lastId, search);
    ask(lastId, search);
  }

  private void ask(long id, Search search) {
    search.askedMs = out.nowMs();
    var message =
        PeerMessage.newBuilder()
            .setCallId(id)
            .setIncarnation(replica.incarnation())
            .setHolderQuery(search.query);
    search.silent.forEach(controller -> peerMessenger.send(controller, message));
  }

  void onQuery(ControllerId from, PeerMessage query) {
    Consumer<HolderState> answer =
        state -> peerMessenger.send(from, query.toBuilder().setHolderState(state));
    Optional<StreamId> stream = streamOf.apply(query.getHolderQuery());
    answer.accept(stream.isPresent() ? HolderState.ASKING : HolderState.GONE);
    stream.ifPresent(
        open ->
            streamPings.send(
                open,
                ECHO_TIMEOUT_MS,
                alive -> answer.accept(alive ? HolderState.ALIVE : HolderState.GONE)));
  }

  void onState(ControllerId from, PeerMessage answer) {
    Search search = searches.get(answer.getCallId());
    if (search == null || answer.getIncarnation() != replica.incarnation()) {
      return;
    }
    boolean isFirst = search.silent.remove(from);
    if (answer.getHolderState() != HolderState.ASKING) {
      search.asking.remove(from);
    } else if (isFirst) {
      search.asking.add(from);
    }
    boolean alive = answer.getHolderState() == HolderState.ALIVE;
    var routes = new PeerRoutes(replica.self(), replica.verdict());
    if (alive || (search.asking.isEmpty() && search.silent.stream().allMatch(routes::isGone))) {
      searches.remove(answer.getCallId());
      search.then.accept(alive);
    }
  }

  void expire() {
    for (var entry : List.copyOf(searches.entrySet())) {
      Search search = entry.getValue();
      long allowedMs = PEER_TIMEOUT_MS + (search.asking.isEmpty() ? 0 : ECHO_TIMEOUT_MS);
      if (out.nowMs() - search.begunMs > allowedMs + replica.lagMs()) {
        searches.remove(entry.getKey());
        search.then.accept(false);
      } else if (out.nowMs() - search.askedMs > ASK_AGAIN_MS) {
        ask(entry.getKey(), search);
      }
    }
  }
}
