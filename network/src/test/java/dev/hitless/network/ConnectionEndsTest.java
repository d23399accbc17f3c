package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.Drains;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The addresses by which a gateway's switch judges ICMP errors. */
class ConnectionEndsTest {
  private static final SwitchId GATEWAYS = new SwitchId("leaf-9");
  private static final String FILE =
      """
      tenant: acme
      endpoints:
        web: {switch: leaf-0, port: 1, vlan: 7, mac: "02:00:00:00:00:01", addresses: [10.0.0.1, "fd00::1"]}
        gateway: {switch: leaf-9, port: 1, vlan: 7, mac: "02:00:00:00:00:02", addresses: [10.0.0.0/8, "fd00::/16"]}
      rules:
      - allow: {from: web, to: %s, protocol: udp, ports: 53}
      paths: {explicit: true}
      """;
  private static final String ONE_SERVER = FILE.formatted("10.9.9.9");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          10.9.9.9                                  | 10.9.9.9/32
          [10.9.0.0/16, 10.9.9.9, 10.1.0.0/24]      | 10.1.0.0/24 10.9.0.0/16
          "fd00:1::53"                              | fd00:1::53/128
          [10.9.9.9, 192.168.0.0/16]                | 10.9.9.9/32
          """)
  void theyAreThoseThatTheRuleNames(String side, String ends) {
    assertThat(endsIn(Clos.compile(FILE.formatted(side), Clos.WHOLE)))
        .containsExactlyInAnyOrderElementsOf(
            List.of(ends.split(" ")).stream().map(Prefix::parse).toList());
  }

  @Test
  void aRuleForOnePrefixTakesNoMoreEntriesThanAtLevel10() {
    assertThat(ofRelease9(ONE_SERVER).sliceOn(GATEWAYS).size())
        .isEqualTo(atLevel10(ONE_SERVER).sliceOn(GATEWAYS).size());
  }

  @Test
  void rulesOfLevel10AreOutdatedOnlyIfTheyNameAPrefixAndStillComeFromTheirFile() {
    assertThat(areOutdated(ONE_SERVER, atLevel10(ONE_SERVER))).isTrue();
    assertThat(areOutdated(ONE_SERVER, Clos.compile(ONE_SERVER, Clos.WHOLE))).isFalse();
    for (String side : List.of("gateway", "any")) {
      assertThat(areOutdated(FILE.formatted(side), atLevel10(FILE.formatted(side)))).isFalse();
    }
    assertThat(
            CompiledPolicies.comeFrom(
                ONE_SERVER, atLevel10(ONE_SERVER), TenantState.NEW, Clos.WHOLE, Set.of()))
        .isTrue();
  }

  @Test
  void aDrainKeepsTheirForm() {
    assertDrainKeepsErrorRules(ONE_SERVER, atLevel10(ONE_SERVER));
    assertDrainKeepsErrorRules(ONE_SERVER, ofRelease9(ONE_SERVER));
    assertDrainKeepsErrorRules(ONE_SERVER, Clos.compile(ONE_SERVER, Clos.WHOLE));
  }

  @Test
  void eachPrefixWithinAGatewayTakesTwoEntriesWithoutWhichItsPolicyIsOutdated() {
    Policy latest = Clos.compile(ONE_SERVER, Clos.WHOLE);
    Policy earlier = ofRelease9(ONE_SERVER);

    assertThat(latest.ruleCount() - earlier.ruleCount()).as("for IPv4").isEqualTo(2);
    assertThat(List.of(latest, earlier))
        .map(it -> lackChecks(ONE_SERVER, it))
        .containsExactly(false, true);
    assertThat(
            CompiledPolicies.comeFrom(ONE_SERVER, earlier, TenantState.NEW, Clos.WHOLE, Set.of()))
        .isTrue();
  }

  @Test
  void aSideOfHundredsOfPrefixesIsOutdatedInItsOlderFormWhichADrainKeeps() {
    var prefixes =
        IntStream.range(0, 300).mapToObj(n -> "11.%d.%d.0/24".formatted(n / 100, n % 100 * 2));
    String file = FILE.formatted(prefixes.toList()).replace("10.0.0.0/8", "11.0.0.0/8");
    Policy latest = Clos.compile(file, Clos.WHOLE);
    Policy earlier = ofRelease9(file);

    assertThat(lackChecks(file, latest)).isFalse();
    assertThat(lackChecks(file, earlier)).isTrue();
    for (Policy policy : List.of(latest, earlier)) {
      assertThat(areOutdated(file, policy)).as("as of level 10").isFalse();
      assertThat(CompiledPolicies.comeFrom(file, policy, TenantState.NEW, Clos.WHOLE, Set.of()))
          .isTrue();
      assertDrainKeepsErrorRules(file, policy);
    }
  }

  private static void assertDrainKeepsErrorRules(String file, Policy policy) {
    SwitchId spine =
        policy.switches().stream()
            .filter(id -> !id.value().startsWith("leaf"))
            .findFirst()
            .orElseThrow();
    var tenant = new TenantState(policy, file, policy, false);

    var moved =
        Drains.reroute(tenant, Clos.draining(Set.of(spine.value())), PathLimits.strict(Set.of()));

    assertThat(
            policy
                .after(moved.orElseThrow(), new Version(2))
                .sliceOn(GATEWAYS)
                .rulesAboutConnections())
        .containsExactlyElementsOf(policy.sliceOn(GATEWAYS).rulesAboutConnections().toList());
  }

  private static boolean lackChecks(String file, Policy policy) {
    return CompiledPolicies.lackGatewaysChecks(
        new TenantState(policy, file, policy, false), Clos.WHOLE);
  }

  private static Policy ofRelease9(String file) {
    Network network = NetworkReader.read("acme.yaml", file).belowLevel14();
    return Policy.NONE.after(
        Policy.NONE.differenceMadeBy(Compiler.compile(network, Clos.WHOLE, Policy.NONE)),
        new Version(1));
  }

  private static boolean areOutdated(String file, Policy policy) {
    return CompiledPolicies.passErrorsOfOtherAddresses(
        new TenantState(policy, file, policy, false), Clos.WHOLE);
  }

  private static Policy atLevel10(String file) {
    Network network = NetworkReader.read("net.yaml", file).belowLevel11();
    return Policy.NONE.after(Compiler.compile(network, Clos.WHOLE, Policy.NONE), new Version(1));
  }

  private static List<Prefix> endsIn(Policy policy) {
    return policy
        .sliceOn(GATEWAYS)
        .rulesAboutConnections()
        .filter(rule -> !rule.looksErrorsUp())
        .flatMap(rule -> rule.match().wide().stream())
        .filter(each -> each.field() == MatchField.CONNECTION_END)
        .map(each -> each.prefix())
        .toList();
  }
}
