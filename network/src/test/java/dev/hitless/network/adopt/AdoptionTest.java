package dev.hitless.network.adopt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import dev.hitless.policy.Version;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdoptionTest {
  private static final SwitchId A = new SwitchId("a");
  private static final SwitchId B = new SwitchId("b");
  private static final Fabric FABRIC =
      new Fabric.Builder()
          .add(A, 9_000, false)
          .add(B, 9_000, false)
          .link(new Port(A, 49), new Port(B, 49), false)
          .link(new Port(A, 50), new Port(B, 50), false)
          .build();
  private static final String ENDPOINTS =
      """
      tenant: shop
      subnets: {main: {prefix: 10.0.0.0/16}}
      endpoints:
        web: {switch: a, port: 1, vlan: 10, mac: "52:54:00:00:00:01", addresses: [10.0.0.1]}
        db: {switch: b, port: 1, mac: "52:54:00:00:00:02", addresses: [10.0.0.2]}
      """;
  private static final String SUBNET = "subnets: {main: {prefix: 10.0.0.0/24%s}}";
  private static final String ON_A =
      """
      NXST_FLOW reply (xid=0x4):
       cookie=0x0, duration=1.5s, table=0, n_packets=0, n_bytes=0, idle_age=1, priority=9,in_port=1,dl_vlan=10 actions=load:0x7->NXM_NX_REG1[],resubmit(,1)
       cookie=0x0, duration=1.5s, table=0, n_packets=0, n_bytes=0, idle_age=1, priority=8,dl_vlan=10,dl_dst=52:54:00:00:00:01 actions=output:1
       cookie=0x0, duration=1.5s, table=1, n_packets=0, n_bytes=0, idle_age=1, priority=9,tcp,reg1=0x7,tp_dst=5432 actions=output:49
      """;
  private static final String ON_B =
      """
      priority=9,in_port=1,tcp,tp_src=5432 actions=push_vlan:0x8100,set_field:4106->vlan_vid,output:49
      priority=8,dl_vlan=10,dl_dst=52:54:00:00:00:02 actions=pop_vlan,output:1
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output:2",
        "FLOOD",
        "output:3,output:2",
        "output:2,CONTROLLER:65535",
        "group:1",
        "group:2,output:2"
      })
  void oldFlowsThatTakeArpRepliesToAnotherTenantAreFoundEvenIfTheyFlood(String actions) {
    assertThat(leaksTo(new Port(A, 2), actions)).anyMatch(AdoptionTest::isDifferent);
    assertThat(leaksTo(new Port(A, 2), "mod_vlan_vid:11," + actions))
        .noneMatch(AdoptionTest::isDifferent)
        .hasSize(actions.contains("CONTROLLER") ? 1 : 0);
  }

  @Test
  void aFloodIsFollowedOverLinksThatFormALoop() {
    assertThat(leaksTo(new Port(B, 2), "FLOOD")).anyMatch(AdoptionTest::isDifferent);
    assertThat(leaksTo(new Port(B, 4), "FLOOD")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"NORMAL", "CONTROLLER:65535", "ct(table=1)", "group:7"})
  void whatTheDumpDoesNotShowMayLeak(String actions) {
    assertThat(leaksTo(new Port(A, 2), actions))
        .singleElement()
        .asString()
        .startsWith("unknown")
        .contains("may reach another tenant");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          actions=output:2                                    | 20 | true
          actions=output:2                                    | 10 | false
          dl_vlan=11 actions=output:2                         | 20 | false
          dl_vlan=11 actions=mod_vlan_vid:10,output:2         | 10 | true
          dl_vlan=11 actions=mod_vlan_vid:10,output:2         | 11 | false
          vlan_tci=0/0x1fff actions=mod_vlan_vid:10,output:2  | 20 | true
          arp,arp_sha=52:54:00:00:00:01 actions=output:2      | 20 | true
          arp,arp_sha=52:54:00:00:00:01 actions=output:3      | 20 | false
          """)
  void framesAreFollowedFromPortsAndVlansThatNoFlowNames(String flow, int steered, boolean leaks) {
    assertThat(leakCheck(new Port(A, 2), flow).fromTheRest(new Port(A, 7), Set.of(steered)))
        .hasSize(leaks ? 1 : 0)
        .allMatch(AdoptionTest::isDifferent);
  }

  private static boolean isDifferent(Finding finding) {
    return finding.kind() == Finding.Kind.DIFFERENT;
  }

  private static List<Finding> leaksTo(Port other, String actions) {
    String flows =
        """
        group_id=1,type=all,bucket=actions=output:3,bucket=actions=output:2
        group_id=2,type=select,bucket=actions=output:3
        arp actions=%s"""
            .formatted(actions);
    return leakCheck(other, flows).fromSteered(new Port(A, 1), 10);
  }

  /** The other tenant has VLAN 10 there. */
  private static LeakCheck leakCheck(Port other, String flows) {
    var old = new OldFabric(FABRIC, id -> FlowDump.read(id + ".flows", flows));
    return new LeakCheck(old, _ -> Set.of(1, 2, 3), to -> to.equals(other) ? Set.of(10) : Set.of());
  }

  @Test
  void aPipelineBecomesRulesAtTheEdges() {
    ImportedTenant imported = importOf(ON_A);

    assertThat(imported.findings()).isEmpty();
    assertThat(policyOf(imported.policy()).sliceOn(A).rules())
        .map(Rule::toString)
        .containsExactlyInAnyOrder(
            "rule [priority 101, inPort=1 ipSrc=10.0.0.1/32 ipDst=10.0.0.2/32 ipProto=6 dstPort=5432 -> towards=b]",
            "rule [priority 100, inPort=1 -> drop]",
            "rule [priority 33, ipDst=10.0.0.1/32 -> output=1 vlan=10]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table=1,udp actions=ct(commit,table=2)                     | the action ct(commit,table=2)
          table=1,udp actions=mod_nw_dst:10.0.0.9,output:49          | the action mod_nw_dst
          table=1,udp actions=set_field:53->udp_dst,output:49        | the action set_field
          table=1,udp actions=CONTROLLER:65535                       | to the old controller
          table=1,udp actions=NORMAL                                 | MAC learning
          table=1,udp actions=output:49,output:7                     | several copies
          table=1,udp actions=group:5                                | group 5, which the dump lacks
          table=1,udp actions=resubmit(,1)                           | a loop
          table=1,udp,nw_ecn=1 actions=output:49                     | matches nw_ecn
          table=1,udp,nw_ttl=255 actions=output:49                   | matches nw_ttl
          table=1,udp,nw_ttl=64 actions=output:49                    | matches nw_ttl
          table=1,udp,nw_frag=yes actions=output:49                  | matches nw_frag=yes
          table=1,udp,nw_frag=no actions=output:49                   | matches nw_frag=no
          table=1,udp,tp_dst=1/1 actions=output:49                   | these bits of tp_dst
          table=1,priority=5,tcp,tcp_flags=+ack actions=output:49    | these bits of tcp_flags
          table=1,idle_timeout=60,udp actions=output:49              | expires
          table=1,priority=9,tcp actions=drop                        | priority of the one on line 4
          table=1,udp actions=output:7                               | delivered at a:7 vlan 10
          table=1,dl_dst=52:54:00:00:00:03 actions=output:3          | delivered at a:3 vlan 10
          table=1,ip,nw_dst=10.0.0.3 actions=output:3                | to 10.0.0.3
          table=1,ip,dl_dst=52:54:00:00:00:02,nw_dst=10.0.0.4 actions=3 | to 10.0.0.4
          table=1,ipv6 actions=output:3                              | other protocols
          """)
  void aFlowThatNoRuleCanSayIsNamed(String flow, String why) {
    assertThat(importOf(ON_A + flow).findings())
        .filteredOn(each -> !each.flow().isEmpty())
        .allMatch(each -> each.place().equals("a:5") && each.flow().equals(flow))
        .anySatisfy(each -> assertThat(each.message()).contains(why));
  }

  @Test
  void oddFlowsThatItsPacketsNeverMeetAreNoFindings() {
    String others =
        "dl_vlan=11 actions=NORMAL\ntable=1,priority=1,tcp,tp_dst=5432 actions=learn(table=3)";

    assertThat(importOf(ON_A + others)).isEqualTo(importOf(ON_A));
  }

  @Test
  void everyBucketOfAGroupIsFollowed() {
    String spread =
        ON_A.replace("output:49", "group:1")
            + "group_id=1,type=select,bucket=weight:1,actions=output:49,bucket=actions=";

    assertThat(importOf(spread + "output:50")).isEqualTo(importOf(ON_A));
    assertThat(importOf(spread + "mod_vlan_vid:11,output:50").findings())
        .singleElement()
        .asString()
        .contains("dropped by the old flows, and delivered at b:1 untagged by the rules");
  }

  @Test
  void whatGetsThereOnlyThroughTheTenantsOwnRouterIsFound() {
    Policy hosts =
        compiled(
            ENDPOINTS
                + "  gate: {switch: a, port: 3, vlan: 10, mac: '52:54:00:00:00:03', addresses: [0.0.0.0/0]}");
    String toGate = "table=1,priority=10,ip,dl_dst=52:54:00:00:00:03 actions=output:3";
    String onward = "\nin_port=3,%s,dl_dst=52:54:00:00:00:02 actions=output:49";

    assertThat(ImportedTenant.of(old(ON_A + toGate + onward.formatted("udp")), hosts).findings())
        .filteredOn(each -> each.kind() == Finding.Kind.DIFFERENT)
        .singleElement()
        .asString()
        .contains("sent by 10.0.0.1", "to 10.0.0.2", "delivered at a:3", toGate);
    assertThat(
            ImportedTenant.of(old(ON_A + toGate + onward.formatted("tcp,tp_dst=5432")), hosts)
                .findings())
        .noneMatch(each -> each.kind() == Finding.Kind.DIFFERENT);
  }

  @Test
  void soIsWhatGetsThereThroughARouterWithOnlyItsOwnAddress() {
    Policy hosts =
        compiled(
            ENDPOINTS
                + "  gate: {switch: a, port: 3, vlan: 10, mac: '52:54:00:00:00:03', addresses: [10.0.0.3]}");
    String routed =
        """
        table=1,priority=10,ip,dl_dst=52:54:00:00:00:03 actions=output:3
        in_port=3,udp,dl_dst=52:54:00:00:00:02 actions=output:49""";
    List<Finding> findings = ImportedTenant.of(old(ON_A + routed), hosts).findings();

    assertThat(findings)
        .filteredOn(each -> each.kind() == Finding.Kind.UNKNOWN)
        .singleElement()
        .matches(each -> each.message().matches(".*by 10.0.0.1 .* to 10.0.0.2.*a:3.*"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          10.0.0.3  |                                   | false |
          10.0.0.3  | tcp,nw_src=10.0.0.1,tp_dst=22     | false |
          10.0.0.3  | in_port=1,tcp,dl_dst=52:54:00:00:00:02,tp_dst=22 | false | If that host forwards it
          10.0.0.3  | in_port=1,tcp,dl_dst=52:54:00:00:00:02,tp_dst=22 | true  |
          0.0.0.0/0 |                                   | false | past that router and its firewall
          """)
  void aFlatNetworkHasAFindingOnlyIfAHostThatRoutesWouldMatter(
      String third, @Nullable String denied, boolean checksSources, @Nullable String why) {
    String flows =
        (denied == null ? "" : "priority=9," + denied + " actions=drop\n")
            + (checksSources ? "priority=8,in_port=3,ip,nw_src=10.0.0.0/31 actions=drop\n" : "");

    assertThat(unknownOfThreeHosts(third, flows, third.contains("/") ? "" : SUBNET.formatted("")))
        .hasSize(why == null ? 0 : 1)
        .allSatisfy(each -> assertThat(each.message()).contains(why));
  }

  @Test
  void hostsOfOneSubnetBypassNoFirewall() {
    assertThat(unknownOfThreeHosts("0.0.0.0/0", "", "subnets: {main: {prefix: 10.0.0.0/24}}"))
        .isEmpty();
  }

  @Test
  void anyHostMayBeAGatewayUntilTheFileNamesTheSubnet() {
    assertThat(unknownOfThreeHosts("10.0.0.3", "", "").toString())
        .contains("name the sender's subnet");
    assertThat(unknownOfThreeHosts("10.0.0.3", "", SUBNET.formatted(", gateway: 10.0.0.254")))
        .isEmpty();
  }

  @Test
  void aGatewayThatHasOnlyItsOwnAddressIsFound() {
    assertThat(unknownOfThreeHosts("10.0.0.3", "", SUBNET.formatted(", gateway: 10.0.0.3")))
        .singleElement()
        .asString()
        .contains("delivered at a:3", "add the prefixes that it forwards");
  }

  @Test
  void soIsOneThatMayBeAFirewallBetweenHosts() {
    String onlyAmongThem =
        "priority=9,ip,nw_dst=10.0.0.0/30 actions=resubmit(,1)\npriority=8 actions=drop\n";
    var flows = new StringBuilder(onlyAmongThem);
    for (int n = 1; n <= 3; n++) {
      flows.append("table=1,dl_dst=52:54:00:00:00:0%1$d actions=output:%1$d\n".formatted(n));
    }

    assertThat(unknownOfThreeHosts("10.0.0.3", flows.toString(), "").toString())
        .contains("past that router and its firewall");
  }

  /** Below those flows, their switch forwards by the Ethernet address. */
  private static List<Finding> unknownOfThreeHosts(String third, String flows, String subnets) {
    var file = new StringBuilder("tenant: shop\nendpoints:\n");
    var dump = new StringBuilder(flows);
    for (int n = 1; n <= 3; n++) {
      file.append(
          "  h%1$d: {switch: a, port: %1$d, mac: '52:54:00:00:00:0%1$d', addresses: [%2$s]}\n"
              .formatted(n, n == 3 ? third : "10.0.0." + n));
      dump.append("priority=1,dl_dst=52:54:00:00:00:0%1$d actions=output:%1$d\n".formatted(n));
    }
    return ImportedTenant.of(old(dump.toString()), compiled(file + subnets)).findings().stream()
        .filter(each -> each.kind() == Finding.Kind.UNKNOWN)
        .toList();
  }

  /** In the default fragment mode, the ports of a first fragment read as 0. */
  @Test
  void fragmentsThatPassADeniedPortAreFound() {
    String denied =
        "table=1,priority=7,udp,tp_dst=53 actions=drop\ntable=1,priority=6,udp actions=49";

    assertThat(importOf(ON_A + denied).findings())
        .filteredOn(each -> each.kind() != Finding.Kind.UNCARRIED)
        .singleElement()
        .asString()
        .startsWith("fragments: a:5: UDP from port 1 to port 53");
    assertThat(importOf(ON_A + denied.replace("udp", "tcp")).findings())
        .noneMatch(each -> each.kind() == Finding.Kind.FRAGMENTS);
    assertThat(importOf(ON_A + denied + "\ntable=1,ip,nw_frag=later actions=drop").findings())
        .noneMatch(each -> each.kind() == Finding.Kind.FRAGMENTS);
  }

  @Test
  void aTenantWithIpv6IsToldThatItIsNotCompared() {
    Policy policy = compiled(ENDPOINTS.replace("[10.0.0.1]", "[10.0.0.1, \"fd00::1\"]"));

    assertThat(Comparison.ofIpv6(compiled(ENDPOINTS))).isEmpty();
    assertThat(Comparison.ofIpv6(policy).map(Finding::kind)).contains(Finding.Kind.UNKNOWN);
  }

  @Test
  void theAddressOfARouterIsFound() {
    String routed =
        ON_A.replace(
            "5432 actions=",
            "5432,dl_dst=0e:00:00:00:00:01,nw_dst=10.0.0.2 actions=dec_ttl,mod_dl_dst:52:54:00:00:00:02,");

    assertThat(importOf(routed)).isEqualTo(importOf(ON_A));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table=1,arp actions=output:49                  |
          table=1,arp actions=NORMAL                     |
          table=1,udp actions=drop                       | request of 10.0.0.1 at a:1 is dropped
          table=1,arp,arp_spa=10.0.0.9 actions=output:49 | request of 10.0.0.1 at a:1 is dropped
          table=1,arp,arp_op=1 actions=output:49         | reply of 10.0.0.1 at a:1 is dropped
          table=1,arp actions=CONTROLLER:65535           | left to the old controller
          """)
  void arpThatTheOldFlowsWouldNotCarryIsFound(String flow, @Nullable String why) {
    String onA = ON_A + "arp,in_port=49 actions=1\n" + flow;
    String onB =
        ON_B + "arp,in_port=1 actions=mod_vlan_vid:10,49\narp,in_port=49 actions=pop_vlan,1";
    var old = new OldFabric(FABRIC, id -> FlowDump.read(id.value(), id.equals(A) ? onA : onB));

    assertThat(ArpCheck.of(old, compiled(ENDPOINTS)))
        .hasSize(why == null ? 0 : 1)
        .allSatisfy(each -> assertThat(each.message()).contains(why));
  }

  @Test
  void ipv6ThatTheOldFlowsWouldNotCarryIsFound() {
    Policy policy = compiled(ENDPOINTS.replace("[10.0.0.1]", "[10.0.0.1, \"fd00::1\"]"));

    assertThat(ArpCheck.ofIpv6(old(ON_A), compiled(ENDPOINTS))).isEmpty();
    assertThat(ArpCheck.ofIpv6(old(ON_A + "table=1,ipv6 actions=output:49"), policy)).isEmpty();
    assertThat(ArpCheck.ofIpv6(old(ON_A), policy))
        .singleElement()
        .asString()
        .contains("all IPv6 of fd00::1 at a:1 is dropped");
  }

  @Test
  void onePacketThatDiffersIsFound() {
    Policy policy = policyOf(importOf(ON_A).policy());
    String hole = "table=1,tcp,tp_src=31337,tp_dst=5432,nw_tos=8 actions=drop";

    assertThat(Comparison.of(old(ON_A), policy)).isEmpty();
    assertThat(Comparison.of(old(ON_A + hole), policy))
        .singleElement()
        .asString()
        .startsWith(
            "different: a:5: TCP from port 31337 to port 5432, sent by 10.0.0.1 at a:1 to 10.0.0.2, is dropped");
  }

  @ParameterizedTest
  @CsvSource({
    "1 protected;49 protected, true",
    "1 protected;50 protected, false",
    "49 no-forward, true",
    "1 no-receive, true",
    "49 no-receive, true",
    "50 no-forward;50 no-receive, false"
  })
  void whatAPortsSettingDropsIsFoundAndNotImported(String settings, boolean drops) {
    String dump = ON_A + "# port " + settings.replace(";", "\n# port ");

    assertThat(Comparison.of(old(dump), policyOf(importOf(ON_A).policy())))
        .filteredOn(each -> each.toString().matches("(?s)different.*is dropped by the old.*"))
        .hasSizeBetween(drops ? 1 : 0, drops ? 2 : 0);
    assertThat(importOf(dump).policy().equals(importOf(ON_A).policy())).isNotEqualTo(drops);
    assertThat(importOf(dump).findings()).noneMatch(AdoptionTest::isDifferent);
  }

  @ParameterizedTest
  @CsvSource({"5432, output:49, 1", "22, output:49, 0", "5432, NORMAL, 1"})
  void aGuardIsFoundIfTheOldFlowsMayPassWhatItDenies(int port, String action, int findings) {
    Match denied =
        Match.of(
            List.of(
                Condition.of(MatchField.IP_PROTO, Match.TCP),
                Condition.of(MatchField.IP_DST, Prefix.parse("10.0.0.2/32")),
                Condition.of(MatchField.DST_PORT, port)));
    OldFabric old = old(ON_A.replace("output:49", action));

    assertThat(GuardCheck.of(old, compiled(ENDPOINTS), Map.of("sql", List.of(denied))))
        .hasSize(findings)
        .allSatisfy(
            each -> assertThat(each).asString().startsWith("different: ").contains("guard sql"));
  }

  @Test
  void aPacketThatNeedsItsTimeToLiveOnALinkIsFound() {
    List<Finding> findings = Comparison.of(old(ON_A), policyOf(importOf(ON_A).policy()));

    KnownBug.shows("TO1", "not to be empty", () -> assertThat(findings).isNotEmpty());
  }

  @Test
  void aFileThatTracksConnectionsDiffersFromFlowsThatDoNot() {
    Policy tracked =
        compiled(ENDPOINTS + "rules: [allow: {from: web, to: db, protocol: tcp, ports: 5432}]");

    assertThat(Comparison.of(old(ON_A), tracked))
        .anySatisfy(
            each -> assertThat(each.message()).contains("from port 5432", "dropped by the rules"));
  }

  @Test
  void dumpsReadAlikeHoweverTheyWereSaved() {
    Stream.of(
            ON_A.replace("\n", "\r\n"),
            ON_A.replace("\n", " \t\n\n"),
            ON_A.replace(' ', '\u00a0'),
            ON_A.replace(" actions", ",actions").strip(),
            ON_A.replace("priority=", "\u001b[35m\u001b[Kpriority=\u001b[m\u001b[K"),
            "root@a:~# ovs-ofctl -O OpenFlow13 dump-flows br0\n# Friday\n" + ON_A + "root@a:~# ",
            "OFPST_FLOW reply (OF1.3) (xid=0x2): flags=[more]\n" + ON_A + ON_A)
        .forEach(text -> assertThat(importOf(text)).as(text).isEqualTo(importOf(ON_A)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          in_port="vnet-3" actions=drop            | --no-names
          in_port=1 actions=output:eth1            | --no-names
          table=classifier actions=drop            | --no-names
          cookie=0x0, duration=1.5s, tab           | wrapped or cut
          ip,nw_dst=10.0.0.256 actions=drop        | 10.0.0.256
          tcp,tp_dst=65536 actions=drop            | 65536
          tp_dst=22 actions=drop                   | ignores tp_dst
          ip actions=resubmit(,1                   | not closed
          NXST_FLOW reply (xid=0x4): flags=[more]  | before its last part
          """)
  void aBadLineIsRefusedByItsNumber(String line, String why) {
    assertThatThrownBy(() -> FlowDump.read("a.flows", ON_A + line))
        .hasMessageStartingWith("a.flows:5: ")
        .hasMessageContaining(why);
  }

  @FuzzTest
  void anyDumpImportsToAValidPolicyOrIsRefusedByLine(FuzzedDataProvider data) {
    var text =
        new StringBuilder(
            ON_A
                + """
                table=1,udp,nw_dst=10.0.0.0/8,tp_src=0x400/0xfc00,ct_state=-trk actions=mod_nw_tos:8,group:1
                table=1,icmp,icmp_type=8,nw_frag=no actions=move:reg1[0..7]->reg2[8..15],output:reg2[]
                group_id=1,type=select,bucket=actions=output:49,bucket=actions=write_metadata:1/3,50
                """);
    for (int edit = 0; edit < 6 && data.remainingBytes() > 0; edit++) {
      int at = data.consumeInt(0, text.length());
      text.replace(at, at + data.consumeInt(0, 12), data.consumeString(20));
    }
    try {
      FlowDump.read("a", text.toString());
    } catch (InvalidPolicyException e) {
      assertThat(e.reason()).matches("(?s)a:\\d+: .*");
      return;
    }
    try {
      Validation.check(FABRIC, Policy.NONE, importOf(text.toString()).policy());
    } catch (TooManyCasesException _) {
      // The command reports that for the tenant.
    }
  }

  private static ImportedTenant importOf(String onA) {
    return ImportedTenant.of(old(onA), compiled(ENDPOINTS));
  }

  private static OldFabric old(String onA) {
    return new OldFabric(FABRIC, id -> FlowDump.read(id.value(), id.equals(A) ? onA : ON_B));
  }

  private static Policy compiled(String file) {
    return policyOf(Compiler.compile(NetworkReader.read("shop.yaml", file), FABRIC, Policy.NONE));
  }

  private static Policy policyOf(Change change) {
    return Policy.NONE.after(change, new Version(1));
  }
}
