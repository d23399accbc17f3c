package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.RandomNetwork.Host;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.network.trace.PacketPath.Ending;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class CompilerTest {
  private static final String PAIR =
      """
      tenant: %s
      endpoints:
        a: {switch: leaf-0, port: 1, vlan: 7, address: 10.0.0.1}
        b: {switch: leaf-9, port: 1, vlan: 7, address: 10.0.0.2}
      rules:
      - allow: {from: a, to: b}
      """;
  private static final String EXPLICIT_PAIR = PAIR + "paths: {explicit: true}";

  @Property(tries = 1000, seed = "1", shrinking = ShrinkingMode.OFF)
  void rulesDoWhatTheFileSays(@ForAll Random random) {
    RandomNetwork network = RandomNetwork.draw(random);
    Fabric fabric = Clos.draining(Set.of("core-2", "leaf-6:49"));
    Policy policy = Clos.compile(network.yaml(), fabric);
    for (Host source : network.hosts()) {
      for (int i = 0; i < 100; i++) {
        Packet drawn = network.packet(random, source);
        for (Packet packet :
            drawn.ipProto() == Match.TCP ? List.of(drawn, drawn.withSyn()) : List.of(drawn)) {
          PacketPath journey =
              PacketPath.of(fabric, policy, Clos.port(source.leaf(), source.port()), 7, packet);
          Optional<Host> receiver = network.receiver(source, packet);
          Ending ifDropped =
              source.address().contains(packet.ipSrc())
                  ? Ending.DROPPED_BY_RULE
                  : Ending.FOREIGN_SOURCE;
          assertThat(journey.ending())
              .as("%s from %s in%n%s", packet, source, network.yaml())
              .isEqualTo(receiver.isPresent() ? Ending.DELIVERED : ifDropped);
          receiver.ifPresentOrElse(
              target -> assertRoute(network, journey, target),
              () -> assertThat(journey.stops()).hasSize(1));
        }
      }
    }
  }

  private static void assertRoute(RandomNetwork network, PacketPath journey, Host target) {
    List<String> route =
        journey.stops().stream().map(stop -> stop.in().switchId().value()).toList();
    assertThat(route).endsWith(target.leaf()).doesNotContain(network.avoid(), "core-2");
    network.through().ifPresent(waypoint -> assertThat(route).contains(waypoint));
    assertThat(journey.stops().getLast().rule().orElseThrow().action())
        .isEqualTo(new Action.Output(target.port(), 7, Action.Output.KEEP_DSCP));
  }

  @Property(tries = 200, seed = "2", shrinking = ShrinkingMode.OFF)
  void orderOfEndpointsChangesNothing(@ForAll Random random) {
    RandomNetwork network = RandomNetwork.draw(random);
    var shuffled = new ArrayList<>(network.hosts());
    Collections.shuffle(shuffled, random);
    var other = new RandomNetwork(shuffled, network.lines(), network.through(), network.avoid());
    assertThat(difference(network.yaml(), other.yaml()).edits()).isEmpty();
  }

  @Property(tries = 500, seed = "3", shrinking = ShrinkingMode.OFF)
  void aPolicyComesFromItsFileAndKeepsThePathsThatItWasGiven(@ForAll Random random) {
    String yaml = RandomNetwork.draw(random).yaml();
    Network network = NetworkReader.read("net.yaml", yaml);
    Policy policy = Clos.compile(yaml, Clos.WHOLE);
    for (int round = 0; round < 3; round++) {
      Fabric fabric =
          Clos.draining(
              Set.of(
                  "core-" + random.nextInt(6),
                  "agg-" + random.nextInt(12),
                  "leaf-" + random.nextInt(24) + ":49"));
      Set<Port> dead =
          Set.of(
              Clos.port("leaf-" + random.nextInt(Clos.LEAVES), 49 + random.nextInt(2)),
              Clos.port("agg-" + random.nextInt(6), 49));
      Change change;
      try {
        change = Compiler.compile(network, fabric, policy, PathLimits.lenient(dead, policy));
      } catch (NetworkException _) {
        // The drains have left it no way.
        continue;
      }
      var before = new TenantState(policy, "", Policy.NONE, false);
      policy = policy.after(policy.differenceMadeBy(change), policy.version().plus(1));

      assertThat(CompiledPolicies.comeFrom(yaml, policy, before, fabric, dead)).as(yaml).isTrue();
      Change again = Compiler.compile(network, fabric, policy, PathLimits.lenient(dead, policy));
      assertThat(policy.differenceMadeBy(again).edits()).as(yaml).isEmpty();
    }
  }

  @Test
  void ruleInsertedAtTheTopIsOneRuleOnOneSwitch() {
    var yaml = new StringBuilder("tenant: acme\nendpoints:\n");
    for (int i = 0; i < Clos.LEAVES; i++) {
      yaml.append(
          "  h%d: {switch: leaf-%<d, port: 1, vlan: 7, address: 10.0.0.%<d}\n".formatted(i));
    }
    yaml.append("rules:\n#\n- deny: {from: any, to: any, protocol: udp}\n");
    String before = yaml.append("- allow: {from: any, to: any}\n").toString();
    Change change =
        difference(
            before, before.replace("#", "- deny: {from: h1, to: h2, protocol: tcp, ports: 22}"));
    assertThat(change.entryCount()).isEqualTo(1);
    assertThat(change.edits()).containsOnlyKeys(new SwitchId("leaf-1"));
  }

  @Test
  void tenantsSpreadOverEqualPaths() {
    Map<String, Long> byCore =
        IntStream.range(0, 1000)
            .mapToObj(i -> core(Clos.compile(EXPLICIT_PAIR.formatted("t" + i), Clos.WHOLE)))
            .collect(Collectors.groupingBy(core -> core, Collectors.counting()));
    assertThat(byCore).hasSize(4).allSatisfy((_, count) -> assertThat(count).isBetween(200L, 300L));
  }

  @Test
  void drainingASwitchMovesOnlyTheTenantsOnIt() {
    Fabric drained = Clos.draining(Set.of("core-1"));
    for (int i = 0; i < 200; i++) {
      Policy before = Clos.compile(EXPLICIT_PAIR.formatted("t" + i), Clos.WHOLE);
      Policy after = Clos.compile(EXPLICIT_PAIR.formatted("t" + i), drained);
      assertThat(core(after)).isNotEqualTo("core-1");
      assertThat(before.differenceTo(after).edits().isEmpty())
          .isEqualTo(!core(before).equals("core-1"));
    }
  }

  @Test
  void aTenantKeepsThePathThatEarlierReleasesGaveIt() {
    assertThat(Clos.compile(EXPLICIT_PAIR.formatted("acme"), Clos.WHOLE).switches())
        .hasToString("[agg-0, agg-4, core-1, leaf-0, leaf-9]");
  }

  @Test
  void onTheUnderlayOnlyEdgesAndTheWaypointHaveRulesWhateverDrains() {
    Policy plain = Clos.compile(PAIR.formatted("acme"), Clos.WHOLE);
    Fabric drained = Clos.draining(Set.of("core-0", "core-1", "core-2", "core-3"));

    assertThat(plain.switches()).hasToString("[leaf-0, leaf-9]");
    Change again =
        Compiler.compile(NetworkReader.read("net.yaml", PAIR.formatted("acme")), drained, plain);
    assertThat(Validation.check(drained, plain, again).edits()).isEmpty();
    assertThat(
            Clos.compile(PAIR.formatted("acme") + "paths: {through: core-2}", Clos.WHOLE)
                .switches())
        .hasToString("[core-2, leaf-0, leaf-9]");
  }

  private static String core(Policy policy) {
    return policy.switches().stream()
        .map(SwitchId::value)
        .filter(id -> id.startsWith("core"))
        .collect(Collectors.joining());
  }

  private static Change difference(String before, String after) {
    return Clos.compile(before, Clos.WHOLE).differenceTo(Clos.compile(after, Clos.WHOLE));
  }
}
