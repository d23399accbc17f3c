package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.network.apply.EditCommit;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.EditableFile;
import dev.hitless.network.source.FileEdit;
import dev.hitless.network.source.KeptEdits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.NetworkText;
import dev.hitless.policy.Policy;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What an edit does to the text of a network file, and to its meaning. */
class EditsTest {
  private static final String FILE =
      """
      # The shop.
      tenant: acme

      endpoints:
          # It faces the customers.
          web:
              switch: leaf-0   # rack 7
              port: 1
              vlan: 7
              address: 10.0.0.1

          # It holds the orders.
          db: {switch: leaf-1, port: 1, vlan: 7, mac: "02:00:00:00:00:02", address: 10.0.0.2}

      # Nothing else passes.
      rules:
      - allow: {from: web, to: db, protocol: tcp, ports: 5432}
      """;
  private static final String VM = "{switch: leaf-2, port: 1, vlan: 7, address: 10.0.0.3}";

  private static String edited(String text, String edit) {
    String result = NetworkText.parse("network", text).after(FileEdit.parse(edit)).text();
    NetworkReader.read(result, result);
    return result;
  }

  private static String set(String name, String value) {
    return "{endpoints: {%s: %s}}".formatted(name, value);
  }

  private static Stream<String> endpointsOf(String text) {
    return NetworkReader.read("network", text).endpoints().stream()
        .map(each -> each.name() + " on " + each.switchId());
  }

  @Test
  void theOtherLinesStayAsTheyWereWritten() {
    String added = edited(FILE, set("vm", VM));

    assertThat(added)
        .isEqualTo(
            FILE.replace("10.0.0.2}\n", "10.0.0.2}\n    vm: " + VM + "  # added by an edit\n"));
    assertThat(edited(added, set("vm", "null"))).isEqualTo(FILE);
    assertThat(edited(FILE, set("vm", "null"))).isEqualTo(FILE);
  }

  static Stream<String> layouts() {
    String web = "{switch: leaf-0, port: 1, vlan: 7, address: 10.0.0.1}";
    String db = "{switch: leaf-1, port: 1, vlan: 7, mac: '02:00:00:00:00:02', address: 10.0.0.2}";
    String rule = "{allow: {from: web, to: db, protocol: tcp, ports: 5432}}";
    return Stream.of(
        FILE.replace("\n", "\r\n"),
        "\ufeff" + FILE.stripTrailing(),
        "---\n" + FILE + "...\n",
        "%YAML 1.1\n---\n" + FILE + "---\n",
        FILE.indent(2),
        FILE.replace("- allow", "-\n  allow"),
        FILE.replace("db: {", "db:\t{"),
        "{tenant: acme, endpoints: {web: %s,\n db: %s}, rules: [%s]}".formatted(web, db, rule),
        "rules: %s\nendpoints: {web: %s, db: %s}\ntenant: acme".formatted(rule, web, db),
        "tenant: acme\nrules: [%s]\nendpoints:\n  web: &w %s\n  db: {<<: *w, switch: leaf-1, mac: '02:00:00:00:00:02', address: 10.0.0.2}\n"
            .formatted(rule, web));
  }

  @ParameterizedTest
  @MethodSource("layouts")
  void aFileInAnyLayoutIsEditedAlike(String text) {
    String edit =
        "{endpoints: {vm: %s, web: %s}, rules: {r: {allow: {from: vm, to: db}, first: true}}}"
            .formatted(VM, VM.replace(".3", ".4").replace("t: 1", "t: 2"));

    Policy policy = Clos.compile(edited(text, edit), Clos.WHOLE);

    assertThat(policy.differenceTo(Clos.compile(edited(FILE, edit), Clos.WHOLE)).edits()).isEmpty();
  }

  @Test
  void aMachineThatARuleNamesCanLeaveAndReturn() {
    String without = edited(FILE, set("web", "null"));
    assertThat(without).contains("absent: [web]", "# removed by an edit: endpoint web");

    assertThat(edited(without, set("web", VM)))
        .contains("absent: []", "# changed by an edit")
        .doesNotContain("removed");
  }

  @Test
  void soCanTheLastMemberOfAGroup() {
    String text =
        FILE.replace("10.0.0.2}", "10.0.0.2, groups: data}").replace("to: db", "to: data");

    assertThat(edited(text, set("db", "null"))).contains("absent: [data]");
  }

  @Test
  void noMachineChangesWhetherRepliesPass() {
    String grouped = edited(FILE, set("vm", VM.replace("}", ", groups: [new]}")));
    assertThat(NetworkReader.read("network", grouped).clauses()).noneMatch(Network.Clause::tracked);

    String tracked =
        edited(FILE.replace("10.0.0.2}", "10.0.0.2, groups: data}"), set("db", "null"));
    assertThat(NetworkReader.read("network", tracked).clauses()).allMatch(Network.Clause::tracked);
  }

  @Test
  void aSecondPlaceEndsWithItsMachineOrWhenTheMachineHasIt() {
    String there =
        "{switch: leaf-3, port: 1, vlan: 7, mac: \"02:00:00:00:00:02\", address: 10.0.0.2}";
    String moving = edited(FILE, set("db-next", there));

    assertThat(endpointsOf(moving))
        .containsExactly("web on leaf-0", "db on leaf-1", "db on leaf-3");
    assertThat(endpointsOf(edited(moving, set("db", there))))
        .containsExactly("web on leaf-0", "db on leaf-3");
    assertThat(endpointsOf(edited(moving, set("db", "null")))).containsExactly("web on leaf-0");
  }

  @Test
  void aRuleKeepsItsPlaceUnlessItIsGivenAnother() {
    String rule = "{rules: {%s: {deny: {from: any, to: db}%s}}}";
    String text =
        edited(
            edited(edited(FILE, rule.formatted("a", "")), rule.formatted("b", "")),
            rule.formatted("a", ""));
    assertThat(text).containsSubsequence("5432", "name: a", "name: b");

    assertThat(edited(text, rule.formatted("b", ", before: a")))
        .containsSubsequence("5432", "name: b", "name: a");
    assertThat(edited(text, rule.formatted("b", ", first: true")))
        .containsSubsequence("name: b", "5432", "name: a");
  }

  @Test
  void aFileThatLacksAnEditsRuleWouldUndoIt() {
    String present = edited(FILE, "{rules: {shut: {deny: {from: any, to: db}, first: true}}}");

    assertThat(KeptEdits.inFile("network", FILE, present).undone())
        .contains("the addition of the rule shut");
  }

  @Test
  void aFileThatIsAppliedAgainComesToThePresentOne() {
    String present = edited(edited(FILE, set("vm", VM)), "{groups: {all: [vm, db]}}");

    assertThat(KeptEdits.inFile("network", FILE, present).text()).isEqualTo(present);
  }

  @Test
  void aMachineLeavesASwitchThatDrainsAndNoneComes() {
    Policy policy = Clos.compile(FILE, Clos.WHOLE);
    var state = new TenantState(policy, FILE, policy, false);
    var fabric = Clos.draining(Set.of("leaf-0", "leaf-1", "leaf-2"));
    var limits = PathLimits.lenient(Set.of(), policy);
    EditableFile file = EditableFile.read("network", FILE);

    assertThat(
            EditCommit.of(
                    file,
                    FileEdit.parse(set("db", "null")),
                    UnaryOperator.identity(),
                    fabric,
                    limits,
                    policy,
                    true,
                    () -> state)
                .change()
                .edits())
        .hasSize(1);
    assertThatThrownBy(
            () ->
                EditCommit.of(
                    file,
                    FileEdit.parse(set("vm", VM)),
                    UnaryOperator.identity(),
                    fabric,
                    limits,
                    policy,
                    true,
                    () -> state))
        .hasMessageContaining("draining");
  }

  @Test
  void theKeysThatCameWithEditsNeedLevel11() {
    for (String text :
        Set.of(
            FILE + "absent: [vm]",
            FILE + "replies: true",
            FILE + "  name: orders",
            FILE.replace("port: 1, vlan: 7", "interface: tap1"))) {
      NetworkReader.read("network", text);
      assertThatThrownBy(() -> NetworkReader.readBelowLevel11("network", text))
          .hasMessageContaining("needs format level 11");
    }
  }

  @Test
  void aFileMayNotPutARuleBackThatAnEditHasMoved() {
    String deny = "- {name: shut, deny: {from: any, to: db}}\n";
    String other = "- allow: {from: db, to: web}\n";
    String present =
        edited(FILE + deny, "{rules: {shut: {deny: {from: any, to: db}, first: true}}}");
    String agreeing = FILE.replace("rules:\n", "rules:\n" + deny);

    assertThat(List.of(FILE + deny, FILE.replace("5432", "5433") + deny))
        .allSatisfy(
            stale ->
                assertThat(KeptEdits.inFile("network", stale, present).undone())
                    .contains("the placing of the rule shut"));
    assertThat(
            List.of(
                agreeing,
                agreeing.replace("5432", "5433") + other,
                agreeing.replace("rules:\n", "rules:\n" + other)))
        .allSatisfy(
            file -> assertThat(KeptEdits.inFile("network", file, present).undone()).isEmpty());
  }

  @Test
  void noBreakSpacesCountAsIndentation() {
    String added = edited(FILE.replace("\n    ", "\n \u00a0\u00a0 "), set("vm", VM));

    assertThat(endpointsOf(added)).hasSize(3);
    assertThat(added).contains("# It holds the orders.");
  }

  static Stream<String> commented() {
    return Stream.of(
        FILE + "---\n# The end.\n",
        "%YAML 1.1\n---\n" + FILE + "...\n",
        FILE.replace("- allow", "- # For now.\n  # Really.\n  allow"),
        FILE.replace("endpoints:", "endpoints:  # All of them."),
        FILE + "groups: {}  # None yet.\n");
  }

  @ParameterizedTest
  @MethodSource("commented")
  void noEditLosesACommentOutsideItsItem(String file) {
    String text = edited(file, "{endpoints: {web: null, db: null}}");
    text = edited(text, "{endpoints: {vm: %s}, groups: {all: [vm]}}".formatted(VM));

    assertThat(endpointsOf(text)).containsExactly("vm on leaf-2");
    assertThat(text)
        .contains(
            file.lines()
                .filter(line -> line.contains("#") && !line.contains("rack"))
                .map(line -> line.substring(line.indexOf('#')))
                .toList());
  }
}
