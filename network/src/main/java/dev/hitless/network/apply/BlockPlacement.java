package dev.hitless.network.apply;

import static java.util.Objects.requireNonNull;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.InterfacePorts;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds a tenant's blocks to what its next file compiles to. What a block covers only ever grows: by
 * the addresses that were at its place, and by the new machines that it names. Those that the block
 * itself doesn't meet are noted beside it, and get a copy at their edge.
 */
final class BlockPlacement {
  private static final int STEPS_PER_EDGE = 100;

  /** The two files in one version of IP, and the endpoints whose prefix is new. */
  private record Files(Holdings before, Holdings after, List<Endpoint> added) {}

  private final Blocks blocks;
  private final Change compiled;
  private final Fabric fabric;
  private final Effort effort;
  private final Map<IpVersion, Files> byVersion = new EnumMap<>(IpVersion.class);
  private final Set<SwitchId> lastWaypoints;
  private final boolean keepsPaths;
  private final Change.Builder whole = new Change.Builder();
  private final List<String> warnings = new ArrayList<>();

  BlockPlacement(Blocks blocks, String lastFile, Network network, Change compiled, Fabric fabric) {
    this.blocks = blocks;
    this.compiled = compiled;
    this.fabric = fabric;
    effort = new Effort(network.start());
    List<Endpoint> last =
        lastFile.isEmpty()
            ? List.of()
            : InterfacePorts.givenTo(
                NetworkReader.endpointsOf("the last file", lastFile), blocks.policy(), _ -> false);
    for (IpVersion version : IpVersion.values()) {
      var before = new Holdings(last, version, effort);
      var after = new Holdings(network.endpoints(), version, effort);
      List<Endpoint> added =
          after.endpoints().stream()
              .filter(each -> !before.hasEndpointWith(each.address()))
              .toList();
      byVersion.put(version, new Files(before, after, added));
    }
    lastWaypoints =
        idsOf(
            lastFile.isEmpty() ? List.of() : NetworkReader.waypointsOf("the last file", lastFile));
    keepsPaths =
        lastWaypoints.equals(idsOf(network.throughOneOf()))
            && blocks
                .policy()
                .differenceMadeBy(fabric.labels().applyTo(compiled))
                .edits()
                .values()
                .stream()
                .flatMap(edit -> Stream.of(edit.put(), edit.delete()))
                .noneMatch(entries -> entries.attachmentCount() > 0 || entries.passesOn());
    compiled.edits().forEach((id, edit) -> edit.put().forEach(entry -> whole.put(id, entry)));
    blocks.all().forEach(this::place);
  }

  private static Set<SwitchId> idsOf(List<Network.NamedSwitch> switches) {
    return switches.stream().map(Network.NamedSwitch::id).collect(Collectors.toSet());
  }

  Change wholePolicy() {
    return whole.build(true);
  }

  /** They name each block that goes to another switch, or gets a copy that is new. */
  List<String> warnings() {
    return warnings.stream().distinct().toList();
  }

  private Files filesOf(Block block) {
    return requireNonNull(byVersion.get(block.match().version()));
  }

  private void place(Block block) {
    Optional<SwitchId> refuge = refugeOf(block);
    if (refuge.isPresent()) {
      move(block, refuge.get());
      return;
    }
    putWithIpv6(block);
    block.inBothVersions().forEach(each -> coversOf(each).forEach(cover -> spread(each, cover)));
  }

  private List<Cover> coversOf(Block block) {
    Files files = filesOf(block);
    boolean isOfAPort = block.match().inPort() != Match.ANY;
    Cover sources = Cover.noted(block, BlockRule.NOTE_OF_SOURCES, blocks);
    Cover targets = Cover.noted(block, BlockRule.NOTE_OF_TARGETS, blocks);
    sources = isOfALink(block) ? sources : withThoseOfItsPlace(block, sources);
    targets = isOfAPort ? targets : withThoseOfItsPlace(block, targets);

    if (!keepsPaths && isOnAPath(block)) {
      List<Rule> transit = Compiler.transitRules(blocks.policy().sliceOn(block.on()));
      if (lastWaypoints.contains(block.on())
          || transit.stream().anyMatch(Compiler::leadsToWaypoint)) {
        sources = sources.with(AddressSet.ALL);
      }
      targets = withThoseOfItsPlace(block, targets);
      for (Rule rule : transit) {
        Prefix target = rule.match().ipDst();
        if (target.version() == block.match().version()) {
          targets = targets.with(target, files.before().regionOf(target));
        }
      }
    }

    if (isOfAPort ? sources.named().length() > 0 : block.namesAnAddress()) {
      sources = sources.with(files.added(), files.after());
      targets = isOfAPort ? targets : targets.with(files.added(), files.after());
    }
    if (suffices(sources, isOfAPort, files.after())) {
      return List.of(sources);
    }
    return suffices(targets, isOfAPort, files.after())
        ? List.of(targets)
        : List.of(sources, targets);
  }

  /** A named address that no endpoint has yet is covered as soon as one gets it. */
  private static boolean suffices(Cover cover, boolean isOfAPort, Holdings after) {
    return cover.isWhole()
        || (!isOfAPort
            && cover.named().length() > 0
            && cover.with(AddressSet.ALL.minus(after.held())).isWhole());
  }

  /** An endpoint that keeps its name stays covered, though it gets other addresses as it leaves. */
  private Cover withThoseOfItsPlace(Block block, Cover noted) {
    Files files = filesOf(block);
    int port = isOfALink(block) ? Match.ANY : block.match().inPort();
    Set<String> names =
        byVersion.values().stream()
            .flatMap(each -> each.before().at(block.on(), port).stream())
            .map(Endpoint::name)
            .collect(Collectors.toSet());
    effort.spend(files.after().endpoints().size() + blocks.ofKind(BlockRule.ABSENCE).size());
    Cover cover =
        noted
            .with(files.before().at(block.on(), port), files.before())
            .with(files.after().at(block.on(), block.match().inPort()), files.after())
            .with(
                files.after().endpoints().stream()
                    .filter(each -> names.contains(each.name()))
                    .toList(),
                files.after());
    for (Block absence : blocks.ofKind(BlockRule.ABSENCE)) {
      Prefix address = absence.match().ipSrc();
      if (absence.on().equals(block.on())
          && address.version() == block.match().version()
          && (port == Match.ANY || port == absence.match().inPort())) {
        cover = cover.with(address, files.before().regionOf(address));
      }
    }
    return cover;
  }

  private boolean isOfALink(Block block) {
    return fabric.require(block.on()).links().containsKey(block.match().inPort());
  }

  /** Whether it is meant for packets that entered elsewhere, and are bound for elsewhere. */
  private boolean isOnAPath(Block block) {
    Slice slice = blocks.policy().sliceOn(block.on());
    boolean isWaypoint =
        lastWaypoints.contains(block.on())
            && (lastWaypoints.size() == 1 || slice.attachmentCount() == 0);
    return isOfALink(block)
        || (block.match().inPort() == Match.ANY
            && (isWaypoint || !Compiler.transitRules(slice).isEmpty()));
  }

  private void spread(Block block, Cover cover) {
    Holdings after = filesOf(block).after();
    Match match = block.match();
    Cover away = cover.without(after.at(block.on(), match.inPort()), after);
    away.asNoted().forEach(part -> put(block.on(), away.kind().noteOf(match, part)));
    AddressSet addresses = away.in(after);
    if (addresses.isEmpty()) {
      return;
    }
    for (SwitchId edge : after.edges()) {
      effort.spend(STEPS_PER_EDGE);
      if (!edge.equals(block.on()) || match.inPort() != Match.ANY) {
        AddressSet covered = addresses.and(after.heldOn(edge));
        List<Prefix> parts =
            !covered.isEmpty() && away.isWhole()
                ? away.asNoted()
                : covered.prefixes(match.version());
        parts.forEach(
            part -> copy(block, edge, away.kind().narrowed(Block.onEveryPort(match), part)));
      }
    }
  }

  private void copy(Block block, SwitchId edge, Match match) {
    Rule copy = BlockRule.copyOf(match);
    put(edge, copy);
    if (!blocks.policy().sliceOn(edge).contains(copy)) {
      warnings.add("%s now also drops %s, for the block %s".formatted(edge, match, block));
    }
  }

  /** Where a block goes that would be all that keeps its tenant on a switch that drains. */
  private Optional<SwitchId> refugeOf(Block block) {
    boolean isLeftBehind =
        fabric.require(block.on()).draining()
            && !compiled.edits().containsKey(block.on())
            && block
                .inBothVersions()
                .flatMap(each -> coversOf(each).stream())
                .anyMatch(cover -> !cover.asNoted().isEmpty());
    return compiled.edits().entrySet().stream()
        .filter(each -> isLeftBehind && each.getValue().put().attachmentCount() > 0)
        .map(Map.Entry::getKey)
        .filter(edge -> !fabric.require(edge).draining())
        .findFirst();
  }

  /** It goes to a port that has nothing, so that it covers no more there than it did. */
  private void move(Block block, SwitchId edge) {
    Block moved = block.movedTo(edge, freePortOf(edge));
    putWithIpv6(moved);
    List<Block> versions = moved.inBothVersions().toList();
    List<Block> earlier = block.inBothVersions().toList();
    for (int index = 0; index < versions.size(); index++) {
      AddressSet unheld = AddressSet.ALL.minus(filesOf(earlier.get(index)).after().held());
      List<Cover> covers =
          coversOf(earlier.get(index)).stream()
              .map(cover -> cover.named().length() > 0 ? cover.with(unheld) : cover)
              .toList();
      for (Cover cover :
          covers.stream().filter(Cover::isWhole).findFirst().map(List::of).orElse(covers)) {
        spread(versions.get(index), cover);
      }
    }
    warnings.add("%s drains, so its block is now %s".formatted(block.on(), moved));
  }

  private int freePortOf(SwitchId edge) {
    Slice slice = requireNonNull(compiled.edits().get(edge)).put();
    Set<Integer> taken = new HashSet<>(fabric.require(edge).links().keySet());
    slice.attachments().forEach(each -> taken.add(each.port()));
    int port = Port.HIGHEST;
    while (taken.contains(port)) {
      port--;
    }
    return port;
  }

  private void putWithIpv6(Block block) {
    put(block.on(), block.rule());
    if (compiled.edits().get(block.on()) instanceof Edit edit) {
      Blocks.copiesForIpv6(block, edit.put()).forEach(copy -> put(block.on(), copy));
    }
  }

  private void put(SwitchId on, Rule rule) {
    effort.spend(Effort.PER_ENTRY);
    whole.put(on, rule);
  }
}
