package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Action;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many entries groups take. What they let through is compared in AgreementTest. */
class GroupsTest {
  /** No two addresses are neighbours, so none can share an entry. */
  private static String host(String name, int number, int leaf, String groups) {
    return "  %s: {switch: leaf-%d, port: %d, vlan: %d, mac: 02:00:00:00:00:01, address: 10.%d.%d.7, groups: [%s]}\n"
        .formatted(
            name, leaf, 1 + number % 48, 1 + number / 48, number / 250, number % 250, groups);
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining());
  }

  private static String file(String endpoints, String rules) {
    return "tenant: acme\ngroups: [spare]\nendpoints:\n" + endpoints + "rules:\n" + rules;
  }

  private static Policy compile(String endpoints, String rules) {
    return Clos.compile(file(endpoints, rules), Clos.WHOLE);
  }

  private static int mostEntries(Policy policy) {
    return policy.switches().stream()
        .mapToInt(id -> policy.sliceOn(id).asFlows().ruleCount())
        .max()
        .orElseThrow();
  }

  private static int mostChanged(Policy before, Policy after) {
    return before.differenceTo(after).edits().values().stream()
        .mapToInt(edit -> edit.put().size() + edit.delete().size())
        .max()
        .orElse(0);
  }

  /** Each is in a tier, a zone and a team, and hardly two in the same three. */
  private static String machines(int count) {
    return lines(
        count,
        i -> host("m" + i, i, i % Clos.LEAVES, "t%d, z%d, p%d".formatted(i % 7, i % 11, i % 13)));
  }

  private static String hundredRules() {
    var random = new Random(4);
    Supplier<String> group = () -> "tzp".charAt(random.nextInt(3)) + "" + random.nextInt(7);
    return lines(
        100,
        i ->
            "- %s: {from: %s, to: %s, protocol: tcp, ports: %d, replies: %s}\n"
                .formatted(
                    i % 10 == 0 ? "deny" : "allow",
                    group.get(),
                    group.get(),
                    1000 + i,
                    i % 10 != 0));
  }

  @ParameterizedTest
  @CsvSource({"clients, servers", "client-*, server-*"})
  void twoLargeGroupsOnOneSwitchTakeUnderTwoThousandEntries(String from, String to) {
    String endpoints =
        lines(
            150,
            i -> host("client-" + i, i, 0, "clients") + host("server-" + i, 150 + i, 0, "servers"));
    String rule =
        "- allow: {from: %s, to: %s, protocol: tcp, ports: [80, 443, 8080], replies: true}\n"
            .formatted(from, to);

    assertThat(mostEntries(compile(endpoints, rule))).isBetween(300, 1_300);
  }

  @Test
  void entriesGrowWithMembersPlusRulesThoughGroupsOverlap() {
    for (int members : List.of(250, 1_000)) {
      assertThat(mostEntries(compile(machines(members), hundredRules())))
          .isLessThan(members * 9 / 4 + 6 * 100);
    }
  }

  @Test
  void aHundredGroupsTakeNoMoreEntriesForEachMemberThanAFew() {
    String endpoints =
        lines(1_000, i -> host("m" + i, i, i / 100, "g%d, g%d".formatted(i % 100, i % 97)));
    String rules =
        lines(
            100,
            i ->
                "- allow: {from: g%d, to: g%d, protocol: tcp, ports: 22, replies: true}\n"
                    .formatted(i, i * 7 % 100));

    assertThat(mostEntries(compile(endpoints, rules))).isLessThan(3_000);
  }

  @Test
  void oneMoreMachineChangesAFewEntriesOfEachSwitch() {
    assertThat(
            mostChanged(
                compile(machines(1_000), hundredRules()), compile(machines(1_001), hundredRules())))
        .isBetween(1, 7);
  }

  @Test
  void oneMoreRuleAboutKnownGroupsIsOneEntryOfEachEdge() {
    String deny = "- deny: {from: t1, to: z2, protocol: udp}\n";
    String rules = hundredRules().replace("true", "false");

    assertThat(mostChanged(compile(machines(300), rules), compile(machines(300), deny + rules)))
        .isOne();
  }

  @Test
  void membersWithNeighbouringAddressesShareEntries() {
    String endpoints =
        host("client", 0, 0, "")
            + lines(128, i -> host("s" + i, 1, 1, "servers").replace(".1.7,", ".1." + i + ","));
    Policy policy = compile(endpoints, "- allow: {from: client, to: servers, replies: false}\n");

    assertThat(policy.sliceOn(new SwitchId("leaf-0")).ruleCount()).isLessThan(8);
  }

  @Test
  void anEmptyGroupOrPatternAllowsNothing() {
    String rules =
        "- allow: {from: spare, to: any}\n- allow: {from: any, to: [gone-*, 192.0.2.0/24]}\n";
    Policy policy = compile(machines(2), rules);

    assertThat(policy.switches())
        .allMatch(
            id ->
                policy.sliceOn(id).rules().stream()
                    .allMatch(rule -> rule.action().equals(Action.DROP)));
    assertThat(NetworkReader.read("net.yaml", file(machines(2), rules)).warnings())
        .satisfiesExactly(
            first -> assertThat(first).isEqualTo("net.yaml:8: gone-* matches no endpoint"),
            second ->
                assertThat(second)
                    .startsWith("net.yaml:8: no endpoint has an address of 192.0.2.0/24"));
  }

  @Test
  void tooManySetsAreRefusedAtTheirLineUnlessRulesForPairsWillDo() {
    String rules =
        lines(
            2_100,
            i ->
                "- allow: {from: m0, to: [m%d, m%d], replies: false, protocol: tcp, ports: 22}\n"
                    .formatted(i % 50, 50 + i / 50));

    assertThat(mostEntries(compile(machines(100), rules))).isLessThan(400);
    assertThatThrownBy(() -> compile(machines(100), rules.replace("false", "true")))
        .as("rules for pairs track nothing")
        .hasMessageContaining("the rules name too many");
    assertThatThrownBy(() -> compile(machines(100), rules.replace("22}", "22-23}")))
        .hasMessageStartingWith("net.yaml:2137: the rules name too many");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
     from: t0, to: m1
     from: 10.0.0.0/8, to: m1
     from: m0, to: {in: any, except: m0}
     from: m0, to: m1, protocol: tcp, ports: 1-2
     from: m0, to: m1, protocol: sctp, ports: 1
     from: m0, to: m1, protocol: icmp, icmpTypes: 8
     """)
  void belowLevel6WhatIsNewIsRefusedAtItsLine(String rule) {
    Network network = NetworkReader.read("net.yaml", file(machines(2), "- allow: {" + rule + "}"));

    assertThatThrownBy(network::belowLevel6)
        .hasMessageStartingWith("net.yaml:7: ")
        .hasMessageContaining("format level 6");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
     from: sparre, to: any                                | Did you mean spare?
     from: 10.0.0.1/8, to: any                            | write 10.0.0.0/8
     from: 10.0.0, to: any                                | is not an IPv4 address
     from: {except: m0}, to: any                          | from has no in
     from: {in: any, exept: m0}, to: any                  | Did you mean except?
     from: [{in: any}], to: any                           | from needs a single value
     from: any, to: any, protocol: tcp, ports: 90-80      | a rising range
     from: any, to: any, protocol: tcp, ports: 1-65536    | from 0 to 65535
     from: any, to: any, protocol: icmp, ports: 8         | ports need a protocol
     from: any, to: any, icmpTypes: 8                     | only with "protocol: icmp"
     from: any, to: any, protocol: icmp, icmpTypes: ping  | echo-request
     from: any, to: any, protocol: icmp, icmpTypes: 3/256 | from 0 to 255
     from: any, to: any, protocol: icmp, icmpTypes: []    | icmpTypes is empty
     """)
  void aMistakeIsReportedWithItsLineAndFix(String rule, String fix) {
    assertThatThrownBy(() -> compile(machines(2), "- deny: {" + rule + "}"))
        .hasMessageStartingWith("net.yaml:7: ")
        .hasMessageContaining(fix);
  }

  @Test
  void aGatewayMayHaveAnAddressOfItsOwnInsideItsPrefix() {
    String gateway =
        host("gw", 1, 1, "").replace("address: 10.0.1.7", "addresses: [10.0.0.1, 0.0.0.0/0]");

    // Two entries stop the gateway's errors about the one machine.
    assertThat(mostEntries(compile(machines(1) + gateway, "- allow: {from: any, to: any}")))
        .isBetween(1, 20 + 2);
  }

  @Test
  void aNameCanMeanOnlyOneThing() {
    assertThatThrownBy(() -> compile(machines(1) + host("db", 1, 0, "m0"), ""))
        .hasMessageStartingWith("net.yaml:5: m0 is both a group and an endpoint");
    assertThatThrownBy(() -> compile(host("db", 1, 0, "any"), ""))
        .hasMessageContaining("a group can't be called");
  }

  @Test
  void aSmallFileThatUnfoldsWithoutEndIsRefused() {
    String ports = IntStream.range(0, 20_000).boxed().toList().toString();
    String rules =
        "- &rule {allow: {from: t0, to: t1, protocol: tcp, ports: "
            + ports
            + "}}\n"
            + "- *rule\n".repeat(9_000);

    assertThatThrownBy(() -> compile(machines(2), rules))
        .hasMessageContaining("too large to compile");
  }

  @FuzzTest
  void anyFileCompilesToAValidPolicyOrGetsAClearError(FuzzedDataProvider data) {
    var text =
        new StringBuilder(
            file(
                machines(3),
                "- allow: {from: {in: [t0, 10.0.0.0/8], except: m2}, to: m*, protocol: tcp, ports: [1, 5-9], replies: true}\n"
                    + "- deny: {from: any, to: z1, protocol: icmp, icmpTypes: [3/4, echo-request]}\n"));
    for (int edit = 0; edit < 4 && data.remainingBytes() > 0; edit++) {
      int at = data.consumeInt(0, text.length());
      text.replace(at, at + data.consumeInt(0, 12), data.consumeString(12));
    }
    try {
      Clos.compile(text.toString(), Clos.WHOLE);
    } catch (NetworkException mistake) {
      assertThat(mistake).hasMessageStartingWith("net.yaml:");
    }
  }

  @Test
  void aGroupsPatternThatMatchesNothingGetsAWarning() {
    String text = file(machines(2), "").replace("[spare]", "{untrusted: [geust-*], all: [m*]}");

    assertThat(NetworkReader.read("net.yaml", text).warnings())
        .containsExactly("net.yaml:2: geust-* matches no endpoint");
  }
}
