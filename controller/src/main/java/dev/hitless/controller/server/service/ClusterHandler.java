package dev.hitless.controller.server.service;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.switches.QuarantineMessages;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.raft.LogStatus;
import dev.hitless.ledger.raft.MemberStatus;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.wire.api.AddControllerRequest;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.ForceStartRequest;
import dev.hitless.wire.api.HandOverRequest;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.RaiseLevelRequest;
import dev.hitless.wire.api.RemoveControllerRequest;
import dev.hitless.wire.ledger.Spare;
import dev.hitless.wire.peer.HandOverOrder;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The controllers: how they are, and adding, removing and handing over. */
final class ClusterHandler {
  static final Duration ROLL_CALL_PATIENCE = Duration.ofSeconds(5);
  private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(15);

  /** Time for a few roll calls. */
  private static final long FORCED_START_MS = 2_000;

  /** A new controller copies the whole ledger before it may vote. */
  private static final Duration MEMBERSHIP_PATIENCE = Duration.ofMinutes(10);

  private final ServiceContext parts;
  private final SpareNotes spareNotes;
  private final PeerQueryClient peerQueryClient;

  ClusterHandler(ServiceContext parts) {
    this.parts = parts;
    spareNotes = new SpareNotes(parts);
    peerQueryClient = new PeerQueryClient(parts.peers());
  }

  /** For an admin. */
  ClusterStatus status() {
    return status(Principal.FIRST_ADMIN);
  }

  ClusterStatus status(Principal reader) {
    var rollCall = parts.log().members();
    Ownership ownership = parts.coreQueries().read(Ledger::ownership);
    LogStatus log = parts.log().status();
    var hubs = new HubStatuses(parts.agents().newestHubs());
    var status =
        ClusterStatus.newBuilder()
            .setEpoch((int) ownership.epoch().value())
            .setLeader(log.leader().orElse(""))
            .setAnsweredBy(parts.self().value())
            .setLevel(ownership.level())
            .setTerm((int) log.term())
            .addAllAlarms(parts.readiness().alarms(reader))
            .addAllAlarms(parts.log().alarms())
            .addAllHubs(hubs.all())
            .addAllAlarms(
                hubs.alarms(parts.agents().fabric(), id -> parts.agents().find(id).isPresent()))
            .addAllAlarms(new CertificateExpiries(parts).alarms())
            .addAllAlarms(new PortStatuses(parts.agents()).alarms(reader))
            .addAllAlarms(
                new FullTrackers(parts.agents())
                    .alarms(
                        reader,
                        tenant -> parts.coreQueries().peek(core -> core.ledger().nameOf(tenant))))
            .addAllAlarms(parts.localQueries().rejectedAgents().alarms())
            .addAllAlarms(parts.coreQueries().peek(Controller::linkAlarms));
    parts
        .coreQueries()
        .peek(core -> core.ledger().quarantines().hold())
        .map(QuarantineHandler::describe)
        .ifPresent(status::setHold);
    IsolationStatuses.alarmOfLimit(parts.coreQueries().peek(Controller::darkBeyondLimit))
        .ifPresent(status::addAlarms);
    SharedPortAlarms.of(parts.coreQueries(), reader).forEach(status::addAlarms);
    new LoneControllerFlags(parts).alarm().ifPresent(status::addAlarms);

    parts
        .coreQueries()
        .peek(
            core ->
                QuarantineMessages.ofAwaitedByHold(
                    core.switchesAwaitedByHold(), !core.ledger().quarantines().hasNotedStart()))
        .ifPresent(status::addAlarms);

    if (parts.log().wasStartedCold()) {
      QuarantineMessages.ofUnheardSinceColdStart(
              parts.coreQueries().peek(Controller::neverHeardSwitches))
          .ifPresent(status::addAlarms);
    }
    ownership.owners().forEach(owner -> status.addShardOwners(owner.value()));
    Map<String, Spare> spares =
        parts.coreQueries().peek(core -> spareNotes.sparesIn(core.ledger()));
    CoreQueries.await(rollCall, ROLL_CALL_PATIENCE).stream()
        .map(member -> describe(member, ownership, spares))
        .sorted(Comparator.comparing(ControllerStatus::getName))
        .forEach(status::addControllers);
    return status.build();
  }

  private ControllerStatus describe(
      MemberStatus member, Ownership ownership, Map<String, Spare> spares) {
    var addresses = ControllerAddresses.of(member.member());
    var id = new ControllerId(addresses.name());
    Spare spare = spares.getOrDefault(addresses.name(), Spare.getDefaultInstance());
    boolean isSpare = !member.voter() && spares.containsKey(addresses.name());
    return ControllerStatus.newBuilder()
        .setSpare(isSpare)
        .setReplaceAfterMs(isSpare ? (int) spare.getWaitMs() : 0)
        .setReplaced(spare.getReplaced())
        .setName(addresses.name())
        .setVoter(member.voter())
        .setReachable(member.reachable())
        .setCaughtUp(member.caughtUp())
        .setShardCount(Collections.frequency(ownership.owners(), id))
        .setLevel(ownership.supportedBy(id))
        .setLedgerAddress(addresses.ledger())
        .setPeerAddress(addresses.peer())
        .setRelease(member.release())
        .setRestartsUnaided(member.restartsUnaided())
        .setStartId(
            Optional.ofNullable(ownership.members().get(id))
                .map(joined -> Long.hashCode(joined.getIncarnation()))
                .orElse(0))
        .addAllCutFrom(
            parts.readiness().routes().cutFrom(id).stream().map(ControllerId::value).toList())
        .setRelayedSwitches(
            (int)
                parts.agents().all().stream()
                    .filter(agentConnection -> agentConnection.relays().containsKey(id.value()))
                    .count())
        .setUnfit(parts.readiness().of(id).whyUnfit().orElse(""))
        .build();
  }

  ClusterStatus add(AdminCall call, AddControllerRequest request) {
    ControllerAddresses addresses;
    try {
      addresses =
          new ControllerAddresses(
              request.getName(),
              request.getLedgerAddress(),
              request.getPeerAddress(),
              Optional.of(request.getAgentAddress()).filter(given -> !given.isEmpty()));
    } catch (IllegalArgumentException e) {
      throw ProblemException.invalid("%.200s".formatted(e.getMessage()));
    }
    spareNotes.check(request);
    call.alone(
        _ -> {
          if (request.getSpare()) {
            spareNotes.requirePossible(request.getName());
          }
          boolean votes = !request.getListener() && !request.getSpare();
          LocalQueries.awaitMembership(
              parts.log().add(addresses.toMember(), votes), MEMBERSHIP_PATIENCE);
          spareNotes.onAdded(addresses.toMember(), request);
        });
    new ReceiptPublisher(parts).noteChangeOfMembers();
    return status();
  }

  /** A controller that is removed stops at once, so it could neither hand over nor answer. */
  ClusterStatus remove(AdminCall call, RemoveControllerRequest request) {
    String name = request.getName();
    if (name.equals(parts.self().value())) {
      throw parts.peers().others().isEmpty()
          ? new ProblemException(Problem.Reason.CONFLICT, name + " is the only controller")
          : ProblemException.askElsewhere("a controller can't remove itself");
    }
    call.alone(
        resumed -> {
          // A spare whose promotion was broken off is no member, and must not be taken back.
          if (!isListed(name) && spareNotes.forget(name)) {
            return;
          }
          if (!resumed || parts.peers().others().contains(new ControllerId(name))) {
            remove(call, name);
          }
          spareNotes.forget(name);
        });
    new ReceiptPublisher(parts).noteChangeOfMembers();
    return status();
  }

  private void remove(AdminCall call, String name) {
    ControllerId id = member(name);
    new LoneControllerFlags(parts).requireForRemovalOf(name);
    boolean running = parts.peers().channelTo(id).isPresent();
    var handOver = call.order().setName(name);
    boolean handedOverForThis = running && handsOverBeforeRemoval(handOver.build());
    try {
      LocalQueries.awaitMembership(parts.log().remove(name), MEMBERSHIP_PATIENCE);
    } catch (ProblemException refused) {
      if (handedOverForThis && parts.peers().others().contains(id)) {
        handOver(handOver.setResume(true).build());
      }
      throw refused;
    }
  }

  /** A revoked member can't, and a stolen one won't. Its shards then fail over. */
  private boolean handsOverBeforeRemoval(HandOverOrder order) {
    try {
      return handOver(order).getMessage().isEmpty();
    } catch (ProblemException _) {
      return false;
    }
  }

  ClusterStatus handOver(AdminCall call, HandOverRequest request) {
    call.alone(
        _ ->
            handOver(
                call.order().setName(request.getName()).setResume(request.getResume()).build()));
    return status();
  }

  private Notice handOver(HandOverOrder order) {
    ControllerId id = member(order.getName());
    return id.equals(parts.self())
        ? parts.localQueries().handOver(order)
        : peerQueryClient.ask(id, HANDOVER_PATIENCE, peer -> peer.handOver(order));
  }

  private ControllerId member(String name) {
    var id = new ControllerId(name);
    if (!id.equals(parts.self()) && !parts.peers().others().contains(id)) {
      throw isListed(name)
          ? ProblemException.askLater("this controller has yet to dial " + name)
          : ProblemException.notFound("there is no controller %.80s".formatted(name));
    }
    return id;
  }

  /** A refusal is final, so it can't rest on a list that may be behind. */
  private boolean isListed(String name) {
    parts.coreQueries().catchUp();
    LogStatus log = parts.log().status();
    return Stream.concat(log.voters().stream(), log.listeners().stream())
        .anyMatch(each -> each.name().equals(name));
  }

  ClusterStatus raiseLevel(RaiseLevelRequest request) {
    new LevelRaise(parts).raise(request.getTo());
    return status();
  }

  Notice forceStart(ForceStartRequest request) {
    String waitingFor = parts.log().status().waitingFor();
    String message;
    if (waitingFor.isEmpty()) {
      message = parts.self() + " is not waiting to start. Nothing was done.";
    } else if (request.getAcceptRisk()) {
      parts.log().overrideGate();
      message = parts.self() + " " + outlookOfForcedStart() + ". " + ReplicatedLog.OVERRIDE_RISK;
    } else {
      message =
          "%s is waiting for %s. Nothing was done. If you accept the risk: %s"
              .formatted(parts.self(), waitingFor, ReplicatedLog.OVERRIDE_RISK);
    }
    return Notice.newBuilder().setMessage(message).build();
  }

  /** Force stands in neither for a majority nor for a listener's better log. */
  private String outlookOfForcedStart() {
    StartPhase phase =
        parts
            .log()
            .admission()
            .completeOnTimeout(StartPhase.SHUT, FORCED_START_MS, TimeUnit.MILLISECONDS)
            .join();
    return phase == StartPhase.SHUT
        ? "will start with a bare majority when it can, if that is within %d s, but is still waiting for "
                .formatted(ReplicatedLog.OVERRIDE_LASTS.toSeconds())
            + parts.log().status().waitingFor()
        : "will start with a bare majority";
  }
}
