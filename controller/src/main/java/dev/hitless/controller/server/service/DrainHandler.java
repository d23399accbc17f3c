package dev.hitless.controller.server.service;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.underlay.DrainView;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.DrainingWays;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.api.DrainStatus;
import dev.hitless.wire.api.GetDrainRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what still uses a switch or a link. Of the routes, it believes only the switches. */
record DrainHandler(CoreQueries core, ConnectedAgents agents) {
  DrainStatus get(GetDrainRequest request) {
    var id = new SwitchId(request.getId());
    core.catchUp();
    DrainView now = core.peek(Controller::drainView);
    Fabric.Switch on =
        now.fabric()
            .find(id)
            .orElseThrow(() -> ProblemException.notFound("there is no switch " + id));
    var status = DrainStatus.newBuilder();
    BitSet targets = now.reachableTargets();
    if (request.getPort() == 0) {
      targets.clear(now.fabric().labels().of(id));
      List<Port> entrances = on.links().values().stream().map(Fabric.LinkEnd::peer).toList();
      addRoutes(entrances, targets, now, status);
      addTenants(
          List.of(id),
          slice -> slice.attachmentCount() > 0,
          (_, slice) -> slice.passesOn(),
          status);
      return withLastPaths(entrances, now, status.setDraining(on.draining()));
    }
    Fabric.LinkEnd link = on.links().get(request.getPort());
    if (link == null) {
      throw ProblemException.notFound("that port of " + id + " is in no link");
    }
    List<Port> ends = List.of(new Port(id, request.getPort()), link.peer());
    addRoutes(ends, targets, now, status);
    addTenants(
        ends.stream().map(Port::switchId).toList(),
        _ -> false,
        (at, slice) ->
            ends.stream()
                .anyMatch(
                    end ->
                        end.switchId().equals(at) && slice.sendsTo(port -> port == end.number())),
        status);
    return withLastPaths(ends, now, status.setDraining(link.draining()));
  }

  /**
   * However long its links have been down, nothing is safe to unplug that is some last path. Nor is
   * the last that works.
   */
  private DrainStatus withLastPaths(List<Port> ends, DrainView now, DrainStatus.Builder status) {
    if (status.build().equals(DrainStatus.newBuilder().setDraining(true).build())) {
      Stream.of(List.<Port>of(), now.downBeside(ends))
          .distinct()
          .flatMap(
              down ->
                  Stream.concat(
                      core
                          .peek(controller -> controller.ledger().sendersThatNeed(ends, down))
                          .stream(),
                      mayBeginToCross(ends, down, now)))
          .distinct()
          .forEach(id -> status.addRoutingSwitches(id.value()));
    }
    return status.build();
  }

  /** The switches whose tenants have no other way to where they are too, or may move. */
  private Stream<SwitchId> mayBeginToCross(List<Port> ends, List<Port> down, DrainView now) {
    var ways = new DrainingWays(now.fabric());
    var known = new HashMap<SwitchId, Set<TenantId>>();
    Function<SwitchId, Set<TenantId>> tenantsOn =
        id -> now.unused().contains(id) ? Set.of() : known.computeIfAbsent(id, this::tenantsOn);
    return now.fabric().switches().stream()
        .map(Fabric.Switch::id)
        .filter(id -> ways.isBehindOne(id) && !tenantsOn.apply(id).isEmpty())
        .filter(
            id -> {
              Set<SwitchId> beyond = ways.beyond(id, ends, down);
              return beyond.stream().anyMatch(ways::isInLargestPiece)
                  || beyond.stream()
                      .anyMatch(
                          far -> !Collections.disjoint(tenantsOn.apply(id), tenantsOn.apply(far)));
            });
  }

  private Set<TenantId> tenantsOn(SwitchId id) {
    return Paging.slicesOn(core, id)
        .filter(each -> DrainingWays.isPresent(each.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private void addRoutes(
      List<Port> entrances, BitSet targets, DrainView now, DrainStatus.Builder status) {
    if (targets.isEmpty()) {
      return;
    }
    now.sendersOver(entrances, ports -> routingOver(ports, targets, now, status))
        .forEach(id -> status.addRoutingSwitches(id.value()));
  }

  /** Those that don't answer are added to the status. */
  private List<SwitchId> routingOver(
      List<Port> entrances, BitSet targets, DrainView now, DrainStatus.Builder status) {
    var routing = new ArrayList<SwitchId>();
    Map<SwitchId, List<Port>> bySwitch =
        entrances.stream()
            .filter(now::mayCarry)
            .filter(end -> !status.getSilentSwitchesList().contains(end.switchId().value()))
            .collect(Collectors.groupingBy(Port::switchId, TreeMap::new, Collectors.toList()));
    Map<SwitchId, Echoed> echoes =
        SwitchHandler.echo(
            bySwitch.keySet().stream().flatMap(id -> agents.find(id).stream()).toList(),
            Echo.newBuilder().setWithLinks(true).build());
    bySwitch.forEach(
        (id, ports) -> {
          Echoed echoed = echoes.get(id);
          if (echoed == null) {
            status.addSilentSwitches(id.value());
          } else if (ports.stream()
              .map(port -> echoed.getRoutedTargetsMap().get(port.number()))
              .anyMatch(
                  labels ->
                      labels != null && BitSet.valueOf(labels.toByteArray()).intersects(targets))) {
            routing.add(id);
          }
        });
    return routing;
  }

  /** It reads only those switches' slices, and whole tenants only if they are in memory anyway. */
  private void addTenants(
      List<SwitchId> on,
      Predicate<Slice> isAttached,
      BiPredicate<SwitchId, Slice> crosses,
      DrainStatus.Builder status) {
    var listed = new HashSet<TenantId>();
    for (SwitchId id : on) {
      Paging.slicesOn(core, id)
          .forEach(
              each -> {
                if (isAttached.test(each.getValue()) && listed.add(each.getKey())) {
                  status.addAttachedTenants(each.getKey().value());
                } else if (crosses.test(id, each.getValue()) && listed.add(each.getKey())) {
                  status.addCrossingTenants(each.getKey().value());
                }
              });
    }
    for (Tenant tenant :
        core.peek(controller -> List.copyOf(controller.ledger().unfinishedTenants()))) {
      if (on.stream()
              .anyMatch(
                  id ->
                      tenant
                          .possibleSlicesOn(id)
                          .anyMatch(slice -> isAttached.test(slice) || crosses.test(id, slice)))
          && listed.add(tenant.id())) {
        status.addLeavingTenants(tenant.id().value());
      }
    }
  }
}
