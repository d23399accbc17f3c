package dev.hitless.controller.core.identity;

import static java.util.Comparator.comparing;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.identity.AgentClaim.State;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.SwitchBinding;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Admit;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.TurnAway;
import dev.hitless.wire.ledger.BindingChange.Kind;
import dev.hitless.wire.peer.HolderQuery;
import dev.hitless.wire.peer.PeerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the agents' streams and {@code AgentSessions}, which hears only of those whose
 * switch is the one that the ledger binds to its id.
 *
 * <p>Another instance with the right datapath id is a rebooted switch if the bound one is dead, and
 * a clone if both are alive. "Both" takes an echo from the bound one and then one from the
 * newcomer, because the newcomer's report may be older than it looks.
 */
public final class AgentIdentityCheck {
  private static final int MAX_STREAMS_PER_SWITCH = 8;
  private static final long EXPIRE_EVERY_MS = 20;

  /** A demoted agent says so at once, so an upgrade waits this long only if it hangs. */
  private static final long PREDECESSOR_TIMEOUT_MS = 250;

  /** While none of this changes, the ledger has nothing new against a claim that it accepted. */
  private record Basis(long fabricRevision, long bindingChanges, int level, ClusterId cluster) {}

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final StreamPings streamPings;
  private final BoundInstanceSearch boundInstanceSearch;
  private final BindingProposals proposals;
  private final Map<StreamId, AgentClaim> byStream = new HashMap<>();
  private final Map<SwitchId, List<AgentClaim>> bySwitch = new LinkedHashMap<>();
  private long nextExpiryMs;
  private @Nullable Basis basis;

  public AgentIdentityCheck(
      LedgerReplica replica, AgentSessions sessions, PeerMessenger peerMessenger, Outbox out) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    streamPings = new StreamPings(replica, out);
    boundInstanceSearch =
        new BoundInstanceSearch(replica, peerMessenger, out, streamPings, this::streamOf);
    proposals = new BindingProposals(replica, this::judgeAgain);
  }

  public void onReport(StreamId stream, Report report) {
    if (report.hasClaim() || report.hasHello()) {
      onClaim(new AgentClaim(stream, report));
    } else if (report.hasDemoted()) {
      onLost(stream);
    } else if (StreamPings.isAnswer(report)) {
      streamPings.onAnswer(stream, report);
    } else {
      AgentClaim claimant = byStream.get(stream);
      if (claimant != null && report.hasCabling()) {
        claimant.note(report.getCabling());
      }
      sessions.onReport(stream, report);
    }
  }

  private void onClaim(AgentClaim claimant) {
    forget(claimant.stream);
    if (of(claimant.switchId).size() >= MAX_STREAMS_PER_SWITCH) {
      find(claimant.switchId, other -> other.state != State.ACCEPTED).ifPresent(this::close);
    }
    byStream.put(claimant.stream, claimant);
    bySwitch.computeIfAbsent(claimant.switchId, _ -> new ArrayList<>()).add(claimant);
    judge(claimant);
  }

  public void onLost(StreamId stream) {
    sessions.upgrades().fail(stream);
    forget(stream);
  }

  /** Has every agent dial again, and so say what its switch holds by now. */
  public void closeAllStreams() {
    for (StreamId stream : byStream.keySet().stream().sorted(comparing(StreamId::value)).toList()) {
      out.emit(new Effect.CloseStream(stream));
      onLost(stream);
    }
  }

  private void forget(StreamId stream) {
    AgentClaim claimant = byStream.remove(stream);
    if (claimant != null) {
      claimant.state = State.GONE;
      bySwitch.computeIfPresent(
          claimant.switchId, (_, all) -> all.remove(claimant) && all.isEmpty() ? null : all);
      sessions.onLost(stream);
      streamPings.onLost(stream);
    }
  }

  public void onMessage(ControllerId from, PeerMessage message) {
    if (message.hasHolderQuery()) {
      boundInstanceSearch.onQuery(from, message);
    } else {
      boundInstanceSearch.onState(from, message);
    }
  }

  /** A snapshot may hide that the record on its way has applied. */
  public void onRestored() {
    proposals.abandon();
    basis = null;
    List.copyOf(bySwitch.keySet()).forEach(this::judgeAgain);
  }

  /** An administrator may have changed the fabric, or replaced some hardware. */
  public void onAdministered() {
    Ledger ledger = replica.ledger();
    var now =
        new Basis(
            ledger.fabricRevision(),
            ledger.bindings().changes(),
            ledger.ownership().level(),
            ledger.clusterId());
    boolean isAsBefore = now.equals(basis);
    basis = now;
    var due = new ArrayList<SwitchId>();
    bySwitch.forEach(
        (id, claimants) -> {
          for (AgentClaim each : claimants) {
            if (!(isAsBefore && each.state == State.ACCEPTED && each.wasUnopposed())
                && hasNewGrounds(each)) {
              due.add(id);
              break;
            }
          }
        });
    due.forEach(this::judgeAgain);
  }

  private boolean hasNewGrounds(AgentClaim claimant) {
    return claimant.state != State.ADMITTED
        && !claimant.groundsIn(replica.ledger()).equals(claimant.judgedOn);
  }

  /** The switch's binding may have changed. */
  public void judgeAgain(SwitchId switchId) {
    proposals.withdraw(switchId);
    for (AgentClaim claimant : List.copyOf(of(switchId))) {
      if (claimant.state != State.ADMITTED && claimant.state != State.GONE) {
        judge(claimant);
      }
    }
  }

  public void flush() {
    if (out.nowMs() >= nextExpiryMs) {
      nextExpiryMs = out.nowMs() + EXPIRE_EVERY_MS;
      streamPings.expire();
      boundInstanceSearch.expire();
    }
    proposals.flush();
  }

  private void judge(AgentClaim claimant) {
    int round = claimant.nextRound();
    boolean wasBound = claimant.wasBound();
    AgentClaim.Grounds grounds = claimant.groundsIn(replica.ledger());
    claimant.judgedOn = grounds;
    SwitchBinding binding = grounds.binding();
    boolean isBound = binding.instance() == claimant.claim.getInstance();
    if (claimant.isMaster() && !grounds.hasFabric()) {
      // No switch is written to yet, and this hello may show that the ledger was lost.
      accept(claimant);
    } else if (grounds.refusal().isPresent()) {
      suspend(claimant);
      replica.afterRead(() -> turnAway(claimant, round));
    } else if (!claimant.isMaster() && (isBound || !claimant.isBlank())) {
      // Tables that are this switch's already can only be taken from this switch's own agent.
      admit(claimant);
      if (isBound && !claimant.isBlank()) {
        sessions.expectSuccessor(claimant.switchId, claimant.stream);
      }
    } else if (isBound) {
      succeedPredecessor(claimant, round);
    } else if (wasBound && binding.instance() != 0) {
      // It lost its place by being silent, and must not win it back while its successor starts.
      close(claimant);
    } else {
      suspend(claimant);
      challenge(claimant, round, binding);
    }
  }

  private void challenge(AgentClaim claimant, int round, SwitchBinding binding) {
    Consumer<Boolean> decide =
        holderIsAlive -> {
          if (claimant.isIn(round) && holderIsAlive) {
            recordIfAlive(claimant, round, claimant.isMaster() ? Kind.DISPUTE : Kind.REJECT_CLONE);
          } else if (claimant.isIn(round)) {
            proposals.add(claimant, Kind.BIND);
          }
        };
    if (binding.instance() == 0) {
      decide.accept(false);
    } else {
      boundInstanceSearch.begin(claimant.switchId, binding.instance(), decide);
    }
  }

  /**
   * A new master with the same identity entry is an upgrade, unless the tables were copied. Then
   * the old master has not been demoted, and still answers.
   */
  private void succeedPredecessor(AgentClaim claimant, int round) {
    Optional<AgentClaim> predecessor =
        find(claimant.switchId, other -> other.state == State.ACCEPTED)
            .filter(other -> other.claim.getInstance() == claimant.claim.getInstance())
            .filter(other -> other.claim.getConnectionId() != claimant.claim.getConnectionId());
    if (predecessor.isEmpty()) {
      accept(claimant);
      return;
    }
    streamPings.send(
        predecessor.get().stream,
        PREDECESSOR_TIMEOUT_MS,
        alive -> {
          if (claimant.isIn(round) && alive) {
            recordIfAlive(claimant, round, Kind.DISPUTE);
          } else if (claimant.isIn(round)) {
            accept(claimant);
          }
        });
  }

  private void recordIfAlive(AgentClaim claimant, int round, Kind kind) {
    streamPings.send(
        claimant.stream,
        BoundInstanceSearch.ECHO_TIMEOUT_MS,
        alive -> {
          if (claimant.isIn(round) && alive) {
            proposals.add(claimant, kind);
          } else if (claimant.isIn(round)) {
            close(claimant);
          }
        });
  }

  private void admit(AgentClaim claimant) {
    claimant.state = State.ADMITTED;
    var admit =
        Admit.newBuilder()
            .setClusterId(replica.ledger().clusterId().value())
            .setInstance(claimant.claim.getInstance());
    tell(claimant, Order.newBuilder().setAdmit(admit));
  }

  private void accept(AgentClaim claimant) {
    if (claimant.state != State.ACCEPTED) {
      Optional<AgentClaim> superseded =
          find(claimant.switchId, other -> other.state == State.ACCEPTED);
      claimant.state = State.ACCEPTED;
      claimant.lastRefusal = "";
      out.emit(new Effect.AgentAccepted(claimant.stream));
      // AgentSessions ends the stream that this one supersedes.
      sessions.onReport(claimant.stream, claimant.report);
      superseded.ifPresent(old -> onLost(old.stream));
    }
  }

  private void suspend(AgentClaim claimant) {
    claimant.state = State.WAITING;
    sessions.upgrades().fail(claimant.stream);
    sessions.onLost(claimant.stream);
  }

  /** Only after a read, so that a replica that lags raises no false alarm. */
  private void turnAway(AgentClaim claimant, int round) {
    if (!claimant.isIn(round)) {
      return;
    }
    Optional<TurnAway> refusal = ClaimRefusals.against(claimant, replica.ledger());
    if (refusal.isEmpty()) {
      judge(claimant);
    } else if (!refusal.get().getMessage().equals(claimant.lastRefusal)) {
      claimant.lastRefusal = refusal.get().getMessage();
      out.emit(new Effect.AgentTurnedAway(claimant.stream, refusal.get()));
      TurnAway.Builder word = refusal.get().toBuilder();
      boolean wasOff = ClaimRefusals.wasSaidToBeOff(claimant, replica.ledger());
      if (wasOff && claimant.isMaster()) {
        Mark own = claimant.report.getHello().getMark();
        // One of lost commits may be ahead of the ledger's newest.
        boolean isLost = replica.ledger().poweredOff().knewOf(claimant.switchId, own);
        word.setEmptyAsOf(isLost ? own : replica.ledger().markForSwitches());
      }
      tell(claimant, Order.newBuilder().setTurnAway(word));
      if (wasOff && !claimant.isMaster()) {
        admit(claimant); // Only a master can empty it. Its hello is turned away in turn.
      }
    }
  }

  private void close(AgentClaim claimant) {
    out.emit(new Effect.CloseStream(claimant.stream));
    onLost(claimant.stream);
  }

  private void tell(AgentClaim claimant, Order.Builder order) {
    out.emit(new Effect.TellAgent(claimant.stream, order.build()));
  }

  /** The newest stream on which that instance has said hello. */
  private Optional<StreamId> streamOf(HolderQuery query) {
    return of(new SwitchId(query.getSwitch())).reversed().stream()
        .filter(each -> each.isMaster() && each.claim.getInstance() == query.getInstance())
        .findFirst()
        .map(each -> each.stream);
  }

  private Optional<AgentClaim> find(SwitchId switchId, Predicate<AgentClaim> test) {
    return of(switchId).stream().filter(test).findFirst();
  }

  private List<AgentClaim> of(SwitchId switchId) {
    return bySwitch.getOrDefault(switchId, List.of());
  }
}
