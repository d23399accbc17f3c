package dev.hitless.controller.server.service;

import dev.hitless.controller.core.isolation.StatedEvictions;
import dev.hitless.controller.core.switches.CablingReports;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.api.SingleFlight;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.api.EvictSwitchRequest;
import dev.hitless.wire.api.IsolateSwitchRequest;
import dev.hitless.wire.api.LinkStatus;
import dev.hitless.wire.api.ReplaceSwitchRequest;
import dev.hitless.wire.api.ReturnSwitchRequest;
import dev.hitless.wire.api.SwitchList;
import dev.hitless.wire.api.SwitchStatus;
import dev.hitless.wire.api.TenantUse;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.ReplaceHardware;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Asks switches how they are. */
final class SwitchHandler {
  /** After the last answer of another switch. */
  private static final Duration ECHO_PATIENCE = Duration.ofSeconds(2);

  private static final Duration ECHO_LIMIT = Duration.ofSeconds(6);
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(15);

  private final SingleFlight<SwitchList> listing = new SingleFlight<>(this::askAll);
  private final CoreQueries coreQueries;
  private final ConnectedAgents agents;

  SwitchHandler(CoreQueries coreQueries, ConnectedAgents agents) {
    this.coreQueries = coreQueries;
    this.agents = agents;
  }

  /** It asks every agent, so those who ask at the same time share one answer. */
  SwitchList list() {
    SwitchList list = CoreQueries.await(listing.next(), LIST_TIMEOUT);
    LargeResponseLimit.awaitTurn();
    return list;
  }

  private SwitchList askAll() {
    List<SwitchStatus.Builder> all =
        coreQueries.read(ledger -> recorded(ledger, ledger.fabric().switches()));
    Map<SwitchId, Echoed> echoes = caughtUp(echo(agents.all()));
    var list = SwitchList.newBuilder();
    all.forEach(status -> list.addSwitches(observed(status, echoes)));
    return list.build();
  }

  SwitchStatus get(Principal caller, String name) {
    var id = new SwitchId(name);
    SwitchStatus.Builder status = recorded(id);
    Echo withLinks = Echo.newBuilder().setWithLinks(true).build();
    Map<SwitchId, Echoed> echoes = caughtUp(echo(agents.find(id).stream().toList(), withLinks));
    observed(status, echoes);
    status.addAllPorts(new PortStatuses(agents).of(id, caller));
    Fabric fabric = coreQueries.peek(core -> core.ledger().fabric());
    var ports = new HashSet<Integer>();
    fabric.find(id).ifPresent(spec -> ports.addAll(spec.links().keySet()));
    for (Echoed echoed : echoes.values()) {
      echoed.getCabling().getLinksList().stream()
          .filter(link -> ports.remove(link.getPort()))
          .forEach(
              link ->
                  status.putLinks(
                      link.getPort(), CablingReports.describe(link, echoed.getCabling(), fabric)));
    }
    for (int port : coreQueries.peek(core -> core.links().closedByLedger(id)).keySet()) {
      if (status.getLinksOrDefault(port, "").startsWith("proven")) {
        status.putLinks(port, LinkFaults.describe(LinkStatus.State.DISTRUSTED));
      }
    }
    Paging.slicesOn(coreQueries, id)
        .filter(slice -> caller.sees(slice.getKey().value()))
        .map(
            slice ->
                TenantUse.newBuilder()
                    .setTenant(slice.getKey().value())
                    .setRuleCount(slice.getValue().asFlows().ruleCount())
                    .build())
        .sorted(
            Comparator.comparing(TenantUse::getRuleCount)
                .reversed()
                .thenComparing(TenantUse::getTenant))
        .forEach(status::addTopTenants);
    return status.build();
  }

  SwitchStatus evict(AdminCall call, EvictSwitchRequest request) {
    return change(
        call,
        () -> {
          var id = new SwitchId(request.getId());
          SwitchStatus.Builder status = recorded(id);
          call.makePart(AdminRecord.newBuilder().setEvict(id.value()));
          return call.make(StatedEvictions.noteOf(id), status.setEvicted(true).build());
        });
  }

  SwitchStatus isolate(AdminCall call, IsolateSwitchRequest request) {
    return moveTo(Isolation.Stage.LEAVING, call, request.getId());
  }

  SwitchStatus takeBack(AdminCall call, ReturnSwitchRequest request) {
    return moveTo(Isolation.Stage.IN, call, request.getId());
  }

  private SwitchStatus moveTo(Isolation.Stage stage, AdminCall call, String name) {
    return change(
        call,
        () -> {
          SwitchStatus.Builder status = recorded(new SwitchId(name));
          var record = AdminRecord.newBuilder();
          record
              .getIsolateBuilder()
              .addStepsBuilder()
              .setSwitch(name)
              .setStage(stage)
              .setCause(Isolation.Cause.OPERATOR);
          return call.make(record, status.build());
        });
  }

  SwitchStatus replace(AdminCall call, ReplaceSwitchRequest request) {
    return change(
        call,
        () -> {
          SwitchStatus.Builder status = recorded(new SwitchId(request.getId()));
          DatapathId datapath = DatapathId.parse(request.getDatapathId());
          var replace =
              ReplaceHardware.newBuilder()
                  .setSwitch(request.getId())
                  .setDatapathId(datapath.value());
          return call.make(
              AdminRecord.newBuilder().setReplaceHardware(replace),
              status.setDatapathId(text(datapath)).build());
        });
  }

  /** The change has been made even if the switch can't be asked, or has left the fabric since. */
  private SwitchStatus change(AdminCall call, Supplier<SwitchStatus> attempt) {
    SwitchStatus changed = call.once(SwitchStatus.parser(), attempt);
    try {
      return get(call.caller(), changed.getId());
    } catch (ProblemException _) {
      return changed;
    }
  }

  private SwitchStatus.Builder recorded(SwitchId id) {
    return coreQueries
        .read(ledger -> recorded(ledger, ledger.fabric().find(id).stream().toList()))
        .stream()
        .findFirst()
        .orElseThrow(() -> ProblemException.notFound("there is no switch " + id));
  }

  private static List<SwitchStatus.Builder> recorded(
      Ledger ledger, Collection<Fabric.Switch> switches) {
    Set<SwitchId> evicted = ledger.evicted();
    return switches.stream()
        .map(
            each ->
                SwitchStatus.newBuilder()
                    .setId(each.id().value())
                    .setCapacity(each.capacity())
                    .setUsed(ledger.use(each.id()).heldRules())
                    .setDraining(each.draining())
                    .setDistrusted(ledger.distrusts(each.id()))
                    .setDatapathId(text(ledger.bindings().of(each.id()).datapath()))
                    .setEvicted(evicted.contains(each.id())))
        .map(status -> withQuarantine(status, ledger))
        .map(
            status ->
                IsolationStatuses.of(new SwitchId(status.getId()), ledger)
                    .map(status::setIsolation)
                    .orElse(status))
        .toList();
  }

  private static SwitchStatus.Builder withQuarantine(SwitchStatus.Builder status, Ledger ledger) {
    Quarantine quarantine = ledger.quarantines().current().get(new SwitchId(status.getId()));
    return quarantine == null
        ? status
        : status.setQuarantine(QuarantineHandler.describe(quarantine));
  }

  private static String text(DatapathId datapath) {
    return datapath.equals(DatapathId.NONE) ? "" : datapath.toString();
  }

  /**
   * An agent with an old or empty disk has lost its fence until its first survey, and counts as
   * unreachable for that moment. A switch that is held or quarantined gets none, and an operator
   * must see that it is there. It is shown with the ledger's epoch, since no order under a lower
   * one can reach it before that survey.
   */
  private Map<SwitchId, Echoed> caughtUp(Map<SwitchId, Echoed> echoes) {
    var unsurveyed = new HashMap<>(echoes);
    unsurveyed.values().removeIf(echoed -> !echoed.getUnsurveyed());
    if (!unsurveyed.isEmpty()) {
      echoes.keySet().removeAll(unsurveyed.keySet());
      echoes.putAll(coreQueries.read(ledger -> asShown(unsurveyed, ledger)));
    }
    return echoes;
  }

  private static Map<SwitchId, Echoed> asShown(Map<SwitchId, Echoed> unsurveyed, Ledger ledger) {
    Epoch epoch = ledger.ownership().epoch();
    var shown = new HashMap<SwitchId, Echoed>();
    unsurveyed.forEach(
        (id, echoed) -> {
          if (!new Epoch(echoed.getEpoch()).isBefore(epoch)) {
            shown.put(id, echoed);
          } else if (ledger.quarantines().isHeld()
              || ledger.quarantines().current().containsKey(id)) {
            shown.put(id, echoed.toBuilder().setEpoch(epoch.value()).build());
          }
        });
    return shown;
  }

  private SwitchStatus.Builder observed(SwitchStatus.Builder status, Map<SwitchId, Echoed> echoes) {
    var id = new SwitchId(status.getId());
    Echoed echoed = echoes.get(id);
    return echoed == null
        ? status
        : status
            .setReachable(true)
            .setEpoch((int) shown(echoed.getEpoch()))
            .setUsed(echoed.getUsed())
            .setCertificate(
                agents
                    .find(id)
                    .map(agentConnection -> agentConnection.certificate().toString())
                    .orElse(""))
            .setAgentAddress(agents.find(id).map(AgentConnection::address).orElse(""))
            .setHub(agents.find(id).map(AgentConnection::hub).orElse(""))
            .putAllRelayed(agents.find(id).map(AgentConnection::relays).orElse(Map.of()))
            .setStartId(agents.find(id).map(AgentConnection::startId).orElse(0))
            .setRelease(agents.find(id).map(AgentConnection::release).orElse(""));
  }

  /** A stray epoch may not fit in the API's field. The quarantine's message has it whole. */
  private static long shown(long epoch) {
    return epoch < 0 ? Integer.MAX_VALUE : Math.min(epoch, Integer.MAX_VALUE);
  }

  /** A round trip to each switch, all at once. Those that don't answer are left out. */
  static Map<SwitchId, Echoed> echo(List<AgentConnection> links) {
    return echo(links, Echo.getDefaultInstance());
  }

  static Map<SwitchId, Echoed> echo(List<AgentConnection> links, Echo echo) {
    var asked = new HashMap<SwitchId, CompletableFuture<Optional<Report>>>();
    for (AgentConnection agentConnection : links) {
      Order.Builder order = Order.newBuilder().setEcho(echo);
      asked.put(agentConnection.switchId(), agentConnection.ask(order, ECHO_LIMIT));
    }
    new AnswerWait(asked.values(), System::nanoTime).untilQuietFor(ECHO_PATIENCE);
    var echoes = new HashMap<SwitchId, Echoed>();
    asked.forEach(
        (id, answer) ->
            answer
                .getNow(Optional.empty())
                .filter(Report::hasEchoed)
                .ifPresent(report -> echoes.put(id, report.getEchoed())));
    return echoes;
  }
}
