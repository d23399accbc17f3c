package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Answers;
import dev.hitless.controller.reach.QuarantineKeeper;
import dev.hitless.controller.reach.QuarantineText;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Obstacle;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeakUse;
import dev.hitless.wire.peer.Preview;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.stream.Collectors;

/**
 * Judges whether one change can begin, given the tenant, the fabric and the room on the switches.
 */
final class Admission {
  private static final int MOST_NAMED = 8;

  /** What is to be done with a change. */
  sealed interface Judgement {}

  record Go(Change difference, Policy result) implements Judgement {}

  /** It can't begin now; the obstacle says whether it ever can. */
  record Stop(Obstacle obstacle, List<SwitchId> unreachable) implements Judgement {
    Stop(Obstacle obstacle) {
      this(obstacle, List.of());
    }
  }

  private final Surroundings around;

  Admission(Surroundings around) {
    this.around = around;
  }

  /** Judges it as the next step after {@code base}: the committed policy, or a wave's so far. */
  Judgement judge(Request request, Tenant tenant, Policy base) {
    Judgement judgement = validate(request, tenant, base);
    if (!(judgement instanceof Go(Change difference, Policy result))) {
      return judgement;
    }
    Optional<Obstacle> obstacle =
        around.ledger().obstacleTo(tenant, result, difference.edits().keySet());
    if (obstacle.isPresent()) {
      return new Stop(obstacle.get());
    }
    // A begin makes a leftover of every switch that it names (rule 2), so it waits for dead ones.
    List<SwitchId> unreachable = unreachable(tenant, difference, result);
    return unreachable.isEmpty()
        ? judgement
        : new Stop(unreachableObstacle(unreachable, around.switches().quarantines()), unreachable);
  }

  private Judgement validate(Request request, Tenant tenant, Policy base) {
    Call call = request.call();
    if (!call.getMalformed().isEmpty()) {
      return new Stop(Obstacle.lasting(Refusal.Reason.INVALID, call.getMalformed()));
    }
    if (around.ledger().lacksToken(call.getTokenKey())) {
      return new Stop(
          Obstacle.lasting(
              Refusal.Reason.CANCELLED,
              "its token was revoked while it waited. Send it with another token and request id"));
    }
    if (call.hasBaseVersion() && call.getBaseVersion() != base.version().value()) {
      return new Stop(
          Obstacle.lasting(
              Refusal.Reason.CONFLICT,
              "tenant "
                  + tenant.id()
                  + " is at version "
                  + base.version()
                  + ", not at baseVersion "
                  + Integer.toUnsignedString(call.getBaseVersion())
                  + ". Read it again, and redo the change"));
    }
    Optional<Obstacle> overQuota = Quota.of(around).obstacleToCommit(tenant, request.id());
    if (overQuota.isPresent()) {
      return new Stop(overQuota.get());
    }
    try {
      Change difference = request.differenceTo(base, tenant, around.ledger());
      return new Go(
          difference, base.after(difference, around.ledger().versionAfter(base.version())));
    } catch (InvalidPolicyException invalid) {
      return new Stop(Obstacle.lasting(Refusal.Reason.INVALID, invalid.reason()));
    }
  }

  private List<SwitchId> unreachable(Tenant tenant, Change difference, Policy result) {
    Fabric fabric = around.ledger().fabric();
    SortedSet<SwitchId> needed = tenant.neededFor(result, difference.edits().keySet(), fabric);
    needed.removeIf(around.switches()::isUp);
    for (SwitchId unready : around.ledger().unready()) {
      Edit edit = difference.edits().get(unready);
      boolean sentTo =
          fabric.require(unready).links().values().stream()
              .map(Fabric.LinkEnd::peer)
              .anyMatch(
                  peer -> {
                    Edit there = difference.edits().get(peer.switchId());
                    return there != null && there.put().sendsTo(port -> port == peer.number());
                  });
      if (sentTo || (edit != null && !edit.put().isEmpty())) {
        needed.add(unready);
      }
    }
    return List.copyOf(needed);
  }

  static Obstacle unreachableObstacle(List<SwitchId> switches, QuarantineKeeper quarantines) {
    Optional<Quarantine> quarantine =
        switches.stream().flatMap(id -> quarantines.find(id).stream()).findFirst();
    if (quarantine.isPresent()) {
      return Obstacle.passing(
          Refusal.Reason.SWITCH_UNREACHABLE,
          "this change needs " + named(switches) + ", but " + QuarantineText.of(quarantine.get()));
    }
    return Obstacle.passing(
        Refusal.Reason.SWITCH_UNREACHABLE,
        "this change needs "
            + named(switches)
            + ", which could not be reached in time. Try again later, or move the tenant off: hitless switch show "
            + switches.getFirst());
  }

  static String named(List<SwitchId> switches) {
    String first =
        switches.stream().limit(MOST_NAMED).map(SwitchId::value).collect(Collectors.joining(", "));
    return switches.size() > MOST_NAMED
        ? first + " and " + (switches.size() - MOST_NAMED) + " more"
        : first;
  }

  /**
   * Checks and describes a change against the committed policy. What it would wait for is no
   * refusal.
   */
  Answer preview(Call call, Tenant tenant) {
    Judgement judgement = validate(new Request(call, around.nowMs()), tenant, tenant.committed());
    if (!(judgement instanceof Go(Change difference, Policy result))) {
      return Answers.refused(((Stop) judgement).obstacle().refusal());
    }
    Ledger ledger = around.ledger();
    Optional<Obstacle> obstacle =
        ledger
            .obstacleTo(tenant, result, difference.edits().keySet())
            .filter(found -> !found.passing());
    if (obstacle.isPresent()) {
      return Answers.refused(obstacle.get().refusal());
    }
    var preview =
        Preview.newBuilder()
            .setBaseVersion(tenant.version().value())
            .setVersion(result.version().value())
            .setDifference(PackedChanges.pack(difference));
    difference
        .edits()
        .forEach(
            (id, edit) ->
                preview.addPeaks(
                    PeakUse.newBuilder()
                        .setSwitch(id.value())
                        .setPeak(ledger.use(id).committedRules() + edit.put().ruleCount())
                        .setCapacity(ledger.fabric().require(id).capacity())));
    return Answer.newBuilder().setPreview(preview).build();
  }
}
