package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Answers;
import dev.hitless.controller.reach.Caller;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Pin;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The calls that wait for one tenant's commits to be decided, or to get further. */
final class Waiters {
  /**
   * For this long a new owner hears from the edges before it says that a version isn't in force.
   */
  private static final long SETTLING_MS = 250;

  /**
   * The last owner may have said that a version is in force before the ledger heard of it. A read
   * must not take that back, so it has no answer until the edges have confirmed it again. The limit
   * keeps a tenant readable whose edge died at that very moment.
   */
  private static final long DOUBT_MS = 30_000;

  private static final class Waiter {
    final String requestId;
    final Stage wanted;
    final boolean isRead;
    final long deadlineMs;
    Optional<Outcome> outcome;

    Waiter(Call call, Optional<Outcome> outcome, long nowMs) {
      this.requestId = call.getRequestId();
      this.wanted = call.getWait();
      this.isRead = call.getKind() != Call.Kind.COMMIT;
      this.deadlineMs = nowMs + Integer.toUnsignedLong(call.getTimeoutMs());
      this.outcome = outcome;
    }

    boolean readsBeyond(Version inForce) {
      return isRead && outcome.filter(known -> known.getVersion() > inForce.value()).isPresent();
    }
  }

  private final Surroundings around;
  private final Timer timer;
  private final Delivery delivery;
  private final Map<Caller, Waiter> waiters = new LinkedHashMap<>();
  private final Version inherited;
  private final Version perhapsInForce;
  private final long takenOverMs;

  Waiters(Surroundings around, Timer timer, Delivery delivery, Tenant tenant) {
    this.around = around;
    this.timer = timer;
    this.delivery = delivery;
    this.inherited = tenant.version();
    this.perhapsInForce =
        tenant.pins().values().stream().map(Pin::through).reduce(inherited, Version::min);
    this.takenOverMs = around.nowMs();
  }

  int size() {
    return waiters.size();
  }

  boolean includes(Caller caller) {
    return waiters.containsKey(caller);
  }

  void add(Caller caller, Call call, Optional<Outcome> outcome) {
    waiters.putIfAbsent(caller, new Waiter(call, outcome, around.nowMs()));
  }

  void onOutcomes(Map<String, Outcome> outcomes) {
    for (Waiter waiter : waiters.values()) {
      if (waiter.outcome.isEmpty()) {
        waiter.outcome = Optional.ofNullable(outcomes.get(waiter.requestId));
      }
    }
  }

  void answer(Tenant tenant) {
    if (waiters.isEmpty()) {
      return;
    }
    Version inForce = delivery.inForce();
    Version collected = delivery.collected();
    boolean settling = inForce.isBefore(inherited) && !timer.reached(takenOverMs + SETTLING_MS);
    boolean inDoubt = inForce.isBefore(perhapsInForce) && !timer.reached(takenOverMs + DOUBT_MS);
    waiters
        .entrySet()
        .removeIf(
            each -> {
              Waiter waiter = each.getValue();
              if (waiter.outcome.isEmpty() || (inDoubt && waiter.readsBeyond(inForce))) {
                // The controller that took the call has told the client that the outcome is
                // unknown.
                return timer.reached(waiter.deadlineMs + Answers.PATIENCE_MS);
              }
              Outcome outcome = waiter.outcome.get();
              if (outcome.hasRefusal()) {
                around.post().answer(each.getKey(), Answers.refused(outcome.getRefusal()));
                return true;
              }
              var version = new Version(outcome.getVersion());
              Stage stage =
                  inForce.isBefore(version)
                      ? Stage.COMMITTED
                      : collected.isBefore(version) ? Stage.IN_FORCE : Stage.COLLECTED;
              boolean enough = stage.getNumber() >= waiter.wanted.getNumber() && !settling;
              if (enough || timer.reached(waiter.deadlineMs) || waitsOnlyForEvicted(version)) {
                around.post().answer(each.getKey(), standing(tenant, version, stage, inForce));
                return true;
              }
              return false;
            });
  }

  private boolean waitsOnlyForEvicted(Version version) {
    Set<SwitchId> evicted = around.ledger().evicted();
    if (evicted.isEmpty()) {
      return false;
    }
    List<SwitchId> behind = delivery.edgesBehind(version);
    return !behind.isEmpty() && evicted.containsAll(behind);
  }

  private Answer standing(Tenant tenant, Version version, Stage stage, Version inForce) {
    var standing =
        Standing.newBuilder()
            .setVersion(version.value())
            .setStage(stage)
            .setTenantNumber(tenant.number().value())
            .setInForceVersion(inForce.value());
    delivery.edgesBehind(version).forEach(edge -> standing.addPendingSwitches(edge.value()));
    standing.setEdgeCount(
        Math.max(tenant.committed().edges().size(), standing.getPendingSwitchesCount()));
    return Answer.newBuilder().setCommitted(standing).build();
  }
}
