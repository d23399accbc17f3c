package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.network.apply.CopyMark;
import dev.hitless.network.apply.Drains;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.OverwriteException;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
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
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.policy.Validation;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileCommitTest {
  private static final String FILE =
      """
      tenant: acme
      paths: {explicit: true}
      endpoints:
        a: {switch: leaf-0, port: 1, vlan: 7, address: 10.0.0.1}
        b: {switch: leaf-0, port: 2, vlan: 7, address: 10.0.0.2}
        c: {switch: leaf-9, port: 1, vlan: 7, address: 10.0.0.3}
      rules:
      #
      - allow: {from: any, to: any, protocol: tcp, ports: [80, 443], replies: true}
      - allow: {from: any, to: any, protocol: udp}
      """;
  private static final String CLOSED = FILE.replace("[80, 443]", "443");
  private static final String DENYING =
      FILE.replace("#", "- deny: {from: any, to: any, protocol: udp, ports: 53}");
  private static final SwitchId LEAF = new SwitchId("leaf-0");
  private static final Rule BLOCK = new Rule(60_000, Match.ALL, Action.DROP);

  private Fabric fabric = Clos.WHOLE;
  private Set<Port> dead = Set.of();
  private TenantState tenant = TenantState.NEW;

  @BeforeEach
  void applyTheFile() {
    apply(FILE);
  }

  private List<String> apply(String text) {
    return commit(
        FileCommit.of(text, NetworkReader.read("net.yaml", text), fabric, lenient(), tenant));
  }

  private void overwrite(String text) {
    commit(
        FileCommit.overwriting(
            text, NetworkReader.read("net.yaml", text), fabric, lenient(), tenant));
  }

  private PathLimits lenient() {
    return PathLimits.lenient(dead, tenant.policy());
  }

  private void recompile() {
    String text = tenant.file();
    commit(
        FileCommit.of(
            text, NetworkReader.read("net.yaml", text), fabric, PathLimits.strict(dead), tenant));
  }

  private void assertChangesNothing(String text) {
    Policy before = tenant.policy();
    apply(text);
    assertThat(before.differenceTo(tenant.policy()).edits()).isEmpty();
  }

  private List<String> commit(FileCommit commit) {
    assertThat(commit.base()).isEqualTo(tenant.policy().version());
    Policy next = after(commit.policy());
    tenant = new TenantState(next, commit.source(), next, false);
    return commit.warnings();
  }

  private void edit(Change.Builder change) {
    tenant = new TenantState(after(change.build(false)), tenant.file(), tenant.compiled(), false);
  }

  private Policy after(Change change) {
    Policy policy = tenant.policy();
    return policy.after(Validation.check(fabric, policy, change), policy.version().plus(1));
  }

  private String copy(int number) {
    return CopyMark.addTo(tenant.file(), tenant.file(), number);
  }

  private SwitchId core() {
    return tenant.policy().switches().stream()
        .filter(id -> id.value().startsWith("core"))
        .findFirst()
        .orElseThrow();
  }

  private void assertRefused(String text, String why) {
    assertThatThrownBy(() -> apply(text))
        .isInstanceOf(OverwriteException.class)
        .hasMessageContaining(why);
  }

  @Test
  void aCopyDoesNotUndoALaterFile() {
    String copy = copy(1);
    apply(CLOSED);

    assertRefused(copy, "another file since");
    assertRefused(copy.replace("udp", "icmp"), "another file since");
    overwrite(copy);
    assertThat(CopyMark.areAlike(tenant.file(), FILE)).isTrue();
  }

  @Test
  void aCopyIsKnownHoweverAnEditorHasSavedIt() {
    String copy = copy(1);
    assertThat(CopyMark.areAlike(copy.replace("\n", "\r\n").replace(' ', '\u00a0'), FILE)).isTrue();
    apply(CLOSED);

    assertRefused(copy.replace("# hitless", "  # hitless"), "another file since");
    assertRefused(copy.replace(' ', '\u00a0'), "another file since");
  }

  @Test
  void aCopyCanBeEditedAgainAndAgainButNotOverAnotherCopy() {
    String mine = copy(1);
    String theirs = copy(2);
    apply(mine.replace("[80,", "[81,"));
    apply(copy(3));
    apply(mine.replace("[80,", "[82,"));

    assertRefused(theirs, "another file since");
    assertThat(tenant.file()).contains("[82,");
  }

  @Test
  void aBlockOutlastsFilesAndDrainsUntilItIsOverwritten() {
    edit(new Change.Builder().put(LEAF, BLOCK));
    fabric = Clos.draining(Set.of(core().value()));

    for (String text : List.of(FILE, copy(1), CLOSED)) {
      assertThat(apply(text)).singleElement().asString().contains("keeps what blocks");
      assertThat(tenant.policy().sliceOn(LEAF).contains(BLOCK)).isTrue();
    }
    overwrite(CLOSED);
    assertThat(tenant.policy().sliceOn(LEAF).contains(BLOCK)).isFalse();
  }

  @Test
  void aBlockOnAWaypointOfTheUnderlayStopsNoFile() {
    fabric = fabric.labelled(SwitchLabels.NONE);
    List<SwitchId> all = fabric.switches().stream().map(Fabric.Switch::id).toList();
    fabric = fabric.labelled(fabric.labels().targeting(all, fabric));
    String text = FILE.replace("explicit: true", "through: core-0");
    apply(text);
    edit(new Change.Builder().put(core(), BLOCK));

    assertChangesNothing(text);
    apply(DENYING.replace("explicit: true", "through: core-0"));
  }

  @Test
  void aVersionThatWasStatelessStaysSoOnOtherPaths() {
    Policy stateless =
        after(
            Compiler.compile(
                NetworkReader.read("net.yaml", FILE).withoutTracking(), fabric, Policy.NONE));
    tenant = new TenantState(stateless, FILE, stateless, false);
    fabric = Clos.draining(Set.of(core().value()));

    Policy moved = after(Drains.reroute(tenant, fabric, lenient()).orElseThrow());

    assertThat(moved.sliceOn(LEAF).tracksConnections()).isFalse();
  }

  private static String adding(String on, String address, String file) {
    return file.replace(
        "rules:",
        "  d: {switch: %s, port: 4, vlan: 7, address: %s}\nrules:".formatted(on, address));
  }

  @Test
  void aBlockFollowsAnEndpointThatMovesAndSparesItsNewNeighbours() {
    var udp =
        new Match(Match.ANY, Prefix.ANY, Prefix.ANY, Match.UDP, Match.ANY, Match.ANY, Match.ANY);
    String withD =
        FILE.replace(
            "rules:", "  d: {switch: leaf-9, port: 4, vlan: 7, address: 10.0.0.4}\nrules:");
    edit(new Change.Builder().put(LEAF, new Rule(60_000, udp, Action.DROP)));

    apply(withD.replace("leaf-0, port: 2", "leaf-9, port: 2"));

    assertThat(udpOnLeaf9(2, 2, 3)).as("from b").isEqualTo(Ending.DROPPED_BY_RULE);
    assertThat(udpOnLeaf9(1, 3, 2)).as("to b").isEqualTo(Ending.DROPPED_BY_RULE);
    assertThat(udpOnLeaf9(1, 3, 4)).as("from c to d").isEqualTo(Ending.DELIVERED);
  }

  @Test
  void aBlockFollowsAHostOutOfItsPrefixAndIntoOne() {
    String host = "  h: {switch: leaf-%d, port: 4, vlan: 7, address: 10.0.0.17}\nrules:";
    String office = FILE.replace("10.0.0.2", "10.0.0.16/28");
    apply(office);
    edit(new Change.Builder().put(LEAF, BLOCK));
    apply(office.replace("rules:", host.formatted(9)));
    assertThat(udpOnLeaf9(4, 17, 3)).isEqualTo(Ending.DROPPED_BY_RULE);

    office = office.replace("leaf-0, port: 2", "leaf-9, port: 2");
    overwrite(office.replace("rules:", host.formatted(0)));
    edit(new Change.Builder().put(LEAF, BLOCK));
    apply(office);
    assertThat(udpOnLeaf9(2, 17, 3)).isEqualTo(Ending.DROPPED_BY_RULE);
    assertThat(udpOnLeaf9(2, 18, 3)).isEqualTo(Ending.DELIVERED);
  }

  @Test
  void aNewMachineGetsOnlyThoseBlocksOfTheDefaultRouteThatNameIt() {
    String gateway = FILE.replace("10.0.0.2", "0.0.0.0/0");
    var named =
        new Match(
            Match.ANY,
            Prefix.parse("10.0.0.5"),
            Prefix.ANY,
            Match.ANY,
            Match.ANY,
            Match.ANY,
            Match.ANY);
    apply(gateway);
    edit(new Change.Builder().put(LEAF, BLOCK).put(LEAF, new Rule(50_000, named, Action.DROP)));
    String machine = "  m%d: {switch: leaf-9, port: %<d, vlan: 7, address: 10.0.0.%<d}\n";

    apply(gateway.replace("rules:", machine.formatted(4) + machine.formatted(5) + "rules:"));

    assertThat(udpOnLeaf9(4, 4, 3)).isEqualTo(Ending.DELIVERED);
    assertThat(udpOnLeaf9(5, 5, 3)).isEqualTo(Ending.DROPPED_BY_RULE);
  }

  private Ending udpOnLeaf9(int port, int from, int to) {
    var packet =
        new Packet(0x0a000000 + from, 0x0a000000 + to, Match.UDP, 1, 1, 0, Packet.Part.WHOLE);
    return PacketPath.of(fabric, tenant.policy(), Clos.port("leaf-9", port), 7, packet).ending();
  }

  @Test
  void noOtherChangeIsUndone() {
    Rule allowing =
        tenant.policy().sliceOn(LEAF).rules().stream()
            .filter(rule -> rule.match().dstPort() == 80)
            .findFirst()
            .orElseThrow();

    edit(new Change.Builder().delete(LEAF, allowing));
    assertRefused(FILE, "the removal of");
    edit(
        new Change.Builder()
            .put(LEAF, new Rule(allowing.priority(), allowing.match(), Action.DROP)));
    assertRefused(FILE, "hitless diff acme 1");
    edit(new Change.Builder().put(LEAF, allowing));
    assertThat(apply(FILE)).isEmpty();
  }

  @Test
  void theSameFileConfirmsNothing() {
    tenant = new TenantState(tenant.policy(), tenant.file(), tenant.compiled(), true);

    assertRefused(copy(1), "awaits confirmation");
    apply(CLOSED);
  }

  @Test
  void hostsLeaveADrainingLeafOneByOneAndNoneArrives() {
    fabric = Clos.draining(Set.of("leaf-0"));

    assertThat(apply(DENYING)).singleElement().asString().contains("stays on leaf-0");
    String half = DENYING.replace("leaf-0, port: 2", "leaf-5, port: 2");
    apply(half);
    assertThatThrownBy(() -> apply(DENYING))
        .hasMessageContaining("b is on leaf-0, which is draining");
    assertThat(apply(half.replace("leaf-0", "leaf-5"))).isEmpty();
    assertThat(tenant.policy().switches()).doesNotContain(LEAF);
  }

  @Test
  void aDenyCanBeAddedThoughEveryPathDrains() {
    for (Set<String> draining :
        List.of(Set.of("core-0", "core-1", "core-2", "core-3"), Set.of("leaf-0:49", "leaf-0:50"))) {
      fabric = Clos.WHOLE;
      apply(FILE);
      fabric = Clos.draining(draining);

      assertThatThrownBy(this::recompile).hasMessageContaining("no path joins");
      assertChangesNothing(FILE);
      assertThat(apply(DENYING)).isNotEmpty();
      assertThat(tenant.policy().sliceOn(LEAF).rules())
          .anyMatch(rule -> rule.match().dstPort() == 53);
    }
  }

  @Test
  void aTenantStaysOnWhatDrainsIfTheOtherWayIsDown() {
    for (String text :
        List.of(FILE, FILE.replace("explicit: true", "throughOneOf: [agg-0, agg-1]"))) {
      dead = Set.of();
      fabric = Clos.draining(Set.of("agg-1"));
      apply(text);
      fabric = Clos.draining(Set.of("agg-0"));
      dead =
          fabric.require(new SwitchId("agg-1")).links().values().stream()
              .map(Fabric.LinkEnd::peer)
              .collect(Collectors.toSet());

      assertThatThrownBy(this::recompile).hasMessageContaining("draining or down");
      assertChangesNothing(text);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"explicit: true", "explicit: true, throughOneOf: [core-0, core-1]"})
  void anExplicitPathStaysWhereADrainHasPutIt(String paths) {
    String text = FILE.replace("explicit: true", paths);
    apply(text);
    fabric = Clos.draining(Set.of(core().value()));
    recompile();

    fabric = Clos.WHOLE;

    assertChangesNothing(text);
  }

  @Test
  void soDoesOneThatHasGoneAroundADeadLink() {
    dead = Set.of(uplinkInUse());
    apply(FILE);

    dead = Set.of();

    assertChangesNothing(FILE);
  }

  @Test
  void aVersionThatComesBackGoesAroundALinkThatHasDiedSince() {
    Port uplink = uplinkInUse();
    dead = Set.of(uplink);

    Policy back = after(Drains.reroute(tenant, fabric, lenient()).orElseThrow());

    assertThat(back.sliceOn(LEAF).sendsTo(port -> port == uplink.number())).isFalse();
  }

  @Test
  void soDoesOneOnTheUnderlayWhoseWaypointIsCutOff() {
    applyToTheUnderlay(FILE.replace("explicit: true", "throughOneOf: [core-0, core-1]"));
    dead =
        fabric.require(core()).links().values().stream()
            .map(Fabric.LinkEnd::peer)
            .collect(Collectors.toSet());

    var paths = Drains.reroute(tenant, fabric, lenient());

    assertThat(paths).as("other paths").isPresent();
  }

  private Port uplinkInUse() {
    return new Port(LEAF, tenant.policy().sliceOn(LEAF).sendsTo(port -> port == 49) ? 49 : 50);
  }

  @Test
  void noNewTenantHasTheUnderlayCrossWhatDrains() {
    tenant = TenantState.NEW;
    fabric = Clos.draining(Set.of("leaf-9:49", "leaf-9:50"));

    assertThatThrownBy(() -> applyToTheUnderlay(FILE.replace("explicit: true", "explicit: false")))
        .hasMessageContaining("avoided, draining or down");
  }

  @Test
  void norDoesANewEndpointOfOneThatExists() {
    String text = FILE.replace("explicit: true", "explicit: false");
    applyToTheUnderlay(text);
    fabric = Clos.draining(Set.of("leaf-5:49", "leaf-5:50"));

    assertThatThrownBy(() -> applyToTheUnderlay(adding("leaf-5", "10.0.0.4", text)))
        .hasMessageContainingAll("every such way is draining", "another switch than leaf-5");
  }

  @Test
  void oneThatIsWhollyBehindItMayMoveItsHostsOffOneByOne() {
    String text = FILE.replace("explicit: true", "explicit: false");
    applyToTheUnderlay(text.replace("leaf-9, port: 1", "leaf-0, port: 3"));
    fabric = Clos.draining(Set.of("leaf-0:49", "leaf-0:50"));

    applyToTheUnderlay(text);

    assertThat(tenant.policy().sliceOn(LEAF).usesUnderlay()).isTrue();
  }

  @Test
  void aNewOneMayCrossItAroundALinkThatIsDown() {
    tenant = TenantState.NEW;
    fabric = Clos.draining(Set.of("leaf-5:49"));
    dead = Set.of(Clos.port("leaf-5", 50));

    applyToTheUnderlay(
        adding("leaf-5", "10.0.0.4", FILE.replace("explicit: true", "through: core-2")));

    assertThat(tenant.policy().sliceOn(new SwitchId("leaf-5")).usesUnderlay()).isTrue();
  }

  private void applyToTheUnderlay(String text) {
    fabric = fabric.labelled(SwitchLabels.NONE);
    apply(text);
  }

  @Test
  void aLeafThatIsCutOffPutsNoOtherPathOntoADeadLink() {
    String text = FILE.replace("leaf-0, port: 2", "leaf-1, port: 2");
    for (int uplink : List.of(49, 50)) {
      dead = Set.of(Clos.port("leaf-1", 49), Clos.port("leaf-1", 50), Clos.port("leaf-9", uplink));
      apply(text);

      assertThat(tenant.policy().sliceOn(new SwitchId("leaf-9")).rules())
          .noneMatch(rule -> rule.action() instanceof Action.Output to && to.port() == uplink);
    }
  }
}
