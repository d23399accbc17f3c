package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The switches are in a row: west, east, core, spine and far. A link is named by its west end. */
class DrainingWaysTest {
  private static final List<String> ROW = List.of("west", "east", "core", "spine", "far");

  private Policy policy = Policy.NONE;

  @ParameterizedTest
  @ValueSource(strings = {"spine", "spine:2", "core:2"})
  void aTenantMayNotGrowToWhereOnlyADrainingWayLeads(String drains) {
    send("", "west", "east");

    assertThatThrownBy(() -> send(drains, "west", "far"))
        .hasMessageContainingAll("every such way is draining", "another switch than far");
    assertThatThrownBy(() -> send(drains, "far", "west"))
        .hasMessageContainingAll("every such way is draining", "another switch than far");
  }

  @Test
  void oneThatIsThereMaySendToTheRestOfTheFabric() {
    send("", "far", "west");

    send("spine", "far", "east");
    send("spine", "east", "far");

    assertThat(policy.ruleCount()).isEqualTo(3);
  }

  @Test
  void noneMayGetThereWithoutCrossingEither() {
    var host = new Attachment(7, 10, Attachment.NO_MAC);

    assertThatThrownBy(() -> commit("spine", "far", host))
        .hasMessageContainingAll("every such way is draining", "another switch than far");
    commit("spine", "west", host);
    assertThat(policy.edgeCount()).isEqualTo(1);
  }

  @Test
  void onlyAWayThatLeadsOnHasAnythingBeyondIt() {
    var far = new SwitchId("far");
    var ways = new DrainingWays(row("spine"));

    assertThat(ways.beyond(far, List.of(new Port(far, 1)), List.of()))
        .map(SwitchId::value)
        .containsExactlyInAnyOrder("west", "east", "core");
    assertThat(ways.beyond(far, List.of(new Port(new SwitchId("core"), 2)), List.of())).isEmpty();
  }

  @Test
  void oneThatSendsThereMayGoOnChangingItsRules() {
    send("", "west", "far");
    var marked = new Rule(9, Match.ALL, new Action.Towards(new SwitchId("far"), 46));

    commit("spine", "west", marked);

    assertThat(policy.ruleCount()).isEqualTo(2);
  }

  @Test
  void aPathMayBeginOrEndAtASwitchThatDrains() {
    send("", "far", "spine");

    send("far", "far", "west");
    send("spine", "east", "spine");

    assertThat(policy.ruleCount()).isEqualTo(3);
  }

  private void send(String drains, String from, String to) {
    var towards = new Action.Towards(new SwitchId(to), Action.Output.KEEP_DSCP);
    commit(drains, from, new Rule(1 + ROW.indexOf(to), Match.ALL, towards));
  }

  private void commit(String drains, String on, Entry entry) {
    Change change = new Change.Builder().put(new SwitchId(on), entry).build(false);
    policy = policy.after(Validation.check(row(drains), policy, change), policy.version().plus(1));
  }

  private static Fabric row(String drains) {
    var fabric = new Fabric.Builder();
    ROW.forEach(id -> fabric.add(new SwitchId(id), 100, id.equals(drains)));
    for (int at = 1; at < ROW.size(); at++) {
      String before = ROW.get(at - 1);
      fabric.link(
          new Port(new SwitchId(before), 2),
          new Port(new SwitchId(ROW.get(at)), 1),
          drains.equals(before + ":2"));
    }
    return fabric.build().labelled(SwitchLabels.NONE);
  }
}
