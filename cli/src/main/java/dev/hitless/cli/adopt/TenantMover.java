package dev.hitless.cli.adopt;

import static java.util.stream.Collectors.toSet;

import dev.hitless.cli.adopt.Steering.Place;
import dev.hitless.cli.adopt.Steering.Steered;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.adopt.ArpCheck;
import dev.hitless.network.adopt.Comparison;
import dev.hitless.network.adopt.Finding;
import dev.hitless.network.adopt.OldFabric;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PortStatus;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.TenantUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Checks tenants, and steers their attachments to a stage. The attachments may change in any order,
 * since both networks deliver to all of them. So it keeps no record, and a run that was cut short
 * is simply made again. Only a tenant whose connections are tracked doesn't work in between, since
 * its replies cross the network that saw no request.
 */
final class TenantMover {
  /** Each switch is asked twice for a batch, however many of its tenants are there. */
  private static final int BATCH = 5_000;

  private final OperatorCommand command;
  private final SwitchShell shell;
  private final Stage goal;
  private final Map<SwitchId, FutureTask<Steering>> before = new ConcurrentHashMap<>();
  private final Map<String, Map<SwitchId, Map<Place, Steered>>> planned = new ConcurrentHashMap<>();
  private final Set<String> indivisible = ConcurrentHashMap.newKeySet();
  private final Map<SwitchId, Set<Place>> attached = new ConcurrentHashMap<>();
  private final Map<String, List<SwitchId>> asked = new ConcurrentHashMap<>();
  private boolean hasWritten;

  TenantMover(OperatorCommand command, SwitchShell shell, Stage goal) {
    this.command = command;
    this.shell = shell.required();
    this.goal = goal;
  }

  /** Returns the exit code. */
  int run(TenantNames names, Set<Finding.Kind> accepted) {
    List<String> tenants = names.resolve(command.session());
    Fabric fabric = command.session().fabric();
    var batches = new Batches(command.err(), "tenants compared", tenants.size());
    var reports = new ArrayList<TenantReport>();
    for (List<String> batch : tenants.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
      var old = new OldFabric(fabric, shell::dump);
      var workingFabric = new WorkingFabric(command.session(), fabric);
      CoveringGuards guards = CoveringGuards.read(command.session());
      reports.addAll(
          write(
              batches.map(
                  batch,
                  tenant ->
                      TenantReport.orFailure(
                          tenant, () -> check(tenant, old, workingFabric, guards, accepted)))));
    }
    return TenantReport.print(
        command, isToHitless() ? reports : withFormerEdges(fabric, reports), hasWritten);
  }

  private boolean isToHitless() {
    return goal == Stage.MOVED || goal == Stage.FINISHED;
  }

  /**
   * Gives back what those tenants have left on switches that their policies no longer name. Only
   * the switches know that, and asking them all comes last, as one may be slow or dead.
   */
  private List<TenantReport> withFormerEdges(Fabric fabric, List<TenantReport> reports) {
    Set<String> done =
        reports.stream().filter(TenantReport::isDone).map(TenantReport::tenant).collect(toSet());
    if (done.isEmpty()) {
      return reports;
    }
    List<SwitchId> switches = fabric.switches().stream().map(Fabric.Switch::id).toList();
    new Batches(command.err(), "switches read", switches.size()).map(switches, this::readOnce);
    var unread = new ArrayList<String>();
    for (SwitchId id : switches) {
      try {
        Steering there = reportOf(id);
        if (!there.isComplete()) {
          releaseLeftovers(
              id,
              there,
              (tenant, _) ->
                  done.contains(tenant) && !asked.getOrDefault(tenant, List.of()).contains(id));
        }
      } catch (SwitchShell.SwitchFailure e) {
        unread.add(e.getMessage());
      }
    }
    if (!unread.isEmpty()) {
      command
          .err()
          .println(
              Phrases.escaped(
                  "warning: some switches were not asked whether they steer these tenants too: "
                      + Phrases.some(unread)));
    }
    indivisible.clear();
    Map<SwitchId, String> failures = steer(planned);
    return reports.stream()
        .map(each -> failuresOf(each, failures).isEmpty() ? each : outcome(each, failures))
        .toList();
  }

  /** Needs no controller, since a switch knows whose each steered attachment is. */
  int runUnchecked(TenantNames names, List<SwitchId> switches) {
    Predicate<String> isNamed = names.matcher();
    var reports = new ArrayList<TenantReport>();
    Batches.inParallel(switches, this::readOnce);
    for (SwitchId id : switches) {
      try {
        steeringOf(id).places().entrySet().stream()
            .filter(each -> isNamed.test(each.getValue().tenant()))
            .forEach(each -> plan(each.getValue().tenant(), id, each.getKey()));
      } catch (SwitchShell.SwitchFailure e) {
        reports.add(
            TenantReport.failed(String.join(" ", names.words()), String.valueOf(e.getMessage())));
      }
    }
    if (planned.isEmpty() && reports.isEmpty()) {
      throw new CommandFailure(
          Exit.REFUSED, "not found: those switches steer no such tenant to hitless");
    }
    planned.keySet().stream()
        .sorted()
        .forEach(tenant -> reports.add(new TenantReport(tenant, true, "", List.of())));
    List<TenantReport> outcomes = write(reports);
    return TenantReport.print(command, outcomes, hasWritten);
  }

  private TenantReport check(
      String tenant,
      OldFabric old,
      WorkingFabric workingFabric,
      CoveringGuards guards,
      Set<Finding.Kind> accepted) {
    boolean isToHitless = isToHitless();
    TenantPolicy stored = command.session().policy(tenant, null, !isToHitless);
    Policy policy = PolicyReader.whole(ClusterSession.itemsOf(stored));
    // One that has been emptied or deleted may be steered anywhere.
    List<SwitchId> edges =
        isToHitless || policy.edgeCount() > 0
            ? policy.edges()
            : old.fabric().switches().stream().map(Fabric.Switch::id).toList();
    Batches.inParallel(edges, this::steeringOf);
    Optional<String> fault =
        isToHitless
            ? NamedInterfaces.faultOf(policy)
                .filter(_ -> !changesNothing(policy))
                .map("it "::concat)
                .or(() -> faultOf(stored))
                .or(() -> workingFabric.faultFor(policy))
            : Optional.empty();
    if (fault.isPresent()) {
      return TenantReport.failed(tenant, "hitless can't carry it yet: " + fault.get());
    }
    var findings = new ArrayList<Finding>();
    if (!changesNothing(policy)) {
      findings.addAll(guards.findingsOf(tenant, old, policy));
      findings.addAll(findingsOf(old, policy));
    }
    TenantReport report = TenantReport.judged(tenant, "", findings, accepted);
    if (report.isDone()) {
      // A flow that can't be followed may track connections too.
      if (policy.edges().stream().map(policy::sliceOn).anyMatch(Slice::tracksConnections)
          || findings.stream().anyMatch(each -> each.kind() == Finding.Kind.UNKNOWN)) {
        indivisible.add(tenant);
      }
      for (SwitchId edge : edges) {
        Slice slice = policy.sliceOn(edge);
        slice.attachments().forEach(each -> plan(tenant, edge, Place.of(each)));
        if (!isToHitless) {
          releaseLeftovers(
              edge,
              steeringOf(edge),
              (whose, place) ->
                  whose.equals(tenant) && !slice.hasAttachment(place.port(), place.vlan()));
        }
      }
      asked.put(tenant, edges);
    }
    return report;
  }

  /** Only those that bear on this step. Going back gives fragments the ways that they had. */
  private List<Finding> findingsOf(OldFabric old, Policy policy) {
    boolean isFinishing = goal == Stage.FINISHED;
    Stream<Finding> others =
        isToHitless()
            ? Comparison.ofIpv6(policy).filter(_ -> isFinishing).stream()
            : lackedByOldFlows(old, policy);
    return Stream.concat(Comparison.of(old, policy).stream(), others)
        .filter(each -> isFinishing || each.kind() != Finding.Kind.UNCARRIED)
        .filter(each -> isToHitless() || each.kind() != Finding.Kind.FRAGMENTS)
        .toList();
  }

  /** What the old flows lack for the other packets that hitless has been carrying. */
  private Stream<Finding> lackedByOldFlows(OldFabric old, Policy policy) {
    return Stream.concat(
        stagesOf(policy).anyMatch(Stage::isFinished)
            ? ArpCheck.of(old, policy).stream()
            : Stream.empty(),
        stagesOf(policy).anyMatch(Stage.COMPLETED::equals)
            ? Stream.concat(
                ArpCheck.ofIpv6(old, policy).stream(), Comparison.ofIpv6(policy).stream())
            : Stream.empty());
  }

  private static Optional<String> faultOf(TenantPolicy stored) {
    return stored.getInForceVersion() < stored.getVersion()
        ? Optional.of("version %d is not in force".formatted(stored.getVersion()))
        : stored.getTroubledPortsList().stream()
            .filter(port -> port.getState() == PortStatus.State.MISSING)
            .map(PortStatus::getMessage)
            .findFirst();
  }

  private boolean changesNothing(Policy policy) {
    return stagesOf(policy).allMatch(stage -> stage.towards(goal) == stage);
  }

  private Stream<Stage> stagesOf(Policy policy) {
    return policy.edges().stream()
        .flatMap(
            edge ->
                policy.sliceOn(edge).attachments().stream()
                    .map(Place::of)
                    .map(steeringOf(edge)::stageOf));
  }

  /** Hitless carries nothing where a tenant's attachment has gone, so nothing needs to return. */
  private void releaseLeftovers(
      SwitchId at, Steering there, BiPredicate<String, Place> isLeftOver) {
    there
        .places()
        .forEach(
            (place, steered) -> {
              if (isLeftOver.test(steered.tenant(), place)
                  && isVacant(at, place, steered.tenant())) {
                plan(at, place, new Steered(steered.tenant(), Stage.OLD));
              }
            });
  }

  /** Another tenant may have got a place since it was steered, and would be cut off. */
  private boolean isVacant(SwitchId at, Place place, String tenant) {
    return !attached.computeIfAbsent(at, this::attachedOn).contains(place)
        && couldBeAttached(at, place, tenant);
  }

  /**
   * An operator's token sees no other tenants, but its dry run meets their attachments. A refusal
   * for anything else, such as a drain or a quota, may hide one.
   */
  private boolean couldBeAttached(SwitchId at, Place place, String tenant) {
    var attaching =
        new Change.Builder().put(at, new Attachment(place.port(), place.vlan(), Attachment.NO_MAC));
    var dryRun =
        CommitRequest.newBuilder()
            .setTenant(tenant)
            .setValidateOnly(true)
            .setPut(PolicyWriter.difference(attaching.build(false)).getPut());
    try {
      command.session().call(OperatorGrpc.getCommitMethod(), dryRun.build());
      return true;
    } catch (CompletionException e) {
      CommandFailure failure =
          CommandFailure.from(e).filter(known -> known.exit() == Exit.REFUSED).orElseThrow(() -> e);
      if (failure.problem().getReason() != Problem.Reason.CONFLICT) {
        command
            .err()
            .println(
                Phrases.escaped(
                    "warning: %s stays steered, since it may be another tenant's by now. A dry run there got: %s"
                        .formatted(new Port(at, place.port()), failure.getMessage())));
      }
      return false;
    }
  }

  private Set<Place> attachedOn(SwitchId id) {
    var request = GetSwitchRequest.newBuilder().setId(id.value()).build();
    List<TenantUse> tenants =
        command.session().call(OperatorGrpc.getGetSwitchMethod(), request).getTopTenantsList();
    return Batches.inParallel(tenants, use -> AdoptionStatus.policyOf(command, use.getTenant()))
        .stream()
        .flatMap(policy -> policy.sliceOn(id).attachments().stream())
        .map(Place::of)
        .collect(toSet());
  }

  private void plan(String tenant, SwitchId at, Place place) {
    plan(at, place, new Steered(tenant, steeringOf(at).stageOf(place).towards(goal)));
  }

  private void plan(SwitchId at, Place place, Steered to) {
    planned
        .computeIfAbsent(to.tenant(), _ -> new TreeMap<>())
        .computeIfAbsent(at, _ -> new LinkedHashMap<>())
        .put(place, to);
  }

  private List<TenantReport> write(List<TenantReport> checked) {
    Map<SwitchId, String> failures = steer(planned);
    var undoing = new HashMap<String, Map<SwitchId, Map<Place, Steered>>>();
    planned.forEach(
        (tenant, plan) -> {
          if (indivisible.contains(tenant)
              && plan.keySet().stream().anyMatch(failures::containsKey)) {
            undoing.put(tenant, reversed(plan));
          }
        });
    // Also where the request failed, since it may only have lost its answer.
    steer(undoing);
    List<TenantReport> reports =
        checked.stream().map(each -> each.isDone() ? outcome(each, failures) : each).toList();
    planned.clear();
    before.clear();
    attached.clear();
    return reports;
  }

  private Map<SwitchId, Map<Place, Steered>> reversed(Map<SwitchId, Map<Place, Steered>> plan) {
    var back = new TreeMap<SwitchId, Map<Place, Steered>>();
    plan.forEach(
        (at, places) -> {
          var there = new HashMap<>(places);
          there.replaceAll(
              (place, to) ->
                  new Steered(to.tenant(), to.stage().backTo(steeringOf(at).stageOf(place))));
          back.put(at, there);
        });
    return back;
  }

  /** Returns what went wrong at each switch. */
  private Map<SwitchId, String> steer(Map<String, Map<SwitchId, Map<Place, Steered>>> plans) {
    var bySwitch = new TreeMap<SwitchId, Map<Place, Steered>>();
    plans
        .values()
        .forEach(
            plan ->
                plan.forEach(
                    (id, places) ->
                        bySwitch.computeIfAbsent(id, _ -> new HashMap<>()).putAll(places)));
    hasWritten |= !bySwitch.isEmpty();
    var failures = new ConcurrentHashMap<SwitchId, String>();
    new Batches(command.err(), "switches steered", bySwitch.size())
        .map(
            bySwitch.entrySet(),
            each ->
                shell
                    .tell(each.getKey(), Steering.request(each.getValue()))
                    .map(why -> failures.put(each.getKey(), why)));
    return failures;
  }

  private List<String> failuresOf(TenantReport tenant, Map<SwitchId, String> failures) {
    return planned.getOrDefault(tenant.tenant(), Map.of()).keySet().stream()
        .map(failures::get)
        .filter(Objects::nonNull)
        .toList();
  }

  private TenantReport outcome(TenantReport checked, Map<SwitchId, String> failures) {
    Map<SwitchId, Map<Place, Steered>> plan = planned.getOrDefault(checked.tenant(), Map.of());
    List<String> own = failuresOf(checked, failures);
    return own.isEmpty()
        ? checked.in(
            Stage.summary(
                plan.values().stream()
                    .flatMap(places -> places.values().stream())
                    .map(Steered::stage)
                    .toList()))
        : TenantReport.failed(
            checked.tenant(),
            (indivisible.contains(checked.tenant())
                    ? "not steered everywhere. Its connections may be tracked, and would fail between two networks, so it was steered back wherever that could be done. See: hitless adopt status"
                    : "not steered everywhere, which is safe")
                + ". Run this again after mending "
                + Phrases.some(own));
  }

  private FutureTask<Steering> readOnce(SwitchId id) {
    FutureTask<Steering> reading =
        before.computeIfAbsent(id, _ -> new FutureTask<>(() -> shell.steering(id)));
    reading.run();
    return reading;
  }

  private Steering reportOf(SwitchId id) {
    try {
      return readOnce(id).get();
    } catch (ExecutionException | InterruptedException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private Steering steeringOf(SwitchId id) {
    Steering steering = reportOf(id);
    if (!steering.isPrepared()) {
      throw new SwitchShell.SwitchFailure(id, "it is not prepared. Run: hitless adopt prepare");
    } else if (steering.isComplete()) {
      throw new SwitchShell.SwitchFailure(
          id, "all its packets go to hitless, until: hitless adopt complete --undo");
    }
    return steering;
  }
}
