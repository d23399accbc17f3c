package dev.hitless.network;

import static dev.hitless.network.BlockedTenant.match;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.trace.Packet;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a block covers as files come and go, and what it spares. */
class BlocksTest {
  private static final String ALL = "0.0.0.0/0";
  private static final String ALLOW = "{allow: {from: any, to: any}}";
  private static final String ONE_WAY = "{allow: {from: a, to: c, protocol: udp}}";
  private static final String A = "a leaf-0 1 10.0.0.1";
  private static final String A_ELSEWHERE = "a leaf-5 1 10.0.0.1";
  private static final String B = "b leaf-0 2 10.0.0.2";
  private static final String C = "c leaf-9 1 10.0.0.3";
  private static final String D = "d leaf-9 2 10.0.0.4";
  private static final String GATEWAY = "out leaf-3 1 " + ALL;

  private final BlockedTenant tenant = new BlockedTenant();

  private List<String> apply(String... endpoints) {
    return tenant.apply(BlockedTenant.file("", ALLOW, List.of(endpoints)));
  }

  private void route(String paths, String rules) {
    tenant.apply(BlockedTenant.file(paths, rules, List.of(A, B, C)));
  }

  private List<Rule> drops() {
    Policy policy = tenant.state.policy();
    return policy.switches().stream()
        .flatMap(id -> policy.sliceOn(id).rules().stream())
        .filter(Compiler::isBlock)
        .toList();
  }

  private void storeAsOfTheLastRelease(int priority, Match match) {
    var rule = new Rule(priority, match, Action.DROP);
    tenant.store(new Change.Builder().put(new SwitchId("leaf-0"), rule).build(false));
  }

  @ParameterizedTest
  @CsvSource({
    "-1, 10.0.0.1, 0.0.0.0/0",
    "-1, 10.0.0.0/24, 0.0.0.0/0",
    "-1, 0.0.0.0/0, 10.0.0.3",
    "-1, 0.0.0.0/0, 0.0.0.0/0",
    "1, 10.0.0.0/31, 0.0.0.0/0",
    "1, 0.0.0.0/0, 0.0.0.0/0"
  })
  void aMachineThatWasLeftOutIsCoveredWhereverItReturnsUntilTheBlockIsDeleted(
      int port, String source, String target) {
    apply(A, B, C, D);
    tenant.block("leaf-0", match(port, source, target));
    apply(B, C, D);

    assertThat(apply(A_ELSEWHERE, B, C, D)).anyMatch(each -> each.contains("now also drops"));

    assertThat(tenant.delivers("10.0.0.1", "10.0.0.3")).isFalse();
    assertThat(tenant.delivers("10.0.0.4", "10.0.0.3")).as("never stopped").isTrue();
    tenant.unblock("leaf-0", match(port, source, target));
    assertThat(drops()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"leaf-0", "leaf-3"})
  void anAttackerStaysOutThoughServerAndGatewayLeaveAndReturnElsewhere(String blockedOn) {
    apply(A, GATEWAY);
    tenant.block(blockedOn, match(-1, "203.0.113.0/24", ALL));
    apply(C);

    apply(A_ELSEWHERE, C, GATEWAY.replace("leaf-3", "leaf-7"));

    assertThat(tenant.delivers("203.0.113.9", "10.0.0.1")).isFalse();
    assertThat(tenant.delivers("203.0.114.9", "10.0.0.1")).isTrue();
    assertThat(tenant.delivers("10.0.0.1", "203.0.113.9")).isTrue();
  }

  @Test
  void aFileThatMovesNothingAddsNothingAndAMachineThatIsBackLeavesNoNote() {
    apply(A, B, C);
    tenant.block("leaf-0", match(-1, "10.0.0.0/24", ALL));

    apply(A, B, C);
    assertThat(drops()).hasSize(1);
    apply(A_ELSEWHERE, B, C);
    apply(A, B, C);
    assertThat(drops()).hasSize(1);
  }

  @Test
  void deletingTheBlockOfOnePortLeavesThatOfAnother() {
    apply(A, B, C);
    tenant.block("leaf-0", match(1, ALL, ALL));
    tenant.block("leaf-0", match(2, ALL, ALL));
    apply(A_ELSEWHERE, B.replace("leaf-0", "leaf-5"), C);

    tenant.unblock("leaf-0", match(1, ALL, ALL));

    assertThat(tenant.delivers("10.0.0.1", "10.0.0.3")).isTrue();
    assertThat(tenant.delivers("10.0.0.2", "10.0.0.3")).isFalse();
  }

  @Test
  void anEndpointThatIsRenumberedAsItMovesStaysCovered() {
    apply(A, C);
    tenant.block("leaf-0", match(1, ALL, ALL));

    apply("a leaf-5 1 10.0.0.77", C);

    assertThat(tenant.delivers("10.0.0.77", "10.0.0.3")).isFalse();
  }

  @Test
  void aGatewayTakesItsBlockAlongAndNewMachinesDoNotGetIt() {
    apply(A, C, GATEWAY);
    tenant.block("leaf-3", Match.ALL);
    String moved = GATEWAY.replace("leaf-3", "leaf-9").replace(" 1 ", " 9 ");
    apply(A, C, moved);

    apply(A, C, D, moved);

    assertThat(tenant.delivers("198.51.100.1", "10.0.0.1")).isFalse();
    assertThat(tenant.delivers("10.0.0.4", "198.51.100.1")).isFalse();
    assertThat(tenant.delivers("10.0.0.4", "10.0.0.1")).isTrue();
    assertThat(tenant.delivers("10.0.0.1", "10.0.0.4")).isTrue();
  }

  @Test
  void machinesAreAddedOneByOneAndOnlyThoseOfABlockedPrefixAreCovered() {
    var endpoints = new ArrayList<>(List.of(A, C, GATEWAY));
    apply(endpoints.toArray(String[]::new));
    tenant.block("leaf-0", match(-1, "10.0.1.128/25", ALL));
    tenant.block("leaf-3", match(-1, "203.0.113.0/24", ALL));
    tenant.block("leaf-3", match(1, ALL, "10.0.0.3"));

    for (int host = 64; host < 192; host++) {
      endpoints.add("m%d leaf-%d %d 10.0.1.%1$d".formatted(host, 4 + host % 4, 1 + host / 4));
      apply(endpoints.toArray(String[]::new));
      assertThat(tenant.delivers("10.0.1." + host, "10.0.0.3")).isEqualTo(host < 128);
      assertThat(tenant.delivers("203.0.113.9", "10.0.1." + host)).isFalse();
    }
  }

  @Test
  void aFirstFileIsCoveredByABlockThatWasSetInAdvance() {
    tenant.block("leaf-0", match(-1, "10.0.0.3", ALL));

    apply(A, C, D);

    assertThat(tenant.delivers("10.0.0.3", "10.0.0.4")).isFalse();
    assertThat(tenant.delivers("10.0.0.4", "10.0.0.3")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"10.0.0.0/24, 10.0.0.1, 10.0.0.3", "10.0.0.3, 10.0.0.3, 10.0.0.1"})
  void soIsAMachineThatAnEarlierReleaseLeftOutWithNoNote(String named, String from, String to) {
    apply(B, C);
    storeAsOfTheLastRelease(BlockedTenant.PRIORITY, match(-1, named, ALL));

    apply(A_ELSEWHERE, B, C);

    assertThat(tenant.delivers(from, to)).isFalse();
  }

  @Test
  void andOneWhoseAbsenceTheLastReleaseNoted() {
    apply(B, C);
    storeAsOfTheLastRelease(BlockedTenant.PRIORITY, match(1, ALL, ALL));
    storeAsOfTheLastRelease(
        Compiler.LOWEST_PRIORITY_OF_BLOCKS,
        match(1, "10.0.0.1", ALL).and(List.of(Condition.of(MatchField.IP_PROTO, 0))));
    apply(B, C);

    apply(A_ELSEWHERE, B, C, D);

    assertThat(tenant.delivers("10.0.0.1", "10.0.0.3")).isFalse();
    assertThat(tenant.delivers("10.0.0.4", "10.0.0.3")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"through: core-1", "explicit: true", ""})
  void noTwoFilesTakeTrafficAroundABlockOnItsWaypoint(String paths) {
    route("through: core-0", ALLOW);
    tenant.block("core-0", match(-1, "10.0.0.1", ALL));
    route("through: core-0", "");

    route(paths, ALLOW);

    assertThat(tenant.delivers("10.0.0.1", "10.0.0.3")).isFalse();
    assertThat(tenant.delivers("10.0.0.1", "10.0.0.2")).isFalse();
    assertThat(tenant.delivers("10.0.0.2", "10.0.0.3")).isTrue();
  }

  private String blockTheCoreOfAnExplicitPath() {
    route("explicit: true", ONE_WAY);
    String core =
        tenant.state.policy().switches().stream()
            .map(SwitchId::value)
            .filter(id -> id.startsWith("core"))
            .findFirst()
            .orElseThrow();
    tenant.block(core, Match.ALL);
    assertBlocked("10.0.0.1", "10.0.0.3");
    return core;
  }

  private void assertBlocked(String source, String target) {
    Packet packet = BlockedTenant.datagram(source, target, 53);
    assertThat(tenant.wouldDeliverWithoutBlocks(packet)).as("without blocks").isTrue();
    assertThat(tenant.delivers(packet)).isFalse();
  }

  @Test
  void aDrainDoesNotMoveTrafficAroundABlock() {
    String core = blockTheCoreOfAnExplicitPath();
    tenant.fabric = Clos.draining(Set.of(core));

    tenant.recompile();

    assertThat(tenant.state.policy().switches()).doesNotContain(new SwitchId(core));
    assertBlocked("10.0.0.1", "10.0.0.3");
  }

  @Test
  void norDoesAMoveToTheUnderlay() {
    blockTheCoreOfAnExplicitPath();

    route("", ONE_WAY);

    assertBlocked("10.0.0.1", "10.0.0.3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"explicit: true", "explicit: false"})
  void norDoesAPathThatIsCutShortBeforeItsWaypoint(String paths) {
    List<String> endpoints = List.of(A, "c agg-0 20 10.0.0.3");
    tenant.apply(BlockedTenant.file(paths + ", through: core-0", ONE_WAY, endpoints));
    tenant.block("core-0", Match.ALL);

    tenant.apply(BlockedTenant.file(paths, ONE_WAY, endpoints));

    assertBlocked("10.0.0.1", "10.0.0.3");
  }

  @Test
  void aBlockStillCoversItsPrefixOnceAMachineHasTakenACopyAlong() {
    apply(A, C);
    tenant.block("leaf-0", match(-1, "10.0.0.0/31", ALL));
    apply(A_ELSEWHERE, C);

    apply(A_ELSEWHERE, C, "d leaf-7 4 10.0.0.0");

    assertBlocked("10.0.0.0", "10.0.0.3");
  }

  @Test
  void aBlockOfAnotherPortOrOneThatShieldsANeighbourSparesAMachineThatReturns() {
    apply(A, B, C);
    tenant.block("leaf-0", match(2, ALL, ALL));
    tenant.block("leaf-0", match(-1, ALL, "10.0.0.2"));
    apply(B, C);

    apply(A_ELSEWHERE, B, C);

    assertThat(tenant.delivers("10.0.0.1", "10.0.0.3")).isTrue();
    assertBlocked("10.0.0.1", "10.0.0.2");
  }

  @Test
  void aBlockLeavesADrainingSwitchWithItsTenant() {
    apply(A, C, D);
    tenant.block("leaf-0", match(1, ALL, ALL));
    tenant.fabric = Clos.draining(Set.of("leaf-0"));

    assertThat(apply(A_ELSEWHERE, C, D)).anyMatch(each -> each.contains("its block is now"));
    assertThat(tenant.state.policy().switches()).doesNotContain(new SwitchId("leaf-0"));
    apply("a leaf-7 1 10.0.0.1", C, D);

    assertThat(tenant.delivers("10.0.0.1", "10.0.0.3")).isFalse();
    assertThat(tenant.delivers("10.0.0.4", "10.0.0.3")).isTrue();
  }

  @Test
  void aBlockThatNamesNoAddressStopsIpv6AtOnceAndAfterAMove() {
    String six = C + " 2001:db8::3";
    apply(A + " 2001:db8::1", six);

    tenant.block("leaf-0", match(1, ALL, ALL));
    assertThat(tenant.delivers("2001:db8::1", "2001:db8::3")).isFalse();
    apply(A_ELSEWHERE + " 2001:db8::1", six);
    assertThat(tenant.delivers("2001:db8::1", "2001:db8::3")).isFalse();
    assertThat(tenant.delivers("2001:db8::3", "2001:db8::1")).isTrue();

    tenant.unblock("leaf-0", match(1, ALL, ALL));
    assertThat(drops()).isEmpty();
  }

  @Test
  void oneOfPingsThatTheLastReleaseStoredIsOutdatedUntilTheNextFile() {
    String[] endpoints = {A + " 2001:db8::1", C + " 2001:db8::3"};
    apply(endpoints);
    storeAsOfTheLastRelease(
        BlockedTenant.PRIORITY,
        Match.of(
            List.of(
                Condition.of(MatchField.IP_PROTO, Match.ICMP),
                Condition.of(MatchField.ICMP_TYPE, 8))));
    assertThat(CompiledPolicies.areOutdated(tenant.state, tenant.fabric)).isTrue();

    apply(endpoints);

    assertThat(CompiledPolicies.areOutdated(tenant.state, tenant.fabric)).isFalse();
    assertThat(tenant.delivers(icmpv6(128))).isFalse();
    assertThat(tenant.delivers(icmpv6(129))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {B, D})
  void aBlockWhoseIpv6MachineHasMovedAwayIsNotOutdated(String other) {
    String six = C + " 2001:db8::3";
    apply(A + " 2001:db8::1", six, other);
    tenant.block("leaf-0", match(1, ALL, ALL));

    apply(A_ELSEWHERE + " 2001:db8::1", six, other);

    assertBlocked("2001:db8::1", "2001:db8::3");
    assertThat(CompiledPolicies.areOutdated(tenant.state, tenant.fabric)).isFalse();
  }

  private static Packet icmpv6(int type) {
    Prefix source = Prefix.parse("2001:db8::1");
    return new Packet(
        source, Prefix.parse("2001:db8::3"), Match.ICMPV6, type, 0, 0, Packet.Part.WHOLE);
  }
}
