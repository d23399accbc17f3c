package dev.hitless.network;

import dev.hitless.network.apply.Blocks;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import java.util.List;
import java.util.Set;

/** A tenant that takes files and blocks as a controller would, and traces datagrams. */
final class BlockedTenant {
  static final int PRIORITY = 3_000;

  Fabric fabric = Clos.WHOLE;
  TenantState state = TenantState.NEW;
  private List<Endpoint> endpoints = List.of();
  private Policy withoutBlocks = Policy.NONE;

  /** Each endpoint is written as in "a leaf-0 1 10.0.0.1", with any number of addresses. */
  static String file(String paths, String rules, List<String> endpoints) {
    var text = new StringBuilder("tenant: acme\npaths: {%s}\nendpoints: {\n".formatted(paths));
    for (String each : endpoints) {
      String[] words = each.split(" ", 4);
      text.append(
          "  %s: {switch: %s, port: %s, vlan: 7, mac: '02:00:00:00:00:01', address: ['%s']},\n"
              .formatted(words[0], words[1], words[2], words[3].replace(" ", "', '")));
    }
    return text + "  }\nrules: [" + rules + "]\n";
  }

  List<String> apply(String text) {
    return apply(text, PathLimits.lenient(Set.of(), state.policy()));
  }

  void recompile() {
    apply(state.file(), PathLimits.strict(Set.of()));
  }

  private List<String> apply(String text, PathLimits limits) {
    var network = NetworkReader.read("net.yaml", text);
    FileCommit commit = FileCommit.of(text, network, fabric, limits, state);
    Policy next = after(Validation.check(fabric, state.policy(), commit.policy()));
    state = new TenantState(next, commit.source(), next, false);
    endpoints = network.endpoints();
    var removal = new Change.Builder();
    for (SwitchId id : next.switches()) {
      next.sliceOn(id).rules().stream()
          .filter(Compiler::isBlock)
          .forEach(rule -> removal.delete(id, rule));
    }
    withoutBlocks = after(removal.build(false));
    return commit.warnings();
  }

  void block(String on, Match match) {
    edit(new Change.Builder().put(new SwitchId(on), new Rule(PRIORITY, match, Action.DROP)));
  }

  void unblock(String on, Match match) {
    edit(new Change.Builder().delete(new SwitchId(on), new Rule(PRIORITY, match, Action.DROP)));
  }

  private void edit(Change.Builder change) {
    Change difference = Validation.check(fabric, state.policy(), change.build(false));
    store(Blocks.completed(difference, state.policy(), () -> !state.file().isEmpty()));
  }

  /** As release 0.6.0 took a change in JSON. */
  void store(Change difference) {
    state = new TenantState(after(difference), state.file(), state.compiled(), false);
  }

  private Policy after(Change difference) {
    return state.policy().after(difference, state.policy().version().plus(1));
  }

  List<Endpoint> endpoints() {
    return endpoints;
  }

  /** Its ways from every port that lets it in. */
  List<PacketPath> waysOf(Packet packet) {
    return waysOf(packet, state.policy());
  }

  private List<PacketPath> waysOf(Packet packet, Policy policy) {
    return endpoints.stream()
        .filter(each -> each.address().contains(packet.ipSrc()))
        .map(each -> new Port(each.switchId(), each.attachment().port()))
        .map(entry -> PacketPath.of(fabric, policy, entry, 7, packet))
        .toList();
  }

  boolean delivers(Packet packet) {
    return delivers(packet, state.policy());
  }

  boolean wouldDeliverWithoutBlocks(Packet packet) {
    return delivers(packet, withoutBlocks);
  }

  private boolean delivers(Packet packet, Policy policy) {
    return waysOf(packet, policy).stream()
        .anyMatch(way -> way.ending() == PacketPath.Ending.DELIVERED);
  }

  boolean delivers(String source, String target) {
    return delivers(datagram(source, target, 53));
  }

  static Packet datagram(String source, String target, int port) {
    return new Packet(
        Prefix.parse(source), Prefix.parse(target), Match.UDP, 40_000, port, 0, Packet.Part.WHOLE);
  }

  static Match match(int inPort, String source, String target) {
    return new Match(
        inPort,
        Prefix.parse(source),
        Prefix.parse(target),
        Match.ANY,
        Match.ANY,
        Match.ANY,
        Match.ANY);
  }
}
