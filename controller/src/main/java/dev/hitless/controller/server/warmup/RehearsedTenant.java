package dev.hitless.controller.server.warmup;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Makes up one tenant's changes, in a fabric of leaves and spines. They are varied on purpose: the
 * JVM compiles only the branches that it has seen, and starts again when it meets another.
 */
final class RehearsedTenant {
  static final List<SwitchId> LEAVES = switches("leaf-", 32);
  static final List<SwitchId> SPINES = switches("spine-", 8);

  private static final int HOST_PORT = 1;
  private static final int FIRST_UPLINK = 49;
  private static final int CAPACITY = 100_000;

  private static final String FILE_TENANT = "files";
  private static final String ENDPOINT =
      "  vm-%d: {switch: %s, port: %d, vlan: %d, address: 10.0.0.%d, mac: '02:00:00:00:00:%02x'}\n";
  private static final String RULES =
      """
      rules:
        - allow: {from: vm-*, to: vm-%d, protocol: tcp, ports: %d, replies: true}
        - allow: {from: any, to: any, protocol: icmp}
      """;

  private record Placed(SwitchId on, Rule rule) {}

  private final int vlan;
  private final List<Integer> leaves;
  private final int mostRoutes;
  private final Random random;
  private final Deque<List<Placed>> routes = new ArrayDeque<>();
  private int routesMade;

  /** The number is from 1 to 4,094. */
  RehearsedTenant(int number, int leafCount, int mostRoutes) {
    vlan = number;
    leaves = IntStream.range(0, leafCount).mapToObj(i -> (number + i) % LEAVES.size()).toList();
    this.mostRoutes = mostRoutes;
    random = new Random(number);
  }

  static Fabric fabric() {
    var fabric = new Fabric.Builder();
    LEAVES.forEach(id -> fabric.add(id, CAPACITY, false));
    SPINES.forEach(id -> fabric.add(id, CAPACITY, false));
    for (int leaf = 0; leaf < LEAVES.size(); leaf++) {
      for (int spine = 0; spine < SPINES.size(); spine++) {
        fabric.link(
            new Port(LEAVES.get(leaf), FIRST_UPLINK + spine),
            new Port(SPINES.get(spine), 1 + leaf),
            false);
      }
    }
    return fabric.build();
  }

  private static List<SwitchId> switches(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> new SwitchId(prefix + index)).toList();
  }

  /** Of another tenant, which has a machine at each of this one's leaves. */
  CommitRequest.Builder dryRunOfAFile() {
    var file = new StringBuilder("tenant: " + FILE_TENANT + "\nendpoints:\n");
    for (int leaf : leaves) {
      file.append(ENDPOINT.formatted(leaf, LEAVES.get(leaf), HOST_PORT + 1, vlan, 1 + leaf, leaf));
    }
    file.append(RULES.formatted(leaves.getFirst(), 1 + random.nextInt(9_000)));
    return CommitRequest.newBuilder()
        .setTenant(FILE_TENANT)
        .setNetwork(file.toString())
        .setValidateOnly(true);
  }

  /** Adds that many routes, and deletes the oldest of those that it then has too many. */
  CommitRequest.Builder next(int added) {
    var change = new Change.Builder();
    if (routes.isEmpty()) {
      leaves.forEach(
          leaf -> change.put(LEAVES.get(leaf), new Attachment(HOST_PORT, vlan, Attachment.NO_MAC)));
    }
    while (!routes.isEmpty() && routes.size() + added > mostRoutes) {
      routes.removeFirst().forEach(old -> change.delete(old.on(), old.rule()));
    }
    for (int count = 0; count < added; count++) {
      routes.add(newRoute());
      routes.getLast().forEach(fresh -> change.put(fresh.on(), fresh.rule()));
    }
    var difference = PolicyWriter.difference(change.build(false));
    return CommitRequest.newBuilder()
        .setTenant("tenant-" + vlan)
        .setPut(difference.getPut())
        .setDelete(difference.getDelete());
  }

  private List<Placed> newRoute() {
    int from = leaves.get(random.nextInt(leaves.size()));
    int to = leaves.get(random.nextInt(leaves.size()));
    int priority = 100 * (1 + random.nextInt(3));
    Match match = newMatch();
    var route = new ArrayList<Placed>();
    if (random.nextInt(8) == 0) {
      return List.of(new Placed(LEAVES.get(from), new Rule(priority, match, Action.DROP)));
    }
    if (from != to) {
      int spine = random.nextInt(SPINES.size());
      Action up = output(FIRST_UPLINK + spine, Action.Output.NO_VLAN);
      Action down = output(1 + to, Action.Output.NO_VLAN);
      route.add(new Placed(LEAVES.get(from), new Rule(priority, match, up)));
      route.add(new Placed(SPINES.get(spine), new Rule(priority, match, down)));
    }
    route.add(new Placed(LEAVES.get(to), new Rule(priority, match, output(HOST_PORT, vlan))));
    return route;
  }

  /** No two of a tenant's have the same destination, so none is ambiguous. */
  private Match newMatch() {
    var target = new Prefix(10 << 24 | (++routesMade & 0xffff) << 8, 24 + 4 * random.nextInt(3));
    Prefix source =
        random.nextBoolean() ? Prefix.ANY : new Prefix(11 << 24 | random.nextInt(256) << 8, 24);
    int protocol = List.of(Match.ANY, Match.TCP, Match.UDP).get(random.nextInt(3));
    int port = protocol == Match.ANY ? Match.ANY : sometimes(1 + random.nextInt(9_000));
    return new Match(Match.ANY, source, target, protocol, Match.ANY, port, sometimes(vlan % 64));
  }

  private Action output(int port, int tag) {
    return new Action.Output(port, tag, random.nextBoolean() ? Action.Output.KEEP_DSCP : vlan % 64);
  }

  private int sometimes(int value) {
    return random.nextBoolean() ? value : Match.ANY;
  }
}
