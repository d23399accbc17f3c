package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValidationTest {
  private static final SwitchId LEAF = new SwitchId("leaf");
  private static final SwitchId SPINE = new SwitchId("spine");
  private static final Attachment HOST = new Attachment(3, 120, Attachment.NO_MAC);
  private static final Rule DELIVER = new Rule(10, Match.ALL, new Action.Output(3, 120, -1));

  private static Fabric fabric(boolean spineDraining) {
    return new Fabric.Builder()
        .add(LEAF, 100, false)
        .add(SPINE, 100, spineDraining)
        .link(new Port(LEAF, 49), new Port(SPINE, 1), false)
        .build();
  }

  private static void assertRefused(Fabric fabric, Change.Builder change, String... words) {
    Policy before =
        Policy.NONE.after(
            new Change.Builder().put(LEAF, HOST).put(LEAF, DELIVER).build(false), new Version(1));
    assertThatThrownBy(() -> Validation.check(fabric, before, change.build(false)))
        .isInstanceOf(InvalidPolicyException.class)
        .hasMessageContainingAll(words);
  }

  @Test
  void deletingFromASwitchThatIsGoneDoesNothing() {
    Change change = new Change.Builder().delete(new SwitchId("gone"), HOST).build(false);
    assertThat(Validation.check(fabric(false), Policy.NONE, change)).isEqualTo(Change.NOTHING);
  }

  @Test
  void aChangeThatExhaustsTheBudgetIsRefusedWithAdviceThatWorks() {
    var together = new Change.Builder();
    var apart = new Change.Builder();
    for (Rule rule : AccessLists.betweenZones(5_000, 2, new Random(1))) {
      boolean drops = rule.action().equals(Action.DROP);
      together.put(SPINE, rule);
      apart.put(SPINE, new Rule(drops ? 1 : 2, rule.match(), rule.action()));
    }
    assertThatThrownBy(() -> examine(together.build(false), 600_000))
        .isInstanceOf(InvalidPolicyException.class)
        .hasMessageContainingAll("too long", "spine", "a priority of its own");
    examine(apart.build(false), 600_000);
  }

  private static void examine(Change change, long maxSteps) {
    Validation.examine(fabric(false), change, Policy.NONE.after(change, new Version(1)), maxSteps);
  }

  @Test
  void aChangeNamesOnlySoManySwitches() {
    var change = new Change.Builder();
    for (int each = 0; each < Change.MAX_SWITCHES; each++) {
      change.put(new SwitchId("s" + each), HOST);
    }
    change.put(new SwitchId("s0"), DELIVER);
    assertThatThrownBy(() -> change.put(LEAF, HOST)).hasMessageContaining("100,000 switches");
  }

  @Test
  void namesWhatIsWrong() {
    Fabric fabric = fabric(false);
    assertRefused(
        fabric,
        new Change.Builder().put(new SwitchId("nowhere"), HOST),
        "nowhere",
        "not in the fabric");
    assertRefused(
        fabric, new Change.Builder().put(LEAF, new Attachment(49, 1, -1)), "port 49", "spine:1");
    assertRefused(
        fabric,
        new Change.Builder().put(LEAF, new Rule(1, Match.ALL, new Action.Output(7, 0, -1))),
        "port 7",
        "no link");
    assertRefused(
        fabric,
        new Change.Builder().put(LEAF, new Rule(1, Match.ALL, new Action.Output(3, 121, -1))),
        "vlan=121",
        "attachment");
    assertRefused(
        fabric,
        new Change.Builder()
            .put(
                LEAF,
                new Rule(10, new Match(3, Prefix.ANY, Prefix.ANY, -1, -1, -1, -1), Action.DROP)),
        "ambiguous",
        "inPort=3");
  }

  @Test
  void judgesThePolicyThatResults() {
    assertRefused(
        fabric(false), new Change.Builder().delete(LEAF, HOST), "priority 10", "attachment");
  }

  @Test
  void keepsNewWorkOffADrainingSwitch() {
    assertRefused(
        fabric(true),
        new Change.Builder().put(SPINE, new Rule(1, Match.ALL, new Action.Output(1, 0, -1))),
        "draining");
    assertRefused(fabric(true), new Change.Builder().put(SPINE, HOST), "draining");
    assertRefused(
        fabric(true),
        new Change.Builder().put(LEAF, new Rule(1, Match.ALL, new Action.Output(49, 0, -1))),
        "draining");
  }

  @Test
  void aDrainStopsNoDropAndNoChangeOfATenantThatIsThere() {
    var drop = new Rule(1, Match.ALL, Action.DROP);
    var up = new Rule(2, Match.ALL, new Action.Output(49, 0, -1));
    var down = new Rule(2, Match.ALL, new Action.Output(1, 0, -1));
    Change block = new Change.Builder().put(SPINE, drop).build(false);
    Policy blocked =
        Policy.NONE.after(Validation.check(fabric(true), Policy.NONE, block), new Version(1));
    Change path = new Change.Builder().put(LEAF, up).put(SPINE, down).build(false);
    assertThatThrownBy(() -> Validation.check(fabric(true), blocked, path))
        .hasMessageContaining("draining");

    Change more =
        new Change.Builder()
            .put(LEAF, new Rule(3, Match.ALL, up.action()))
            .put(SPINE, new Rule(3, Match.ALL, down.action()))
            .build(false);
    assertThat(Validation.check(fabric(true), blocked.after(path, new Version(2)), more))
        .isEqualTo(more);
  }

  @Test
  void aTenantThatIsOnADrainingSwitchCanOpenAnotherDirection() {
    var down = new Rule(2, Match.ALL, new Action.Output(1, 0, -1));
    var carried = new Rule(2, Match.ALL, new Action.Towards(LEAF, -1));
    Change back =
        new Change.Builder()
            .put(LEAF, new Rule(2, Match.ALL, new Action.Output(49, 0, -1)))
            .put(SPINE, new Rule(3, Match.ALL, down.action()))
            .build(false);

    for (Rule there : List.of(down, carried)) {
      Policy before =
          Policy.NONE.after(new Change.Builder().put(SPINE, there).build(false), new Version(1));
      assertThat(Validation.check(fabric(true), before, back)).isEqualTo(back);
    }
  }

  @Test
  void refusesPrefixesThatAreNotCanonical() {
    assertThatThrownBy(() -> Prefix.parse("10.0.1.7/24")).hasMessageContaining("write 10.0.1.0/24");
    for (String text :
        List.of(
            "",
            "10.0.1",
            "10.0.1.256",
            "10.0.0.0/33",
            "10.0.0.0/",
            "1.2.3.4.5",
            "1/2.3.4.5",
            "-1.0.0.0")) {
      assertThatThrownBy(() -> Prefix.parse(text)).isInstanceOf(InvalidPolicyException.class);
    }
  }
}
