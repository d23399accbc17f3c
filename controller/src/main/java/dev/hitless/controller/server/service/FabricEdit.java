package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.api.EditFabricRequest;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.HallMembers;
import dev.hitless.wire.api.LinkSpec;
import dev.hitless.wire.api.PortSpec;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.SwitchSpec;
import dev.hitless.wire.ledger.FabricPatch;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns edits into a patch. It describes only the part of the fabric that they name, and edits
 * that. Making an edit twice is the same as making it once.
 */
final class FabricEdit {
  private final Fabric whole;
  private final Set<String> named = new HashSet<>();
  private final Set<SwitchSpec> switchesBefore = new HashSet<>();
  private final Set<LinkSpec> linksBefore = new HashSet<>();
  private final Map<String, SwitchSpec> switches = new LinkedHashMap<>();
  private final Set<LinkSpec> links = new LinkedHashSet<>();
  private final Map<PortSpec, LinkSpec> byEnd = new HashMap<>();

  private FabricEdit(Fabric whole) {
    this.whole = whole;
  }

  static FabricPatch patchOf(Fabric fabric, EditFabricRequest edits) {
    var edit = new FabricEdit(fabric);
    edit.removeSwitches(Set.copyOf(edits.getRemoveSwitchesList()));
    edits.getRemoveLinksList().forEach(edit::removeLinkAt);
    if (edits.getOnlyNewSwitches()) {
      edits.getPutSwitchesList().forEach(edit::requireNew);
    }
    edits.getPutSwitchesList().forEach(edit::put);
    edits.getPutLinksList().forEach(edit::put);
    edits.getMoveToHallsList().forEach(edit::move);
    edits.getDrainSwitchesList().forEach(id -> edit.drain(id, true));
    edits.getUndrainSwitchesList().forEach(id -> edit.drain(id, false));
    edits.getDrainLinksList().forEach(end -> edit.drain(end, true));
    edits.getUndrainLinksList().forEach(end -> edit.drain(end, false));
    return FabricPatches.between(
        read(edit.switchesBefore, edit.linksBefore), read(edit.switches.values(), edit.links));
  }

  private static Fabric read(Collection<SwitchSpec> switches, Collection<LinkSpec> links) {
    return FabricSpecs.read(
        FabricSpec.newBuilder().addAllSwitches(switches).addAllLinks(links).build());
  }

  /** Brings a switch into the part, with its links and the switches that those lead to. */
  private void include(String name) {
    if (named.add(name) && SwitchId.isValid(name)) {
      whole.find(new SwitchId(name)).ifPresent(this::includeWithLinks);
    }
  }

  private void includeWithLinks(Fabric.Switch on) {
    whole.findAll(whole.withNeighbours(List.of(on.id()))).stream()
        .map(each -> FabricSpecs.write(each).build())
        .filter(switchesBefore::add)
        .forEach(spec -> switches.put(spec.getId(), spec));
    on.links().entrySet().stream()
        .map(link -> FabricSpecs.write(new Port(on.id(), link.getKey()), link.getValue()))
        .filter(linksBefore::add)
        .forEach(this::add);
  }

  private void removeSwitches(Set<String> ids) {
    ids.forEach(this::include);
    switches.keySet().removeAll(ids);
    byEnd.keySet().stream()
        .filter(end -> ids.contains(end.getSwitch()))
        .toList()
        .forEach(this::removeLinkAt);
  }

  private @Nullable LinkSpec linkAt(PortSpec end) {
    include(end.getSwitch());
    return byEnd.get(end);
  }

  private void removeLinkAt(PortSpec end) {
    LinkSpec link = linkAt(end);
    if (link != null) {
      links.remove(link);
      byEnd.remove(link.getA());
      byEnd.remove(link.getB());
    }
  }

  private void requireNew(SwitchSpec spec) {
    include(spec.getId());
    if (switches.containsKey(spec.getId())) {
      throw new ProblemException(
          Problem.Reason.CONFLICT, spec.getId() + " is in the fabric already");
    }
  }

  /** A new capacity doesn't end a drain, nor forget a datapath id or a hall. */
  private void put(SwitchSpec spec) {
    include(spec.getId());
    switches.merge(
        spec.getId(), spec, (old, _) -> old.toBuilder().clearCapacity().mergeFrom(spec).build());
  }

  /** A link that clashes with another is added too, for the fabric's own check to refuse. */
  private void put(LinkSpec link) {
    include(link.getB().getSwitch());
    LinkSpec there = linkAt(link.getA());
    if (there == null || link.getA().equals(link.getB()) || !there.equals(byEnd.get(link.getB()))) {
      add(link);
    } else if (link.getDraining()) {
      drain(link.getA(), true);
    }
  }

  private void add(LinkSpec link) {
    links.add(link);
    byEnd.put(link.getA(), link);
    byEnd.put(link.getB(), link);
  }

  private void move(HallMembers members) {
    members.getSwitchesList().forEach(id -> change(id, old -> old.setHall(members.getHall())));
  }

  private void drain(String id, boolean draining) {
    change(id, old -> old.setDraining(draining));
  }

  private void change(String id, UnaryOperator<SwitchSpec.Builder> change) {
    include(id);
    if (switches.computeIfPresent(id, (_, old) -> change.apply(old.toBuilder()).build()) == null) {
      throw ProblemException.invalid("there is no switch %.80s".formatted(id));
    }
  }

  private void drain(PortSpec end, boolean draining) {
    LinkSpec link = linkAt(end);
    if (link == null) {
      throw ProblemException.invalid(
          "there is no link at %.80s:%d".formatted(end.getSwitch(), end.getPort()));
    }
    removeLinkAt(end);
    add(link.toBuilder().setDraining(draining).build());
  }
}
