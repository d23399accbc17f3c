package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.Sparing;
import dev.hitless.network.source.FileEdit;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.NetworkText;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A removal that keeps the switches' entries does what its compiled form would. */
class SparingTest {
  private static final int SEEDS = Integer.getInteger("seeds", 16);
  private static final int MACHINES = 32;
  private static final String GATEWAY =
      "  gw: {switch: leaf-%d, port: 9, mac: \"02:00:00:00:ff:02\", address: %s}\n";
  private static final String RULES =
      """
      rules:
        - {name: dns, allow: {from: any, to: any, protocol: udp, ports: 53}}
        - {name: ssh, allow: {from: b, to: a, protocol: tcp, ports: 22}}
        - {name: all, allow: {from: a, to: a}}
      """;
  private static final List<String> SIDES =
      List.of("any", "a", "b", "[a, b]", "m1*", "10.0.0.8/29", "{in: any, except: a}", "0.0.0.0/0");
  private static final List<String> SERVICES =
      List.of(
          "",
          ", protocol: tcp, ports: 22",
          ", protocol: udp, ports: 53",
          ", protocol: icmp",
          ", protocol: tcp, replies: stateless",
          ", protocol: udp, replies: false");

  /** Where a packet is delivered, and whether it turns its connection round on the way. */
  private record Fate(Port by, Action delivery, boolean reopens) {}

  private String text = "";
  private Policy policy = Policy.NONE;
  private Policy exact = Policy.NONE;

  private void start(IntFunction<String> leaf, IntFunction<String> group, String rest) {
    text =
        "tenant: acme\ngroups: {a: [], b: []}\nendpoints:\n"
            + IntStream.range(0, MACHINES)
                .mapToObj(
                    n ->
                        "  m%d: {switch: %s, port: 1, vlan: %d, mac: \"02:00:00:00:00:01\", addresses: [10.0.0.%1$d, \"fd00::%1$x\"], groups: [%s]}\n"
                            .formatted(n, leaf.apply(n), n + 1, group.apply(n)))
                .collect(Collectors.joining())
            + rest;
    policy = Clos.compile(text, Clos.WHOLE);
  }

  /** Gives what it puts. */
  private List<Slice> edit(String edit) {
    text = NetworkText.parse("network", text).after(FileEdit.parse(edit)).text();
    Change compiled = Compiler.compile(NetworkReader.read("network", text), Clos.WHOLE, policy);
    Change spared = Validation.check(Clos.WHOLE, policy, Sparing.of(compiled, policy, Clos.WHOLE));
    exact = policy.after(Validation.check(Clos.WHOLE, policy, compiled), policy.version().plus(1));
    policy = policy.after(spared, exact.version());
    return spared.edits().values().stream().map(Edit::put).filter(put -> !put.isEmpty()).toList();
  }

  @ParameterizedTest
  @CsvSource({"16, ''", "1, ''", "16, 0.0.0.0/0", "1, 10.0.0.0/24"})
  void machinesAreRemovedWithoutANewEntry(int inARow, String gateway) {
    start(
        n -> "leaf-" + n / inARow % 2,
        n -> n < 24 ? "a" : "b",
        (gateway.isEmpty() ? "" : GATEWAY.formatted(2, gateway)) + RULES);

    for (int number : List.of(21, 5, 6, 27)) {
      Policy before = policy;
      edit("{endpoints: {m%d: null}}".formatted(number));

      // Its own switch would pass its packets to the gateway, and so must stop granting them.
      assertThat(before.differenceTo(policy).edits())
          .allSatisfy(
              (id, edit) ->
                  assertThat(edit.put().size())
                      .isLessThanOrEqualTo(
                          gateway.isEmpty() || edit.delete().attachmentCount() == 0 ? 0 : 1));
      assertThat(before.differenceTo(exact).edits().values()).anyMatch(it -> it.put().size() > 1);
    }
  }

  @Test
  void soAreThoseOfATenantWithAWaypoint() {
    start(n -> "leaf-" + n / 4 % 3, _ -> "a", RULES + "paths: {through: agg-0}");

    assertThat(edit("{endpoints: {m1: null}}")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"leaf-0", "leaf-2"})
  void soIsASecondPlace(String leaf) {
    String second =
        "  m1-next: {switch: %s, port: 2, vlan: 9, mac: \"02:00:00:00:00:01\", addresses: [10.0.0.1, \"fd00::1\"]}\n";
    start(n -> "leaf-" + n / 4 % 3, _ -> "a", second.formatted(leaf) + RULES);

    assertThat(edit("{endpoints: {m1-next: null}}")).isEmpty();

    assertThat(policy.sliceOn(new SwitchId("leaf-0")).rules())
        .filteredOn(rule -> rule.match().stage() == Action.Output.COPY_STAGE)
        .extracting(Rule::action)
        .containsExactly(Action.DROP, Action.DROP);
    assertThat(policy.sliceOn(new SwitchId(leaf)).hasAttachment(2, 9)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dns ssh all", "all ssh dns", "ssh all dns", "ssh dns all"})
  void soAreRules(String order) {
    start(n -> "leaf-" + n / 4 % 2, n -> n < 24 ? "a" : "b", RULES);

    for (String name : order.split(" ")) {
      assertThat(edit("{rules: {%s: null}}".formatted(name))).as(name).isEmpty();
    }
  }

  @Test
  void everyPacketFaresAsCompiledOrIsForARemovedAddressAndDropped() {
    int differing = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      differing += run(new Random(seed), "seed " + seed);
    }
    assertThat(differing).as("policies that are not the compiled ones").isGreaterThan(SEEDS);
  }

  private int run(Random random, String seed) {
    int inARow = pick(random, List.of(1, 4, 16));
    int alike = pick(random, List.of(2, 8, 16));
    var rest = new StringBuilder();
    if (random.nextBoolean()) {
      String prefix = pick(random, List.of("0.0.0.0/0", "10.0.0.0/26", "\"::/0\""));
      rest.append(GATEWAY.formatted(random.nextInt(4), prefix));
    }
    rest.append("rules:\n");
    for (int rule = random.nextInt(5); rule >= 0; rule--) {
      rest.append("  - {name: r%d, %s}\n".formatted(rule, rule(random, random.nextInt(5) > 0)));
    }
    rest.append(
        pick(random, List.of("", "", "paths: {explicit: true}", "paths: {through: agg-0}")));
    start(n -> "leaf-" + n / inARow % 3, n -> n / alike % 2 == 0 ? "a" : "b", rest.toString());
    List<Endpoint> first = NetworkReader.endpointsOf("network", text);
    int differing = 0;
    for (int step = 0; step < 8; step++) {
      String edit =
          switch (random.nextInt(8)) {
            case 0, 1 -> "{rules: {r%d: null}}".formatted(random.nextInt(5));
            case 2 -> "{rules: {d: {first: true, %s}}}".formatted(rule(random, false));
            case 3 -> "{endpoints: {%s: null}}".formatted(step < 6 ? "m0" : "gw");
            default -> "{endpoints: {m%d: null}}".formatted(random.nextInt(MACHINES));
          };
      edit(edit);
      differing += policy.switchesThatDifferFrom(exact).isEmpty() ? 0 : 1;
      assertSameFates(random, first, "%s, after %s, in%n%s".formatted(seed, edit, text));
    }
    return differing;
  }

  private void assertSameFates(Random random, List<Endpoint> first, String what) {
    var removed = new HashSet<Prefix>();
    first.stream().map(Endpoint::address).filter(Prefix::isSingle).forEach(removed::add);
    NetworkReader.endpointsOf("network", text).forEach(each -> removed.remove(each.address()));
    var senders = new ArrayList<>(first);
    first.stream()
        .filter(each -> !each.address().isSingle())
        .forEach(each -> senders.addAll(List.of(each, each, each, each, each, each)));
    for (int count = 0; count < 600; count++) {
      Endpoint sender = pick(random, senders);
      Prefix own = sender.address();
      Packet packet =
          packet(random, own.isSingle() ? own : address(random, own), address(random, own));
      Optional<Fate> spared = fateOf(policy, sender, packet);
      if (spared.isPresent() || !involvesAny(removed, packet)) {
        assertThat(spared)
            .as(() -> packet + " from " + sender.name() + ", " + what)
            .isEqualTo(fateOf(exact, sender, packet));
      }
    }
  }

  private static boolean involvesAny(Set<Prefix> addresses, Packet packet) {
    return addresses.contains(packet.ipSrc()) || addresses.contains(packet.ipDst());
  }

  private static Prefix address(Random random, Prefix ofVersion) {
    return Prefix.parse(
        (ofVersion.isIpv6() ? "fd00::%x" : "10.0.0.%d").formatted(random.nextInt(MACHINES + 4)));
  }

  private static Packet packet(Random random, Prefix source, Prefix target) {
    List<Integer> ports = List.of(22, 53, 40_000);
    int protocol = pick(random, List.of(Match.TCP, Match.UDP, source.version().icmp()));
    boolean isIcmp = !Match.hasPorts(protocol);
    return new Packet(
        source,
        target,
        protocol,
        isIcmp ? 8 : pick(random, ports),
        isIcmp ? 0 : pick(random, ports),
        0,
        Packet.Part.WHOLE,
        protocol == Match.TCP && random.nextBoolean(),
        pick(random, List.of(Packet.State.values())));
  }

  private static Optional<Fate> fateOf(Policy policy, Endpoint sender, Packet packet) {
    var entry = new Port(sender.switchId(), sender.attachment().port());
    PacketPath path = PacketPath.of(Clos.WHOLE, policy, entry, sender.attachment().vlan(), packet);
    PacketPath.Stop last = path.stops().getLast();
    boolean reopens =
        path.stops().getFirst().earlier().stream()
            .anyMatch(rule -> rule.action() instanceof Action.NextStage next && next.reopens());
    return last.rule()
        .filter(_ -> path.ending() == PacketPath.Ending.DELIVERED)
        .map(rule -> new Fate(last.in(), rule.action(), reopens));
  }

  private static String rule(Random random, boolean allows) {
    return "%s: {from: %s, to: %s%s}"
        .formatted(
            allows ? "allow" : "deny",
            pick(random, SIDES),
            pick(random, SIDES),
            pick(random, SERVICES));
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
